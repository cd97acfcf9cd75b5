// Everything runs on one thread. A visit blocks by doing the rest of the test from inside itself.
#include "host/pools/pool.h"

#include <gtest/gtest.h>

#include <deque>
#include <functional>

namespace farfence::host {
namespace {

struct FakeSystem : Pool::System {
  Instant now() override { return time; }
  Pool::Signals take_signals() override { return signals; }
  void on_short_handed() override {}

  Instant time{1h};
  Pool::Signals signals;
};

struct FakeWorker : Worker {
  FakeWorker() : Worker(1) {}

  std::optional<Bytes> receive() override {
    if (replies_for.empty()) return std::nullopt;
    reply.clear().put(wire::Header{.id = uint64_t{replies_for.front()} << kOwnIdBits});
    replies_for.pop_front();
    return reply.bytes();
  }
  void transmit(Address /*to*/, Traffic /*traffic*/, Bytes /*head*/, Bytes /*payload*/) override {}
  void ring() override { ++rings; }
  [[nodiscard]] bool is_blocked() const override { return blocked; }

  std::deque<uint32_t> replies_for;
  wire::Writer reply;
  int rings = 0;
  bool blocked = true;
};

struct FakeMember : PoolMember {
  FakeMember(const RunTerms& run, FakeSystem& clock) : PoolMember(run), system(clock) {}

  void take_turn(Lane& lane, Stripes signalled, Instant /*now*/) override {
    if (pages_to_ask != 0) lane.outgoing.add({}, Traffic::urgent, {.count = pages_to_ask});
    lane.outgoing.flush(lane.sender);
    ++turns;
    last_signalled = signalled;
    system.time += turn_takes;
    if (meanwhile) std::exchange(meanwhile, {})();
  }
  void take_reply(Lane& /*lane*/, Instant /*now*/) override { ++replies; }
  void open_reply(Bytes /*reply*/, Lane& /*lane*/) override {}
  void keep_reply(Bytes /*reply*/) override { ++kept_replies; }
  [[nodiscard]] Instant due() const override { return wants_turn_at; }
  [[nodiscard]] uint64_t hint_mark() const override { return hints; }

  FakeSystem& system;
  std::function<void()> meanwhile;  // During the next turn.
  Duration turn_takes = 10us;
  Instant wants_turn_at = kNever;
  uint16_t pages_to_ask = 0;
  uint64_t hints = 0;
  Stripes last_signalled = 0;
  int turns = 0;
  int replies = 0;
  int kept_replies = 0;
};

class OnePool : public testing::Test {
 protected:
  OnePool() {
    service_run.latency_class = true;
    pool.add(first);
    pool.add(second);
  }

  FakeMember& join(const RunTerms& run, Instant wants_turn_at = kNever) {
    FakeMember& member = members.emplace_back(run, system);
    member.wants_turn_at = wants_turn_at;
    pool.add(member, members.size());
    if (wants_turn_at != kNever) pool.wake(member);
    return member;
  }
  void work(FakeWorker& worker, int steps) {
    for (int step = 0; step < steps; ++step) ASSERT_TRUE(pool.step(worker));
  }

  static constexpr Instant kAlways{};
  FakeSystem system;
  Pool pool{{.staffing = {.most = 1}, .memory = 5ms, .patience = 100us, .polls_from = 500}, system};
  FakeWorker first;
  FakeWorker second;
  RunTerms service_run;
  std::array<RunTerms, 2> batch_runs;
  std::deque<FakeMember> members;
};

TEST_F(OnePool, ARunGainsNothingByHavingManyProcesses) {
  const FakeMember& alone = join(batch_runs[0], kAlways);
  for (int process = 0; process < 9; ++process) join(batch_runs[1], kAlways);
  work(first, 1800);
  EXPECT_NEAR(alone.turns, 900, 2);
  EXPECT_NEAR(members.back().turns, 100, 2);
}

TEST_F(OnePool, RunsShareTimeAndNotTurns) {
  const FakeMember& quick = join(batch_runs[0], kAlways);
  FakeMember& slow = join(batch_runs[1], kAlways);
  slow.turn_takes = 9 * quick.turn_takes;
  work(first, 1000);
  EXPECT_NEAR(slow.turns, 100, 2);
}

TEST_F(OnePool, ARunThatWasIdleGoesFirstButStarvesNobody) {
  const FakeMember& busy = join(batch_runs[0], kAlways);
  const FakeMember& also_busy = join(batch_runs[1], kAlways);
  work(first, 200);
  const FakeMember& service = join(service_run, kAlways);
  work(first, 10);
  EXPECT_EQ(service.turns, 10);
  work(first, 900);
  EXPECT_NEAR(busy.turns + also_busy.turns, 200 + 600, 10);
}

TEST_F(OnePool, AFloodOfSignalsTakesOnlyItsShare) {
  const FakeMember& flood = join(batch_runs[0]);
  const FakeMember& other = join(batch_runs[1], kAlways);
  for (unsigned stripe = 0; stripe < 16; ++stripe) system.signals.push_back({1, Stripes{1} << stripe});
  work(first, 1000);
  EXPECT_NEAR(other.turns, 500, 2);
  EXPECT_EQ(flood.last_signalled, 0xffff);
}

TEST_F(OnePool, ATimerFollowsWhatItsProcessLastWanted) {
  FakeMember& member = join(service_run, system.time + 5ms);
  work(first, 1);
  const auto reply_and_want = [&](Instant turn_at) {
    member.wants_turn_at = turn_at;
    first.replies_for = {1};
    work(first, 1);
  };
  reply_and_want(system.time + 1ms);
  EXPECT_EQ(pool.rest(first, false).until, member.wants_turn_at);
  reply_and_want(system.time + 9ms);
  system.time += 2ms;
  EXPECT_FALSE(pool.step(first));
  reply_and_want(kNever);
  EXPECT_EQ(pool.rest(first, false).until, kNever);
}

TEST_F(OnePool, AWorkerThatOnlyLacksACoreKeepsNobodyOut) {
  FakeMember& member = join(service_run);
  first.blocked = false;
  member.meanwhile = [&] {
    const auto reply_after = [&](Duration time) {
      system.time += time;
      pool.supervise(system.time);
      first.replies_for = {1};
      while (pool.step(second)) continue;
    };
    reply_after(101us);
    EXPECT_EQ(std::pair(member.replies, member.kept_replies), std::pair(1, 0));
    first.blocked = true;
    reply_after(150us);
    EXPECT_EQ(std::pair(member.replies, member.kept_replies), std::pair(1, 1));
  };
  pool.wake(member);
  work(first, 1);
}

TEST_F(OnePool, ABlockedVisitHoldsUpOnlyItsOwnProcess) {
  FakeMember& blocker = join(batch_runs[0]);
  FakeMember& service = join(service_run);
  blocker.meanwhile = [&] {
    first.replies_for = {1, 2};
    pool.wake(blocker);
    pool.wake(service);
    EXPECT_EQ(second.rings, 0);
    system.time += 101us;
    pool.supervise(system.time);
    EXPECT_EQ(second.rings, 1);

    while (pool.step(second)) continue;
    EXPECT_EQ(std::pair(service.turns, service.replies), std::pair(1, 1));
    EXPECT_EQ(std::tuple(blocker.turns, blocker.replies, blocker.kept_replies), std::tuple(1, 0, 1));
    EXPECT_LT(pool.rest(second, false).until, system.time + 1ms);  // To read the other's socket again.
    EXPECT_EQ(pool.close(service), std::vector<Worker*>());
    system.time += 70ms;
  };
  pool.wake(blocker);
  work(first, 2);
  EXPECT_EQ(blocker.turns, 2);
}

TEST_F(OnePool, AClosedProcessIsInUseUntilItsVisitorLeaves) {
  FakeMember& member = join(batch_runs[0], kAlways);
  member.meanwhile = [&] { EXPECT_EQ(pool.close(member), std::vector<Worker*>{&first}); };
  work(first, 1);
  EXPECT_EQ(pool.close(member), std::vector<Worker*>());
  first.replies_for = {1};
  while (pool.step(first)) continue;
  EXPECT_EQ(std::pair(member.turns, member.replies), std::pair(1, 0));
}

TEST_F(OnePool, PollsForHintsOnlyWhileTheLoadIsWorthACore) {
  FakeMember& service = join(service_run);
  const auto miss_every = [&](Duration gap) {
    for (int miss = 0; miss < 200; ++miss) {
      pool.wake(service);
      while (pool.step(first)) continue;
      system.time += gap;
      pool.rest(first, true);
    }
  };
  miss_every(20ms);
  EXPECT_TRUE(pool.rest(first, true).sleep);
  EXPECT_FALSE(service.watched());

  miss_every(500us);
  EXPECT_FALSE(pool.rest(first, true).sleep);
  ASSERT_TRUE(service.watched());
  ++service.hints;
  work(first, 1);
  EXPECT_FALSE(pool.step(first));

  system.time += 500ms;
  pool.rest(first, true);
  EXPECT_FALSE(service.watched());
  work(first, 1);  // In which the process is told.
  EXPECT_TRUE(pool.rest(first, true).sleep);
}

// Its misses are frequent enough for polling, and keep two workers on duty.
class PollingPool : public testing::Test {
 protected:
  PollingPool() {
    pool.add(first);
    pool.add(second);
    pool.add(service, 1);
    for (int miss = 0; miss < 200; ++miss) {
      pool.wake(service);
      while (pool.step(first) || pool.step(second)) continue;
      system.time += 50us;
      for (FakeWorker* worker : {&first, &second}) pool.rest(*worker, true);
    }
    service.turns = 0;
  }

  FakeSystem system;
  Pool pool{{.staffing = {.most = 2, .margin = 100},
             .memory = 1s,
             .patience = 100us,
             .polls_from = 500,
             .keeps_a_poller = true},
            system};
  FakeWorker first;
  FakeWorker second;
  RunTerms run;
  FakeMember service{run, system};
};

TEST_F(PollingPool, OnePollsWithNoCoreToSpareForAsLongAsMissesGoOn) {
  ASSERT_EQ(pool.polling(), 2U);
  EXPECT_TRUE(pool.rest(first, false).sleep);
  EXPECT_FALSE(pool.rest(second, false).sleep);
  EXPECT_TRUE(service.watched());
  system.time += 900ms;
  pool.rest(second, false);
  EXPECT_EQ(pool.polling(), 0U);
}

TEST_F(PollingPool, NonePollsOnAnOverloadedMachine) {
  for (FakeWorker* worker : {&first, &second}) pool.rest(*worker, false, /*is_overloaded=*/true);
  EXPECT_EQ(pool.polling(), 0U);
  EXPECT_FALSE(service.watched());
}

TEST_F(PollingPool, AWatchedProcessGetsOneTurnWhenItIsDue) {
  const auto reply_and_want = [&](Instant turn_at) {
    service.wants_turn_at = turn_at;
    first.replies_for = {1};
    ASSERT_TRUE(pool.step(first));
  };
  const auto turns_after = [&](Duration time) {
    system.time += time;
    while (pool.step(second) || pool.step(first)) continue;
    return service.turns;
  };
  reply_and_want(system.time + 30us);
  reply_and_want(system.time + 60us);
  EXPECT_EQ(turns_after(40us), 0);
  service.meanwhile = [&] { service.wants_turn_at = kNever; };
  EXPECT_EQ(turns_after(20us), 1);
  EXPECT_EQ(turns_after(20us), 1);
}

TEST_F(PollingPool, ATimerOutlastsThePolling) {
  const Instant due = service.wants_turn_at = system.time + 2s;
  first.replies_for = {1};
  ASSERT_TRUE(pool.step(first));
  system.time += 900ms;
  for (FakeWorker* worker : {&first, &second}) pool.rest(*worker, false);
  while (pool.step(first) || pool.step(second)) continue;
  ASSERT_EQ(pool.polling(), 0U);
  EXPECT_EQ(std::min(pool.rest(first, false).until, pool.rest(second, false).until), due);
}

TEST_F(PollingPool, AnotherWorkerSetsTheTimerOfOneThatLosesItsCore) {
  first.blocked = false;
  service.meanwhile = [&] {
    service.wants_turn_at = system.time + 150us;  // It has sent a read.
    system.time += 101us;
    while (pool.step(second)) continue;
    const int turns = service.turns;
    system.time += 50us;
    EXPECT_TRUE(pool.step(second));
    EXPECT_EQ(service.turns, turns + 1);
  };
  ++service.hints;
  EXPECT_TRUE(pool.step(first));
}

TEST_F(OnePool, LargeBatchesKeepMoreWorkersOnDutyThanTheirLoadNeeds) {
  Pool polled({.staffing = {.most = 4}, .memory = 5ms, .patience = 1s, .polls_from = 500}, system);
  std::array<FakeWorker, 4> workers;
  for (FakeWorker& worker : workers) polled.add(worker);
  FakeMember service(service_run, system);
  polled.add(service, 1);
  const auto pollers_for_batches_of = [&](uint16_t pages) {
    service.pages_to_ask = pages;
    for (int batch = 0; batch < 200; ++batch) {
      polled.wake(service);
      while (polled.step(workers[0])) continue;
      system.time += 1ms;
      for (FakeWorker& worker : workers) polled.rest(worker, true);
    }
    return polled.polling();
  };
  EXPECT_EQ(pollers_for_batches_of(4), 1U);
  EXPECT_EQ(pollers_for_batches_of(64), 3U);
  EXPECT_EQ(pollers_for_batches_of(16), 2U);
  EXPECT_EQ(pollers_for_batches_of(1), 1U);
}

TEST_F(OnePool, ScansBesideServicesGetMoreWorkersOnlyWhileMarksWork) {
  Pool scans({.staffing = {.most = 8, .margin = 1},
              .beside_services = {.most = 1, .margin = 1},
              .behind_services = {.most = 2, .margin = 1},
              .memory = 5ms,
              .patience = 100us},
             system, {&pool});
  FakeWorker worker;
  scans.add(worker);
  FakeMember scan(batch_runs[0], system);
  scan.wants_turn_at = kAlways;
  scans.add(scan, 1);
  scans.wake(scan);
  join(service_run, kAlways);
  for (const bool marks_work : {false, true, false}) {
    scans.set_marks_work(marks_work);
    for (int step = 0; step < 500; ++step) ASSERT_TRUE(pool.step(first) && scans.step(worker));
    EXPECT_EQ(scans.needs_worker(), marks_work);
  }
}

TEST(Appetite, IsLargeOnlyWhileARunTakesMostOfAWorker) {
  Appetite appetite;
  Instant now{1h};
  const auto is_large_with_a_visit_every = [&](Duration gap) {
    for (const Instant end = now + 1s; now < end; now += gap) appetite.add(10us, now);
    return appetite.is_large(now);
  };
  EXPECT_FALSE(is_large_with_a_visit_every(15us));
  EXPECT_TRUE(is_large_with_a_visit_every(12us));
  EXPECT_FALSE(is_large_with_a_visit_every(15us));
}

TEST_F(OnePool, AWorkerRetiresOffDutyButNeverOnIt) {
  EXPECT_FALSE(pool.rest(second, true).retire);
  system.time += 1min;
  EXPECT_TRUE(pool.rest(second, true).retire);
  EXPECT_FALSE(pool.rest(first, true).retire);
}

}  // namespace
}  // namespace farfence::host
