#include "host/replicas/extent_map.h"

#include <gtest/gtest.h>

#include "host/fleet/host_copies.h"
#include "host/replicas/grants.h"
#include "host/replicas/surplus.h"

namespace farfence::host {
namespace {

// A large process, all of it on two donors.
class ExtentMapTest : public testing::Test, Sender {
 protected:
  static constexpr Extent kExtents = 30'000;
  static constexpr Extent kLast = kExtents - 1;

  ExtentMapTest() {
    hear_donors();
    map_.refresh();
    for (Extent extent = 0; extent < kExtents; ++extent) {
      map_.open(extent);
      for (const DonorIndex donor : {0, 1}) add_copy(extent, donor);
      map_.commit(extent);
      record_.as<PartitionRecord>()->extents[extent].written = true;
    }
    while (map_.agenda().take_changed()) continue;
  }

  void add_copy(Extent extent, DonorIndex donor) {
    const CopyRef copy = fleet_.copies.add_on(donor);
    map_.add(extent, copy);
    map_.set_granted(extent, copy.id, /*cloned=*/false);
  }

  void send(Address to, Traffic /*traffic*/, Bytes head, Bytes /*payload*/) override {
    wire::Header header = wire::header_of(head);
    if (header.kind != wire::Kind::heartbeat) return;
    header.stamp = generations_.at(to.port);
    const Name name = Name::from(std::to_string(to.port));
    replies_[to].put(header).put(wire::DonorInfo{
        .name = name, .failure_domain = name, .identity = to.port + 1, .draining = draining_.at(to.port)});
  }

  void hear_donors() {
    fleet_.tick(*this, now_ += 10s);
    for (const auto& [from, reply] : std::exchange(replies_, {})) fleet_.on_reply(from, reply.bytes(), now_);
  }

  std::array<uint64_t, 3> generations_{1, 1, 1};
  std::array<bool, 3> draining_{};
  std::map<Address, wire::Writer> replies_;
  Instant now_{1h};
  Mapping host_ = Mapping::zeroed(sizeof(HostRecord));
  Mapping record_ = Mapping::zeroed(sizeof(PartitionRecord));
  Fleet fleet_{*host_.as<HostRecord>(), {.incarnation = 1, .seeds = {{1, 0}, {1, 1}, {1, 2}}, .wake = [] {}}};
  ExtentMap map_{*record_.as<PartitionRecord>(), fleet_};
};

TEST_F(ExtentMapTest, ARestartIsFollowedInStepsButNoCopyThereCountsMeanwhile) {
  ASSERT_TRUE(map_.safe(kLast));
  generations_[0] = 7;
  hear_donors();
  map_.refresh();
  EXPECT_LT(map_.tally().totals().single_copy, kExtents / 50);
  EXPECT_EQ(map_.tally().totals().unchecked, kExtents);
  EXPECT_FALSE(map_.safe(kLast));
  EXPECT_EQ(std::ranges::count(map_.copies(kLast), true, &Copy::complete), 1);

  generations_[1] = 7;
  hear_donors();
  map_.refresh();
  for (const Extent extent : {Extent{0}, kLast})
    EXPECT_TRUE(std::ranges::none_of(map_.copies(extent), &Copy::complete));
  while (map_.refresh()) continue;
  EXPECT_EQ(map_.tally().totals().sourceless, kExtents);
  EXPECT_TRUE(std::ranges::all_of(map_.copies(kLast), &Copy::doubted));
}

TEST_F(ExtentMapTest, TheNextDaemonCountsOnlyCopiesThatHaveMissedNothing) {
  PartitionRecord& record = *record_.as<PartitionRecord>();
  const auto in_doubt_for_next = [&] {
    ExtentMap next(record, fleet_);
    next.restore_all();
    return next.tally().totals().single_copy;
  };
  EXPECT_EQ(in_doubt_for_next(), 0);
  map_.note_write(first_page_of(1), {map_.copies(1)[0]});
  EXPECT_EQ(in_doubt_for_next(), 1);
  map_.suspect_forgery(2, map_.copies(2)[0].id());
  EXPECT_EQ(in_doubt_for_next(), 2);
  map_.set_audited(1, map_.copies(1)[1].id(), wire::Depth::pages);
  EXPECT_EQ(in_doubt_for_next(), 1);
  ++record.checks_voided;
  EXPECT_EQ(in_doubt_for_next(), kExtents);
  --record.checks_voided;
  generations_[0] = 7;
  hear_donors();
  EXPECT_EQ(in_doubt_for_next(), kExtents);
}

TEST_F(ExtentMapTest, ARestartBesideAnotherDonorsChangeOfHealthLeavesItsCopiesInDoubt) {
  draining_[0] = true;
  generations_[1] = 7;
  hear_donors();
  while (map_.refresh()) continue;
  EXPECT_EQ(map_.tally().totals().single_copy, kExtents);
  ExtentMap next(*record_.as<PartitionRecord>(), fleet_);
  next.restore_all();
  EXPECT_EQ(next.tally().totals().single_copy, kExtents);
}

TEST_F(ExtentMapTest, ACloneDoesNotCountIfItsParentHadYetToHearOfARestart) {
  generations_[0] = 7;
  hear_donors();
  const Mapping record = Mapping::zeroed(sizeof(PartitionRecord));
  ExtentMap child(*record.as<PartitionRecord>(), fleet_);
  child.open(0);
  record.as<PartitionRecord>()->extents[0].written = true;
  Grants(child, fleet_).add_clones(std::array<Extent, 1>{0}, map_, {});
  for (const Copy& clone : child.copies(0)) child.set_granted(0, clone.id(), /*cloned=*/true);
  child.commit(0);
  while (child.refresh()) continue;
  ASSERT_EQ(child.copies(0).size(), 2);
  for (const Copy& clone : child.copies(0)) EXPECT_EQ(clone.complete, clone.donor() != 0);
}

TEST_F(ExtentMapTest, ANewCopyOnAForgerCountsOnlyOnceItIsReadBack) {
  fleet_.watch.note_forgery(2);
  while (map_.refresh()) continue;
  add_copy(0, 2);
  const wire::CopyId id = map_.copies(0)[2].id();
  map_.set_audited(0, id, wire::Depth::pages);
  EXPECT_FALSE(map_.find(0, id)->complete);
  map_.judge_forgery(0, id, /*unmended=*/false);
  map_.set_audited(0, id, wire::Depth::labels);
  EXPECT_TRUE(map_.find(0, id)->complete);
}

TEST_F(ExtentMapTest, AThirdCopyStaysUntilTheOthersAreChecked) {
  add_copy(0, 2);
  const auto keep_two = [&] { return keep_only(map_, fleet_, 0, {map_.copies(0)[0], map_.copies(0)[1]}); };
  map_.set_audited(0, map_.copies(0)[0].id(), wire::Depth::labels);
  EXPECT_TRUE(map_.safe(0));
  EXPECT_FALSE(keep_two());
  map_.set_audited(0, map_.copies(0)[0].id(), wire::Depth::pages);
  EXPECT_TRUE(keep_two());
}

}  // namespace
}  // namespace farfence::host
