// What a partition asks of its donors, and in which messages. They answer only heartbeats.
#include "host/paging/test_host.h"

namespace farfence::host {
namespace {

class PartitionTest : public TestHost, Sender {
 protected:
  struct Request {
    Traffic traffic;
    std::vector<wire::PageItem> items;
  };

  void store_first_extent() {
    replicas_.record.extents[0].written = true;
    for (Page page = 0; page < kExtentPages; ++page) replicas_.record.versions[page] = 1;
  }
  // Has some scattered pages missed and discarded, so that none is left loading.
  void leave_log_to_upkeep(Partition& partition) {
    store_first_extent();
    for (const Page page : {900, 130, 610, 250, 770}) miss(partition, page);
    channel_.mailbox.call = channel::Call::discard;
    channel_.mailbox.pages = {0, kExtentPages};
    for (++channel_.mailbox.asked; channel_.mailbox.answered == 0;) partition.maintain(lane_, now_);
    partition.serve({}, lane_, now_);
    store_first_extent();
    reads_.clear();
  }
  // Misses stored pages in order, until read-ahead is queued. Returns the first page of that.
  Page queue_read_ahead(Partition& partition) {
    store_first_extent();
    for (Page page = 0; page < 3; ++page) miss(partition, page);
    EXPECT_TRUE(channel_.used.test(3));
    reads_.clear();
    return 3;
  }
  void flush(Partition& partition, size_t dirty_pages) {
    channel_.mailbox.call = channel::Call::flush;
    channel_.mailbox.pages = {0, first_page_of(kExtents)};
    ++channel_.mailbox.asked;
    partition.maintain(lane_, now_);
    for (channel::OrderedPage& page : std::span(channel_.orders[0].pages).first(dirty_pages)) {
      channel_.outbox[page.slot][0] = std::byte{1};
      page.outcome = channel::Outcome::gone;
    }
    channel_.orders[0].done = channel_.orders[0].issued.load();
    writes_.clear();
    for (size_t turn = 0; turn < dirty_pages; ++turn) partition.maintain(lane_, now_);
  }
  void answer_write(Partition& partition, wire::PageItem item, wire::Status status) {
    item.status = status;
    const DonorIndex donor = replicas_.map.find(0, item.copy)->donor();
    wire::Writer reply;
    reply.put(wire::Header{.kind = wire::Kind::write, .count = 1, .id = donor, .stamp = kGeneration})
        .put(item);
    partition.open_reply(reply.bytes(), lane_);
    partition.take_reply(lane_, now_);
  }
  void miss(Partition& partition, Page page) { partition.serve({{Fault{.page = page}}}, lane_, now_); }

  void send(Address /*to*/, Traffic traffic, Bytes head, Bytes /*payload*/) override {
    wire::Reader reader(head);
    const wire::Header header = *reader.take<wire::Header>();
    if (header.kind == wire::Kind::read || header.kind == wire::Kind::write) {
      if (header.kind == wire::Kind::read) reader.take<wire::Read>();
      const auto items = reader.take<wire::PageItem>(header.count);
      (header.kind == wire::Kind::read ? reads_ : writes_).push_back({traffic, {items.begin(), items.end()}});
    }
  }

  std::vector<Request> reads_;
  std::vector<Request> writes_;
  Lane lane_{*this, 1};
};

TEST_F(PartitionTest, ScatteredDirtyPagesShareAMessageIfTheyHaveTheSameDonors) {
  std::vector<ResidentRun> dirty;
  for (Extent extent = 0; extent < kExtents; ++extent)
    dirty.push_back({.pages = {first_page_of(extent), 1}, .dirty = true});
  Partition partition(parts_, dirty, false, now_);
  flush(partition, kExtents);

  ASSERT_EQ(writes_.size(), kDonors * (kDonors - 1));
  size_t pages = 0;
  for (size_t index = 0; index < writes_.size(); index += 2) {
    EXPECT_TRUE(std::ranges::equal(writes_[index].items, writes_[index + 1].items, {},
                                   &wire::PageItem::version, &wire::PageItem::version));
    pages += writes_[index].items.size();
  }
  EXPECT_EQ(pages, kExtents);
}

TEST_F(PartitionTest, ASlotCountsAsUsedThoughOthersHaveComeBackSinceItWasLent) {
  ASSERT_TRUE(run_->change({.limit_bytes = kExtentPages / 2 * kPageBytes}, now_));
  Partition partition(
      parts_,
      {{{.pages = {0, kExtentPages}, .dirty = true}, {.pages = {kExtentPages, kExtentPages}, .dirty = true}}},
      false, now_);
  member_.frames->end_grace();
  partition.maintain(lane_, now_);
  for (channel::OrderedPage& page : channel_.orders[0].pages) {
    channel_.outbox[page.slot][0] = std::byte{1};
    page.outcome = channel::Outcome::gone;
  }
  channel_.orders[0].done = channel_.orders[0].issued.load();
  partition.maintain(lane_, now_);
  uint64_t used = 0;
  for (const channel::Order& order : channel_.orders) {
    for (const channel::OrderedPage& page : order.pages) used = std::max<uint64_t>(used, page.slot + 1);
  }
  ASSERT_FALSE(writes_.empty());
  for (const Request& write : std::exchange(writes_, {})) {
    for (const wire::PageItem& item : write.items) answer_write(partition, item, wire::Status::ok);
  }
  partition.maintain(lane_, now_);
  EXPECT_GE(run_->holding().outboxes, used);
}

TEST_F(PartitionTest, AWriteThatItsDonorsPutOffIsSeldomRepeatedAndCountsAgainstNeither) {
  Partition partition(parts_, {{{.pages = {0, 1}, .dirty = true}}}, false, now_);
  flush(partition, 1);
  size_t sent = 0;
  for (Duration later{}; later < 150ms; later += 1ms) {
    sent += writes_.size();
    for (const Request& write : std::exchange(writes_, {}))
      answer_write(partition, write.items.at(0), wire::Status::working);
    partition.maintain(lane_, now_ + later);
  }
  EXPECT_EQ(sent, 2 * 2);
  EXPECT_FALSE(fleet_.watch.suspected(0) || fleet_.watch.suspected(1));
  EXPECT_EQ(channel_.outbox_pages[0], 1) << "the page has left before it was stored";
}

TEST_F(PartitionTest, AWriteThatIsOnlyGuessedTakesNoRoom) {
  const Page page = first_page_of(kExtents);
  channel_.on_touch.set(kExtents, true);
  channel_.writable.set(page, true);
  Partition partition(parts_, {{{.pages = {page, 1}}}}, false, now_);
  for (const bool nudged : {true, false}) {
    partition.serve({{Fault{.page = page, .write = true, .protection = true, .nudged = nudged}}}, lane_,
                    now_);
    for (const Duration later : {0ms, 10ms}) partition.maintain(lane_, now_ + later);
    EXPECT_EQ(replicas_.map.open_extents().contains(kExtents), !nudged);
  }
}

TEST_F(PartitionTest, AWriteThatWentToARescueGoesToANewCopyWithoutATimeout) {
  ExtentMap& map = replicas_.map;
  const auto add = [&](CopyRef copy) {
    map.add(0, copy);
    map.set_granted(0, copy.id, false);
  };
  map.remove(0, map.copies(0).back().id());
  add({.id = wire::kFirstRescue, .donor = 1});
  Partition partition(parts_, {{ResidentRun{.pages = {0, 1}, .dirty = true}}}, false, now_);
  flush(partition, 1);
  ASSERT_EQ(std::exchange(writes_, {}).size(), 2);

  const CopyRef fresh = fleet_.copies.add_on(2);
  add(fresh);
  map.set_complete(0, wire::kFirstRescue, false);  // Or repair would drop the third copy.
  for (Duration later{}; later < resend_write_after({}); later += 1ms)
    partition.maintain(lane_, now_ + later);
  EXPECT_EQ(std::ranges::count(writes_, fresh.id, [](const Request& write) { return write.items[0].copy; }),
            1);
}

TEST_F(PartitionTest, AServiceAsksAtOnceForAPageThatIsQueuedAndForItsNeighbours) {
  terms_.latency_class = true;
  Partition partition(parts_, {}, false, now_);
  const Page page = queue_read_ahead(partition) + 1;
  miss(partition, page);
  ASSERT_EQ(reads_.size(), 1);
  EXPECT_EQ(reads_[0].traffic, Traffic::urgent);
  const auto tags = reads_[0].items | std::views::transform(&wire::PageItem::tag);
  EXPECT_EQ(std::vector<Page>(tags.begin(), tags.end()), (std::vector<Page>{3, 4, 5, 6}));

  reads_.clear();
  partition.maintain(lane_, now_);
  ASSERT_FALSE(reads_.empty());
  for (const Request& read : reads_) EXPECT_EQ(std::ranges::count(read.items, page, &wire::PageItem::tag), 0);
}

TEST_F(PartitionTest, AServiceDoesNotWaitForReadAheadThatIsUnderWay) {
  terms_.latency_class = true;
  Partition partition(parts_, {}, false, now_);
  const Page page = queue_read_ahead(partition);
  partition.maintain(lane_, now_);
  ASSERT_EQ(reads_.size(), 1);
  miss(partition, page);
  ASSERT_EQ(reads_.size(), 2);
  EXPECT_EQ(reads_[1].traffic, Traffic::urgent);
}

TEST_F(PartitionTest, AReportIsNeverAheadOfWhatTheNextDaemonFinds) {
  channel_.statistics.pages_read = 7;
  Partition partition(parts_, {}, false, now_);
  channel_.statistics.pages_read = 5;
  EXPECT_EQ(partition.report().pages_read, 7);
  EXPECT_EQ(channel_.statistics.pages_read, 7);
}

TEST_F(PartitionTest, AMissThatIsLeftInTheLogIsCountedAtOnceAndHedged) {
  Partition partition(parts_, {}, false, now_);
  leave_log_to_upkeep(partition);
  const uint64_t misses = channel_.statistics.misses;
  miss(partition, 400);
  EXPECT_EQ(member_.frames->held(), 0);  // Nobody has read the log.
  EXPECT_EQ(channel_.statistics.misses, misses + 1);

  ASSERT_LT(partition.demand_due(), now_ + 10ms);
  partition.serve({}, lane_, partition.demand_due());
  ASSERT_EQ(reads_.size(), 2);
  EXPECT_NE(reads_[0].items[0].copy, reads_[1].items[0].copy);
}

TEST_F(PartitionTest, ARunAmongScatteredMissesIsReadAheadWithoutWaitingForUpkeep) {
  Partition partition(parts_, {}, false, now_);
  leave_log_to_upkeep(partition);
  for (const Page page : {400, 401, 402}) miss(partition, page);
  EXPECT_TRUE(channel_.used.test(403));
}

TEST_F(PartitionTest, BatchWorkLeavesSuchAPageInTheQueue) {
  Partition partition(parts_, {}, false, now_);
  const Page page = queue_read_ahead(partition) + 1;
  miss(partition, page);
  EXPECT_TRUE(reads_.empty());

  partition.maintain(lane_, now_);
  ASSERT_FALSE(reads_.empty());
  EXPECT_EQ(reads_[0].traffic, Traffic::bulk);
  EXPECT_EQ(std::ranges::count(reads_[0].items, page, &wire::PageItem::tag), 1);
}

// A service's frames are all taken, and an order is under way.
class CrowdWithoutFrames : public PartitionTest {
 protected:
  static constexpr uint32_t kQuota = 2 * kExtentPages;

  CrowdWithoutFrames() {
    terms_.latency_class = true;
    limit_to(kQuota);
    member_.frames->ask(kQuota);
    store_first_extent();
    partition_.maintain(lane_, now_);
    EXPECT_FALSE(channel_.orders_settled());
    for (Page index = 0; index < 40; ++index) crowd_.push_back({.page = index * index * 37 % 1021});
    partition_.serve(crowd_, lane_, now_);
    EXPECT_TRUE(reads_.empty());
  }

  void limit_to(uint64_t frames) {
    EXPECT_TRUE(run_->change({.limit_bytes = frames * kPageBytes}, now_));
    cache_->tick(now_);
  }
  void wake_for_faults() override { woken_ = true; }
  std::vector<Page> asked_after(std::initializer_list<Fault> faults) {
    partition_.serve(faults, lane_, now_);
    std::vector<Page> pages;
    for (const Request& read : std::exchange(reads_, {}))
      std::ranges::transform(read.items, std::back_inserter(pages), &wire::PageItem::tag);
    return pages;
  }
  bool waits_under_the_lock() { return partition_.report().longest_wait.since != kNever; }

  bool woken_ = false;
  std::vector<Fault> crowd_;
  Partition partition_{parts_, {{ResidentRun{.pages = {kExtentPages, kQuota}}}}, false, now_};
};

TEST_F(CrowdWithoutFrames, IsServedInOrderByMoreThanOneWorkerOnceTheOrderIsDone) {
  EXPECT_FALSE(waits_under_the_lock());
  for (channel::OrderedPage& page : channel_.orders[0].pages) page.outcome = channel::Outcome::gone;
  channel_.orders[0].done = channel_.orders[0].issued.load();
  woken_ = false;
  partition_.maintain(lane_, now_);
  ASSERT_TRUE(std::exchange(woken_, false));

  std::vector<Page> asked = asked_after({crowd_.emplace_back(Fault{.page = 1023})});
  ASSERT_TRUE(woken_);
  std::ranges::copy(asked_after({}), std::back_inserter(asked));
  EXPECT_TRUE(std::ranges::equal(asked, crowd_, {}, {}, &Fault::page));
}

TEST_F(CrowdWithoutFrames, GoesUnderTheLockIfNoneComes) {
  ASSERT_LT(partition_.demand_due(), now_ + 10ms);
  partition_.serve({}, lane_, partition_.demand_due());
  EXPECT_TRUE(waits_under_the_lock());
}

TEST_F(CrowdWithoutFrames, GoesUnderTheLockAtOnceIfItsQuotaFalls) {
  limit_to(kQuota / 2);
  partition_.serve({}, lane_, now_);
  EXPECT_TRUE(waits_under_the_lock());
}

}  // namespace
}  // namespace farfence::host
