#include "host/daemon/arena/thread_mover.h"

#include <spdlog/spdlog.h>

#include <bit>
#include <cstring>

#include "base/process.h"
#include "host/paging/stalls.h"

namespace farfence::host {
namespace {

cpu_set_t only_core(uint32_t core) {
  cpu_set_t cores{};
  CPU_SET(core, &cores);
  return cores;
}

// Empty if the thread has ended.
cpu_set_t affinity_of(int tid) {
  cpu_set_t cores{};
  sched_getaffinity(tid, sizeof cores, &cores);
  return cores;
}

void set_affinity(int tid, const cpu_set_t& cores) { sched_setaffinity(tid, sizeof cores, &cores); }

bool has_affinity(int tid, const cpu_set_t& cores) {
  const cpu_set_t present = affinity_of(tid);
  return CPU_EQUAL(&present, &cores);
}

// The kernel remembers what was asked for. So a thread that only its cpuset confines asks for every core, or
// it would not follow when that set grows.
void restore_affinity(int tid, const cpu_set_t& cores) {
  cpu_set_t every;
  std::memset(&every, 0xff, sizeof every);
  set_affinity(tid, every);
  if (!has_affinity(tid, cores)) set_affinity(tid, cores);
}

}  // namespace

void ThreadMover::prepare() {
  if (!channel_.more_nudges.moved.wanted) return;
  auto cores = CoreWatch::shared();
  if (!cores) {
    static std::once_flag told;
    std::call_once(
        told, [&] { spdlog::info("no waiting thread will be moved to an idle core: {}", cores.error()); });
    return;
  }
  const std::lock_guard lock(mutex_);
  cores_ = std::move(*cores);
  is_ready_ = true;
}

// The clock is read last, so a delay here can only make the leaving seem later.
bool ThreadMover::has_left(const Waiter& waiter) const {
  const uint64_t left_at = channel_.nudge_left_at(waiter.slot);
  const Duration ago = time_of_own_wait(__rdtsc() - left_at);
  return clock_now() - ago >= waiter.faulted_at;
}

// A thread says that it leaves before it last looks at its answer. So it sees the mark, or is seen to leave.
void ThreadMover::move_to_idle_core(const Waiter& waiter) {
  std::atomic<uint32_t>& word = channel_.nudge_answer(waiter.slot);
  uint32_t answer = waiter.answer;
  if (has_left(waiter)) {
    word.compare_exchange_strong(answer, 0);
    return;
  }
  channel::MovedThread& moved = channel_.more_nudges.moved;
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock || !cores_ || moved.slot != 0) return;
  const cpu_set_t allowed = affinity_of(waiter.tid);
  const std::optional<uint32_t> core = cores_->take_idle_core(waiter.tid, allowed, waiter.core);
  if (!core) return;
  moved.core = *core;
  moved.allowed = std::bit_cast<decltype(moved.allowed)>(allowed);
  moved.slot = waiter.slot + 1;
  if (word.compare_exchange_strong(answer, channel::kBeingMoved) && !has_left(waiter) &&
      has_affinity(waiter.tid, allowed)) {
    set_affinity(waiter.tid, only_core(*core));
  }
  finish(waiter.slot, waiter.tid, allowed);
}

void ThreadMover::finish_any_move(int pid) {
  const channel::MovedThread& moved = channel_.more_nudges.moved;
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock || moved.slot == 0) return;
  const uint32_t slot = (moved.slot - 1) % channel_.nudge_slots_used();
  const int tid = outer_tid(pid, channel_.nudged_thread(slot));
  finish(slot, is_thread_of(pid, tid) ? tid : -1, std::bit_cast<cpu_set_t>(moved.allowed));
}

// Someone else may have given the thread another affinity meanwhile.
void ThreadMover::finish(uint32_t slot, int tid, const cpu_set_t& allowed) {
  channel::MovedThread& moved = channel_.more_nudges.moved;
  if (const uint32_t core = moved.core;
      core == channel::MovedThread::kRestoring || has_affinity(tid, only_core(core))) {
    moved.core = channel::MovedThread::kRestoring;
    restore_affinity(tid, allowed);
  }
  uint32_t answer = channel::kBeingMoved;
  channel_.nudge_answer(slot).compare_exchange_strong(answer, channel::kNothingToAwait);
  moved.slot = 0;
}

}  // namespace farfence::host
