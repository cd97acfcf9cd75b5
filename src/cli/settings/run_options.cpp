#include "cli/settings/run_options.h"

#include <algorithm>
#include <filesystem>

namespace farfence::cli {
namespace {

// Any of these replaces what farfence_attach states, except for headroom, which it cannot state.
Options term_options() {
  const Options options{
      {"name", Type::name, "The run's name (default: the program's)"},
      {"commit-limit", Type::size, "The most far memory to allocate"},
      choice_of("copies", "2|3", "How many failure domains keep each page (default: 2)"),
      {"compress", Type::flag, "Compress pages on the network, which shows donors how well each does"},
      {"skip-unchanged", Type::flag,
       "Send no page that was rewritten with the same bytes, which shows donors that it was"},
  };
  return options + share_options();
}

}  // namespace

Options share_options() {
  return {
      {"reserve", Type::size, "Cache that no neighbour can take; 0 for none"},
      {"slowdown", Type::slowdown,
       "Give it the least cache that holds it to this, as in 1.05 or 5%; 0 for no goal"},
      {"reserve-room", Type::size, "Far memory whose room on donors no neighbour can take; 0 for none"},
      {"limit", Type::size, "The most that its share of the cache grows to; 0 for no limit"},
      {"headroom", Type::size, "Further cache for snapshots, pins and locks, which others use until then"},
      {"paging-rate", Type::rate, "The most to fetch, and the most to write back; 0 for no cap"},
      choice_of("class", "latency|batch",
                "Unless stated: latency with a reservation or a goal, and otherwise batch"),
  };
}

Options run_options() {
  const Options options{
      {"owner", Type::name, "The program that owns the reservation, or the first words of its command"},
      {"divide-reservation", Type::flag,
       "Its processes divide the reservation by need; otherwise one owns it"},
      choice_of("commit", "map|touch",
                "Take donors' room when memory is mapped, or when it is written (default: the host's)"),
      {"wait-for-room", Type::duration,
       "If donors lack its --reserve-room, stand in line for up to this long"},
      choice_of("heap", "far|local", "With local, only what the program gets from libfarfence is far", "far"),
      choice_of("attach", "late|at-once", "With late, a process is not paged while it is small", "late"),
      choice_of("runtime-settings", "on|off", "Say which options of a JVM or Node suit far memory", "on"),
      // With move, the query p99 falls by up to two thirds where other work takes cores for milliseconds. It
      // is no default because it can undo a change of a thread's affinity. Choose it on such a host, for a
      // service whose threads nobody pins: journal/threads-without-a-core.md.
      choice_of("wait", "spin|sleep|move",
                "How a thread waits for a page (default: the latency class spins)"),
      // It makes queries that miss many times much quicker. It is off because its wrong guesses leak, as in
      // Spectre, where a process sandboxes foreign code. Turn it on for other services whose threads wait for
      // page after page: journal/look-ahead.md.
      {"look-ahead", Type::flag,
       "A waiting thread finds its next misses. Not for programs that run foreign code"},
  };
  return options + term_options();
}

Result<channel::RunSpec> spec_from(const Settings& settings, const std::string& program) {
  if (settings.has("owner") && settings.flag("divide-reservation"))
    return fail("a divided reservation has no owner: give --owner or --divide-reservation");
  channel::RunSpec spec{
      .name = Name::from(settings.get_or("name", std::filesystem::path(program).filename().string())),
      .reserve_bytes = settings.get_or<uint64_t>("reserve", 0),
      .limit_bytes = settings.get_or<uint64_t>("limit", 0),
      .commit_limit_bytes = settings.get_or<uint64_t>("commit-limit", 0),
      .divide_reservation = static_cast<uint8_t>(settings.flag("divide-reservation")),
      .outlasts_exec = 1,
      .paging_bits_per_second = settings.get_or<uint64_t>("paging-rate", 0),
      .headroom_bytes = settings.get_or<uint64_t>("headroom", 0),
      .owner = Name::from(settings.get_or<std::string>("owner", "")),
      .compress = settings.flag("compress") ? 1U : 0U,
      .reserve_room_bytes = settings.get_or<uint64_t>("reserve-room", 0),
      .skips_unchanged = static_cast<uint8_t>(settings.flag("skip-unchanged")),
  };
  spec.set_goal(settings.get_or<uint64_t>("slowdown", 0));
  if (settings.has("class")) {
    spec.run_class = settings.get("class") == "latency" ? channel::Class::latency : channel::Class::batch;
  }
  if (settings.has("wait-for-room")) {
    const auto longest =
        std::chrono::ceil<std::chrono::milliseconds>(settings.get<Duration>("wait-for-room"));
    if (spec.reserve_room_bytes == 0)
      return fail("--wait-for-room needs the size to wait for: give --reserve-room");
    if (longest > 1000h) return fail("--wait-for-room can be 1000h at most");
    spec.room_wait_ms = longest.count();
  }
  if (settings.get("runtime-settings") == "off") spec.runtimes = channel::Runtimes::left_alone;
  if (settings.has("copies")) spec.copies = std::stoul(settings.get("copies"));
  if (settings.has("commit"))
    spec.commit = settings.get("commit") == "touch" ? channel::Commit::touch : channel::Commit::map;
  if (settings.has("wait")) {
    const std::string wait = settings.get("wait");
    spec.wait = wait == "spin"   ? channel::Wait::spin
                : wait == "move" ? channel::Wait::move
                                 : channel::Wait::sleep;
  }
  if (settings.flag("look-ahead")) {
    if (spec.wait == channel::Wait::sleep || settings.get("heap") == "local")
      return fail("--look-ahead goes with neither --wait sleep nor --heap local");
    spec.look_ahead = channel::LookAhead::on;
    if (spec.wait == channel::Wait::by_class) spec.wait = channel::Wait::spin;
  }
  if (settings.get("heap") == "local") {
    spec.heap = channel::Heap::local;
    const auto is_given = [&](const Option& option) {
      return option.name != "headroom" && settings.has(option.name);
    };
    if (std::ranges::none_of(term_options(), is_given)) spec.name = {};
  } else {
    spec.attaches_late = static_cast<uint8_t>(settings.get("attach") == "late");
  }
  return spec;
}

}  // namespace farfence::cli
