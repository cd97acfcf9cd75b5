// resize: changing what a running donor lends.
#include <thread>

#include "base/units.h"
#include "cli/commands/commands.h"
#include "cli/fleet/fleet.h"
#include "cli/fleet/objections.h"
#include "cli/terminal.h"

namespace farfence::cli {
namespace {

constexpr Duration kResizePoll = 200ms;
constexpr Duration kReport = 2s;
constexpr Duration kHeardWithin = 1s;  // Several heartbeats.

Result<> set_size(Fleet& fleet, const Node& donor, uint64_t bytes) {
  FARFENCE_TRY(fleet.ask(donor, {{"command", "resize"}, {"bytes", bytes}}));
  return {};
}

// As a drain into the other donors and a smaller one of its own.
Result<> check_room(Survey survey, const Node& donor, uint64_t bytes) {
  Node smaller = donor;
  smaller.status->at("capacity_bytes") = bytes;
  smaller.status->at("committed_bytes") = 0;
  const auto index = std::ranges::find(survey.donors, donor.address, &Node::address) - survey.donors.begin();
  if (index == std::ssize(survey.donors)) return fail("{} has left the fleet", donor.name);
  survey.donors.push_back(std::move(smaller));
  const auto objections = objections_to_draining(survey, survey.donors[index]);
  if (objections.empty()) return {};
  return fail("cannot shrink {} to {}: {}", donor.name, format_size(bytes), fmt::join(objections, "; "));
}

// Hosts may be granted memory until they hear of it. So it looks again after it has begun.
Result<> begin_shrinking(Fleet& fleet, const Survey& survey, const Node& donor, uint64_t bytes) {
  FARFENCE_TRY(check_room(survey, donor, bytes));
  FARFENCE_TRY(set_size(fleet, donor, bytes));
  std::this_thread::sleep_for(kHeardWithin);
  Result<> room = check_room(with_loads_of(survey, fleet.survey()), donor, bytes);
  if (!room) FARFENCE_TRY(set_size(fleet, donor, count_of(donor, "size_bytes")));
  return room;
}

// Interrupting it changes nothing.
Result<int> watch(Fleet& fleet, const Node& donor, uint64_t bytes) {
  std::vector<Node> watched{donor};
  for (Instant reported = clock_now();; std::this_thread::sleep_for(kResizePoll)) {
    fleet.refresh(watched);
    const Node& current = watched.front();
    if (!current.status) return fail("{} stopped answering: {}", donor.name, current.status.error());
    if (count_of(current, "size_bytes") != bytes) return fail("{} has been resized again", donor.name);
    const uint64_t held = count_of(current, "set_aside_bytes");
    if (held == bytes) break;
    if (held < bytes && current.status->at("taking_memory") == false) {
      return fail(
          "{} lends {} for now, and takes the rest when its tmpfs, its cgroup and its machine have room",
          donor.name, format_size(held));
    }
    if (clock_now() - reported < kReport) continue;
    reported = clock_now();
    say(fmt::format("It has {} of memory, and {} of copies", format_size(held),
                    format_size(count_of(current, "committed_bytes"))));
  }
  say(fmt::format("{} lends {}.", donor.name, format_size(bytes)));
  return 0;
}

Result<int> resize(const Invocation& call) {
  const uint64_t bytes = call.settings.get<uint64_t>("SIZE") / kExtentBytes * kExtentBytes;
  if (bytes == 0) return stop(kExitUsage, "a donor lends at least 4 MiB; `farfence drain` empties one");
  auto fleet = Fleet::open(call.settings);
  FARFENCE_TRY(fleet);
  const Survey survey = fleet->survey();
  const auto found = find_node(survey.donors, call.settings.get("DONOR"), "donor");
  FARFENCE_TRY(found);
  const Node& donor = **found;
  if (!donor.status) return fail("{} does not answer: {}", donor.name, donor.status.error());
  const bool takes_room = bytes < count_of(donor, "capacity_bytes") && !is_told_to_drain(donor);
  FARFENCE_TRY(takes_room ? begin_shrinking(*fleet, survey, donor, bytes) : set_size(*fleet, donor, bytes));
  return call.settings.flag("no-wait") ? 0 : watch(*fleet, donor, bytes);
}

}  // namespace

Command resize_command() {
  const Options options{{"DONOR", Type::text, "Its name or address", "", Form::operand},
                        {"SIZE", Type::size, "What it is to lend", "", Form::operand},
                        {"no-wait", Type::flag, "Return once the change has begun"}};
  return {"resize", "Change what a running donor lends", operator_options() + options, resize};
}

}  // namespace farfence::cli
