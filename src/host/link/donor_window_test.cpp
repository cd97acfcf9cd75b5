#include <gtest/gtest.h>

#include <deque>
#include <map>

#include "host/link/flow_share.h"

namespace farfence::host {
namespace {

constexpr Duration kPageAt200Mbit = 170us;
constexpr Duration kPageAt25Gbit = 1350ns;
constexpr Duration kPatienceWithHeartbeats = 60ms;

// Hosts whose flows always have pages to send, through one queue that drops nothing.
class SharedLink {
 public:
  SharedLink(size_t hosts, size_t flows_each) {
    while (hosts_.size() < hosts) {
      LinkScheduler& host = hosts_.emplace_back(0);
      for (size_t flow = 0; flow < flows_each; ++flow) flows_.emplace_back(host).share.set_busy(true);
    }
  }

  struct Outcome {
    Duration longest_queue{};
    double used = 0;  // Of the link.
  };

  // It ends once all is answered.
  Outcome run(Duration length, Duration page_time) {
    constexpr Duration kRoundTrip = 100us;
    Outcome outcome;
    std::deque<Message> under_way;
    const Instant start = now_;
    Instant free_at = now_;
    const auto send = [&](Flow& flow) {
      while (now_ < start + length && flow.share.has_room()) {
        const size_t share = flow.share.pages(0, now_);
        const size_t pages = std::min<size_t>(share, wire::kMaxPagesPerMessage);
        const uint64_t parts = pages * FlowShare::part_of_one_in(share);
        const Duration queued = std::max(free_at, now_) - now_;
        free_at = now_ + queued + page_time * static_cast<int>(pages);
        under_way.push_back(
            {flow, {pages, free_at + kRoundTrip - now_, queued}, parts, free_at + kRoundTrip});
        flow.share.use(parts);
        outcome.longest_queue = std::max(outcome.longest_queue, queued);
        outcome.used += to_seconds(page_time) * static_cast<double>(pages);
      }
    };
    std::ranges::for_each(flows_, send);
    for (; !under_way.empty(); under_way.pop_front()) {
      const auto& [flow, reply, parts, answered_at] = under_way.front();
      now_ = answered_at;
      flow.share.on_reply(0, reply, now_);
      flow.share.release(parts);
      send(flow);
    }
    outcome.used /= to_seconds(now_ - start);
    return outcome;
  }

  void rest() { now_ += 1s; }

 private:
  struct Flow {
    explicit Flow(LinkScheduler& host) : share(host, Direction::out) { share.set_most(768); }

    FlowShare share;
  };
  struct Message {
    Flow& flow;
    DonorWindow::Reply reply;
    uint64_t parts;
    Instant answered_at;
  };

  std::deque<LinkScheduler> hosts_;
  std::deque<Flow> flows_;
  Instant now_{1h};
};

TEST(DonorWindow, FlowsThatStartTogetherFillASlowLinkAndHoldNoHeartbeatUp) {
  for (const auto& [hosts, flows_each] : {std::pair(1, 1), {8, 1}, {6, 2}, {4, 36}}) {
    const auto outcome = SharedLink(hosts, flows_each).run(5s, kPageAt200Mbit);
    EXPECT_LT(outcome.longest_queue, kPatienceWithHeartbeats) << hosts << " hosts";
    EXPECT_GT(outcome.used, 0.99) << hosts << " hosts";
  }
}

TEST(DonorWindow, ALoneFlowSoonFillsAFastLink) {
  EXPECT_GT(SharedLink(1, 1).run(5ms, kPageAt25Gbit).used, 0.9);
}

// An open bug. tests/scale/test_scale.py runs it, and expects it to fail.
TEST(DonorWindow, DISABLED_AShareSoonGrowsThoughTheOtherFlowsUseOtherDonors) {
  LinkScheduler host(0);
  host.busy_flows(Direction::out) = 36;
  FlowShare share(host, Direction::out);
  share.use(FlowShare::part_of_one_in(1));
  Instant now{1h};
  for (int round = 0; round < 10; ++round) {
    const size_t pages = share.pages(0, now);
    share.on_reply(0, {.pages = pages, .took = 3ms, .outside = 3ms}, now += 3ms);
  }
  EXPECT_GE(share.pages(0, now), wire::kMaxPagesPerMessage) << "the window stays shut";
}

TEST(DonorWindow, WhatWasEarnedDoesNotOutlastARest) {
  SharedLink link(8, 1);
  link.run(50ms, kPageAt25Gbit);
  link.rest();
  EXPECT_LT(link.run(1s, kPageAt200Mbit).longest_queue, kPatienceWithHeartbeats);
}

// One of five busy flows writes single pages, each to two donors. For every third page, one of them is late.
// Returns the fewest pages that it has on their way once things have settled.
size_t in_flight_beside(Duration late, Duration others) {
  struct Answer {
    DonorIndex donor;
    Duration queued;
    FlowShare::Part stored;
  };
  LinkScheduler host(0);
  host.busy_flows(Direction::out) = 5;
  FlowShare share(host, Direction::out);
  share.set_most(768);
  std::multimap<Instant, Answer> answers;
  size_t in_flight = 0;
  size_t least = SIZE_MAX;
  const Instant start{1h};
  for (auto [now, sent] = std::pair(start, 0); now < start + 40 * late;) {
    for (; share.has_room(); ++in_flight) {
      const auto [second, queued] = ++sent % 3 == 0 ? std::pair(2, late) : std::pair(1, others);
      const auto part = FlowShare::part_of_one_in(share.pages(second, now));
      share.use(part);
      answers.emplace(now + others + 100us, Answer{0, others, 0});
      answers.emplace(now + queued + 100us, Answer{static_cast<DonorIndex>(second), queued, part});
    }
    if (now > start + 20 * late) least = std::min(least, in_flight);
    now = answers.begin()->first;
    const Answer answer = answers.extract(answers.begin()).mapped();
    share.on_reply(answer.donor, {1, answer.queued + 100us, answer.queued}, now);
    share.release(answer.stored);
    in_flight -= answer.stored != 0 ? 1 : 0;
  }
  return least;
}

TEST(DonorWindow, OpensWithALongDelayAtOneDonor) {
  EXPECT_GE(in_flight_beside(140ms, {}), 15);
  for (const auto delay : {250ms, 500ms})
    EXPECT_GE(in_flight_beside(delay, {}), 45) << delay.count() << " ms";
}

TEST(DonorWindow, ClosesBehindAQueueThatMayBeOurOwn) {
  for (const auto delay : {10ms, 30ms, 100ms}) {
    EXPECT_LE(in_flight_beside(delay, delay), 15) << delay.count() << " ms";
    EXPECT_LE(in_flight_beside(delay, {}), 15) << delay.count() << " ms";
  }
}

TEST(DonorWindow, ADonorThatStaysBehindGetsLessWorkAndOneThatPausesDoesNot) {
  DonorWindow behind;
  DonorWindow pausing;
  Instant now{1h};
  for (DonorWindow* window : {&behind, &pausing}) window->on_reply({.pages = 400}, /*is_needed=*/true, now);
  for (int round = 0; round < 20; ++round) {
    now += 90ms;
    for (DonorWindow* window : {&behind, &pausing}) window->on_reply({.took = 90ms}, /*is_needed=*/true, now);
    pausing.on_reply({.took = 1ms}, /*is_needed=*/true, now);
  }
  EXPECT_LE(behind.pages(now), 90ms / 4ms);
  EXPECT_GE(pausing.pages(now), 400);
}

TEST(DonorWindow, ALongWayWidensItAndALongWaitAtTheDonorDoesNot) {
  DonorWindow distant;
  DonorWindow behind;
  Instant now{1h};
  for (int round = 0; round < 20; ++round) {
    now += 400ms;
    distant.on_reply({.took = 400ms, .outside = 400ms}, /*is_needed=*/true, now);
    behind.on_reply({.took = 400ms, .outside = 1ms}, /*is_needed=*/true, now);
  }
  EXPECT_GE(distant.pages(now), 99);
  EXPECT_EQ(behind.pages(now), wire::kMaxPagesPerMessage);
}

TEST(DonorWindow, AnswersToRepeatsNeverShortenTheDelay) {
  DonorWindow window;
  const Instant now{1h};
  for (int reply = 0; reply < 10; ++reply) window.on_reply({.took = 80ms, .is_exact = false}, false, now);
  for (int reply = 0; reply < 10; ++reply) window.on_reply({.took = 1ms, .is_exact = false}, false, now);
  EXPECT_GT(window.delay(now), 79ms);
  for (int reply = 0; reply < 10; ++reply) window.on_reply({.took = 1ms}, false, now);
  EXPECT_LT(window.delay(now), 8ms);
}

TEST(DonorWindow, OneFlowsLateRepliesNarrowThatDonorForAllAndNoOther) {
  LinkScheduler host(0);
  FlowShare writer(host, Direction::out);
  const FlowShare neighbour(host, Direction::out);
  Instant now{1h};
  writer.use(FlowShare::part_of_one_in(1));
  for (const DonorIndex donor : {0, 1}) writer.on_reply(donor, {.pages = 400, .took = 100us}, now);
  for (int round = 0; round < 3; ++round) writer.on_reply(0, {1, 20ms, 20ms}, now += 20ms);
  EXPECT_EQ(neighbour.pages(0, now), 15 + 50);
  EXPECT_EQ(neighbour.pages(1, now), 15 + 400);
  EXPECT_GT(neighbour.delay(0, now), 15ms);
  EXPECT_LT(neighbour.delay(1, now), 1ms);
}

}  // namespace
}  // namespace farfence::host
