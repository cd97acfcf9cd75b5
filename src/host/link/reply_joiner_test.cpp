#include "host/link/reply_joiner.h"

#include <gtest/gtest.h>

namespace farfence::host {
namespace {

using Tags = std::vector<uint32_t>;

class Joining : public testing::Test {
 protected:
  static Tags tags_in(std::optional<Bytes> reply) {
    Tags tags;
    if (!reply) return tags;
    wire::Reader reader(*reply);
    const size_t count = reader.take<wire::Header>()->count;
    for (const wire::PageItem& item : reader.take<wire::PageItem>(count)) {
      tags.push_back(item.tag);
      EXPECT_EQ(reader.take<wire::SealedPage>()->checksum, item.tag);
    }
    EXPECT_TRUE(reader.rest().empty());
    return tags;
  }

  // `next` is the number of pages in the stream's next reply.
  Tags add(uint64_t id, const Tags& tags, uint32_t next, uint64_t generation = 1) {
    wire::Writer reply;
    reply.put(wire::Header{.kind = wire::Kind::read,
                           .count = static_cast<uint16_t>(tags.size()),
                           .id = id,
                           .stamp = generation});
    for (const uint32_t tag : tags) reply.put(wire::PageItem{.tag = tag});
    if (next != 0) reply.put(wire::Pace{.pages_per_reply = next, .gap_ns = 50'000});
    for (const uint32_t tag : tags) reply.put(wire::SealedPage{.checksum = tag});
    return tags_in(joiner.add(reply.bytes(), now));
  }

  ReplyJoiner joiner;
  Instant now{1h};
};

TEST_F(Joining, EachStreamIsJoinedUntilItEndsOrTheNextReplyWouldNotFit) {
  EXPECT_EQ(add(1, {1, 2}, 2), Tags{});
  EXPECT_EQ(add(2, {11}, 1), Tags{});
  EXPECT_EQ(add(3, {21}, 0), Tags{21});
  EXPECT_EQ(add(1, {3, 4}, 11), Tags{});
  EXPECT_EQ(add(2, {12}, 0), (Tags{11, 12}));
  EXPECT_EQ(add(1, {5}, 11), (Tags{1, 2, 3, 4, 5}));
  EXPECT_EQ(joiner.next_due(), kNever);
}

TEST_F(Joining, PagesDoNotWaitLongForALostReply) {
  add(1, {1, 2}, 2);
  EXPECT_LT(joiner.next_due(), now + 1ms);
  EXPECT_EQ(tags_in(joiner.take_overdue(now)), Tags{});
  EXPECT_EQ(tags_in(joiner.take_overdue(joiner.next_due())), (Tags{1, 2}));
}

TEST_F(Joining, NoPageTakesOnAnotherGeneration) {
  add(1, {1}, 1);
  EXPECT_EQ(add(1, {2}, 0, /*generation=*/2), Tags{2});
}

}  // namespace
}  // namespace farfence::host
