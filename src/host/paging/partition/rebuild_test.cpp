// What a daemon that takes over makes of the pages that it finds. No donor answers a read.
#include "host/paging/partition/leftovers.h"
#include "host/paging/test_host.h"

namespace farfence::host {
namespace {

class Takeover : public TestHost, Sender {
 protected:
  using Turn = channel::Drops::Turn;
  static constexpr Page kPage = 40;

  // Donors have the whole first extent. The last daemon had kPage mapped, and clean.
  Takeover() {
    terms_.latency_class = true;
    replicas_.record.extents[0].written = true;
    replicas_.record.stored_pages = kExtentPages;
    for (Page page = 0; page < kExtentPages; ++page) replicas_.record.versions[page] = 1;
    for (channel::PageBits* bits : {&channel_.used, &channel_.writable}) bits->set({0, kExtentPages}, true);
    channel_.resident.set(kPage, true);
  }

  Partition& take_over() {
    partition_.emplace(parts_);
    partition_->take_over({}, now_);
    return *partition_;
  }
  void rebuild() {
    while (!partition_->is_rebuilt()) partition_->rebuild_more();
  }
  void list_as_dropped(Page page) { channel_.drops.ranges.at(channel_.drops.listed++) = {page, 1}; }
  void read(Page page) { partition_->serve({{Fault{.page = page}}}, lane_, now_); }
  void end_turn() {
    channel_.drops.turn = Turn::nobody;
    partition_->serve({}, lane_, now_);
  }

  std::optional<std::vector<ResidentRun>> resident(PageRange pages) override {
    std::vector<ResidentRun> runs;
    std::ranges::copy_if(mapped_, std::back_inserter(runs),
                         [&](const ResidentRun& run) { return pages.contains(run.pages.first); });
    return runs;
  }
  Installed install(PageRange pages, const std::byte* /*contents*/, bool /*writable*/) override {
    for (Page page = pages.first; page < pages.end(); ++page) filled_.insert(page);
    return {.pages = pages.count};
  }
  void send(Address /*to*/, Traffic /*traffic*/, Bytes head, Bytes /*payload*/) override {
    wire::Reader reader(head);
    const wire::Header header = *reader.take<wire::Header>();
    if (header.kind != wire::Kind::read) return;
    reader.take<wire::Read>();
    for (const wire::PageItem& item : reader.take<wire::PageItem>(header.count)) fetched_.insert(item.tag);
  }

  std::vector<ResidentRun> mapped_;
  std::set<Page> fetched_;
  std::set<Page> filled_;  // With zeros.
  Lane lane_{*this, 1};
  std::optional<Partition> partition_;
};

TEST_F(Takeover, APageThatIsDroppedBeforeItsExtentIsRecoveredIsNotFetched) {
  take_over().serve({}, lane_, now_);
  list_as_dropped(kPage);
  channel_.drops.turn = Turn::process;  // Another thread's.
  read(kPage);
  EXPECT_FALSE(fetched_.contains(kPage));
  end_turn();
  EXPECT_FALSE(fetched_.contains(kPage));
  EXPECT_TRUE(filled_.contains(kPage));
}

TEST_F(Takeover, WarmingPassesOverAPageThatAStoppedThreadHasYetToList) {
  channel_.drops.turn = Turn::process;
  take_over();
  rebuild();
  cache_->finish_restoring();
  ASSERT_TRUE(run_->change({.reserve_bytes = 32 << 20}, now_));
  for (Duration later{}; later < 3s && !fetched_.contains(kPage + 1); later += 10ms) {
    cache_->tick(now_ + later);
    partition_->maintain(lane_, now_ + later);
  }
  ASSERT_TRUE(fetched_.contains(kPage + 1));
  EXPECT_FALSE(fetched_.contains(kPage));
}

TEST_F(Takeover, OtherPagesAreServedWhileAThreadStandsInItsTurn) {
  channel_.drops.turn = Turn::process;
  take_over();
  read(kPage + 1);
  EXPECT_TRUE(fetched_.contains(kPage + 1));
}

TEST_F(Takeover, APageThatIsGoneAndNeverListedIsFetchedOnceTheListIsWhole) {
  channel_.drops.turn = Turn::process;
  take_over();
  read(kPage);
  EXPECT_FALSE(fetched_.contains(kPage));
  end_turn();
  EXPECT_TRUE(fetched_.contains(kPage));
}

TEST_F(Takeover, AListThatTheLastDaemonHadHalfForgottenIsFinishedFirst) {
  list_as_dropped(kPage);
  channel_.drops.turn = Turn::daemon;
  take_over();
  EXPECT_EQ(channel_.drops.forgotten, 1);
  EXPECT_EQ(replicas_.record.versions[kPage], 0);
}

// The donors' copies may lack such a page by the time that the next daemon comes.
class DirtyButProtected : public Takeover {
 protected:
  DirtyButProtected() { mapped_.push_back({.pages = {kPage, 1}}); }

  // Even if this daemon had just chosen the page to leave, and so cleared its bit.
  PageState state_for_next_daemon() {
    channel_.unprotected.set(kPage, false);
    take_over();
    rebuild();
    return partition_->table().state(kPage);
  }
};

TEST_F(DirtyButProtected, IsNoPageThatWasMerelyClean) {
  take_over();
  rebuild();
  EXPECT_EQ(state_for_next_daemon(), PageState::clean);
}

TEST_F(DirtyButProtected, APageUnderAHoldStaysDirty) {
  channel_.holds.all_access[0] = PageRange{kPage, 1};
  take_over();
  rebuild();
  channel_.holds.all_access[0] = PageRange{};
  EXPECT_EQ(state_for_next_daemon(), PageState::dirty);
}

TEST_F(DirtyButProtected, APageThatAnEarlierReleaseLeftSoStaysDirty) {
  channel_.unprotected.set(kPage, true);
  take_over();
  rebuild();
  EXPECT_EQ(state_for_next_daemon(), PageState::dirty);
}

TEST_F(DirtyButProtected, APageThatRepairGaveUpOnItsWayInStaysDirty) {
  channel_.resident.set(kPage, false);
  {
    PartitionCore core(parts_);
    const PartitionCore::Lock lock(core.mutex);
    core.context.table.set_state(kPage, PageState::installing);
    core.lost_pages.lose(kPage, 1);
    ASSERT_EQ(core.context.table.lost(), 1);
    core.loader.finish({.items = {{.page = kPage, .version = 1, .fate = Delivery::Item::Fate::mapped}}},
                       now_);
    ASSERT_EQ(core.context.table.lost(), 0);
  }
  EXPECT_EQ(state_for_next_daemon(), PageState::dirty);
}

}  // namespace
}  // namespace farfence::host
