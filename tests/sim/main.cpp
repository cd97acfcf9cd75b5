// simulator FIRST_SEED COUNT    runs those seeds, and names each one that breaks a promise
// simulator SEED                replays one, with a trace of its events and messages
#include <absl/strings/numbers.h>
#include <malloc.h>
#include <unistd.h>

#include <csignal>

#include "sim/scenario.h"
#include "wire/codec.h"

namespace farfence::sim {
namespace {

std::string crash_note;

void name_the_seed(int signal) {
  static_cast<void>(!write(STDOUT_FILENO, crash_note.data(), crash_note.size()));
  std::signal(signal, SIG_DFL);
  std::raise(signal);
}

// Items read cCOPY+OFFSET@VERSION=STATUS, and cCOPY/eEXTENT<cORIGINAL=STATUS.
std::string describe(Bytes message, bool is_reply) {
  constexpr std::array kKinds{"",     "heartbeat", "grant",  "free",  "list",  "read",     "write",
                              "sync", "admin",     "survey", "offer", "trial", "farewell", "audit"};
  wire::Reader reader(message);
  const wire::Header header = *reader.take<wire::Header>();
  std::string text = fmt::format("{} {}", kKinds.at(static_cast<size_t>(header.kind)),
                                 is_reply ? fmt::format("reply {}", static_cast<int>(header.status)) : "");
  if (header.kind == wire::Kind::read && !is_reply) reader.take<wire::Read>();
  if (header.kind == wire::Kind::grant && !is_reply) reader.take<wire::Grant>();
  if (header.kind == wire::Kind::read || header.kind == wire::Kind::write) {
    for (const wire::PageItem& item : reader.take<wire::PageItem>(header.count)) {
      text += fmt::format(" c{:x}+{}@{:x}={}", item.copy, item.offset, item.version,
                          static_cast<int>(item.status));
    }
  } else if (header.kind == wire::Kind::grant) {
    for (const wire::GrantItem& item : reader.take<wire::GrantItem>(header.count)) {
      text += fmt::format(" c{:x}/e{}<c{:x}={}", item.copy, item.tag, item.clone_of,
                          static_cast<int>(item.status));
    }
  } else if (header.kind == wire::Kind::free) {
    for (const wire::FreeItem& item : reader.take<wire::FreeItem>(header.count))
      text += fmt::format(" c{:x}", item.copy);
  } else if (header.kind == wire::Kind::sync) {
    text += fmt::format(" #{:x}", header.id);
    if (const auto* sync = reader.take<wire::Sync>()) {
      text += fmt::format(" c{:x} from", sync->copy);
      for (const wire::SyncSource& source : sync->sources) text += fmt::format(" c{:x}", source.copy);
    } else if (const auto* result = reader.take<wire::SyncResult>()) {
      int lacking = 0;
      for (const uint64_t word : result->lacking) lacking += std::popcount(word);
      text += fmt::format(" lacking {} conclusive {}", lacking, result->conclusive);
    }
  }
  return text;
}

// Returns how many steps it took, or nothing if it broke a promise.
std::optional<uint64_t> run_seed(uint64_t seed, Tally& tally) {
  crash_note = fmt::format("seed {}: crashed\n", seed);
  World world(seed, tally);
  if (spdlog::should_log(spdlog::level::debug)) {
    world.stage.network.tap = [&](Address from, Address to, bool is_reply, const Message& message) {
      world.stage.trace("    {} > {} {}", from.ip.v4() - 1, to.ip.v4() - 1, describe(message, is_reply));
    };
  }
  try {
    run_scenario(world);
  } catch (const Violation& violation) {
    fmt::print("seed {} at {:.6f} s: {}\n", seed, to_seconds(world.stage.now() - Schedule::kStart),
               violation.what());
    return std::nullopt;
  }
  tally["steps"] += world.stage.schedule.steps();
  return world.stage.schedule.steps();
}

int run_seeds(uint64_t first, uint64_t count) {
  spdlog::set_level(spdlog::level::off);
  Tally ignored;
  if (const auto once = run_seed(first, ignored); once && once != run_seed(first, ignored)) {
    fmt::print("seed {} ran differently the second time\n", first);
    return 1;
  }
  Tally tally;
  uint64_t failures = 0;
  for (uint64_t seed = first; seed < first + count; ++seed) failures += run_seed(seed, tally) ? 0 : 1;
  for (const auto& [situation, times] : tally) fmt::print("{:>12} {}\n", times, situation);
  fmt::print("{} of {} seeds broke a promise\n", failures, count);
  return failures == 0 ? 0 : 1;
}

int replay(uint64_t seed) {
  spdlog::set_level(spdlog::level::debug);
  spdlog::set_pattern("%v");
  Tally tally;
  return run_seed(seed, tally) ? 0 : 1;
}

}  // namespace
}  // namespace farfence::sim

int main(int argc, char** argv) {
  std::array<uint64_t, 2> numbers{};
  bool usable = argc == 2 || argc == 3;
  for (int index = 1; usable && index < argc; ++index)
    usable = absl::SimpleAtoi(argv[index], &numbers.at(index - 1));
  if (!usable) {
    fmt::print(stderr, "usage: simulator FIRST_SEED COUNT, or simulator SEED to trace one\n");
    return 2;
  }
  setlinebuf(stdout);
  for (const int signal : {SIGABRT, SIGSEGV}) std::signal(signal, farfence::sim::name_the_seed);
  for (const int option : {M_TRIM_THRESHOLD, M_MMAP_THRESHOLD}) mallopt(option, 32 << 20);  // Reuse memory.
  return argc == 2 ? farfence::sim::replay(numbers[0]) : farfence::sim::run_seeds(numbers[0], numbers[1]);
}
