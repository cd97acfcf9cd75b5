#include "host/daemon/arena/thread_mover.h"

#include <gtest/gtest.h>
#include <x86intrin.h>

#include <bit>
#include <future>
#include <semaphore>
#include <thread>

namespace farfence::host {
namespace {

constexpr uint32_t kSlot = 7;

class ThreadMoverTest : public testing::Test {
 protected:
  void SetUp() override {
    channel_.nudged_thread(kSlot) = tid_;
    for (uint32_t core = 0; core < CPU_SETSIZE; ++core) {
      if (CPU_ISSET(core, &allowed_)) cores_.push_back(core);
    }
    if (cores_.size() < 3) GTEST_SKIP() << "needs three cores";
  }

  static cpu_set_t affinity_of(int tid) {
    cpu_set_t cores{};
    sched_getaffinity(tid, sizeof cores, &cores);
    return cores;
  }
  static cpu_set_t set_of(std::initializer_list<uint32_t> cores) {
    cpu_set_t set{};
    for (const uint32_t core : cores) CPU_SET(core, &set);
    return set;
  }
  [[nodiscard]] bool has_affinity(const cpu_set_t& cores) const {
    const cpu_set_t present = affinity_of(tid_);
    return CPU_EQUAL(&present, &cores);
  }
  void confine(const cpu_set_t& cores) const { ASSERT_EQ(sched_setaffinity(tid_, sizeof cores, &cores), 0); }

  void leave_move_unfinished(const cpu_set_t& allowed) {
    channel::MovedThread& moved = channel_.more_nudges.moved;
    moved.core = cores_[0];
    moved.allowed = std::bit_cast<decltype(moved.allowed)>(allowed);
    moved.slot = kSlot + 1;
    channel_.nudge_answer(kSlot) = channel::kBeingMoved;
    confine(set_of({cores_[0]}));
  }

  Mapping memory_ = Mapping::zeroed(sizeof(channel::Channel));
  channel::Channel& channel_ = *memory_.as<channel::Channel>();
  ThreadMover mover_{channel_};
  const cpu_set_t allowed_ = affinity_of(0);
  std::vector<uint32_t> cores_;
  std::promise<int> started_;
  std::jthread sleeper_{[this](const std::stop_token& stop) {
    std::binary_semaphore stopped(0);
    const std::stop_callback wake(stop, [&] { stopped.release(); });
    started_.set_value(gettid());
    stopped.acquire();
  }};
  const int tid_ = started_.get_future().get();
};

TEST_F(ThreadMoverTest, TheNextDaemonGivesAThreadItsAffinityBackAndLetsItGo) {
  for (const cpu_set_t& allowed : {allowed_, set_of({cores_[0], cores_[1]})}) {
    leave_move_unfinished(allowed);
    mover_.finish_any_move(getpid());
    EXPECT_TRUE(has_affinity(allowed));
    EXPECT_EQ(channel_.nudge_answer(kSlot), channel::kNothingToAwait);
    EXPECT_EQ(channel_.more_nudges.moved.slot, 0);
  }
}

TEST_F(ThreadMoverTest, ItAlsoFinishesGivingItBack) {
  const cpu_set_t pinned = set_of({cores_[0], cores_[1]});
  leave_move_unfinished(pinned);
  channel_.more_nudges.moved.core = channel::MovedThread::kRestoring;
  confine(allowed_);
  mover_.finish_any_move(getpid());
  EXPECT_TRUE(has_affinity(pinned));
}

TEST_F(ThreadMoverTest, AnAffinityThatWasSetDuringTheMoveStays) {
  leave_move_unfinished(allowed_);
  confine(set_of({cores_[2]}));
  mover_.finish_any_move(getpid());
  EXPECT_TRUE(has_affinity(set_of({cores_[2]})));
}

TEST_F(ThreadMoverTest, AProcessCannotNameAnothersThread) {
  leave_move_unfinished(allowed_);
  mover_.finish_any_move(getppid());
  EXPECT_TRUE(has_affinity(set_of({cores_[0]})));
}

// As when the daemon answers a fault only after its thread has given up.
TEST_F(ThreadMoverTest, OnlyAThreadThatHasLeftSinceItsFaultLosesItsAnswer) {
  constexpr uint32_t kAnswer = 5;
  channel_.nudge_answer(kSlot) = kAnswer;
  const Instant before_leaving = clock_now();
  std::this_thread::sleep_for(100ms);
  channel_.nudge_left_at(kSlot) = __rdtsc();
  mover_.move_to_idle_core({kSlot, tid_, cores_[0], kAnswer, before_leaving + 1h});
  EXPECT_EQ(channel_.nudge_answer(kSlot), kAnswer);
  mover_.move_to_idle_core({kSlot, tid_, cores_[0], kAnswer, before_leaving});
  EXPECT_EQ(channel_.nudge_answer(kSlot), 0);
}

TEST_F(ThreadMoverTest, ARunningThreadIsGivenNoOtherCore) {
  const auto watch = CoreWatch::shared();
  if (!watch) GTEST_SKIP() << watch.error();
  std::jthread([&] {
    const cpu_set_t own = set_of({cores_[0]});
    ASSERT_EQ(sched_setaffinity(0, sizeof own, &own), 0);
    std::this_thread::sleep_for(1ms);  // So that the core has a record of it.
    EXPECT_EQ((*watch)->take_idle_core(gettid(), allowed_, cores_[0]), std::nullopt);
  }).join();
}

}  // namespace
}  // namespace farfence::host
