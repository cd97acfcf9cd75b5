#include "host/link/flow_window.h"

#include <gtest/gtest.h>

#include <deque>
#include <map>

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
      for (size_t flow = 0; flow < flows_each; ++flow) flows_.emplace_back(host).window.set_busy(true);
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
      flow.window.review(flow.in_flight, now_);
      while (now_ < start + length && flow.in_flight < flow.window.pages()) {
        const size_t pages = std::min<size_t>(flow.window.pages(), wire::kMaxPagesPerMessage);
        const Duration queued = std::max(free_at, now_) - now_;
        free_at = now_ + queued + page_time * static_cast<int>(pages);
        under_way.push_back({flow, pages, queued, free_at + kRoundTrip});
        flow.in_flight += pages;
        outcome.longest_queue = std::max(outcome.longest_queue, queued);
        outcome.used += to_seconds(page_time) * static_cast<double>(pages);
      }
    };
    std::ranges::for_each(flows_, send);
    for (; !under_way.empty(); under_way.pop_front()) {
      const auto& [flow, pages, queued, answered_at] = under_way.front();
      now_ = answered_at;
      flow.in_flight -= pages;
      flow.window.on_reply(flow.in_flight + pages, flow.in_flight, {.queued = queued}, now_);
      send(flow);
    }
    outcome.used /= to_seconds(now_ - start);
    return outcome;
  }

  void rest() { now_ += 1s; }

 private:
  struct Flow {
    explicit Flow(LinkScheduler& host) : window(host, Direction::out) { window.set_most(768); }

    FlowWindow window;
    size_t in_flight = 0;
  };
  struct Message {
    Flow& flow;
    size_t pages;
    Duration queued;
    Instant answered_at;
  };

  std::deque<LinkScheduler> hosts_;
  std::deque<Flow> flows_;
  Instant now_{1h};
};

TEST(FlowWindow, FlowsThatStartTogetherFillASlowLinkAndHoldNoHeartbeatUp) {
  for (const auto& [hosts, flows_each] : {std::pair(1, 1), {8, 1}, {6, 2}, {4, 36}}) {
    const auto outcome = SharedLink(hosts, flows_each).run(5s, kPageAt200Mbit);
    EXPECT_LT(outcome.longest_queue, kPatienceWithHeartbeats) << hosts << " hosts";
    EXPECT_GT(outcome.used, 0.99) << hosts << " hosts";
  }
}

TEST(FlowWindow, ALoneFlowSoonFillsAFastLink) {
  EXPECT_GT(SharedLink(1, 1).run(5ms, kPageAt25Gbit).used, 0.9);
}

TEST(FlowWindow, WhatWasEarnedDoesNotOutlastARest) {
  SharedLink link(8, 1);
  link.run(50ms, kPageAt25Gbit);
  link.rest();
  EXPECT_LT(link.run(1s, kPageAt200Mbit).longest_queue, kPatienceWithHeartbeats);
}

// One of five busy flows writes single pages, each to two donors. For every third page, one of them is late.
// Returns the least window once things have settled.
size_t window_beside(FlowWindow::Delay late, FlowWindow::Delay others) {
  struct Reply {
    FlowWindow::Delay delay;
    size_t stored;
  };
  LinkScheduler host(0);
  host.busy_flows(Direction::out) = 5;
  FlowWindow window(host, Direction::out);
  window.set_most(768);
  std::multimap<Instant, Reply> replies;
  size_t in_flight = 0;
  size_t least = SIZE_MAX;
  const Instant start{1h};
  for (auto [now, sent] = std::pair(start, 0); now < start + 40 * late.queued;) {
    window.review(in_flight, now);
    for (; in_flight < window.pages(); ++in_flight) {
      const FlowWindow::Delay second = ++sent % 3 == 0 ? late : others;
      replies.emplace(now + others.queued + 100us, Reply{others, 0});
      replies.emplace(now + second.queued + 100us, Reply{second, 1});
    }
    now = replies.begin()->first;
    const Reply reply = replies.extract(replies.begin()).mapped();
    in_flight -= reply.stored;
    window.on_reply(in_flight + reply.stored, in_flight, reply.delay, now);
    if (now > start + 20 * late.queued) least = std::min(least, window.pages());
  }
  return least;
}

TEST(FlowWindow, StaysOpenBesideOneLateDonor) {
  for (const auto delay : {10ms, 30ms, 100ms, 250ms, 500ms})
    EXPECT_GE(window_beside({delay, delay}, {}), 45) << delay.count() << " ms";
}

TEST(FlowWindow, OpensWithALongDelayAtOneDonorWhateverHeartbeatsSay) {
  EXPECT_GE(window_beside({140ms, 100us}, {}), 15);
  for (const auto delay : {250ms, 500ms})
    EXPECT_GE(window_beside({delay, 100us}, {}), 45) << delay.count() << " ms";
}

TEST(FlowWindow, ClosesIfAllDonorsAreLateOrHeartbeatsHaveYetToMeetAShortDelay) {
  for (const auto delay : {10ms, 30ms, 100ms, 250ms, 500ms})
    EXPECT_LE(window_beside({delay, delay}, {delay, delay}), 15) << delay.count() << " ms";
  for (const auto delay : {10ms, 30ms, 100ms})
    EXPECT_LE(window_beside({delay, 100us}, {}), 15) << delay.count() << " ms";
}

}  // namespace
}  // namespace farfence::host
