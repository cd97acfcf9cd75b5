// Reservations, limits and shares, through the cache's public interface.
#include <gtest/gtest.h>

#include <list>

#include "base/dice.h"
#include "bench/must.h"
#include "sim_process.h"

namespace farfence::cache_sim {
namespace {

using bench::must;

constexpr uint64_t kFrames = 16384;
constexpr uint64_t kWindow = 384;
constexpr uint64_t kHeadroom = 2048;

channel::RunSpec spec(std::string_view name, uint64_t reserve_frames = 0, uint64_t limit_frames = 0) {
  return {.name = Name::from(name),
          .reserve_bytes = reserve_frames * kPageBytes,
          .limit_bytes = limit_frames * kPageBytes};
}

channel::RunSpec with_headroom(channel::RunSpec run, uint64_t frames) {
  run.headroom_bytes = frames * kPageBytes;
  return run;
}

std::shared_ptr<host::CgroupAccount> cgroup_with(host::CgroupAccount::Frames left) {
  auto account = std::make_shared<host::CgroupAccount>();
  account->settle({}, left);
  return account;
}

// Touches its pages at random, 50 in a millisecond.
struct Reader {
  std::shared_ptr<host::CacheRun> run;
  uint32_t pages;
  SimProcess process;
  bool stopped = false;
};

class LedgerTest : public testing::Test {
 protected:
  LedgerTest() { restart({}); }

  void restart(host::CacheOptions options) {
    readers_.clear();
    options.bytes = kFrames * kPageBytes;
    cache_ = must(host::Cache::create(options));
  }
  std::shared_ptr<host::CacheRun> open(const channel::RunSpec& run, const host::Applicant& applicant = {}) {
    return must(cache_->open_run(run, applicant, now_));
  }
  Reader& start(const std::shared_ptr<host::CacheRun>& run, uint32_t pages, uint32_t inherited = 0) {
    return readers_.emplace_back(run, pages, SimProcess(*run, pages, now_, inherited));
  }
  void run_for(Duration duration) {
    for (const Instant end = now_ + duration; now_ < end; now_ += 1ms) {
      for (Reader& reader : readers_) {
        if (reader.stopped) continue;
        reader.process.tend(now_);
        for (int i = 0; i < 50; ++i) reader.process.touch(dice_.below(reader.pages), now_);
      }
      next_tick_ = now_ >= next_tick_ ? cache_->tick(now_) : next_tick_;
      ASSERT_TRUE(cache_->books_balance());
    }
  }
  [[nodiscard]] uint64_t total_allowance() const {
    uint64_t total = 0;
    for (const Reader& reader : readers_) total += reader.process.account().allowance();
    return total;
  }

  std::unique_ptr<host::Cache> cache_;
  std::list<Reader> readers_;
  Dice dice_{1};
  Instant now_{1h};
  Instant next_tick_;
};

TEST_F(LedgerTest, FreeFramesNeedNoTick) {
  const auto run = open(spec("a"));
  SimProcess process(*run, kFrames, now_);
  for (Page page = 0; page < kFrames / 2; ++page) process.touch(page, now_);
  for (Page page = 0; page < kFrames / 2; ++page) ASSERT_TRUE(process.is_resident(page));
}

TEST_F(LedgerTest, UnusedReservationsAreNotLent) {
  const auto service = open(spec("service", kFrames / 2));
  const Reader& hog = start(open(spec("hog")), 4 * kFrames);
  run_for(2s);
  EXPECT_LE(hog.process.held(), kFrames / 2);
  EXPECT_GT(hog.process.held(), kFrames * 0.4);
}

TEST_F(LedgerTest, ReservationComesFromNeighboursThatRun) {
  Reader& stopped = start(open(spec("stopped")), 2 * kFrames);
  start(open(spec("running")), 2 * kFrames);
  run_for(3s);
  stopped.stopped = true;
  const auto service = open(spec("service", kFrames * 0.4));
  EXPECT_EQ(service->reservation_in_hand(), false);
  run_for(100ms);
  EXPECT_EQ(service->reservation_in_hand(), true);
  EXPECT_LE(total_allowance(), kFrames * 0.6);
}

TEST_F(LedgerTest, ReservationThatCannotBeGatheredIsRefusedAndTheOldOneStays) {
  const auto service = open(spec("service", 1000));
  const Reader& member = start(service, 500);
  Reader& hog = start(open(spec("sleeper")), 2 * kFrames);
  run_for(2s);
  hog.stopped = true;
  ASSERT_TRUE(service->change(spec("service", kFrames / 2), now_));
  run_for(3s);
  const Result<bool> answer = service->reservation_in_hand();
  ASSERT_FALSE(answer);
  EXPECT_NE(answer.error().find("sleeper"), std::string::npos);
  EXPECT_EQ(member.process.account().reserved(), 1000);
}

TEST_F(LedgerTest, ReservationIsRefusedThoughItsRunKeepsStartingPrograms) {
  const auto jobs = open(spec("jobs"));
  Reader& shell = start(jobs, 10);
  Reader& hog = start(open(spec("sleeper")), kFrames * 7 / 8);
  run_for(2s);
  hog.stopped = true;
  ASSERT_TRUE(jobs->change(spec("jobs", kFrames * 3 / 4), now_));
  for (const Instant end = now_ + 5s; now_ < end;) {
    shell.process.account().ask(500);  // Alone, it may have all that the run has gathered.
    start(jobs, 1000);
    run_for(100ms);
    readers_.pop_back();
  }
  EXPECT_FALSE(jobs->reservation_in_hand());
}

TEST_F(LedgerTest, ReservationDisplacesAStoppedNeighbourOnlyIfTheHostHasTheMemory) {
  Reader& hog = start(open(spec("sleeper")), 2 * kFrames);
  run_for(2s);
  hog.stopped = true;
  const auto service = open(spec("service", kFrames / 2));
  run_for(100ms);
  service->displace_neighbours(kFrames);
  EXPECT_EQ(service->reservation_in_hand(), false);
  run_for(500ms);
  service->displace_neighbours(kFrames / 2);
  EXPECT_EQ(service->reservation_in_hand(), false);
  service->displace_neighbours(kFrames * 0.6);
  ASSERT_EQ(service->reservation_in_hand(), true);
  const Reader& owner = start(service, 2 * kFrames);
  run_for(3s);
  EXPECT_GE(owner.process.held(), kFrames / 2);

  hog.stopped = false;
  run_for(1s);
  EXPECT_GE(owner.process.held(), kFrames / 2);
  EXPECT_LE(total_allowance(), kFrames);
}

TEST_F(LedgerTest, JobThatMadeUpForAStoppedOneRegainsItsShareOnceThatIsDisplaced) {
  const Reader& job = start(open(spec("job")), 2000);
  Reader& hog = start(open(spec("sleeper")), 2 * kFrames);
  run_for(3s);
  hog.stopped = true;
  const auto service = open(spec("service", 10000));
  run_for(700ms);
  service->displace_neighbours(kFrames);
  ASSERT_EQ(service->reservation_in_hand(), true);
  run_for(3s);
  EXPECT_GE(job.process.held(), 1900);
}

TEST_F(LedgerTest, ServiceMakesUpForAStoppedJobOnlyIfThatIsNotDisplaced) {
  channel::RunSpec unreserved = spec("service");
  unreserved.run_class = channel::Class::latency;
  const Reader& service = start(open(unreserved), 4000);
  Reader& hog = start(open(spec("sleeper")), 2 * kFrames);
  run_for(3s);
  hog.stopped = true;
  const auto newcomer = open(spec("newcomer", 3000));
  run_for(900ms);
  EXPECT_GE(service.process.held(), 3900);
  run_for(400ms);
  EXPECT_EQ(newcomer->reservation_in_hand(), true);
}

TEST_F(LedgerTest, StoppedJobIsDisplacedOnlyIfTheHostHasTheMemory) {
  const auto newcomers_pages = [&](channel::Class run_class, uint64_t spare) {
    restart({});
    Reader& hog = start(open(spec("sleeper")), 2 * kFrames);
    run_for(3s);
    hog.stopped = true;
    channel::RunSpec unreserved = spec("newcomer");
    unreserved.run_class = run_class;
    const Reader& newcomer = start(open(unreserved), 4000);
    for (int step = 0; step < 50; ++step) {
      run_for(100ms);
      cache_->displace_stopped_runs([&] { return spare; });
    }
    return newcomer.process.held();
  };
  EXPECT_GT(newcomers_pages(channel::Class::latency, kFrames), 3900);
  EXPECT_LT(newcomers_pages(channel::Class::latency, 0), 1000);
  EXPECT_GT(newcomers_pages(channel::Class::batch, kFrames), 3900);
  EXPECT_LT(newcomers_pages(channel::Class::batch, 0), 1000);
}

TEST_F(LedgerTest, StoppedJobIsReportedWhileItCannotBeDisplaced) {
  Reader& hog = start(open(spec("sleeper")), 2 * kFrames);
  run_for(3s);
  hog.stopped = true;
  channel::RunSpec unreserved = spec("newcomer");
  unreserved.run_class = channel::Class::latency;
  start(open(unreserved), 4000);
  run_for(3s);
  for (int step = 0; step < 100; ++step) {
    run_for(100ms);
    cache_->displace_stopped_runs([] { return 0; });
    ASSERT_EQ(cache_->holdups().size(), 1) << step;
  }
  EXPECT_EQ(cache_->holdups().front().waiter, "newcomer");
  EXPECT_EQ(cache_->holdups().front().holder, "sleeper");
  cache_->displace_stopped_runs([] { return kFrames; });
  EXPECT_TRUE(cache_->holdups().empty());
}

TEST_F(LedgerTest, ConfiguredServiceNeverStartsWithoutItsReservation) {
  Reader& hog = start(open(spec("sleeper")), 2 * kFrames);
  run_for(2s);
  hog.stopped = true;
  cache_->set_standing("graph", kFrames / 2 * kPageBytes);
  for (int step = 0; step < 3000 && hog.process.account().reservation_waits(); ++step) run_for(1ms);
  EXPECT_NE(open(spec("graph"))->reservation_in_hand(), true);
}

TEST_F(LedgerTest, ConfiguredReservationDisplacesAStoppedNeighbour) {
  Reader& hog = start(open(spec("sleeper")), 2 * kFrames);
  run_for(2s);
  hog.stopped = true;
  cache_->set_standing("graph", kFrames / 2 * kPageBytes);
  for (int step = 0; step < 30; ++step) {
    run_for(100ms);
    cache_->displace_stopped_runs([] { return kFrames; });
  }
  EXPECT_TRUE(cache_->shortfalls().empty());
}

TEST_F(LedgerTest, LauncherThatHasYieldedDoesNotOwnAgainWhenAHelperEnds) {
  const auto run = open(spec("service", 8000));
  host::FrameAccount& launcher = start(run, 4200).process.account();
  launcher.set_pid(7, 0);
  run_for(2s);
  ASSERT_EQ(run->ownership().owner, 7);
  start(run, 100);
  start(run, 100);
  run->let_own({7}, false);
  readers_.pop_back();
  run_for(100ms);
  EXPECT_TRUE(run->ownership().is_vacant);
  readers_.pop_back();
  run_for(100ms);
  EXPECT_EQ(run->ownership().owner, 7);
}

TEST_F(LedgerTest, ReservationsWaitInLineForANeighbourThatIsOnlySlow) {
  Reader& slow = start(open(spec("slow")), 2 * kFrames);
  run_for(2s);
  slow.stopped = true;
  const auto first = open(spec("first", kFrames * 0.4));
  const auto second = open(spec("second", kFrames * 0.1));
  host::FrameAccount& account = slow.process.account();
  EXPECT_TRUE(account.reservation_waits());
  for (int step = 0; step < 60; ++step) {
    run_for(100ms);
    account.give_back(kFrames / 100);
  }
  EXPECT_EQ(first->reservation_in_hand(), true);
  EXPECT_EQ(second->reservation_in_hand(), true);
  EXPECT_FALSE(account.reservation_waits());
}

TEST_F(LedgerTest, ImpossibleTermsAreRefusedAtOnce) {
  EXPECT_FALSE(cache_->open_run(spec("all", kFrames), {}, now_));
  EXPECT_FALSE(cache_->open_run({.reserve_bytes = UINT64_MAX}, {}, now_));
  EXPECT_FALSE(cache_->open_run(spec("tiny", 0, 8), {}, now_));
  EXPECT_FALSE(cache_->open_run(spec("crossed", 2000, 1000), {}, now_));
  const auto first = open(spec("first", kFrames * 0.6));
  EXPECT_FALSE(cache_->open_run(spec("second", kFrames * 0.6), {}, now_));
}

TEST_F(LedgerTest, StandingReservationWaitsForItsService) {
  restart({.standing = {{"service", kFrames / 2 * kPageBytes}}});
  Reader& hog = start(open(spec("hog")), 2 * kFrames);
  for (int life = 0; life < 2; ++life) {
    hog.stopped = false;
    run_for(1s);
    hog.stopped = true;
    const auto service = open(spec("service"));
    EXPECT_EQ(service->reservation_in_hand(), true);
    EXPECT_EQ(SimProcess(*service, 1, now_).account().reserved(), kFrames / 2);
  }
}

TEST_F(LedgerTest, ServiceKeepsItsFramesWhileANewDaemonEntersItsPages) {
  constexpr uint32_t kPages = kFrames * 3 / 4;
  channel::RunSpec unreserved = spec("service");
  unreserved.run_class = channel::Class::latency;
  const auto run = cache_->reopen_run(unreserved, {}, now_);
  host::MemberRecord record{};
  const host::Membership service = run->join(0, kPages, record, [] {}, now_);
  host::FrameUsage usage{.held = kPages, .mapped = kPages};
  service.frames->report(usage);
  service.frames->take_over();
  for (int job = 0; job < 3; ++job) start(open(spec("job")), kFrames);

  for (Page page = 0; page < kPages;) {
    for (const Page end = page + (kPages / 4); page < end; ++page)
      service.policy->admit(page, host::Arrival::fresh);
    usage.total_admitted = page;
    usage.is_rebuilding = page < kPages;
    service.frames->report(usage);
    run_for(50ms);
    EXPECT_GE(service.frames->target(), kPages) << page;
  }
}

// Each of the jobs would need nearly the whole cache to gain anything.
TEST(AfterARestart, JobsYoungCurvesTakeNothingFromAService) {
  constexpr uint32_t kPages = 25600;
  for (uint64_t seed = 0; seed < 8; ++seed) {
    Instant now{1h};
    Dice dice(seed);
    const auto cache = must(host::Cache::create({.bytes = 2 * kFrames * kPageBytes}));
    std::list<Reader> readers;
    for (const uint32_t held : {kPages, 4000U, 1000U, 1000U}) {
      channel::RunSpec terms = spec("reader");
      if (readers.empty()) terms.run_class = channel::Class::latency;
      const std::shared_ptr run = cache->reopen_run(terms, {}, now);
      SimProcess& process = readers.emplace_back(run, kPages, SimProcess(*run, kPages, now, held)).process;
      process.account().take_over();
      process.tend(now);
    }
    const SimProcess& service = readers.front().process;
    for (Instant tick = now, end = now + 3s; now < end; now += 1ms) {
      for (Reader& reader : readers) {
        reader.process.tend(now);
        for (int left = &reader.process == &service ? 3 : 6; left != 0; --left)
          reader.process.touch(dice.below(kPages), now);
      }
      if (now >= tick) tick = cache->tick(now);
      ASSERT_GE(service.held(), kPages * 0.97) << seed;
    }
  }
}

TEST_F(LedgerTest, ServiceBehindWrappersOwnsTheWholeReservation) {
  const auto run = open(spec("service", 8000, 8000));
  start(run, 40);
  start(run, 1500);
  run_for(1s);
  const Reader& service = start(run, 2 * kFrames);
  run_for(3s);
  EXPECT_EQ(service.process.account().reserved(), 8000);
  EXPECT_GE(service.process.held(), 8000);
}

TEST_F(LedgerTest, BusyChildrenTakeNothingOfTheOwnersReservation) {
  for (const uint64_t limit : {0, 8000, 9000}) {
    SCOPED_TRACE(limit);
    restart({});
    const auto run = open(spec("service", 8000, limit));
    const Reader& owner = start(run, 2 * kFrames);
    start(open(spec("hog")), 4 * kFrames);
    run_for(2s);
    const Reader& forked = start(run, 2 * kFrames, owner.process.held());
    const Reader& spawned = start(run, 2 * kFrames);
    for (int step = 0; step < 300; ++step) {
      run_for(10ms);
      ASSERT_GE(owner.process.held(), 8000);
      ASSERT_EQ(owner.process.account().reserved(), 8000);
    }
    const uint64_t others = forked.process.account().allowance() + spawned.process.account().allowance();
    EXPECT_GE(others, 380);
    EXPECT_LE(others, limit == 0 ? kFrames - 8000 + 128 : kWindow + kHeadroom);
    EXPECT_LE(total_allowance(), kFrames);
  }
}

TEST_F(LedgerTest, OnlyRelativesGetAWindowAndTheHeadroomBeyondTheLimit) {
  const auto run = open(spec("service", 8000, 8000));
  const Reader& owner = start(run, 2 * kFrames);
  run_for(1s);
  const uint64_t alone = owner.process.account().target();
  EXPECT_LT(alone, 8000 + 384);
  const Reader& child = start(run, 2 * kFrames, owner.process.held());
  run_for(1s);
  EXPECT_EQ(child.process.account().target(), kWindow + kHeadroom);
  EXPECT_EQ(owner.process.account().target(), alone);
  readers_.pop_back();
  run_for(1s);
  EXPECT_EQ(owner.process.account().target(), alone);
}

TEST_F(LedgerTest, ChildGetsNoFrameThatTheOwnerHasYetToUse) {
  const auto run = open(spec("service", 8000));
  Reader& owner = start(run, 2 * kFrames);
  owner.pages = 4500;
  run_for(1s);
  Reader& child = start(run, 4 * kFrames);
  run_for(3s);
  EXPECT_LE(child.process.held(), kFrames - 8000);
  child.stopped = true;
  for (Page page = 0; page < 8000; ++page) owner.process.touch(page, now_);
  EXPECT_GE(owner.process.held(), 8000);
}

TEST_F(LedgerTest, ReservationPassesOnWhenItsOwnerExits) {
  const auto run = open(spec("daemon", 8000, 8000));
  const Reader& parent = start(run, 2 * kFrames);
  run_for(1s);
  const Reader& child = start(run, 2 * kFrames, parent.process.held());
  run_for(1s);
  readers_.pop_front();
  run_for(1s);
  EXPECT_EQ(child.process.account().reserved(), 8000);
  EXPECT_GE(child.process.held(), 8000);
}

TEST_F(LedgerTest, ForkingWinsAReservedRunNothing) {
  const auto neighbours_frames = [&](int children) {
    restart({});
    const auto run = open(spec("service", 4000));
    start(run, 2 * kFrames);
    const Reader& neighbour = start(open(spec("neighbour")), 2 * kFrames);
    run_for(1s);
    for (int child = 0; child < children; ++child) start(run, 2 * kFrames);
    run_for(10s);
    return neighbour.process.held();
  };
  EXPECT_GE(neighbours_frames(8), neighbours_frames(0) * 0.97);
}

TEST_F(LedgerTest, ReservationIsHeldTenSecondsForARestart) {
  Reader& hog = start(open(spec("hog")), 4 * kFrames);
  const auto restarts_after = [&](Duration pause) {
    hog.stopped = false;
    auto first = open(spec("service", kFrames / 2));
    run_for(1s);
    first.reset();
    run_for(pause);
    hog.stopped = true;
    return open(spec("service", kFrames / 2))->reservation_in_hand();
  };
  EXPECT_EQ(restarts_after(9900ms), true);
  EXPECT_EQ(restarts_after(11s), false);
  EXPECT_GT(hog.process.held(), kFrames * 0.9);
}

TEST_F(LedgerTest, HoldYieldsOnlyToAReservationThatNeedsItsFrames) {
  Reader& hog = start(open(spec("hog")), 4 * kFrames);
  open(spec("service", 6000), {.user = 7});
  run_for(2s);
  EXPECT_FALSE(cache_->open_run(spec("impossible", kFrames), {}, now_));
  EXPECT_FALSE(cache_->open_run(spec("service", kFrames), {.user = 7}, now_));
  const auto served_by_the_hog = open(spec("first", 2000));
  run_for(1s);
  EXPECT_EQ(served_by_the_hog->reservation_in_hand(), true);
  hog.stopped = true;
  EXPECT_EQ(open(spec("service", 6000), {.user = 7})->reservation_in_hand(), true);

  const auto other_users = open(spec("service", 5000), {.user = 8});
  EXPECT_EQ(other_users->reservation_in_hand(), false);
  run_for(400ms);
  EXPECT_EQ(other_users->reservation_in_hand(), true);
}

TEST_F(LedgerTest, HoldDoesNotCountAgainstTheRoomToReserve) {
  open(spec("ended", kFrames * 0.8));
  EXPECT_EQ(open(spec("new", kFrames * 0.8))->reservation_in_hand(), true);
}

TEST_F(LedgerTest, HoldsDoNotTakeAUserPastItsLimit) {
  for (const char* name : {"a", "b", "c"}) open(spec(name, 4000), {.user = 7, .may_hold_bytes = 0});
  const Reader& hog = start(open(spec("hog")), 4 * kFrames);
  run_for(2s);
  EXPECT_GT(hog.process.held(), (kFrames - 4000) * 0.9);
}

TEST_F(LedgerTest, ForkingWinsNothing) {
  const auto family = open(spec("family"));
  for (int child = 0; child < 8; ++child) start(family, kFrames / 4);
  const Reader& single = start(open(spec("single")), 2 * kFrames);
  run_for(10s);
  EXPECT_GT(single.process.held(), kFrames * 0.45);
}

TEST_F(LedgerTest, ChildThatExecsCostsItsParentNothing) {
  const auto run = open(spec("shell"));
  const Reader& parent = start(run, 2 * kFrames);
  run_for(2s);
  const uint64_t held = parent.process.held();
  start(run, 2 * kFrames, held).stopped = true;
  run_for(80ms);
  EXPECT_GT(parent.process.held(), held * 0.95);

  readers_.back().stopped = false;
  run_for(200ms);
  EXPECT_LE(total_allowance(), kFrames);
}

TEST_F(LedgerTest, ChildTakesOnlyWhatItUsesOfADividedReservation) {
  channel::RunSpec divided = spec("service", 8000, 8000);
  divided.divide_reservation = 1;
  const auto run = open(divided);
  const Reader& parent = start(run, 2 * kFrames);
  run_for(2s);
  Reader& child = start(run, 2 * kFrames, parent.process.held());
  child.pages = 20;
  run_for(2s);
  EXPECT_GT(parent.process.held(), 7600);

  child.pages = 2 * kFrames;
  run_for(2s);
  EXPECT_NEAR(child.process.held(), parent.process.held(), 400);
}

TEST_F(LedgerTest, DividedReservationStaysMappedWhileAWorkerGrowsAndFallsAsleep) {
  for (const uint32_t pages : {700, 1500, 2500, 3500}) {
    SCOPED_TRACE(pages);
    restart({});
    channel::RunSpec divided = spec("service", 8000, 8000);
    divided.divide_reservation = 1;
    const auto run = open(divided);
    const Reader& first = start(run, 2 * kFrames);
    start(open(spec("hog")), 4 * kFrames);
    run_for(2s);
    const Reader& second = start(run, pages);
    uint64_t least = kFrames;
    for (int step = 0; step < 300; ++step) {
      run_for(10ms);
      least = std::min(least, first.process.held() + second.process.held());
    }
    EXPECT_GE(least, 8000);
    EXPECT_GE(second.process.held(), pages * 0.95);
  }
}

TEST_F(LedgerTest, NewChildKeepsItsOwnPagesOfADividedReservationWhenTheNextIsBorn) {
  channel::RunSpec divided = spec("service", 8000, 8000);
  divided.divide_reservation = 1;
  const auto run = open(divided);
  start(run, 32);
  Reader& first = start(run, 3000, 32);
  for (Page page = 0; page < first.pages; ++page) first.process.touch(page, now_);
  first.pages = 1;
  Reader& second = start(run, 3000, 32);
  for (Page page = 0; page < second.pages; ++page) second.process.touch(page, now_);
  run_for(300ms);
  EXPECT_GE(first.process.held(), 3000);
}

TEST_F(LedgerTest, StalledWorkerLeavesADividedReservationWhole) {
  channel::RunSpec divided = spec("service", 8000, 8000);
  divided.divide_reservation = 1;
  const auto run = open(divided);
  Reader& slow = start(run, 2 * kFrames);
  const Reader& other = start(run, 2 * kFrames);
  run_for(2s);
  slow.stopped = true;
  ASSERT_TRUE(slow.process.account().overdraw(2000, host::Overdraft::within_cache));
  run_for(2s);
  EXPECT_GE(slow.process.held() + other.process.held(), 8000);
}

TEST_F(LedgerTest, MeasuringCostsAboutAHundredMissesInAnySecond) {
  Reader& service = start(open(spec("service")), kFrames / 4);
  for (Page page = 0; page < service.pages; ++page) service.process.touch(page, now_);
  run_for(3s);
  const auto rest_of_the_cache = open(spec("neighbour", 10000));
  for (int second = 0; second < 5; ++second) {
    const uint64_t before = service.process.misses();
    run_for(1s);
    EXPECT_LE(service.process.misses() - before, 110);  // A probe may return in the next second.
  }
  EXPECT_GT(service.process.misses(), 100);
}

TEST_F(LedgerTest, ForkWaitsOnlyForRunningChildrenThatTheRunCannotAfford) {
  for (const uint64_t limit : {0, 5000}) {
    SCOPED_TRACE(limit);
    restart({});
    const auto run = open(spec("pool", 0, limit));
    Reader& parent = start(run, 4000);
    run_for(1s);
    Reader& child = start(run, 4000, parent.process.held());
    child.stopped = true;
    EXPECT_TRUE(parent.process.account().may_fork(100));
    EXPECT_EQ(parent.process.account().may_fork(4000), limit == 0);
    EXPECT_TRUE(child.process.account().may_fork(0));
    run_for(700ms);
    EXPECT_TRUE(parent.process.account().may_fork(4000));
  }
}

TEST_F(LedgerTest, OverdraftIsBounded) {
  host::FrameAccount& account = start(open(spec("pinned", 0, 256)), 1).process.account();
  while (account.overdraw(32, host::Overdraft::beyond_cache)) ASSERT_LT(account.allowance(), kFrames / 4);
  EXPECT_GT(account.allowance(), 1024);
}

TEST_F(LedgerTest, PinnerWaitsForAStalledNeighbourOnlyWhileThatWritesBack) {
  Reader& slow = start(open(spec("slow")), 2 * kFrames);
  run_for(2s);
  slow.stopped = true;
  Reader& pinner = start(open(spec("pinner")), 1);
  pinner.stopped = true;
  host::FrameAccount& account = pinner.process.account();
  account.report({.held = 2000, .mapped = 2000, .stuck = 2000});
  ASSERT_TRUE(account.overdraw(2000, host::Overdraft::for_pins));
  for (const uint64_t leaving : {2000, 0}) {
    slow.process.account().report(
        {.held = slow.process.held(), .mapped = slow.process.held() - 2000, .in_outbox = leaving});
    for (int step = 0; step < 20; ++step) {
      account.ask(32);
      run_for(100ms);
    }
    EXPECT_EQ(account.allowance() < account.target(), leaving != 0);
  }
}

TEST_F(LedgerTest, AnOverdraftWithinTheCacheTakesOnlyFreeFrames) {
  host::FrameAccount& account = start(open(spec("service", 0, 256)), 1).process.account();
  EXPECT_TRUE(account.overdraw(32, host::Overdraft::within_cache));
  start(open(spec("hog")), 16 * kFrames);
  run_for(2s);
  while (account.overdraw(32, host::Overdraft::within_cache)) ASSERT_LE(total_allowance(), kFrames);
  EXPECT_TRUE(account.overdraw(32, host::Overdraft::beyond_cache));
  EXPECT_GT(total_allowance(), kFrames);
}

TEST_F(LedgerTest, AnOverdraftWithinTheCacheStaysWithinTheCgroup) {
  const auto run = open(spec("service"));
  run->confine(std::nullopt, {.now = 256, .at_most = 256});
  host::FrameAccount& account = start(run, 1).process.account();
  while (account.overdraw(32, host::Overdraft::within_cache)) ASSERT_LE(account.allowance(), 256);
}

TEST_F(LedgerTest, OverdraftsOfAllRunsShareWhatTheirCgroupHasFree) {
  const host::Room room{.now = 256, .accounts = {cgroup_with({100, 100})}};
  const auto overdraws = [&](const char* name) {
    const auto run = open(spec(name));
    run->confine(std::nullopt, room);
    return start(run, 1).process.account().overdraw(64, host::Overdraft::for_pins);
  };
  EXPECT_TRUE(overdraws("first"));
  EXPECT_FALSE(overdraws("second"));
}

TEST_F(LedgerTest, OnlyAReservationDrawsOnWhatItsCgroupKeepsForIt) {
  const auto cgroup = cgroup_with({.all = 1000, .unreserved = 300});
  const auto gets = [&](const channel::RunSpec& terms) {
    const auto run = open(terms);
    run->confine(std::nullopt, {.accounts = {cgroup}});
    host::FrameAccount& account = start(run, 1).process.account();
    const uint64_t before = account.allowance();
    account.ask(5000);
    return account.allowance() - before;
  };
  EXPECT_EQ(gets(spec("job")), 300);
  EXPECT_EQ(gets(spec("service", 2000)), 700);
}

TEST_F(LedgerTest, RoomForAParentsCopiesIsPromisedOnceAndNotAfterItHasGrownIntoIt) {
  const auto run = open(spec("parents"));
  run->confine(std::nullopt, {.accounts = {cgroup_with({3000, 3000})}});
  host::FrameAccount& one = start(run, 1).process.account();
  host::FrameAccount& other = start(run, 1).process.account();
  EXPECT_TRUE(one.has_room_to_copy(2000));
  EXPECT_FALSE(other.has_room_to_copy(2000));
  other.ask(600);
  EXPECT_FALSE(other.has_room_to_copy(600));
}

TEST_F(LedgerTest, NeighboursLocksRefuseNoneWithinAReservation) {
  const auto service = open(spec("service", 2000));
  host::FrameAccount& owner = start(service, 2000).process.account();
  run_for(1s);
  for (int job = 0; job < 7; ++job) ASSERT_TRUE(start(open(spec("job")), 1).process.account().lock(1000));
  const auto other = open(spec("other", 6000));
  ASSERT_FALSE(start(open(spec("job")), 1).process.account().lock(100));
  ASSERT_TRUE(start(service, 1).process.account().lock(1));
  EXPECT_TRUE(owner.lock(256));
}

TEST_F(LedgerTest, HeadroomIsLentUntilAChildNeedsItAndNeverGoesToTheOwner) {
  const auto run = open(with_headroom(spec("service", 3000, 3000), 11000));
  const Reader& owner = start(run, 2 * kFrames);
  const Reader& hog = start(open(spec("hog")), 12000);
  run_for(3s);
  EXPECT_GT(hog.process.held(), 11500);
  const Reader& child = start(run, 2 * kFrames, owner.process.held());
  run_for(2s);
  EXPECT_GE(child.process.account().allowance(), 11000);
  EXPECT_LT(owner.process.held(), 3000 + kWindow);
  EXPECT_LE(total_allowance(), kFrames);
  readers_.pop_back();
  run_for(3s);
  EXPECT_GT(hog.process.held(), 11500);
}

TEST_F(LedgerTest, HeadroomIsAdmittedAsAReservationIs) {
  auto first = open(with_headroom(spec("first", 3000), 9000));
  EXPECT_FALSE(cache_->open_run(spec("second", 5000), {}, now_));
  EXPECT_FALSE(cache_->open_run(with_headroom(spec("second"), 5000), {}, now_));
  EXPECT_FALSE(first->change({.headroom_bytes = UINT64_MAX}, now_));
  first.reset();
  EXPECT_TRUE(cache_->open_run(with_headroom(spec("second"), 12000), {}, now_));
}

TEST_F(LedgerTest, ARunsProcessesShareWhatItMayLock) {
  for (const uint64_t stated : {0, 3000}) {
    restart({});
    const auto run = open(with_headroom(spec("pool", 0, 1024), stated));
    host::FrameAccount& first = start(run, 1).process.account();
    host::FrameAccount& second = start(run, 1).process.account();
    EXPECT_TRUE(first.lock(stated + 768));
    first.report({.locked = kFrames});
    EXPECT_FALSE(second.lock(257));
    EXPECT_TRUE(second.lock(256));
    first.report({.locked = 0});
    EXPECT_TRUE(second.lock(stated + 1024));
  }
}

TEST_F(LedgerTest, LocksThatHaveFramesNeverOverfillTheCache) {
  Reader& locker = start(open(spec("locker")), 2 * kFrames);
  run_for(1s);
  host::FrameAccount& account = locker.process.account();
  ASSERT_TRUE(account.lock(7000));
  for (const uint64_t stuck : {7000, 7001}) {
    account.report({.held = locker.process.held(), .stuck = stuck, .locked = 7000});
    EXPECT_EQ(account.overdraw(1000, host::Overdraft::for_pins), stuck > 7000);
  }
}

TEST_F(LedgerTest, AChildThatHasYetToFaultKeepsWhatTheHeadroomHolds) {
  const auto run = open(spec("service", 4000, 4000));
  const Reader& owner = start(run, 4000);
  run_for(1s);
  Reader& child = start(run, 4000, owner.process.held());
  child.stopped = true;
  run_for(200ms);
  EXPECT_EQ(child.process.account().target(), kWindow + kHeadroom);
}

TEST_F(LedgerTest, ASnapshotFetchesBlocksWhileItHasHeadroomToFill) {
  const auto run = open(with_headroom(spec("service", 2000, 2000), 12000));
  Reader& owner = start(run, 10000);
  run_for(2s);
  const Reader& child = readers_.emplace_back(run, owner.pages, owner.process.fork(*run, now_));
  run_for(2s);
  EXPECT_GT(child.process.held(), 9900);
  EXPECT_LT(child.process.misses(), 4000);
}

TEST_F(LedgerTest, ALockStaysGrantedWhenTheQuotaFalls) {
  const auto run = open(spec("locker"));
  Reader& locker = start(run, 2 * kFrames);
  run_for(1s);
  ASSERT_TRUE(locker.process.account().lock(7000));
  ASSERT_TRUE(run->change(spec("locker", 0, 256), now_));
  locker.process.account().give_back(locker.process.account().allowance() - 256);
  EXPECT_TRUE(locker.process.account().overdraw(7000, host::Overdraft::for_pins));
}

TEST_F(LedgerTest, ResizingTakesFramesFromNeighboursOnlyAndGivesThemBack) {
  const Reader& service = start(open(spec("service", 4000, 4000)), kFrames);
  start(open(spec("hog")), 4 * kFrames);
  open(spec("ended", 8000));
  for (const uint64_t frames : {kFrames, kFrames / 2, 2 * kFrames}) {
    cache_->resize(frames * kPageBytes);
    run_for(2s);
    EXPECT_GE(service.process.held(), 4000);
    EXPECT_LE(total_allowance(), frames);
    EXPECT_GE(total_allowance(), frames == kFrames ? 7500 : frames - 500);
  }
}

TEST_F(LedgerTest, AConfiguredReservationChangesUnderItsRun) {
  start(open(spec("hog")), 4 * kFrames);
  run_for(1s);
  cache_->set_standing("service", 2000 * kPageBytes);
  const Reader& service = start(open(spec("service")), kFrames);
  for (const uint64_t frames : {2000, 12000, 1000}) {
    cache_->set_standing("service", frames * kPageBytes);
    run_for(1s);
    EXPECT_EQ(service.process.account().reserved(), frames);
    EXPECT_TRUE(cache_->shortfalls().empty());
  }
}

TEST_F(LedgerTest, WithoutTheFenceTheFasterMisserTakesAReservedServicesFrames) {
  for (const bool fence : {true, false}) {
    restart({.fence = fence});
    Reader& service = start(open(spec("service", kFrames / 2)), kFrames / 2);
    run_for(2s);
    const uint64_t before = service.process.misses();
    start(open(spec("hog")), 16 * kFrames);
    run_for(2s);
    EXPECT_EQ(service.process.misses() - before > kFrames / 2, !fence);
    EXPECT_LE(total_allowance(), kFrames * 1.02);
  }
}

TEST_F(LedgerTest, ReservationHoldsWhateverNeighboursDo) {
  for (uint64_t seed = 0; seed < 5; ++seed) {
    SCOPED_TRACE(seed);
    restart({});
    Dice dice(seed);
    const Reader& service = start(open(spec("service", 4000)), kFrames);
    run_for(1s);
    for (int step = 0; step < 300; ++step) {
      const auto other = std::next(readers_.begin(), static_cast<int>(dice.below(readers_.size())));
      if (other == readers_.begin()) {
        auto run = cache_->open_run(spec("neighbour", dice.below(2) * dice.below(4000)), {}, now_);
        if (run) start(std::move(*run), 1 + dice.below(kFrames));
      } else if (const uint64_t action = dice.below(5); action == 0 && readers_.size() < 10) {
        start(other->run, other->pages, other->process.held());
      } else if (action == 1) {
        other->stopped = !other->stopped;
      } else if (action == 2) {
        std::ignore = other->run->change(spec("neighbour", dice.below(8000)), now_);
      } else {
        readers_.erase(other);
      }
      run_for(20ms);
      ASSERT_GE(service.process.held(), 4000);
    }
    for (Reader& reader : readers_) reader.stopped = false;
    run_for(200ms);
    EXPECT_LE(total_allowance(), kFrames);
  }
}

}  // namespace
}  // namespace farfence::cache_sim
