#include "host/link/link_scheduler.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace farfence::host {
namespace {

constexpr double kPagesPerSecond = 10'000;
constexpr double kBytesPerSecond = kPagesPerSecond * (sizeof(wire::PageItem) + sizeof(wire::SealedPage));

struct Flow {
  Rank rank;
  size_t pages = 4;        // In a message.
  Duration pause{};        // Between its messages, at least.
  size_t saved_bytes = 0;  // In a message, by compression.
  LinkScheduler::Turn turn{};
  Instant sent_at{};
  double share = 0;  // Of kPagesPerSecond.
  Duration longest_wait{};

  [[nodiscard]] Instant due() const { return std::max(turn.earliest(), sent_at + pause); }
};

// The parameter says whether the donor's credit is what is short, or the host's own link.
class Sharing : public testing::TestWithParam<bool> {
 protected:
  static std::vector<Flow> run(std::vector<Flow> flows) {
    constexpr Duration kLength = 10s;
    constexpr DonorIndex kDonor = 0;
    LinkScheduler link(GetParam() ? 1'000'000'000 : static_cast<uint64_t>(8 * kBytesPerSecond / 0.97));
    if (GetParam()) link.set_credit(Direction::out, kDonor, static_cast<uint32_t>(kBytesPerSecond / 1024));
    const Instant start{1h};
    for (Flow& flow : flows) flow.sent_at = start;
    for (Instant now = start; now < start + kLength;) {
      Flow& flow = *std::ranges::min_element(flows, {}, &Flow::due);
      now = std::max(now, flow.due());
      if (!link.has_come(flow.turn, flow.rank, now)) continue;
      link.book(flow.turn, {Direction::out, flow.rank, flow.pages, {&kDonor, 1}}, now);
      flow.turn.refund(flow.saved_bytes);
      flow.share += static_cast<double>(flow.pages) / kPagesPerSecond / to_seconds(kLength);
      flow.longest_wait = std::max(flow.longest_wait, now - std::exchange(flow.sent_at, now));
    }
    return flows;
  }
};

TEST_P(Sharing, AnyRankAloneHasItAll) {
  for (const Rank rank : {Rank::batch, Rank::latency}) EXPECT_NEAR(run({{rank}})[0].share, 1, 0.01);
}

TEST_P(Sharing, WhatAServiceLeavesGoesToTheOthers) {
  const auto flows = run({{.rank = Rank::latency, .pause = 2ms}, {Rank::batch}});
  EXPECT_NEAR(flows[0].share, 0.2, 0.01);
  EXPECT_NEAR(flows[1].share, 0.8, 0.01);
}

TEST_P(Sharing, CompressedPagesPayOnlyForTheirBytes) {
  const auto flows = run({{.rank = Rank::batch, .saved_bytes = 4 * kPageBytes / 2}, {Rank::batch}});
  EXPECT_NEAR(flows[0].share / 2 + flows[1].share, 1, 0.02);
  EXPECT_GE(flows[1].share, 0.5);
}

TEST_P(Sharing, ShortMessagesGetAsMuchAsLongOnes) {
  for (const Flow& flow : run({{.rank = Rank::batch, .pages = 1}, {Rank::batch}}))
    EXPECT_NEAR(flow.share, 0.5, 0.01);
}

TEST_P(Sharing, HungryServicesStarveNobodyAndAForkGoesBeforeItsClass) {
  std::vector<Flow> flows(10, {Rank::batch});
  flows.insert(flows.end(), 4, {Rank::latency});
  flows.push_back({Rank::awaited});
  for (const Flow& flow : run(flows)) {
    const double sevenths = flow.rank == Rank::batch ? 0.1 : flow.rank == Rank::latency ? 1 : 2;
    EXPECT_NEAR(7 * flow.share, sevenths, sevenths / 20);
    EXPECT_LT(flow.longest_wait, flow.rank == Rank::batch ? 35ms : 5ms);
  }
}

TEST(LinkScheduler, ReadAheadPaysForScansMissesButKeepsAThird) {
  for (const auto& [misses, share] : {std::pair(0.3, 0.7), std::pair(2.0, 0.33)}) {
    constexpr DonorIndex kDonor = 0;
    LinkScheduler link(static_cast<uint64_t>(8 * kBytesPerSecond / 0.97));
    LinkScheduler::Turn turn;
    double missed = 0;
    double pages = 0;
    const Instant start{1h};
    for (Instant now = start; now < start + 1s; now += 10us) {
      for (; missed < misses * kPagesPerSecond * to_seconds(now - start); ++missed) link.note_scans_miss();
      if (now < turn.earliest() || !link.has_come(turn, Rank::batch, now)) continue;
      link.book(turn, {Direction::in, Rank::batch, 4, {&kDonor, 1}}, now);
      pages += 4;
    }
    EXPECT_NEAR(pages / kPagesPerSecond, share, 0.06);
  }
}

// For flows that each keep so many pages queued for reading, beside a service on a fast link.
size_t pages_in_a_turn(size_t flows, size_t queued, Rank rank, Direction direction = Direction::in) {
  constexpr DonorIndex kDonor = 0;
  LinkScheduler link(25'000'000'000);
  std::vector<LinkScheduler::Turn> turns(flows);
  size_t pages = 0;
  for (Instant now{1h}; now < Instant{1h + 10ms};) {
    LinkScheduler::Turn& turn = *std::ranges::min_element(turns, {}, &LinkScheduler::Turn::earliest);
    now = std::max(now, turn.earliest());
    link.note_urgent_read(now);
    pages = link.plan_turn(turn, queued, rank, now);
    link.book(turn, {Direction::in, rank, pages, {&kDonor, 1}}, now);
    if (direction == Direction::out) pages = link.pages_per_message(direction, now);
  }
  return pages;
}

TEST(LinkScheduler, BesideAServiceOnlyBatchWorkThatMustWaitAnywayIsStreamed) {
  EXPECT_EQ(pages_in_a_turn(1, 100, Rank::batch), 5);
  EXPECT_EQ(pages_in_a_turn(1, 2000, Rank::batch), 60);
  EXPECT_EQ(pages_in_a_turn(12, 100, Rank::batch), 60);
  EXPECT_EQ(pages_in_a_turn(12, 2000, Rank::latency), 5);
}

TEST(LinkScheduler, WritesAreShorterOnlyWhileScansAreStreamedBesideAService) {
  EXPECT_EQ(pages_in_a_turn(12, 2000, Rank::batch, Direction::out), 4);
  EXPECT_EQ(pages_in_a_turn(12, 2000, Rank::latency, Direction::out), 8);
}

TEST(LinkScheduler, WritesAreShorterIfManyFlowsShareLittleCredit) {
  LinkScheduler link(25'000'000'000);
  const std::array<DonorIndex, 2> donors{0, 1};
  link.set_credit(Direction::out, 1, 4096);
  EXPECT_EQ(link.pages_per_write(donors, Instant{1h}), wire::kMaxPagesPerMessage);
  link.busy_flows(Direction::out) = 36;
  EXPECT_EQ(link.pages_per_write(donors, Instant{1h}), 1);
}

// The part of kPagesPerSecond that a thread gets which misses again as soon as it may.
double share_of_batch_misses(LinkScheduler& link, Instant start, bool beside_a_service) {
  double misses = 0;
  for (Instant now = start; now < start + 1s; now = link.book_batch_miss(0, now) + 1us, ++misses) {
    if (beside_a_service) link.note_urgent_read(now);
  }
  return misses / kPagesPerSecond;
}

TEST(LinkScheduler, BatchMissesKeepToThePaceAndToTheCredit) {
  LinkScheduler link(static_cast<uint64_t>(8 * kBytesPerSecond));
  EXPECT_NEAR(share_of_batch_misses(link, Instant{1h}, false), 0.97, 0.01);
  EXPECT_NEAR(share_of_batch_misses(link, Instant{2h}, true), 0.6, 0.01);
  link.set_credit(Direction::in, 0, static_cast<uint32_t>(0.2 * kBytesPerSecond / 1024));
  EXPECT_NEAR(share_of_batch_misses(link, Instant{3h}, false), 0.2, 0.01);
}

INSTANTIATE_TEST_SUITE_P(LinkAndCredit, Sharing, testing::Bool());

}  // namespace
}  // namespace farfence::host
