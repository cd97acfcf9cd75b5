#include "cli/fleet/health.h"

#include <gtest/gtest.h>

#include "base/geometry.h"
#include "cli/fleet/objections.h"
#include "net/address.h"

namespace farfence::cli {
namespace {

// One host with three extents, on three donors in their own failure domains.
class Health : public testing::Test {
 protected:
  Health() {
    const Address host_address{net::kLoopbackIp, 9};
    Json views = Json::array();
    for (uint32_t i = 0; i < 3; ++i) {
      const std::string name = fmt::format("d{}", i);
      const Address address{net::kLoopbackIp, i + 1};
      const Json host{{"name", "h"},
                      {"identity", "01"},
                      {"address", net::to_string(host_address)},
                      {"seconds_since_heard", 1},
                      {"copies", 2}};
      survey.donors.push_back({name, address,
                               Json{{"state", "up"},
                                    {"failure_domain", name},
                                    {"capacity_bytes", 10 * kExtentBytes},
                                    {"committed_bytes", 2 * kExtentBytes},
                                    {"hosts", Json::array({host})}}});
      views.push_back({{"address", net::to_string(address)}, {"state", "up"}, {"sole_copies", 0}});
    }
    survey.hosts.push_back(
        {"h", host_address, Json{{"identity", "01"}, {"donors", views}, {"blocked_reason", nullptr}}});
    account_for_owners(survey);
  }

  Json& host() { return *survey.hosts[0].status; }
  Json& donor(size_t index) { return *survey.donors[index].status; }

  // Replaces the donors with ones of 100 extents, each given by its domain and its load.
  void set_donors(const std::vector<std::pair<std::string, uint64_t>>& loads) {
    survey.donors.resize(loads.size(), Node(survey.donors[0]));
    for (size_t i = 0; i < loads.size(); ++i) {
      survey.donors[i].address.port = 100 + i;
      donor(i)["failure_domain"] = loads[i].first;
      donor(i)["capacity_bytes"] = 100 * kExtentBytes;
      donor(i)["committed_bytes"] = loads[i].second * kExtentBytes;
    }
  }

  [[nodiscard]] std::string verdict() const {
    const Json report = report_on(survey);
    std::string text = report.at("health");
    for (const Json& problem : report.at("problems")) text += " " + problem.at("code").get<std::string>();
    return text;
  }

  Survey survey;
};

TEST_F(Health, WarnsOfCacheThatAStoppedRunKeepsFromAService) {
  host()["held_cache"] =
      Json::array({{{"service", "graph"}, {"holder", "nightly"}, {"bytes", kExtentBytes}}});
  EXPECT_EQ(verdict(), "warn CACHE_HELD");
}

TEST_F(Health, WarnsOfAGoalThatDoesNotFit) {
  host()["missed_goals"] =
      Json::array({{{"name", "graph"}, {"goal", 1.05}, {"slowdown", 1.2}, {"lacking_bytes", kExtentBytes}}});
  EXPECT_EQ(verdict(), "warn GOAL_MISSED");
}

TEST_F(Health, AllIsWell) {
  EXPECT_EQ(verdict(), "ok");
  EXPECT_TRUE(objections_to_stopping(survey, survey.donors[0]).empty());
}

TEST_F(Health, AFleetIsTooFullOnceTheOthersCouldNotTakeADonorsCopies) {
  host()["committed_bytes"] = 10 * kExtentBytes;
  EXPECT_EQ(verdict(), "ok");
  donor(2)["capacity_bytes"] = 9 * kExtentBytes;
  EXPECT_EQ(verdict(), "warn NO_REPAIR_ROOM");
  EXPECT_EQ(irreplaceable_donors(survey), (std::vector<std::string>{"d0 (4 MiB short)", "d1 (4 MiB short)"}));
  survey.donors.pop_back();  // No room helps one domain.
  EXPECT_TRUE(irreplaceable_donors(survey).empty());
}

TEST_F(Health, RoomBesideTheSurvivingCopiesJustifiesNoStop) {
  set_donors({{"b", 78}, {"b", 78}, {"a", 78}, {"c", 78}, {"c", 78}});
  EXPECT_FALSE(objections_to_stopping(survey, survey.donors[0]).empty());
  set_donors({{"b", 66}, {"b", 66}, {"a", 66}, {"c", 66}, {"c", 66}});  // At the ceiling.
  EXPECT_TRUE(objections_to_stopping(survey, survey.donors[0]).empty());
}

TEST_F(Health, ADomainHasNoMorePartnersThanCopies) {
  set_donors({{"a", 68}, {"b", 62}, {"c", 67}, {"d", 67}});
  for (const Node& node : survey.donors) EXPECT_TRUE(objections_to_stopping(survey, node).empty());
}

TEST_F(Health, ADrainLeavesTheSmallerOfTwoRacksItsRoomForRepair) {
  set_donors({{"a", 36}, {"a", 36}, {"a", 36}, {"b", 36}, {"b", 36}, {"b", 36}});
  EXPECT_FALSE(objections_to_draining(survey, survey.donors[0]).empty());
  set_donors({{"a", 33}, {"a", 33}, {"a", 33}, {"b", 33}, {"b", 33}, {"b", 33}});
  EXPECT_TRUE(objections_to_draining(survey, survey.donors[0]).empty());
}

TEST_F(Health, ASilentHostIsNeitherHealthyNorFullyReplicated) {
  survey.hosts[0].status = fail("no answer");
  EXPECT_EQ(verdict(), "error HOST_DOWN");
  EXPECT_EQ(report_on(survey).at("single_copy_bytes"), 3 * kExtentBytes);
  EXPECT_FALSE(objections_to_stopping(survey, survey.donors[0]).empty());
  EXPECT_FALSE(objections_to_forgetting(survey, survey.hosts[0], /*is_host=*/true).empty());

  for (size_t i = 0; i < 3; ++i) donor(i)["hosts"][0]["address"] = nullptr;
  EXPECT_EQ(report_on(survey).at("single_copy_bytes"), 3 * kExtentBytes);
}

TEST_F(Health, OfTwoSilentOwnersWithOneAddressTheLaterIsTheHostThere) {
  Json& owners = donor(0)["hosts"];
  Json earlier = owners[0];
  earlier.update({{"identity", "00"}, {"seconds_since_heard", 900}});
  owners.insert(owners.begin(), earlier);
  survey.hosts[0] = {"h", survey.hosts[0].address, fail("no answer")};
  account_for_owners(survey);
  ASSERT_EQ(survey.hosts.size(), 2);
  EXPECT_EQ(survey.hosts[0].name, "h@01");
  EXPECT_EQ(bytes_kept_for(survey, survey.hosts[0]), 3 * kExtentBytes);
  EXPECT_EQ(survey.hosts[1].name, "h@00");
  EXPECT_EQ(bytes_kept_for(survey, survey.hosts[1]), kExtentBytes);
}

TEST_F(Health, RestartedDonorsPlaceNamesakesByTheirIdentities) {
  const Address first = survey.hosts[0].address;
  const Address second{net::kLoopbackIp, 10};
  survey.hosts = {{"h", first, fail("no answer")}, {"h", second, fail("no answer")}};
  survey.donors.erase(survey.donors.begin() + 1, survey.donors.end());
  donor(0)["hosts"].clear();
  for (const auto& [identity, address] : {std::pair("01", second), std::pair("02", first)}) {
    donor(0)["hosts"].push_back(
        {{"name", "h"}, {"identity", identity}, {"address", nullptr}, {"seconds_since_heard", nullptr}});
    donor(0)["members"].push_back({{"role", "host"},
                                   {"identity", identity},
                                   {"address", net::to_string(address)},
                                   {"forgotten", false}});
  }
  account_for_owners(survey);
  EXPECT_EQ(silent_among(survey.hosts), (std::vector<std::string>{"h@02", "h@01"}));
}

TEST_F(Health, WhatNobodyCanVouchForIsNotZero) {
  EXPECT_EQ(report_on(survey).at("lost_bytes"), 0);
  survey.hosts[0].status = fail("no answer");
  EXPECT_TRUE(report_on(survey).at("lost_bytes").is_null());
  for (Node& node : survey.donors) node.status = fail("no answer");
  EXPECT_TRUE(report_on(survey).at("single_copy_bytes").is_null());

  survey.hosts.clear();
  EXPECT_EQ(verdict(), "error NO_ANSWER");
  for (const char* key : {"single_copy_bytes", "unverified_bytes", "lost_bytes", "committed_bytes"}) {
    EXPECT_TRUE(report_on(survey).at(key).is_null()) << key;
  }
  EXPECT_FALSE(objections_to_forgetting(survey, survey.donors[0], /*is_host=*/false).empty());
}

TEST_F(Health, AHostThatRebootedWithTheSeedVouchesForNoOther) {
  survey.donors.erase(survey.donors.begin() + 1, survey.donors.end());
  for (const char* key : {"single_copy_bytes", "lost_bytes"}) {
    donor(0)["uptime_seconds"] = 1;
    EXPECT_TRUE(report_on(survey).at(key).is_null()) << key;
    donor(0)["uptime_seconds"] = 11;
    EXPECT_EQ(report_on(survey).at(key), 0) << key;
  }
}

TEST_F(Health, NorDoesASeedThatIsCutOffFromTheOtherDonors) {
  donor(0)["uptime_seconds"] = 11;
  survey.donors[1].status = survey.donors[2].status = fail("no answer");
  EXPECT_TRUE(report_on(survey).at("single_copy_bytes").is_null());
}

TEST_F(Health, NoDonorMayStopWhileCopiesAreUnchecked) {
  EXPECT_TRUE(objections_to_stopping(survey, survey.donors[0]).empty());
  host()["unchecked_bytes"] = kExtentBytes;
  EXPECT_EQ(objections_to_stopping(survey, survey.donors[0]).size(), 1);
  EXPECT_EQ(verdict(), "warn COPIES_UNCHECKED");
}

TEST_F(Health, ARefusalIsAProblemForAMinute) {
  host()["recent_refusals"] = {{{"name", "scan"}, {"reason", "no room"}, {"seconds_ago", 59.0}}};
  EXPECT_EQ(verdict(), "warn REFUSED");
  host()["recent_refusals"][0]["seconds_ago"] = 61.0;
  EXPECT_EQ(verdict(), "ok");
}

TEST_F(Health, ALossIsAProblemForTenMinutes) {
  host()["recent_losses"] = {{{"name", "graph"}, {"bytes", kPageBytes}, {"seconds_ago", 599.0}}};
  EXPECT_EQ(verdict(), "error PAGES_LOST");
  host()["recent_losses"][0]["seconds_ago"] = 601.0;
  EXPECT_EQ(verdict(), "ok");
}

TEST_F(Health, TwoRunningDonorsOfOneNameAreAProblem) {
  survey.donors[1].name = "d0";
  EXPECT_EQ(verdict(), "warn NAME_SHARED");
  survey.donors[1].status = fail("no answer");
  EXPECT_EQ(verdict(), "warn DONOR_DOWN");
}

TEST_F(Health, ThirdCopiesCountForStatusDrainsAndStops) {
  set_donors({{"a", 30}, {"b", 30}, {"c", 15}, {"c", 15}});
  host()["committed_bytes"] = host()["three_copy_bytes"] = 30 * kExtentBytes;
  EXPECT_TRUE(objections_to_stopping(survey, survey.donors[0]).empty());
  for (const auto objections : {objections_to_draining, objections_for_third_copies}) {
    EXPECT_FALSE(objections(survey, survey.donors[0]).empty());
    EXPECT_TRUE(objections(survey, survey.donors[2]).empty());
  }
  donor(3)["capacity_bytes"] = 29 * kExtentBytes;
  EXPECT_EQ(objections_for_third_copies(survey, survey.donors[2]).at(0),
            "the other donors that take pages are 4 MiB short of room for third copies");
  EXPECT_TRUE(objections_for_third_copies(survey, survey.donors[3]).empty());
  host()["missing_third_bytes"] = kExtentBytes;
  EXPECT_FALSE(objections_for_third_copies(survey, survey.donors[3]).empty());
  EXPECT_TRUE(verdict().starts_with("warn THIRD_COPY_MISSING"));
}

TEST_F(Health, ErrorsComeFirst) {
  survey.donors[0].status = fail("no answer");
  host()["single_copy_bytes"] = kExtentBytes;
  EXPECT_EQ(verdict(), "warn SINGLE_COPY DONOR_DOWN");
  host()["blocked_reason"] = "no room";
  host()["lost_bytes"] = kPageBytes;
  EXPECT_EQ(verdict(), "error PAGES_LOST HOST_BLOCKED SINGLE_COPY DONOR_DOWN");
}

TEST_F(Health, AHostThatCannotReachALiveDonorIsReported) {
  host()["donors"][1]["state"] = "down";
  EXPECT_EQ(verdict(), "warn PATH_DOWN");
}

TEST_F(Health, DonorsOfOneDomainCountOnce) {
  donor(1)["failure_domain"] = "d2";
  EXPECT_FALSE(objections_to_draining(survey, survey.donors[0]).empty());
  EXPECT_TRUE(objections_to_draining(survey, survey.donors[1]).empty());
  donor(0)["state"] = "draining";
  EXPECT_EQ(verdict(), "error TOO_FEW_DONORS");
}

TEST_F(Health, ADonorWithASoleCopyOrNoRoomElsewhereMustStay) {
  host()["donors"][0]["sole_copies"] = 1;
  EXPECT_FALSE(objections_to_stopping(survey, survey.donors[0]).empty());
  EXPECT_FALSE(objections_to_forgetting(survey, survey.donors[0], /*is_host=*/false).empty());
  donor(1)["committed_bytes"] = 17 * kExtentBytes;
  EXPECT_FALSE(objections_to_draining(survey, survey.donors[1]).empty());
}

TEST_F(Health, ABootHasEndedOnlyByTheWordOfTheDonorThatHeardItLast) {
  for (const int seconds : {30, 0}) {
    Survey later = survey;
    later.hosts.clear();
    (*later.donors[1].status)["hosts"][0].update({{"ended", true}, {"seconds_since_heard", seconds}});
    account_for_owners(later);
    EXPECT_EQ(later.ended_boots.size(), seconds == 0 ? 1 : 0);
  }
}

}  // namespace
}  // namespace farfence::cli
