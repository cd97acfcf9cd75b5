// First touches, in a partition whose bulk lanes never run, so that every thread overtakes them.
#include <gtest/gtest.h>

#include <future>

#include "host/paging/partition.h"

namespace farfence::host {
namespace {

using Pages = std::vector<std::pair<Page, uint32_t>>;  // The first, and how many.

struct NotingSpace : AddressSpace {
  Installed install(PageRange pages, const std::byte* contents, bool writable) override {
    if (meanwhile) std::exchange(meanwhile, {})();
    if (refusing) return {.stop = Stop::refused};
    EXPECT_TRUE(writable);
    EXPECT_EQ(std::count(contents, contents + (pages.count * kPageBytes), std::byte{}),
              pages.count * kPageBytes);
    installed.emplace_back(pages.first, pages.count);
    return {.pages = pages.count};
  }
  bool unprotect(Page /*page*/) override { return true; }
  bool poison(Page /*page*/) override { return false; }
  void wake(PageRange pages) override { woken.push_back(pages.first); }

  std::function<void()> meanwhile;  // During the next call of install.
  bool refusing = false;
  Pages installed;
  std::vector<Page> woken;
};

struct Solitude : Surroundings, Sender {
  void wake_demand_lane() override {}
  void wake_bulk_lane() override {}
  void call_in_bulk_lane(unsigned /*lanes*/) override {}
  void ring_evictor() override {}
  void wake_caller() override {}
  void stop_process(std::string_view reason) override { ADD_FAILURE() << reason; }
  Result<ChildRecord> expect_child() override { return fail("no forks here"); }
  void stop_expecting_child(uint64_t /*ticket*/) override {}
  void send(Address /*to*/, Traffic /*traffic*/, Bytes /*head*/, Bytes /*payload*/) override {
    ADD_FAILURE() << "zeros need no donor";
  }
};

class FirstTouch : public testing::Test {
 protected:
  // Leaves pages 17 to 48 queued for filling.
  FirstTouch() {
    replicas.map.open(0);
    replicas.map.commit(0);
    for (Page page = 0; page < kExtentPages; ++page) channel.writable.set(page, true);
    for (const Page page : {0, 1, 16}) touch(page);
  }

  // Returns what was mapped meanwhile.
  Pages touch(Page page) {
    Lane lane(solitude, Traffic::urgent, 1);
    partition.serve(std::array{Fault{.page = page, .write = true}}, lane, now);
    return std::exchange(space.installed, {});
  }

  const Instant now = Instant{} + 1s;
  Mapping host_record = Mapping::zeroed(sizeof(HostRecord));
  Fleet fleet{*host_record.as<HostRecord>(), {.incarnation = 1, .wake = [] {}}};
  LinkScheduler link{0};
  RunTerms terms;
  Replicas replicas{Mapping::zeroed(sizeof(PartitionRecord)), Fd(), fleet};
  Mapping channel_memory = Mapping::zeroed(sizeof(channel::Channel));
  channel::Channel& channel = *channel_memory.as<channel::Channel>();
  NotingSpace space;
  Solitude solitude;
  std::unique_ptr<Cache> cache = Cache::create({.bytes = 64 << 20}).value();
  std::unique_ptr<CacheRun> run = cache->open_run({.reserve_bytes = 16 << 20}, now).value();
  Membership member = run->join(1, 0, [] {}, now);
  Partition partition{
      {fleet, link, terms, replicas, channel, space, solitude, *member.frames, *member.policy},
      {},
      false,
      now};
};

TEST_F(FirstTouch, FillsSixteenQueuedPagesWithOneCall) {
  EXPECT_EQ(touch(17), (Pages{{17, 16}}));
  EXPECT_TRUE(channel.resident.all(true, {0, 33}));
  EXPECT_FALSE(channel.resident.test(33));
}

TEST_F(FirstTouch, StopsAtAPageThatIsMappedOrNotQueued) {
  EXPECT_EQ(touch(40), (Pages{{40, 9}}));
  EXPECT_EQ(touch(35), (Pages{{35, 5}}));
}

TEST_F(FirstTouch, LetsOtherLanesWorkMeanwhile) {
  std::future<Pages> other;
  space.meanwhile = [&] {
    other = std::async(std::launch::async, [&] { return touch(40); });
    EXPECT_EQ(other.wait_for(10s), std::future_status::ready);
  };
  touch(17);
  EXPECT_EQ(other.get(), (Pages{{40, 9}}));
}

TEST_F(FirstTouch, WakesEveryWaiterIfThePagesAreRefused) {
  space.meanwhile = [&] { touch(20); };
  space.refusing = true;
  touch(17);
  for (const Page page : {17, 20}) EXPECT_NE(std::ranges::count(space.woken, page), 0) << page;
  EXPECT_TRUE(channel.resident.all(false, {17, 16}));

  space.refusing = false;
  EXPECT_EQ(touch(17), (Pages{{17, 1}}));
}

}  // namespace
}  // namespace farfence::host
