#include "cli/fleet/objections.h"

#include <functional>
#include <map>

#include "base/geometry.h"
#include "base/units.h"
#include "host/fleet/placement.h"

namespace farfence::cli {
namespace {

void object_to_silent_hosts(const Survey& survey, std::vector<std::string>& objections) {
  if (no_seed_answers(survey)) objections.emplace_back("no seed answers, so no host could be asked");
  if (const auto silent = silent_among(survey.hosts); !silent.empty()) {
    objections.push_back("these hosts do not answer, and may depend on it: " + some_of(silent));
  }
  if (!survey.ended_boots.empty()) objections.push_back(hint_at_ended_boots(survey));
}

void object_to_sole_copies(const Survey& survey, const Node& donor, std::vector<std::string>& objections) {
  object_to_silent_hosts(survey, objections);
  if (const uint64_t sole = testimony(survey.hosts, "donors", donor, "sole_copies"); sole > 0) {
    objections.push_back(fmt::format("{} is not known to have a complete live copy elsewhere",
                                     format_size(sole * kExtentBytes)));
  }
}

void object_to_ailing_partners(const Survey& survey, const Node& donor,
                               std::vector<std::string>& objections) {
  for (const Node& other : survey.donors) {
    const auto ailment = &other == &donor ? std::nullopt : ailment_of(survey, other);
    if (ailment && testimony(survey.hosts, "donors", other, "copies") > 0)
      objections.push_back(*ailment + ", and still holds copies that repair might need");
  }
}

using RoomByDomain = std::map<std::string, uint64_t>;
using RoomOn = std::function<uint64_t(const Node&)>;

uint64_t capacity_of(const Node& donor) { return count_of(donor, "capacity_bytes"); }

uint64_t free_on(const Node& donor) {
  return capacity_of(donor) - std::min(capacity_of(donor), count_of(donor, "committed_bytes"));
}

RoomByDomain room_by_domain(const std::vector<Node>& donors, const RoomOn& room_on) {
  RoomByDomain domains;
  for (const Node& donor : donors) domains[donor.status->at("failure_domain")] += room_on(donor);
  return domains;
}

// For two copies of `bytes`. A failure domain takes only one of the two.
uint64_t room_lacking(const RoomByDomain& domains, uint64_t bytes) {
  uint64_t lacking = 2 * bytes;
  for (const auto& [name, room] : domains) lacking -= std::min({lacking, room, bytes});
  return lacking;
}

// Why `donors` cannot hold two copies of `bytes`, if they cannot.
std::optional<std::string> shortage_among(const std::vector<Node>& donors, uint64_t bytes,
                                          const RoomOn& room_on) {
  if (failure_domains_of(donors) < 2) return "are in fewer than two failure domains";
  const uint64_t lacking = room_lacking(room_by_domain(donors, room_on), bytes);
  if (lacking == 0) return std::nullopt;
  return fmt::format("are {} short of room for its copies", format_size(lacking));
}

std::optional<std::string> shortage_for(const Node& host, std::vector<Node> donors) {
  const auto is_cut_off = [&](const Node& donor) {
    return view_from(host, donor).value("state", "down") == "down";
  };
  if (std::erase_if(donors, is_cut_off) == 0) return std::nullopt;
  return shortage_among(donors, count_of(host, "committed_bytes"), [&](const Node& donor) {
    return free_on(donor) + view_from(host, donor).value("copies", uint64_t{0}) * kExtentBytes;
  });
}

std::vector<Node> takers_besides(const Survey& survey, const Node& donor) {
  auto others = accepting_donors(survey, &donor);
  std::erase_if(others, [&](const Node& other) { return ailment_of(survey, other).has_value(); });
  return others;
}

// Counted once, and with what draining donors hold and dead ones held.
uint64_t far_memory_in(const Survey& survey) {
  return std::max(total_of(survey.donors, "committed_bytes") / 2, total_of(survey.hosts, "committed_bytes"));
}

void object_to_lack_of_room(const Survey& survey, const Node& donor, std::vector<std::string>& objections) {
  const auto others = takers_besides(survey, donor);
  if (const auto shortage = shortage_among(others, far_memory_in(survey), capacity_of))
    return objections.push_back("the other donors that take pages " + *shortage);
  for (const Node& host : survey.hosts) {
    if (view_from(host, donor).value("copies", 0) == 0) continue;
    if (const auto shortage = shortage_for(host, others))
      objections.push_back(fmt::format("the other donors that {} reaches {}", host.name, *shortage));
  }
}

uint64_t held_in(const Survey& survey, const std::string& domain) {
  uint64_t bytes = 0;
  for (const Node& donor : survey.donors) {
    if (donor.status && donor.status->at("failure_domain") == domain)
      bytes += count_of(donor, "committed_bytes");
  }
  return bytes;
}

// Repair moves no other copy out of its way, so room is of no use in the domain that has the surviving
// copies. With only two domains left, any room that is enough for everything is in the right place.
void object_to_misplaced_room(const Survey& survey, const Node& donor, std::vector<std::string>& objections) {
  RoomByDomain free = room_by_domain(takers_besides(survey, donor), free_on);
  if (!donor.status || free.size() <= 2) return;
  uint64_t total = 0;
  for (const auto& [domain, room] : free) total += room;
  free.erase(donor.status->at("failure_domain").get<std::string>());
  for (const auto& [domain, room] : free) {
    const uint64_t partners = std::min(count_of(donor, "committed_bytes"), held_in(survey, domain));
    if (partners <= total - room) continue;
    return objections.push_back(
        fmt::format("its copies' partners may be in {}, and the donors outside that are {} short of room",
                    domain, format_size(partners - (total - room))));
  }
}

// A drained donor does not come back, so the rest must stay within the ceiling that hosts would give them.
void object_to_spending_repair_room(const Survey& survey, const Node& donor,
                                    std::vector<std::string>& objections) {
  host::FleetView rest;
  for (const Node& other : takers_besides(survey, donor)) {
    rest.push_back(
        {.domain = wire::digest_of(other.status->at("failure_domain").get<std::string>()),
         .health = host::Health::up,
         .capacity_extents = static_cast<uint32_t>(count_of(other, "capacity_bytes") / kExtentBytes)});
  }
  const uint64_t safe = host::extents_within_ceiling(rest) * kExtentBytes;
  if (const uint64_t bytes = far_memory_in(survey); bytes > safe) {
    objections.push_back(
        fmt::format("the other donors could repair the loss of one of them for only {} of the {} in use",
                    format_size(safe), format_size(bytes)));
  }
}

}  // namespace

// Donors' loads include third copies that are about to go, so the hosts' word is better if all give it.
std::vector<std::string> irreplaceable_donors(const Survey& survey) {
  const uint64_t bytes = silent_among(survey.hosts).empty()
                             ? total_of(survey.hosts, "committed_bytes") + bytes_of_ended_boots(survey)
                             : far_memory_in(survey);
  const auto donors = accepting_donors(survey);
  const RoomByDomain all = room_by_domain(donors, capacity_of);
  std::vector<std::string> names;
  for (const Node& donor : donors) {
    RoomByDomain rest = all;
    const auto own = rest.find(donor.status->at("failure_domain"));
    if ((own->second -= capacity_of(donor)) == 0) rest.erase(own);
    if (const uint64_t lacking = room_lacking(rest, bytes); lacking != 0 && rest.size() >= 2)
      names.push_back(fmt::format("{} ({} short)", donor.name, format_size(lacking)));
  }
  return names;
}

std::vector<std::string> objections_to_stopping(const Survey& survey, const Node& donor) {
  std::vector<std::string> objections;
  object_to_sole_copies(survey, donor, objections);
  object_to_ailing_partners(survey, donor, objections);
  object_to_lack_of_room(survey, donor, objections);
  if (objections.empty()) object_to_misplaced_room(survey, donor, objections);
  const uint64_t single = total_of(survey.hosts, "single_copy_bytes");
  if (single > 0 && donor.status) objections.push_back(format_size(single) + " is still being repaired");
  return objections;
}

std::vector<std::string> objections_to_draining(const Survey& survey, const Node& donor) {
  std::vector<std::string> objections;
  object_to_lack_of_room(survey, donor, objections);
  if (objections.empty()) object_to_spending_repair_room(survey, donor, objections);
  if (!objections.empty() && !survey.ended_boots.empty()) objections.push_back(hint_at_ended_boots(survey));
  return objections;
}

std::vector<std::string> objections_to_forgetting(const Survey& survey, const Node& node, bool is_host) {
  std::vector<std::string> objections;
  if (!is_host) {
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
