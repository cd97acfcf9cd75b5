#include "host/daemon/arena/keepers.h"

#include <fmt/core.h>
#include <sched.h>

#include <algorithm>
#include <csignal>
#include <fstream>

#include "host/daemon/arena/userfault.h"
#include "host/daemon/bell.h"

namespace farfence::host {
namespace {

// A thread gets a keeper once this many faults without one have come in this time.
constexpr unsigned kFaultsToSeat = 16;
constexpr Duration kCountFaultsFor = 50ms;
constexpr Duration kKeepSeatFor = 20ms;
// Finding a thread's CPU costs about a miss. A keeper that has fallen asleep may be on the wrong one.
constexpr Duration kPlaceAstrayEvery = 200us;
constexpr Duration kPlaceAsleepEvery = 2ms;
// That and waking it would hold up a miss, so both wait until the last fault has probably been served.
constexpr Duration kLull = 80us;
constexpr Duration kLongestWaitForLull = 1ms;
constexpr Duration kAwaitKeeper = 2us;
constexpr Duration kRepeatWakeAfter = 100us;

void set_policy(int tid, int policy) {
  const sched_param none{};
  sched_setscheduler(tid, policy, &none);
}

}  // namespace

// A process ends only when its keepers have, and the last thread frees its memory.
Keepers::~Keepers() {
  for (const channel::Keeper& keeper : channel_.keepers.each) {
    if (const int tid = keeper.tid; is_own_thread(tid)) set_policy(tid, SCHED_OTHER);
  }
}

Keepers::Seat* Keepers::seat_of(int tid) {
  auto* const seat = std::ranges::find_if(seats_, [&](const Seat& one) { return one.follows == tid; });
  return seat != seats_.end() ? seat : nullptr;
}

void Keepers::on_fault(int tid, Page page) {
  Seat* const seat = seat_of(tid);
  if (seat == nullptr) {
    unseated_.store(tid, std::memory_order_relaxed);
    return;
  }
  if (seat->handed != page + 1) seat->handed = 0;  // The last wake-up has come.
  seat->awaited.store(page + 1, std::memory_order_relaxed);
  seat->faulted.store(true, std::memory_order_relaxed);
}

channel::Keeper* Keepers::keeper_for(Page page) {
  const auto* const seat =
      std::ranges::find_if(seats_, [&](const Seat& one) { return one.awaited == page + 1; });
  if (seat == seats_.end() || !polling_) return nullptr;
  channel::Keeper& keeper = channel_.keepers.each[seat - seats_.begin()];
  return keeper.awake != 0 ? &keeper : nullptr;
}

bool Keepers::hand_over(channel::Keeper& keeper, Page page) {
  keeper.arrived = page + 1;
  const Instant now = clock_now();
  while (keeper.arrived != 0) {
    if (clock_now() - now > kAwaitKeeper && keeper.arrived.exchange(0) != 0) {
      keeper.astray = 1;
      return false;
    }
  }
  Seat& seat = seats_[&keeper - channel_.keepers.each.data()];
  seat.awaited = 0;
  seat.handed_at = now;
  seat.handed = page + 1;
  return polling_;  // Or else the demand thread may sleep through the time to repeat it.
}

Instant Keepers::tend(Userfault& arena, bool polling, Instant now) {
  if (polling_ != polling) polling_ = polling;
  if (unseated_ != 0 && polling) seat(unseated_.exchange(0), now);
  Instant due = kNever;
  for (size_t index = 0; index < seats_.size(); ++index) {
    Seat& seat = seats_[index];
    if (seat.faulted && seat.faulted.exchange(false)) {
      faulted_at_ = seat.faulted_at = now;
      seat.place_by = std::min(seat.place_by, now + kLongestWaitForLull);
    }
    const auto pressing = [&] { return now >= seat.place_by || channel_.keepers.each[index].astray != 0; };
    if (polling && seat.place_by != kNever && (now - faulted_at_ > kLull || pressing())) {
      seat.place_by = kNever;
      place(index, now);
    }
    if (seat.handed == 0) continue;
    if (const Instant repeat_at = seat.handed_at.load() + kRepeatWakeAfter; now < repeat_at) {
      due = std::min(due, repeat_at);
    } else if (const uint32_t handed = seat.handed.exchange(0); handed != 0) {
      arena.wake({handed - 1, 1});
    }
  }
  return due;
}

void Keepers::seat(int tid, Instant now) {
  if (now - counting_since_ > kCountFaultsFor) {
    counting_since_ = now;
    unseated_faults_ = 0;
  }
  if (++unseated_faults_ < kFaultsToSeat || seat_of(tid) != nullptr) return;
  auto* const seat =
      std::ranges::find_if(seats_, [&](const Seat& one) { return now - one.faulted_at > kKeepSeatFor; });
  if (seat == seats_.end()) return;
  seat->follows = tid;
  seat->faulted_at = now;
  seat->placed_at = {};
  const auto count = static_cast<uint32_t>(seat - seats_.begin() + 1);
  if (channel_.keepers.wanted >= count) return;
  channel_.keepers.wanted = count;
  ++channel_.evictor_bell;
  wake_futex(channel_.evictor_bell);
}

void Keepers::place(size_t index, Instant now) {
  Seat& seat = seats_[index];
  channel::Keeper& keeper = channel_.keepers.each[index];
  const bool asleep = keeper.awake == 0;
  const bool astray = keeper.astray.exchange(0) != 0;
  if ((astray || asleep) && now - seat.placed_at > (astray ? kPlaceAstrayEvery : kPlaceAsleepEvery)) {
    seat.placed_at = now;
    const int tid = keeper.tid;
    if (const auto cpu = last_cpu_of(seat.follows); cpu && cpu != seat.cpu && is_own_thread(tid)) {
      cpu_set_t one{};
      CPU_SET(*cpu, &one);
      set_policy(tid, SCHED_IDLE);
      if (sched_setaffinity(tid, sizeof one, &one) == 0) seat.cpu = *cpu;
    }
  }
  if (!asleep || seat.cpu < 0) return;
  keeper.awake = 1;
  wake_futex(keeper.awake);
}

bool Keepers::is_own_thread(int tid) const { return tgkill(pid_, tid, 0) == 0; }

// proc_pid_stat(5), field 39; the name before it may hold any character, and ends at the last parenthesis.
std::optional<int> Keepers::last_cpu_of(int tid) const {
  constexpr int kFieldsAfterName = 37;
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/task/{}/stat", pid_.load(), tid)), line, '\0');
  size_t at = line.rfind(')');
  for (int field = 0; field < kFieldsAfterName && at != std::string::npos; ++field)
    at = line.find(' ', at + 1);
  return at == std::string::npos ? std::nullopt : std::optional(std::stoi(line.substr(at)));
}

}  // namespace farfence::host
