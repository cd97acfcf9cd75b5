// A child's versions are copied an extent at a time, while its parent's go on changing.
#include "host/paging/page_table.h"

#include <gtest/gtest.h>

namespace farfence::host {
namespace {

class CopiedVersions : public testing::Test {
 protected:
  static constexpr Extent kExtents = 3;

  // The middle extent has never been written.
  CopiedVersions() {
    commit_all(parent);
    for (const Extent extent : {0, 2}) table.set_version(first_page_of(extent), 1);
  }

  static void commit_all(Replicas& replicas) {
    for (Extent extent = 0; extent < kExtents; ++extent) {
      replicas.map.open(extent);
      replicas.map.commit(extent);
    }
  }

  // The change comes before the last extent is copied.
  void copy_during(const std::function<void()>& change) {
    for (const Extent extent : {0, 1}) table.copy_versions(extent, child.record);
    change();
    table.copy_versions(2, child.record);
    table.stop_copying();
  }

  void expect_the_same_in_both() {
    commit_all(child);
    const PageTable childs(child, *childs_channel.as<channel::Channel>());
    for (Page page = 0; page < first_page_of(kExtents); ++page)
      EXPECT_EQ(childs.version(page), table.version(page)) << page;
    EXPECT_EQ(childs.lost(), table.lost());
    EXPECT_EQ(childs.written_pages(), table.written_pages());
    EXPECT_EQ(child.record.latest_version.load(), parent.record.latest_version.load());
  }

  Mapping host_record = Mapping::zeroed(sizeof(HostRecord));
  Fleet fleet{*host_record.as<HostRecord>(), {.incarnation = 1, .wake = [] {}}};
  Replicas parent{Mapping::zeroed(sizeof(PartitionRecord)), Fd(), fleet};
  Replicas child{Mapping::zeroed(sizeof(PartitionRecord)), Fd(), fleet};
  Mapping parents_channel = Mapping::zeroed(sizeof(channel::Channel));
  Mapping childs_channel = Mapping::zeroed(sizeof(channel::Channel));
  PageTable table{parent, *parents_channel.as<channel::Channel>()};
};

TEST_F(CopiedVersions, FollowWriteBacks) {
  copy_during([&] {
    for (Extent extent = 0; extent < kExtents; ++extent) table.set_version(first_page_of(extent), 2 + extent);
  });
  expect_the_same_in_both();
}

TEST_F(CopiedVersions, FollowADiscard) {
  copy_during([&] { table.set_version(0, 0); });
  expect_the_same_in_both();
}

TEST_F(CopiedVersions, FollowALoss) {
  copy_during([&] { table.set_version(0, kLostVersion); });
  expect_the_same_in_both();
}

TEST_F(CopiedVersions, FollowALostPageThatIsFound) {
  table.set_version(0, kLostVersion);
  copy_during([&] { EXPECT_TRUE(table.revive(0)); });
  expect_the_same_in_both();
}

TEST_F(CopiedVersions, StandStillFromTheCloningUntilAnotherAttempt) {
  copy_during([] {});
  table.set_version(0, 0);
  EXPECT_EQ(child.record.versions[0].load(), 1);
  copy_during([&] { table.set_version(1, 2); });
  expect_the_same_in_both();
}

using WrittenPages = CopiedVersions;

TEST_F(WrittenPages, CountAPageOnceWhereverItIs) {
  for (const Page page : {0, 1}) table.set_state(page, PageState::dirty);
  table.set_state(2, PageState::clean);
  EXPECT_EQ(table.written_pages(), 3);
  table.set_state(1, PageState::outbox);
  table.set_version(1, 2);
  EXPECT_EQ(table.written_pages(), 3);
  table.set_version(0, 0);
  for (const Page page : {0, 1}) table.set_state(page, PageState::absent);
  EXPECT_EQ(table.written_pages(), 2);
}

}  // namespace
}  // namespace farfence::host
