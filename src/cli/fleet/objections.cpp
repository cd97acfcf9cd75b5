#include "cli/fleet/objections.h"

#include <algorithm>

#include "base/geometry.h"
#include "base/units.h"
#include "cli/fleet/unknowns.h"
#include "wire/heartbeat.h"

namespace farfence::cli {
namespace {

// To stop such a donor takes nothing from any host.
bool is_down(const Survey& survey, const Node& donor) {
  return !donor.status && hosts_that_hear(survey, donor).empty();
}

void object_to_sole_copies(const Survey& survey, const Node& donor, std::vector<std::string>& objections) {
  if (const uint64_t sole = testimony(survey.hosts, "donors", donor, "sole_copies"); sole > 0) {
    objections.push_back(fmt::format("{} is not known to have a complete live copy elsewhere",
                                     format_size(sole * kExtentBytes)));
  }
}

void object_to_ailing_partners(const Survey& survey, const Node& donor,
                               std::vector<std::string>& objections) {
  const Views views(survey);
  for (const Node& other : survey.donors) {
    const auto ailment = &other == &donor ? std::nullopt : views.ailment_of(other);
    if (ailment && testimony(survey.hosts, "donors", other, "copies") > 0)
      objections.push_back(*ailment + ", and still holds copies that repair might need");
  }
}

uint32_t domain_of(const Node& donor) {
  return wire::domain_named(donor.status->at("failure_domain").get<std::string>());
}

wire::Reserved reserved_in(const Survey& survey) {
  wire::Reserved most;
  for (const Node& donor : survey.donors) {
    wire::Reserved total;
    const auto add = [&](const Json& host) {
      total += {host.value("reserved_bytes", uint64_t{0}) / kExtentBytes,
                host.value("reserved_three_copy_bytes", uint64_t{0}) / kExtentBytes};
    };
    std::ranges::for_each(list_of(donor, "hosts"), add);
    if (donor.status) add(donor.status->value("unlisted_hosts", Json::object()));
    most = most.at_least(total);
  }
  return most;
}

// In the survey's order. The far memory is counted with what draining donors hold and dead ones held.
FleetTable table_of(const Survey& survey) {
  const uint64_t of_hosts = total_of(survey.hosts, "committed_bytes") + bytes_of_silent_hosts(survey);
  const uint64_t copies = total_of(survey.donors, "committed_bytes") / kExtentBytes;
  const uint64_t thirds = total_of(survey.hosts, "three_copy_bytes") / kExtentBytes;
  const uint64_t pairs = (copies - std::min(copies, thirds) + 1) / kLeastCopies;
  FleetTable table{.extents = std::max(pairs, of_hosts / kExtentBytes), .thirds = thirds};
  table.reserve(reserved_in(survey));
  for (const Node& donor : survey.donors) {
    if (!donor.status) {
      table.donors.push_back({.health = Health::gone});
      continue;
    }
    table.keeps_room_for_domain |= donor.status->value("keeps_room_for_domain", false);
    table.donors.push_back({.domain = domain_of(donor),
                            .draining = donor.status->at("state") != "up",
                            .capacity = count_of(donor, "capacity_bytes") / kExtentBytes,
                            .copies = count_of(donor, "committed_bytes") / kExtentBytes});
  }
  return table;
}

// Donors' loads include copies that are about to go, so the hosts' word is better if all give it.
Room room_for_status(const Survey& survey) {
  FleetTable table = table_of(survey);
  if (silent_among(survey.hosts).empty()) {
    table.extents = table.reserved.extents +
                    (total_of(survey.hosts, "committed_bytes") + bytes_of_ended_boots(survey)) / kExtentBytes;
  }
  return Room(std::move(table));
}

// Copies leave an ailing donor, as they do a draining one.
FleetTable table_as_it_leaves(const Survey& survey, const Node& donor) {
  FleetTable table = table_of(survey);
  const Views views(survey);
  for (size_t index = 0; index < table.donors.size(); ++index) {
    const Node& other = survey.donors[index];
    table.donors[index].draining |= &other == &donor || views.ailment_of(other).has_value();
  }
  return table;
}

// The part of the fleet that one host reaches, and that other hosts leave it. Nothing if it reaches all.
std::optional<FleetTable> part_within_reach(const Survey& survey, FleetTable table, const Node& host) {
  bool reaches_all = true;
  table.extents = count_of(host, "committed_bytes") / kExtentBytes;
  table.thirds = count_of(host, "three_copy_bytes") / kExtentBytes;
  for (size_t index = 0; index < table.donors.size(); ++index) {
    FleetTable::Donor& donor = table.donors[index];
    if (!donor.stays()) continue;
    const Json view = view_from(host, survey.donors[index]);
    donor.capacity -= std::min(donor.capacity, donor.copies);
    donor.capacity += donor.copies = view.value("copies", uint64_t{0});
    if (view.value("state", "down") == "down") donor.health = Health::down;
    reaches_all &= donor.stays();
  }
  return reaches_all ? std::nullopt : std::optional(table);
}

std::string describe(const Survey& survey, const Shortage& shortage, std::string_view donors) {
  if (shortage.what == Shortage::Of::domains)
    return fmt::format("{} are in fewer than two failure domains", donors);
  const std::string size = format_size(shortage.copies * kExtentBytes);
  if (shortage.what == Shortage::Of::room)
    return fmt::format("{} are {} short of room for its copies", donors, size);
  const Node& member = *std::ranges::find_if(
      survey.donors, [&](const Node& donor) { return donor.status && domain_of(donor) == shortage.domain; });
  return fmt::format("its copies' partners may be in {}, and the donors outside that are {} short of room",
                     member.status->at("failure_domain").get<std::string>(), size);
}

// Why those donors could not hold the first so many copies of each extent.
std::optional<std::string> lack_of_room(const Survey& survey, const Room& room, size_t copies,
                                        std::string_view donors) {
  const auto shortage = copies == kLeastCopies ? room.shortage() : room.shortage_of_thirds();
  if (!shortage) return std::nullopt;
  if (copies == kLeastCopies) return describe(survey, *shortage, donors);
  if (shortage->what == Shortage::Of::domains)
    return fmt::format("{} are in fewer than three failure domains, which runs with three copies need",
                       donors);
  return fmt::format("{} are {} short of room for third copies", donors,
                     format_size(shortage->copies * kExtentBytes));
}

void object_to_lack_of_room(const Survey& survey, const Node& donor, size_t copies,
                            std::vector<std::string>& objections) {
  const FleetTable table = table_as_it_leaves(survey, donor);
  if (const auto lack = lack_of_room(survey, Room(table), copies, "the other donors that take pages"))
    return objections.push_back(*lack);
  for (const Node& host : survey.hosts) {
    if (view_from(host, donor).value("copies", 0) == 0) continue;
    const auto part = part_within_reach(survey, table, host);
    const std::string donors = fmt::format("the other donors that {} reaches", host.name);
    if (const auto lack = part ? lack_of_room(survey, Room(*part), copies, donors) : std::nullopt)
      objections.push_back(*lack);
  }
}

// Other copies would have to make way first, and pages would be single meanwhile.
void object_to_misplaced_room(const Survey& survey, const Node& donor, std::vector<std::string>& objections) {
  const auto shortages = Room(table_as_it_leaves(survey, donor)).shortage_without_each();
  if (const auto& shortage = shortages.at(&donor - survey.donors.data()))
    objections.push_back(describe(survey, *shortage, "the other donors"));
}

// A drained donor does not come back, so the rest must stay within the ceiling that hosts would give them.
void object_to_spending_repair_room(const Survey& survey, const Node& donor,
                                    std::vector<std::string>& objections) {
  FleetTable rest = table_as_it_leaves(survey, donor);
  std::erase_if(rest.donors, std::not_fn(&FleetTable::Donor::stays));
  if (const uint64_t excess = Room(rest).excess(); excess != 0) {
    const uint64_t over =
        std::min(rest.extents,
                 (excess * kLeastCopies * rest.extents + rest.copies_wanted() - 1) / rest.copies_wanted());
    objections.push_back(fmt::format(
        "the other donors could repair the loss of {} for only {} of the {} in use",
        rest.keeps_room_for_domain ? "a failure domain" : "one of them",
        format_size((rest.extents - over) * kExtentBytes), format_size(rest.extents * kExtentBytes)));
  }
}

}  // namespace

std::vector<std::string> irreplaceable_donors(const Survey& survey) {
  std::vector<std::string> names;
  for (auto donor = survey.donors.begin();
       const auto& shortage : room_for_status(survey).shortage_without_each()) {
    if (shortage && shortage->what == Shortage::Of::room)
      names.push_back(
          fmt::format("{} ({} short)", donor->name, format_size(shortage->copies * kExtentBytes)));
    ++donor;
  }
  return names;
}

RoomLeft room_left(const Survey& survey) {
  const FleetTable table = table_of(survey);
  const Room room(table);
  return {room.extents_left(Claim::latency), room.extents_left(Claim::batch), table.reserved.extents,
          table.extents};
}

Bearable bearable_loss(const Survey& survey) {
  return cuts_between_donors(survey).empty() ? room_for_status(survey).bearable_loss() : Bearable::nothing;
}

std::optional<std::string> why_no_third_copies(const Survey& survey) {
  return lack_of_room(survey, room_for_status(survey), kMostCopies, "the donors that take pages");
}

std::vector<std::string> objections_for_third_copies(const Survey& survey, const Node& donor) {
  std::vector<std::string> objections;
  if (is_down(survey, donor)) return objections;
  object_to_lack_of_room(survey, donor, kMostCopies, objections);
  if (const uint64_t missing = total_of(survey.hosts, "missing_third_bytes"); missing > 0)
    objections.push_back(format_size(missing) + " still lacks its third copy");
  return objections;
}

std::vector<std::string> objections_to_stopping(const Survey& survey, const Node& donor) {
  std::vector<std::string> objections = unknown_nodes(survey, {donor.address});
  if (!donor.status) objections = with_hidden_hosts(survey, std::move(objections));
  object_to_sole_copies(survey, donor, objections);
  object_to_ailing_partners(survey, donor, objections);
  object_to_lack_of_room(survey, donor, kLeastCopies, objections);
  if (objections.empty()) object_to_misplaced_room(survey, donor, objections);
  if (is_down(survey, donor)) return objections;
  if (const auto cuts = unproven_paths(survey, &donor); !cuts.empty())
    objections.push_back("a repair may be impossible, since there is no contact from " + some_of(cuts));
  const uint64_t unchecked = total_of(survey.hosts, "unchecked_bytes");
  if (const uint64_t single = total_of(survey.hosts, "single_copy_bytes"); single > unchecked)
    objections.push_back(format_size(single) + " is still being repaired");
  if (unchecked > 0)
    objections.push_back(format_size(unchecked) + " is still being checked, as it is after a restart");
  return objections;
}

std::vector<std::string> objections_to_draining(const Survey& survey, const Node& donor) {
  std::vector<std::string> objections = unknown_nodes(survey, {donor.address});
  if (!objections.empty()) return objections;
  for (size_t copies = kLeastCopies; copies <= kMostCopies && objections.empty(); ++copies)
    object_to_lack_of_room(survey, donor, copies, objections);
  if (objections.empty()) object_to_spending_repair_room(survey, donor, objections);
  if (!objections.empty()) objections.emplace_back("add a donor first");
  return objections;
}

Survey with_loads_of(const Survey& earlier, Survey survey) {
  for (Node& donor : survey.donors) {
    const auto before = std::ranges::find(earlier.donors, donor.address, &Node::address);
    if (donor.status && before != earlier.donors.end())
      donor.status->at("committed_bytes") = count_of(*before, "committed_bytes");
  }
  return survey;
}

std::optional<std::string> sign_of_life(const Survey& survey, const Node& node) {
  if (node.status || node.local_pid) return node.name + " is running";
  const auto hosts = node.role == "donor" ? hosts_that_hear(survey, node) : std::vector<std::string>();
  if (hosts.empty()) return std::nullopt;
  return fmt::format("{} does not answer here, but is running, and is heard by {}", node.name,
                     some_of(hosts));
}

std::vector<std::string> objections_to_forgetting(const Survey& survey, const Node& node, bool is_host) {
  std::vector<std::string> objections;
  if (!is_host) {
    objections = with_hidden_hosts(survey, unknown_hosts(survey, {node.address}));
    object_to_sole_copies(survey, node, objections);
    return objections;
  }
  if (const auto silent = silent_among(survey.donors); !silent.empty())
    objections.push_back("these donors do not answer, and may keep its pages: " + some_of(silent));
  if (const uint64_t bytes = bytes_kept_for(survey, node); bytes > 0) {
    objections.push_back(fmt::format(
        "donors keep {} for its programs, which may only be waiting for the daemon", format_size(bytes)));
  }
  return objections;
}

}  // namespace farfence::cli
