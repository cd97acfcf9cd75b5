#include "cli/fleet/unknowns.h"

#include <gtest/gtest.h>

#include <random>

#include "base/geometry.h"
#include "cli/fleet/health.h"
#include "cli/fleet/objections.h"

namespace farfence::cli {
namespace {

// Fleets with racks and three copies, in which a few things are wrong.
class RandomFleet {
 public:
  explicit RandomFleet(uint64_t seed) : random_(seed) {
    for (uint64_t left = 3 + below(4); left != 0; --left) add_donor();
    for (uint64_t left = 1 + below(3); left != 0; --left) add_host();
    account_for_owners(survey_);
  }

  [[nodiscard]] const Survey& whole() const { return survey_; }

  // A donor that answers nobody is down, and that is another fleet. So only one that a host hears is hidden.
  Survey with_answers_hidden() {
    Survey survey = survey_;
    for (Node& donor : survey.donors) {
      if (below(5) == 0 && !hosts_that_hear(survey, donor).empty()) donor.status = fail("no answer");
    }
    for (Node& host : survey.hosts) {
      host.identity.clear();
      if (below(5) == 0) host.status = fail("no answer");
    }
    account_for_owners(survey);
    return survey;
  }

 private:
  uint64_t below(uint64_t bound) { return random_() % bound; }
  bool seldom() { return below(15) == 0; }
  uint64_t seldom(uint64_t amount) { return seldom() ? amount : 0; }

  void add_donor() {
    const auto index = static_cast<uint32_t>(survey_.donors.size());
    const Json status{{"state", seldom() ? "draining" : "up"},
                      {"uptime_seconds", seldom() ? 1 : 100},
                      {"failure_domain", fmt::format("rack{}", below(5))},
                      {"keeps_room_for_domain", seldom()},
                      {"capacity_bytes", (40 + below(100)) * kExtentBytes},
                      {"committed_bytes", 0},
                      {"hosts", Json::array()}};
    survey_.donors.push_back({.name = fmt::format("donor{}", index),
                              .address = {net::kLoopbackIp, 100 + index},
                              .status = status,
                              .role = "donor"});
    if (seldom()) survey_.donors.back().status = fail("no answer");
  }

  void add_host() {
    const auto index = static_cast<uint32_t>(survey_.hosts.size());
    Node host{
        .name = fmt::format("host{}", index), .address = {net::kLoopbackIp, 200 + index}, .role = "host"};
    const uint64_t extents = below(14);
    const uint64_t thirds = below(3) == 0 ? extents : 0;
    Json views = Json::array();
    for (Node& donor : survey_.donors)
      views.push_back(place(host, donor, (2 * extents + thirds) / survey_.donors.size()));
    host.status = Json{{"identity", host.name},
                       {"committed_bytes", extents * kExtentBytes},
                       {"three_copy_bytes", thirds * kExtentBytes},
                       {"single_copy_bytes", seldom(extents * kExtentBytes)},
                       {"unchecked_bytes", seldom(extents * kExtentBytes)},
                       {"missing_third_bytes", seldom(thirds * kExtentBytes)},
                       {"donors", views}};
    survey_.hosts.push_back(host);
  }

  // Returns the host's view of the donor.
  Json place(const Node& host, Node& donor, uint64_t copies) {
    if (donor.status) {
      donor.status->at("committed_bytes") = count_of(donor, "committed_bytes") + copies * kExtentBytes;
      donor.status->at("hosts").push_back({{"name", host.name},
                                           {"identity", host.name},
                                           {"address", net::to_string(host.address)},
                                           {"seconds_since_heard", 1},
                                           {"copies", copies}});
    }
    return {{"address", net::to_string(donor.address)},
            {"state", !donor.status || seldom() ? "down" : "up"},
            {"ailment", seldom() ? Json("slow") : Json()},
            {"copies", copies},
            {"sole_copies", seldom(copies)}};
  }

  std::mt19937_64 random_;
  Survey survey_;
};

// Every question that the commands would answer with a yes.
std::set<std::string> yeses_in(const Survey& survey) {
  std::set<std::string> yeses;
  const auto note = [&](const char* question, const Node& node, bool yes) {
    if (yes) yeses.insert(fmt::format("{} {}", question, node.name));
  };
  for (const Node& donor : survey.donors) {
    const bool may_stop = objections_to_stopping(survey, donor).empty();
    note("stop-with-two-copies", donor, may_stop);
    note("stop", donor, may_stop && objections_for_third_copies(survey, donor).empty());
    note("drain", donor, donor.status && objections_to_draining(survey, donor).empty());
    note("trust-at-risk", donor, unknown_nodes(survey, {donor.address}).empty());
    note("forget", donor,
         !sign_of_life(survey, donor) && objections_to_forgetting(survey, donor, /*is_host=*/false).empty());
  }
  if (report_on(survey).at("health") == "ok") yeses.insert("healthy");
  return yeses;
}

// Anybody with the cluster key can add a host.
TEST(Unknowns, NoHostsFiguresCancelAnothers) {
  for (uint64_t seed = 1; seed <= 300; ++seed) {
    Survey survey = RandomFleet(seed).whole();
    const std::set<std::string> truths = yeses_in(survey);
    Node liar = survey.hosts.front();
    Json figures = liar.status->flatten();
    for (Json& figure : figures) {
      if (figure.is_number()) figure = -figure.get<uint64_t>();
    }
    liar.status = figures.unflatten();
    liar.identity = liar.name = "liar";
    survey.hosts.push_back(liar);
    for (const std::string& yes : yeses_in(survey))
      ASSERT_TRUE(truths.contains(yes)) << yes << ", with seed " << seed;
  }
}

TEST(Unknowns, NoHiddenAnswerTurnsANoIntoAYes) {
  std::set<std::string> questions_with_a_yes;
  for (uint64_t seed = 1; seed <= 300; ++seed) {
    RandomFleet fleet(seed);
    const std::set<std::string> truths = yeses_in(fleet.whole());
    for (const std::string& yes : truths) questions_with_a_yes.insert(yes.substr(0, yes.find(' ')));
    for (int round = 0; round < 8; ++round) {
      for (const std::string& yes : yeses_in(fleet.with_answers_hidden()))
        ASSERT_TRUE(truths.contains(yes)) << yes << ", with seed " << seed;
    }
  }
  EXPECT_EQ(questions_with_a_yes.size(), 6);
}

}  // namespace
}  // namespace farfence::cli
