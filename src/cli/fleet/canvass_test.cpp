#include "cli/fleet/canvass.h"

#include <absl/strings/str_split.h>
#include <gtest/gtest.h>
#include <prometheus/text_serializer.h>

#include "cli/fleet/health.h"
#include "cli/fleet/metrics.h"
#include "cli/fleet/named_runs.h"
#include "cli/fleet/test_nodes.h"

namespace farfence::cli {
namespace {

constexpr Key kKey{7};
constexpr Duration kEndless = 60s;

Json report_on(const TestNodes& nodes, const Detail& detail) {
  admin::Client client = admin::Client::create(kKey, net::kLoopbackIp).value();
  Survey survey{.donors = {{.address = nodes.address_of_donor(1), .role = "donor"}},
                .cluster_keys = net::ClusterKeys(kKey).fingerprints()};
  Canvass(client, kEndless, kEndless, survey, detail, [&](Node& node) {
    return nodes.runs(node.address);
  }).find_and_ask_all();
  account_for_owners(survey);
  return cli::report_on(survey);
}

class Brief : public testing::Test {
 protected:
  void change(const std::string& name, const std::function<void(Json& status)>& make_change) {
    nodes.change = [=](Json& status) {
      if (status.at("name") == name) make_change(status);
    };
  }

  // The problems' codes, once it has checked that whole statuses give the same verdict and totals.
  std::string problems() {
    Detail brief(Freshness::of_copies);
    brief.processes = [](const Node&, size_t) { return "sizes"; };
    std::array reports{report_on(nodes, brief), report_on(nodes, Freshness::proven)};
    for (Json& report : reports) {
      for (const char* list : {"hosts", "donors"}) report[list] = report[list].size();
    }
    EXPECT_EQ(reports[0], reports[1]);
    std::vector<std::string> codes;
    for (const Json& problem : reports[0].at("problems")) codes.push_back(problem.at("code"));
    return fmt::to_string(fmt::join(codes, " "));
  }

  TestNodes nodes{kKey, /*hosts=*/6, /*donors=*/5, /*processes=*/4};
};

TEST_F(Brief, AllIsWell) { EXPECT_EQ(problems(), ""); }

TEST_F(Brief, CountsWhatSilentHostsHave) {
  nodes.stop_host(2);
  nodes.stop_host(5);
  nodes.stop_donor(0);
  EXPECT_EQ(problems(), "HOST_DOWN DONOR_DOWN");
}

TEST_F(Brief, CountsWhatAReplacedHostHad) {
  change("donor3", [](Json& status) { status["hosts"][4]["identity"] = "0123"; });
  EXPECT_EQ(problems(), "HOST_DOWN");
}

TEST_F(Brief, FindsAHostThatOnlyOneDonorKnows) {
  nodes.stop_host(0);
  nodes.change = [](Json& status) {
    if (status.at("role") == "host" || status.at("name") == "donor4") return;
    for (const char* list : {"hosts", "members"}) status[list].erase(0);
  };
  EXPECT_EQ(problems(), "HOST_DOWN");
}

TEST_F(Brief, FindsADonorThatAHostHasNeverHeard) {
  change("host3", [](Json& status) { status["donors"].erase(2); });
  EXPECT_EQ(problems(), "PATH_DOWN");
}

TEST_F(Brief, FindsADonorThatAnotherHasNeverHeard) {
  change("donor3", [](Json& status) { status["donors"].erase(2); });
  EXPECT_EQ(problems(), "PATH_DOWN");
}

TEST_F(Brief, FindsACutBetweenDonors) {
  change("donor3", [](Json& status) { status["donors"][2]["seconds_since_heard"] = 16; });
  EXPECT_EQ(problems(), "PATH_DOWN");
}

TEST_F(Brief, KeepsWhatAHostFindsWrong) {
  change("host3", [](Json& status) {
    status["donors"][0]["state"] = "down";
    status["donors"][1]["ailment"] = "slow";
    status["donors"][2]["drops_large_packets"] = true;
    status["partitions"][1].update({{"longest_wait_seconds", 3}, {"waits_for", "a frame"}});
    status["missing_third_bytes"] = status["partitions"][2]["missing_third_bytes"] = kExtentBytes;
  });
  EXPECT_EQ(problems(), "THIRD_COPY_MISSING PATH_DOWN DONOR_AILING PATH_NARROW LONG_WAIT");
}

TEST_F(Brief, CountsReservedRoom) {
  change("donor3", [](Json& status) {
    for (Json& host : status["hosts"]) host["reserved_bytes"] = 40 * kExtentBytes;
  });
  EXPECT_EQ(problems(), "NO_REPAIR_ROOM ROOM_LOW");
}

TEST_F(Brief, GivesTheSameMetrics) {
  change("host3", [](Json& status) { status["partitions"][0]["quota_bytes"] = 0; });
  const auto scrape = [&](bool is_brief) {
    NamedRuns named({"*"}, 6);
    Detail brief(Freshness::of_copies);
    brief.processes = [&](const Node& host, size_t hosts) { return named.choice_on(host.name, hosts); };
    Json report = report_on(nodes, is_brief ? brief : Detail());
    named.rename_others(report);
    EXPECT_EQ(report["hosts"][0]["partitions"].size(), is_brief ? 3 : 4);
    return std::multiset<std::string>(
        absl::StrSplit(prometheus::TextSerializer().Serialize(to_metrics(report)), '\n'));
  };
  EXPECT_EQ(scrape(true), scrape(false));
}

TEST(Canvass, ABriefStatusDoesNotGrowWithTheFleet) {
  const auto values_in_statuses = [](size_t hosts, size_t donors) {
    const TestNodes nodes(kKey, hosts, donors, /*processes=*/1);
    admin::Client client = admin::Client::create(kKey, net::kLoopbackIp).value();
    size_t values = 0;
    for (const Address node : {nodes.address_of_host(0), nodes.address_of_donor(0)})
      values += client.ask(node, {{"command", "status"}, {"brief", true}}, kEndless).value().flatten().size();
    return values;
  };
  EXPECT_EQ(values_in_statuses(12, 8), values_in_statuses(3, 2));
}

}  // namespace
}  // namespace farfence::cli
