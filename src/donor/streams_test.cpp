#include "donor/streams.h"

#include <gtest/gtest.h>

namespace farfence::donor {
namespace {

constexpr Instant kStart{1h};

bool add(Streams& streams, uint16_t pages, std::optional<wire::Pace> pace) {
  wire::Writer writer;
  writer.put(wire::Header{.kind = wire::Kind::read, .count = pages, .id = 7}).put(wire::Read{});
  for (uint32_t tag = 0; tag < pages; ++tag) writer.put(wire::PageItem{.tag = tag});
  if (pace) writer.put(*pace);
  return streams.add({.message = writer.bytes()}, kStart);
}

std::vector<uint32_t> take_tags(Streams& streams, Instant now) {
  std::vector<uint32_t> tags;
  const auto read = streams.take(now);
  if (!read) return tags;
  wire::Reader reader(read->message);
  const wire::Header& header = *reader.take<wire::Header>();
  EXPECT_EQ(header.id, 7);
  reader.take<wire::Read>();
  for (const wire::PageItem& item : reader.take<wire::PageItem>(header.count)) tags.push_back(item.tag);
  EXPECT_FALSE(streams.add(*read, now));
  return tags;
}

TEST(Streams, AStreamBecomesEvenlySpacedReads) {
  Streams streams;
  ASSERT_TRUE(add(streams, 5, wire::Pace{2, 20'000}));
  EXPECT_EQ(take_tags(streams, kStart), (std::vector<uint32_t>{0, 1}));
  EXPECT_TRUE(take_tags(streams, kStart + 19us).empty());
  EXPECT_EQ(take_tags(streams, kStart + 22us), (std::vector<uint32_t>{2, 3}));
  EXPECT_EQ(take_tags(streams, kStart + 40us), std::vector<uint32_t>{4});
  EXPECT_EQ(streams.next_due(), kNever);
}

TEST(Streams, ALateThreadSendsNoBurst) {
  Streams streams;
  ASSERT_TRUE(add(streams, 5, wire::Pace{1, 20'000}));
  ASSERT_TRUE(streams.take(kStart + 1ms));
  EXPECT_EQ(streams.next_due(), kStart + 1ms + 15us);
}

TEST(Streams, BadOnesAreLeftAlone) {
  Streams streams;
  EXPECT_FALSE(add(streams, 5, std::nullopt));
  EXPECT_FALSE(add(streams, 5, wire::Pace{0, 1}));
  EXPECT_FALSE(add(streams, 0, wire::Pace{1, 1}));
  EXPECT_FALSE(add(streams, wire::kMaxPagesPerStream + 1, wire::Pace{1, 1}));
}

}  // namespace
}  // namespace farfence::donor
