// set-host: changing a running host's cache and its configured reservations.
#include <thread>

#include "base/names.h"
#include "base/units.h"
#include "cli/commands/commands.h"
#include "cli/fleet/fleet.h"

namespace farfence::cli {
namespace {

constexpr Duration kSettingPoll = 100ms;
constexpr Duration kPatience = 10s;  // Without progress.

// What other runs have yet to give up, for a smaller cache and for the reservations that were given.
uint64_t bytes_awaited(const Node& host, const Settings& settings, bool shrinks) {
  uint64_t resident = 0;
  for (const Json& partition : list_of(host, "partitions"))
    resident += partition.at("resident_bytes").get<uint64_t>();
  uint64_t awaited = shrinks ? resident - std::min(resident, count_of(host, "cache_bytes")) : 0;
  for (const Json& one : list_of(host, "short_reservations")) {
    const auto is_it = [&](const auto& given) { return same_name(given.name, one.value("name", "")); };
    if (std::ranges::any_of(settings.all<WrittenReservation>("reserve"), is_it))
      awaited += one.at("promised_bytes").get<uint64_t>() - one.at("reserved_bytes").get<uint64_t>();
  }
  return awaited;
}

// Interrupting it changes nothing.
Result<int> watch(Fleet& fleet, const Node& before, const Settings& settings) {
  std::vector<Node> watched{before};
  uint64_t least = UINT64_MAX;
  for (Instant progress = clock_now();; std::this_thread::sleep_for(kSettingPoll)) {
    fleet.refresh(watched);
    const Node& host = watched.front();
    if (!host.status)
      return fail("{} made the change, and then stopped answering: {}", host.name, host.status.error());
    const uint64_t bytes = count_of(host, "cache_bytes");
    const uint64_t awaited = bytes_awaited(host, settings, bytes < count_of(before, "cache_bytes"));
    if (awaited == 0) {
      say(fmt::format("Changed {}, which has {} of cache.", host.name, format_size(bytes)));
      return 0;
    }
    if (awaited < least) std::tie(least, progress) = std::pair(awaited, clock_now());
    if (clock_now() - progress < kPatience) continue;
    return fail(
        "{} made the change, but still waits for {} from processes that are stopped or whose pages cannot "
        "leave; see `farfence top`",
        host.name, format_size(awaited));
  }
}

Result<int> set_host(const Invocation& call) {
  const Settings& settings = call.settings;
  if (!settings.has("cache") && !settings.has("reserve") && !settings.has("unreserve"))
    return stop(kExitUsage, "nothing to set: give --cache, --reserve or --unreserve");
  auto fleet = Fleet::open(settings);
  FARFENCE_TRY(fleet);
  const Survey survey = fleet->survey(Freshness::recent);
  const auto found = find_node(survey.hosts, settings.get("HOST"), "host");
  FARFENCE_TRY(found);
  const Node& host = **found;
  if (!host.status) return fail("{} is down: {}", host.name, host.status.error());
  const auto answer =
      fleet->ask(host, {{"command", "set-host"},
                        {"cache", settings.has("cache") ? settings.texts("cache").back() : ""},
                        {"reserve", settings.texts("reserve")},
                        {"unreserve", settings.texts("unreserve")}});
  FARFENCE_TRY(answer);
  for (const Json& remark : answer->value("remarks", Json::array())) complain(remark.get<std::string>());
  return watch(*fleet, host, settings);
}

}  // namespace

Command set_host_command() {
  const Options options{{"HOST", Type::text, "Its name or address", "", Form::operand},
                        {"cache", Type::size, "Local memory to share among programs"},
                        {"reserve", Type::reservation,
                         "Add or change a reservation, written as in `reservations`", "", Form::list},
                        {"unreserve", Type::name, "Remove one", "", Form::list}};
  return {"set-host", "Change a running host's cache, or its configured reservations",
          operator_options() + options, set_host};
}

}  // namespace farfence::cli
