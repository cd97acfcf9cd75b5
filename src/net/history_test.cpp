// A child of fork stands in for a machine that runs on from a snapshot, and its parent for one that is set
// back.
#include "net/history.h"

#include <sys/wait.h>

#include "net/test_cluster.h"

namespace farfence::net {
namespace {

class TwoRuns : public testing::TestWithParam<int> {
 protected:
  void send(const Message& message) { port_->send(server_.address(), Traffic::bulk, message, {}); }
  bool await_reply() {
    return eventually([&] {
      server_.serve();
      return port_->receive().has_value();
    });
  }

  void run_ahead(int requests) {
    const pid_t child = fork();
    if (child == 0) {
      for (int sent = 0; sent < requests; ++sent) {
        send(make_message(8));
        if (!eventually([&] { return port_->receive().has_value(); })) std::_Exit(1);
      }
      std::_Exit(was_told_ ? 1 : 0);
    }
    int status = -1;
    ASSERT_TRUE(eventually([&] {
      server_.serve();
      return waitpid(child, &status, WNOHANG) == child;
    }));
    ASSERT_EQ(status, 0);
  }

  EchoServer server_;
  bool was_told_ = false;
  std::unique_ptr<Caller> caller_ = Caller::create({.cluster_keys = kTestClusterKey,
                                                    .identity_key = random_value<Key>(),
                                                    .on_other_run = [this](Address) { was_told_ = true; }})
                                        .value();
  std::unique_ptr<CallerPort> port_ = caller_->open_port().value();
};

TEST_P(TwoRuns, TheOneBehindIsNeverServedAndIsToldWhy) {
  send(make_message(8));
  ASSERT_TRUE(await_reply());
  run_ahead(GetParam());
  server_.heard.clear();
  for (int sent = 0; sent < 30; ++sent) send(make_message(8, 2));
  server_.serve();
  EXPECT_EQ(server_.heard.size(), 0U);
  EXPECT_FALSE(port_->receive());
  EXPECT_TRUE(was_told_);
}

INSTANTIATE_TEST_SUITE_P(WhetherOrNotItsNumbersCatchUp, TwoRuns, testing::Values(2, 40));

TEST(History, LossesRepeatsAndReorderingAccuseNobody) {
  OwnHistory own(1);
  HeardHistory heard;
  ASSERT_TRUE(heard.admit(own.next_step()));
  std::mt19937 random(1);
  for (int round = 0; round < 100; ++round) {
    std::vector<Step> steps;
    for (int sent = 0; sent < 300; ++sent) {
      steps.push_back(own.next_step());
      if (random() % 2 == 0) own.on_answer();
    }
    std::ranges::shuffle(steps, random);
    for (const Step& step : std::span(steps).first(200)) {
      ASSERT_TRUE(heard.admit(step));
      ASSERT_FALSE(heard.admit(step));
      ASSERT_FALSE(own.excludes(heard.latest()));
    }
  }
}

TEST(History, AListenerThatIsItselfSetBackAccusesNobody) {
  OwnHistory own(1);
  std::vector<Step> steps(1);  // From before the first.
  for (uint64_t sent = 0; sent < 3 * kRememberedSteps; ++sent) {
    steps.push_back(own.next_step());
    ASSERT_FALSE(own.excludes(steps.front()));
  }
  for (const Step& step : steps) ASSERT_FALSE(own.excludes(step));
}

TEST(History, ARestartedListenerSidesWithTheRunThatIsAhead) {
  HeardHistory heard;
  EXPECT_TRUE(heard.admit({.number = 100, .answers = 99}));
  EXPECT_FALSE(heard.admit({.number = 50, .answers = 49}));
}

TEST(History, BothEndsRestartAgainAndAgainAndAccuseNobody) {
  HistoryCounts saved{};
  Step kept;
  std::optional<OwnHistory> own;
  std::optional<HeardHistory> heard;
  std::mt19937 random(1);
  for (int sent = 0; sent < 5000; ++sent) {
    if (!own || random() % 10 == 0) own.emplace(1, &saved);
    if (!heard || random() % 10 == 0) heard.emplace(kept, [&](const Step& step) { kept = step; });
    ASSERT_FALSE(own->excludes(heard->latest()));
    const Step step = own->next_step();
    if (random() % 3 == 0) continue;
    ASSERT_TRUE(heard->admit(step));
    own->on_answer();
  }
}

TEST(History, NoRestartHidesTheRunThatIsBehind) {
  for (const uint64_t unheard : {uint64_t{0}, uint64_t{5}, 2 * kRememberedSteps}) {
    Step kept;
    const auto keep = [&](const Step& step) { kept = step; };
    OwnHistory ahead(1);
    HeardHistory first_listener({}, keep);
    for (int sent = 0; sent < 3; ++sent) {
      ASSERT_TRUE(first_listener.admit(ahead.next_step()));
      ahead.on_answer();
    }
    HistoryCounts saved{};
    for (OwnHistory behind(1, &saved); saved.steps < unheard;) behind.next_step();

    OwnHistory successor(1, &saved);
    HeardHistory next_listener(kept, keep);
    EXPECT_FALSE(next_listener.admit(successor.next_step()));
    EXPECT_TRUE(successor.excludes(next_listener.latest()));
  }
}

TEST(History, AListenerFromAVeryOldBackupServes) {
  HeardHistory heard({.number = 10, .answers = 9}, {});
  EXPECT_TRUE(heard.admit({.number = 3'000'000'000, .answers = 2'999'999'999}));
}

}  // namespace
}  // namespace farfence::net
