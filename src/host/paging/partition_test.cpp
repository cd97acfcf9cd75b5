// What a partition asks of its donors, and in which messages. They answer only heartbeats.
#include "host/paging/partition.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

namespace farfence::host {
namespace {

constexpr DonorIndex kDonors = 3;  // Their indices are their ports.
constexpr Extent kExtents = 6;     // Each is on the donor of its number, and on the next.

class PartitionTest : public testing::Test, AddressSpace, Surroundings, Sender {
 protected:
  struct Request {
    Traffic traffic;
    std::vector<wire::PageItem> items;
  };

  PartitionTest() {
    spdlog::set_level(spdlog::level::warn);
    fleet_.tick(*this, now_);
    for (const auto& [from, reply] : std::exchange(heartbeats_, {}))
      fleet_.on_reply(from, reply.bytes(), now_);
    fleet_.tick(*this, now_);
    ExtentMap& map = replicas_.map;
    map.refresh();
    for (Extent extent = 0; extent < kExtents; ++extent) {
      map.open(extent);
      for (const Extent donor : {extent, extent + 1}) {
        const CopyRef copy = fleet_.copies.add_on(donor % kDonors);
        map.add(extent, copy);
        map.set_granted(extent, copy.id, false);
        map.set_complete(extent, copy.id, true);
      }
      map.commit(extent);
    }
  }

  // Misses stored pages in order, until read-ahead is queued. Returns the first page of that.
  Page queue_read_ahead(Partition& partition) {
    replicas_.record.extents[0].written = true;
    for (Page page = 0; page < kExtentPages; ++page) replicas_.record.versions[page] = 1;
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
  void miss(Partition& partition, Page page) { partition.serve({{Fault{.page = page}}}, lane_, now_); }

  Installed install(PageRange pages, const std::byte* /*contents*/, bool /*writable*/) override {
    return {.pages = pages.count};
  }
  bool unprotect(PageRange /*pages*/) override { return true; }
  bool protect(PageRange /*pages*/) override { return true; }
  bool poison(Page /*page*/) override { return false; }
  void wake(PageRange /*pages*/) override {}
  void wake_for_faults() override {}
  void wake_for_upkeep() override {}
  void ring_evictor() override {}
  void wake_caller() override {}
  void stop_process(std::string_view reason) override { ADD_FAILURE() << reason; }
  Result<ChildRecord> expect_child() override { return fail("no forks here"); }
  void stop_expecting_child(uint64_t /*ticket*/) override {}

  void send(Address to, Traffic traffic, Bytes head, Bytes /*payload*/) override {
    wire::Reader reader(head);
    const wire::Header header = *reader.take<wire::Header>();
    if (header.kind == wire::Kind::heartbeat) {
      const Name name = Name::from(std::to_string(to.port));
      wire::Writer& reply = heartbeats_.emplace_back(to, wire::Writer()).second;
      reply.put(wire::Header{.kind = header.kind, .id = header.id, .stamp = 1});
      reply.put(wire::DonorInfo{.name = name,
                                .failure_domain = name,
                                .identity = to.port + 1U,
                                .capacity_extents = 48,
                                .configured_extents = 48});
    } else if (header.kind == wire::Kind::read || header.kind == wire::Kind::write) {
      if (header.kind == wire::Kind::read) reader.take<wire::Read>();
      const auto items = reader.take<wire::PageItem>(header.count);
      (header.kind == wire::Kind::read ? reads_ : writes_).push_back({traffic, {items.begin(), items.end()}});
    }
  }

  const Instant now_{1h};
  std::vector<std::pair<Address, wire::Writer>> heartbeats_;
  std::vector<Request> reads_;
  std::vector<Request> writes_;
  Mapping host_record_ = Mapping::zeroed(sizeof(HostRecord));
  Fleet fleet_{*host_record_.as<HostRecord>(),
               {.incarnation = 1, .seeds = {{1, 0}, {1, 1}, {1, 2}}, .wake = [] {}}};
  LinkScheduler link_{0};
  RunTerms terms_;
  Replicas replicas_{Mapping::zeroed(sizeof(PartitionRecord)), Fd(), fleet_};
  Mapping channel_memory_ = Mapping::zeroed(sizeof(channel::Channel));
  channel::Channel& channel_ = *channel_memory_.as<channel::Channel>();
  std::unique_ptr<Cache> cache_ = Cache::create({.bytes = 64 << 20}).value();
  std::unique_ptr<CacheRun> run_ = cache_->open_run({.reserve_bytes = 16 << 20}, {}, now_).value();
  Membership member_ = run_->join(1, 0, replicas_.record.member, [] {}, now_);
  const PartitionParts parts_{fleet_, link_, terms_,          replicas_,      channel_,
                              *this,  *this, *member_.frames, *member_.policy};
  Lane lane_{*this, 1};
};

TEST_F(PartitionTest, ScatteredDirtyPagesShareAMessageIfTheyShareTheirDonors) {
  std::vector<ResidentRun> dirty;
  for (Extent extent = 0; extent < kExtents; ++extent)
    dirty.push_back({.pages = {first_page_of(extent), 1}, .dirty = true});
  Partition partition(parts_, dirty, false, now_);
  flush(partition, kExtents);

  ASSERT_EQ(writes_.size(), 2 * kDonors);  // Each message goes to two.
  for (const Request& write : writes_) EXPECT_EQ(write.items.size(), kExtents / kDonors);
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

}  // namespace
}  // namespace farfence::host
