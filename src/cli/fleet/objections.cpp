#include "cli/fleet/objections.h"

#include "base/geometry.h"
#include "base/units.h"

namespace farfence::cli {
namespace {

void object_to_silent_hosts(const Survey& survey, std::vector<std::string>& objections) {
  if (no_seed_answers(survey)) objections.emplace_back("no seed answers, so no host could be asked");
  if (const auto silent = silent_among(survey.hosts); !silent.empty()) {
    objections.push_back("these hosts do not answer, and may depend on it: " + some_of(silent));
  }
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

void object_to_lack_of_room(const Survey& survey, const Node& donor, std::vector<std::string>& objections) {
  auto others = accepting_donors(survey, &donor);
  std::erase_if(others, [&](const Node& other) { return ailment_of(survey, other).has_value(); });
  if (failure_domains_of(others) < 2)
    objections.emplace_back("the other donors that take pages are in fewer than two failure domains");
  const uint64_t needed = count_of(donor, "committed_bytes") + total_of(others, "committed_bytes");
  if (const uint64_t room = total_of(others, "capacity_bytes"); needed > room) {
    objections.push_back(
        fmt::format("the other donors are {} short of room for its copies", format_size(needed - room)));
  }
}

}  // namespace

std::vector<std::string> objections_to_stopping(const Survey& survey, const Node& donor) {
  std::vector<std::string> objections;
  object_to_sole_copies(survey, donor, objections);
  object_to_ailing_partners(survey, donor, objections);
  object_to_lack_of_room(survey, donor, objections);
  const uint64_t single = total_of(survey.hosts, "single_copy_bytes");
  if (single > 0 && donor.status) objections.push_back(format_size(single) + " is still being repaired");
  return objections;
}

std::vector<std::string> objections_to_draining(const Survey& survey, const Node& donor) {
  std::vector<std::string> objections;
  object_to_lack_of_room(survey, donor, objections);
  return objections;
}

std::vector<std::string> objections_to_forgetting(const Survey& survey, const Node& node, bool is_host) {
  std::vector<std::string> objections;
  if (!is_host) {
    object_to_sole_copies(survey, node, objections);
  } else if (const uint64_t bytes = bytes_kept_for(survey, node); bytes > 0) {
    objections.push_back(fmt::format(
        "donors keep {} for its programs, which may only be waiting for the daemon", format_size(bytes)));
  }
  return objections;
}

}  // namespace farfence::cli
