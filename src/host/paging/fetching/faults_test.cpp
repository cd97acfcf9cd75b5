// First touches and first writes. A bulk lane runs only when a test says so, and until then every thread
// overtakes it.
#include <gtest/gtest.h>

#include <future>

#include "host/paging/partition.h"
#include "host/paging/partition/core.h"

namespace farfence::host {
namespace {

using Pages = std::vector<std::pair<Page, uint32_t>>;  // The first, and how many.

struct NotingSpace : AddressSpace {
  Installed install(PageRange pages, const std::byte* contents, bool writable) override {
    if (meanwhile) std::exchange(meanwhile, {})();
    if (stop != Stop::none) return {.stop = stop};
    EXPECT_TRUE(writable);
    EXPECT_EQ(std::count(contents, contents + (pages.count * kPageBytes), std::byte{}),
              pages.count * kPageBytes);
    installed.emplace_back(pages.first, pages.count);
    return {.pages = pages.count};
  }
  bool unprotect(PageRange pages) override {
    if (meanwhile) std::exchange(meanwhile, {})();
    woken.push_back(pages.first);
    return stop == Stop::none;
  }
  bool protect(PageRange /*pages*/) override { return true; }
  bool poison(Page /*page*/) override { return false; }
  void wake(PageRange pages) override {
    if (meanwhile) std::exchange(meanwhile, {})();
    woken.push_back(pages.first);
  }

  std::function<void()> meanwhile;  // During the next call of install, unprotect or wake.
  Stop stop = Stop::none;           // Of every page.
  Pages installed;
  std::vector<Page> woken;
};

struct Solitude : Surroundings, Sender {
  void wake_for_faults() override { woken_for_faults = true; }
  void wake_for_upkeep() override { woken_for_upkeep = true; }
  void ring_evictor() override {}
  void wake_caller() override {}
  void stop_process(std::string_view reason) override { ADD_FAILURE() << reason; }
  Result<ChildRecord> expect_child() override { return fail("no forks here"); }
  void stop_expecting_child(uint64_t /*ticket*/) override {}
  void send(Address /*to*/, Traffic /*traffic*/, Bytes /*head*/, Bytes /*payload*/) override {
    ADD_FAILURE() << "zeros need no donor";
  }
  [[nodiscard]] Instant read_clock() const override { return time; }

  Instant time{};
  bool woken_for_faults = false;
  bool woken_for_upkeep = false;
};

TEST(StaleFaults, OnlyAReportThatWasReadAfterTheWakingHasComeBack) {
  NotingSpace space;
  StaleFaults stale;
  const Fault old{.page = 7, .read_at = Instant{} + 1s};
  EXPECT_FALSE(stale.came_back(old, 0));
  Solitude surroundings;
  surroundings.time = Instant{} + 2s;
  const Fault read_meanwhile{.page = 7, .read_at = Instant{} + 3s};
  space.meanwhile = [&] { surroundings.time = Instant{} + 4s; };
  stale.wake_threads(space, surroundings);
  EXPECT_FALSE(stale.came_back(old, 0));
  EXPECT_FALSE(stale.came_back(read_meanwhile, 0));
  EXPECT_TRUE(stale.came_back({.page = 7, .read_at = Instant{} + 5s}, 0));
}

class LoneProcess : public testing::Test {
 protected:
  LoneProcess() {
    for (Page page = 0; page < kExtentPages; ++page) channel.writable.set(page, true);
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
  std::unique_ptr<CacheRun> run = cache->open_run({.reserve_bytes = 16 << 20}, {}, now).value();
  Membership member = run->join(1, 0, replicas.record.member, [] {}, now);
  const PartitionParts parts{fleet, link,     terms,          replicas,      channel,
                             space, solitude, *member.frames, *member.policy};
  Lane bulk_lane{solitude, 1};
};

class FirstTouch : public LoneProcess {
 protected:
  // Leaves pages 17 to 48 queued for filling.
  FirstTouch() {
    replicas.map.open(0);
    replicas.map.commit(0);
    for (const Page page : {0, 1, 2, 16}) touch(page);
  }

  // These return what was mapped meanwhile.
  Pages serve(std::initializer_list<Fault> faults) {
    Lane lane(solitude, 1);
    partition.serve(faults, lane, now);
    return std::exchange(space.installed, {});
  }
  Pages touch(Page page) { return serve({{.page = page, .write = true}}); }

  Partition partition{parts, {}, false, now};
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
  space.stop = AddressSpace::Stop::refused;
  touch(17);
  for (const Page page : {17, 20}) EXPECT_NE(std::ranges::count(space.woken, page), 0) << page;
  EXPECT_TRUE(channel.resident.all(false, {17, 16}));

  space.stop = AddressSpace::Stop::none;
  EXPECT_EQ(touch(17), (Pages{{17, 1}}));
}

TEST_F(FirstTouch, WakesEveryWaiterIfThePagesWereThere) {
  space.meanwhile = [&] { touch(20); };
  space.stop = AddressSpace::Stop::present;
  touch(17);
  for (const Page page : {17, 20}) EXPECT_NE(std::ranges::count(space.woken, page), 0) << page;
}

// Such a fault comes after the call that mapped its page, and so after that call's wake-up.
TEST_F(FirstTouch, ServesAProtectionFaultOnceThePageIsEntered) {
  space.meanwhile = [&] { serve({{.page = 20, .write = true, .protection = true}}); };
  touch(17);
  EXPECT_TRUE(solitude.woken_for_faults);
  serve({});
  EXPECT_EQ(space.woken, std::vector<Page>{20});
}

TEST_F(FirstTouch, HoldsUpADiscardUntilThePagesAreEntered) {
  space.meanwhile = [&] {
    channel.mailbox.call = channel::Call::discard;
    channel.mailbox.pages = {20, 2};
    ++channel.mailbox.asked;
    partition.maintain(bulk_lane, now);
    EXPECT_EQ(channel.mailbox.answered, 0);
    EXPECT_EQ(channel.orders[0].issued, 0);
    solitude.woken_for_upkeep = false;
  };
  touch(17);
  EXPECT_TRUE(solitude.woken_for_upkeep);
  partition.maintain(bulk_lane, now);
  EXPECT_EQ(channel.orders[0].issued, 1);
  EXPECT_TRUE(channel.resident.all(false, {20, 2}));
}

// There are no donors, so the first eviction finds that out.
TEST_F(FirstTouch, DirtiesNoPageAheadWhileReplicasAreShort) {
  for (Page page = 17; page < 600; ++page) {
    if (!channel.resident.test(page)) touch(page);
  }
  ASSERT_TRUE(run->change({.limit_bytes = 1 << 20}, now));
  cache->tick(now);
  partition.maintain(bulk_lane, now);
  ASSERT_TRUE(run->change({.reserve_bytes = 16 << 20}, now));
  cache->tick(now);
  space.installed.clear();

  const Page queued = channel.resident.find(false, 0, kExtentPages);
  ASSERT_TRUE(channel.used.all(true, {queued, 16}));
  EXPECT_EQ(touch(queued), (Pages{{queued, 1}}));
}

TEST_F(FirstTouch, HoldsUpMremapWhileItsDirtyPagesCannotLeave) {
  ASSERT_TRUE(run->change({.limit_bytes = 1 << 20}, now));
  cache->tick(now);
  channel.holds.all_access[0] = PageRange{512, 512};
  channel.mailbox.call = channel::Call::take_in;
  channel.mailbox.pages = {512, 512};
  ++channel.mailbox.asked;
  partition.maintain(bulk_lane, now);
  channel.mailbox.asked = channel.mailbox.answered + 1;
  partition.maintain(bulk_lane, now);
  EXPECT_TRUE(channel.resident.all(true, {512, 512}));
  EXPECT_NE(channel.mailbox.answered, channel.mailbox.asked);
}

// All of the extent is resident, and clean.
class FirstWrite : public LoneProcess {
 protected:
  static constexpr Page kPage = 20;

  FirstWrite() { member.frames->ask(2 * uint64_t{kExtentPages}); }

  void serve(const Fault& fault) {
    Lane lane(solitude, 1);
    partition.serve({&fault, 1}, lane, now);
  }
  void write(Page page) { serve({.page = page, .write = true, .protection = true}); }
  std::vector<ResidentRun> commit() {
    replicas.map.open(0);
    replicas.map.commit(0);
    return {{.pages = {0, kExtentPages}}};
  }

  Partition partition{parts, commit(), false, now};
};

TEST_F(FirstWrite, LetsOtherLanesWorkMeanwhile) {
  space.meanwhile = [&] {
    ASSERT_FALSE(partition.is_locked());
    write(kPage + 7);
  };
  write(kPage);
  EXPECT_EQ(space.woken, (std::vector<Page>{kPage + 7, kPage}));
}

TEST_F(FirstWrite, KeepsItsPageFromEviction) {
  space.meanwhile = [&] {
    ASSERT_TRUE(run->change({.limit_bytes = 1 << 20}, now));
    cache->tick(now);
    for (int order = 0; order < 16; ++order) {
      partition.maintain(bulk_lane, now);
      for (channel::OrderedPage& page : channel.orders[0].pages) page.outcome = channel::Outcome::gone;
      channel.orders[0].done = channel.orders[0].issued.load();
    }
    EXPECT_FALSE(channel.resident.test(kPage - 1) || channel.resident.test(kPage + 1));
    EXPECT_TRUE(channel.resident.test(kPage));
  };
  write(kPage);
}

TEST_F(FirstWrite, TakesTheNextPagesTooOnceEightWereWrittenInOrder) {
  channel.writable.set(kPage + 20, false);
  for (Page page = kPage; page < kPage + 8; ++page) write(page);
  EXPECT_EQ(channel.unprotected.find(false, kPage, kExtentPages), kPage + 8);
  write(kPage + 8);
  EXPECT_EQ(channel.unprotected.find(false, kPage, kExtentPages), kPage + 16);
  write(kPage + 16);
  EXPECT_EQ(channel.unprotected.find(false, kPage, kExtentPages), kPage + 20);
}

TEST_F(FirstWrite, HoldsUpAFlush) {
  space.meanwhile = [&] {
    channel.mailbox.call = channel::Call::flush;
    channel.mailbox.pages = {kPage, 1};
    ++channel.mailbox.asked;
    partition.maintain(bulk_lane, now);
    EXPECT_EQ(channel.mailbox.answered, 0);
  };
  write(kPage);
  partition.maintain(bulk_lane, now);
  EXPECT_EQ(channel.orders[0].steps[0].action, channel::Action::move);
}

TEST_F(FirstWrite, DelaysTheNextLifeOfAPageThatIsDroppedMeanwhile) {
  space.meanwhile = [&] {
    channel.drops.ranges[0] = {kPage, 1};
    channel.drops.listed = 1;
    serve({.page = kPage});
    EXPECT_TRUE(space.installed.empty());
  };
  write(kPage);
  EXPECT_FALSE(channel.resident.test(kPage));
  serve({.page = kPage});
  EXPECT_EQ(space.installed, (Pages{{kPage, 1}}));
}

TEST_F(FirstWrite, LeavesThePageCleanIfTheCallIsRefused) {
  space.stop = AddressSpace::Stop::refused;
  write(kPage);
  EXPECT_TRUE(channel.resident.test(kPage));
  EXPECT_FALSE(channel.unprotected.test(kPage));
}

// Clean pages fill the quota and the overdraft, and the evictor can remove none.
class LockedPages : public LoneProcess {
 protected:
  static constexpr Extent kExtents = 24;

  std::vector<ResidentRun> commit() {
    for (Extent extent = 0; extent <= kExtents; ++extent) {
      replicas.map.open(extent);
      replicas.map.commit(extent);
    }
    return {{.pages = {0, kExtents * kExtentPages}}};
  }
  // Returns whether the process is to be killed.
  bool wait_for_frame(Duration how_long) {
    const Fault fault{.page = first_page_of(kExtents)};
    for (const Instant end = time + how_long; time < end && !channel.kill_notice.untold; time += 1ms) {
      for (channel::OrderedPage& page : channel.orders[0].pages) page.outcome = channel::Outcome::stayed;
      channel.orders[0].done = channel.orders[0].issued.load();
      partition.maintain(bulk_lane, time);
      partition.serve({&fault, 1}, bulk_lane, time);
    }
    return channel.kill_notice.untold;
  }

  Instant time = now;
  Partition partition{parts, commit(), false, now};
};

TEST_F(LockedPages, AreFatalOnlyAfterTwoSecondsInWhichTheDaemonRan) {
  EXPECT_FALSE(wait_for_frame(500ms));
  time += 1min;
  EXPECT_FALSE(wait_for_frame(500ms));
  EXPECT_TRUE(wait_for_frame(3s));
}

class FreshRuns : public LoneProcess, protected StoredPages {
 protected:
  void queue(PageRange pages, bool write = true) {
    for (const Page page : {pages.first, pages.end() - 1}) replicas.map.commit(extent_of(page));
    for (Page page = pages.first; page < pages.end(); ++page) loader.read_ahead(page, write);
  }
  Pages fill(Delivery& delivery) {
    delivery.map_into(context.space);
    loader.finish(delivery, now);
    return std::exchange(space.installed, {});
  }
  Pages take_turn() {
    Delivery delivery;
    loader.claim_fresh(delivery);
    return fill(delivery);
  }
  void relied_on(Extent /*extent*/, ExtentVersions& /*versions*/) const override {}
  void lose(Page page, wire::Version /*version*/) override { ADD_FAILURE() << "lost " << page; }

  Context context{parts};
  Loader loader{context};
};

TEST_F(FreshRuns, TakeTurnsUntilAllAreFilled) {
  queue({0, 100});
  queue({500, 100});
  EXPECT_EQ(take_turn(), (Pages{{0, 64}}));
  EXPECT_EQ(take_turn(), (Pages{{500, 64}}));
  EXPECT_EQ(take_turn(), (Pages{{64, 36}, {564, 28}}));
  EXPECT_EQ(take_turn(), (Pages{{592, 8}}));
  EXPECT_FALSE(loader.has_fresh());
}

TEST_F(FreshRuns, KeepCleanPagesApartFromDirtyOnes) {
  queue({0, 1}, true);
  queue({1, 1}, false);
  Delivery delivery;
  loader.claim_fresh(delivery);
  ASSERT_EQ(delivery.items.size(), 2);
  EXPECT_TRUE(delivery.items[0].writable);
  EXPECT_FALSE(delivery.items[1].writable);
}

TEST_F(FreshRuns, LeaveNoWaitToReportOnceTheyAreMapped) {
  queue({0, 4});
  loader.expedite(2, /*write=*/true, now);
  EXPECT_EQ(loader.waiting_since(), now);
  take_turn();
  EXPECT_EQ(loader.waiting_since(), kNever);
}

TEST_F(FreshRuns, AreCancelledOrWaitedForBeforeAFork) {
  queue({0, 100});
  Delivery overtaken;
  loader.claim_overtaken(10, overtaken);

  Outbox outbox(context);
  Eviction eviction(context, outbox);
  const Repair repair(replicas.map, replicas.grants, fleet, *this);
  auto child = std::make_unique<Replicas>(Mapping::zeroed(sizeof(PartitionRecord)), Fd(), fleet);
  RepairWait repair_wait(replicas, fleet, repair, Claim::batch, now);
  Charge charge(context);
  Snapshot snapshot(context, loader, outbox, eviction, repair_wait, {std::move(child), 1}, Advance(charge),
                    now);
  EXPECT_EQ(snapshot.step(bulk_lane.outgoing, context.budget, now), std::nullopt);
  EXPECT_EQ(context.table.count(PageState::loading), 0);

  EXPECT_EQ(fill(overtaken), (Pages{{10, 16}}));
  EXPECT_EQ(snapshot.step(bulk_lane.outgoing, context.budget, now), channel::Refusal::none);
}

// An earlier daemon has ordered a protected page out.
TEST_F(LoneProcess, ServesTheEvictorsFaultWhileADiscardWaitsForItsOrder) {
  constexpr Page kPage = 20;
  replicas.map.open(0);
  replicas.map.commit(0);
  channel.orders[0].steps[0] = {.action = channel::Action::move, .pages = {kPage, 1}};
  channel.orders[0].step_count = 1;
  ++channel.orders[0].issued;
  channel.mailbox.call = channel::Call::discard;
  channel.mailbox.pages = {0, kExtentPages};
  ++channel.mailbox.asked;
  Partition partition(parts, {}, true, now);
  partition.maintain(bulk_lane, now);
  const Fault fault{.page = kPage, .write = true, .protection = true};
  partition.serve({&fault, 1}, bulk_lane, now);
  EXPECT_EQ(std::ranges::count(space.woken, kPage), 1);
}

// A child that is far above its quota. Some pages are its own, and the others are shared and clean.
class SheddingChild : public LoneProcess {
 protected:
  static constexpr Page kPages = 4096;

  void start(PageState own, Page stride) {
    ASSERT_TRUE(run->change({.limit_bytes = 1 << 20}, now));
    cache->tick(now);
    for (Page page = 0; page < kPages; ++page) context.admit(page, /*dirty=*/false, Arrival::fresh);
    context.table.inherited.start_counting(context.table);
    for (Page page = 0; page < kPages; page += stride) {
      for (const PageState state : {PageState::absent, own}) context.table.set_state(page, state);
    }
  }
  const PartitionParts& parts_of_child() {
    replicas.record.fork = 1;
    return parts;
  }

  Context context{parts_of_child()};
  Outbox outbox{context};
  Eviction eviction{context, outbox};
};

// Its own pages are passed over for shared ones, and then leave beside them.
TEST_F(SheddingChild, HasNoPageOrderedOutTwice) {
  start(PageState::clean, /*stride=*/8);
  uint64_t ordered = 0;
  for (eviction.evict(/*pressed=*/true, now); eviction.busy(); eviction.evict(/*pressed=*/true, now)) {
    ordered += context.table.count(PageState::dropping);
    channel.orders[0].pages.fill({.outcome = channel::Outcome::gone});
    ++channel.orders[0].done;
    eviction.settle(now);
  }
  EXPECT_GT(ordered, kPages / 2);
  EXPECT_EQ(ordered, kPages - context.table.held());
  while (const auto page = member.policy->choose_victim())
    ASSERT_TRUE(channel.resident.test(*page)) << "page " << *page << " has left, and is still in the queue";
}

TEST_F(SheddingChild, MayLoadWhileItsCopiesHaveNowhereToGo) {
  start(PageState::dirty, /*stride=*/4);
  eviction.evict(/*pressed=*/true, now);
  ASSERT_TRUE(eviction.busy() && eviction.short_of_replicas());
  EXPECT_TRUE(eviction.admits_fault(now));
}

}  // namespace
}  // namespace farfence::host
