#include "host/daemon/arena/nudges.h"

#include <linux/perf_event.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>

#include <csignal>
#include <mutex>

#include "base/proc_files.h"
#include "base/process.h"
#include "base/processor_time.h"
#include "base/scheduling.h"

namespace farfence::host {
namespace {

constexpr unsigned kFaultsPerCounter = 32;      // Opening one costs about as much as that many nudges save.
constexpr Duration kIdleCounter = 1s;           // After this it may go to another thread.
constexpr Duration kIdleScarceCounter = 100ms;  // One of the few that a CPU quota allows.
// A thread that has a core takes its answer well within this. Moving it sooner costs more than it gains,
// since another service's query is soon over: see journal/threads-without-a-core.md.
constexpr Duration kLateAfter = 250us;
constexpr uint64_t kFaultsInAdvance = 12;  // Each costs a thread that gets no answer 250 us.
constexpr Duration kLongSilence = 100ms;
constexpr Duration kAfterFailure = 10s;
// A nudge for a local fault is all loss, and as large as the gain on a far one.
constexpr int kMostCredit = 16;
constexpr Duration kMutedForLocalFaults = 100ms;

// Such a thread, spinning, would keep the daemon from the core that it needs to answer.
bool is_real_time(int tid) {
  const int policy = sched_getscheduler(tid) & ~SCHED_RESET_ON_FORK;
  return policy == SCHED_FIFO || policy == SCHED_RR || policy == SCHED_DEADLINE;
}

// Counts the thread's faults in user mode, once it is enabled. It ends with an exec.
Result<Fd> open_counter(int pid, int tid) {
  if (!is_thread_of(pid, tid) || is_real_time(tid)) return Fd();
  perf_event_attr event{
      .type = PERF_TYPE_SOFTWARE, .size = sizeof event, .config = PERF_COUNT_SW_PAGE_FAULTS};
  event.sample_period = event.wakeup_events = 1;
  event.sample_type = FaultSamples::kFields;
  event.use_clockid = 1;
  event.clockid = CLOCK_MONOTONIC;
  event.disabled = event.exclude_kernel = event.remove_on_exec = 1;
  Fd counter(static_cast<int>(syscall(SYS_perf_event_open, &event, tid, -1, -1, PERF_FLAG_FD_CLOEXEC)));
  const f_owner_ex owner{F_OWNER_TID, tid};
  const bool ready = counter && fcntl(counter.get(), F_SETOWN_EX, &owner) == 0 &&
                     fcntl(counter.get(), F_SETSIG, SIGSYS) == 0 &&
                     fcntl(counter.get(), F_SETFL, O_ASYNC) == 0;
  if (!ready && errno != ESRCH) return fail_errno("cannot count a thread's page faults");
  return ready && is_thread_of(pid, tid) ? std::move(counter) : Fd();  // The id may have passed on meanwhile.
}

// Each counter takes a descriptor and a mapping, which another process may need to attach. The kernel gives
// the lowest free number, so this bounds all processes' counters together.
bool is_spare(const Fd& descriptor) {
  constexpr int kMostInAll = 8192;
  return descriptor.get() < std::min(getdtablesize() / 8, kMostInAll);
}

SpinAllowance::Reading read_use(int pid, const CpuQuota& quota) {
  return {.time = clock_now(),
          .used = processor_time_of(pid).value_or(Duration()),
          .periods_throttled = number_in(quota.cgroup / "cpu.stat", "nr_throttled")};
}

unsigned host_cores() {
  static const unsigned kCores = usable_cores();
  return kCores;
}

}  // namespace

Nudges::Nudges(channel::Channel& channel, uint64_t arena_address)
    : channel_(channel),
      arena_(arena_address),
      mover_(channel),
      crowding_(host_cores(), channel.assistants, channel.pause) {}

bool Nudges::has_its_thread(const Counter& counter) const {
  return counter.fd && channel_.nudged_thread(counter.slot) == counter.tid;
}

uint64_t Nudges::mark() const {
  uint64_t sum = count_ > kMostPolled ? channel_.more_nudges.reports.load() : 0;
  for (const Seat* seat : polled()) sum += seat->samples.mark() + (is_late(*seat) ? 1 : 0);
  return sum;
}

void Nudges::read_faults(std::vector<Fault>& faults, Instant now) {
  for (Seat* seat : polled()) {
    if (seat->samples.has_unread()) read_fault(*seat, faults, now);
  }
  if (count_ > kMostPolled) read_reported_faults(faults, now);
  for (Seat* seat : polled()) {
    if (is_late(*seat)) help_late_thread(*seat, now);
  }
}

void Nudges::read_reported_faults(std::vector<Fault>& faults, Instant now) {
  channel::MoreNudges& more = channel_.more_nudges;
  if (const uint32_t reports = more.reports;
      reports_seen_ == reports || reports_seen_.exchange(reports) == reports)
    return;
  for (size_t word = 0; word < more.reported.size(); ++word) {
    for (uint64_t bits = more.reported[word] != 0 ? more.reported[word].exchange(0) : 0; bits != 0;
         bits &= bits - 1) {
      const size_t number = (64 * word) + std::countr_zero(bits);
      if (number >= count_ || !seats_[number]->samples.has_unread()) continue;
      read_fault(*seats_[number], faults, now);
      start_polling(*seats_[number]);
    }
  }
}

void Nudges::read_fault(Seat& seat, std::vector<Fault>& faults, Instant now) {
  const std::lock_guard lock(seat.mutex);
  Counter& counter = seat.counter;
  const std::optional<FaultSamples::Sample> sample = seat.samples.take();
  if (!sample || !counter.fd) return;
  time_last_spin(seat, sample->time, now);
  const uint32_t answer = answer_for(sample->address);
  const Instant last_used_at = seat.used_at.exchange(now);
  judge(counter, sample->address, answer, now);
  ask_for_review(now);
  if (seat.samples.count() >= counter.faults_allowed) mute(counter);
  if (counter.muted) return;
  if (seat.samples.count() + (kFaultsInAdvance / 2) >= counter.faults_allowed) allow_more_faults(seat);
  counter.last_core = sample->core;
  seat.late_from = now + kLateAfter;
  channel_.nudge_answer(counter.slot).store(answer, std::memory_order_release);
  if (answer == channel::kNothingToAwait) return;
  crowding_.note_fault(counter.tid, now);
  faults.push_back({.page = channel::Nudges::page_in(answer),
                    .write = (answer & channel::kHintForWrite) != 0,
                    .nudged = true,
                    .instruction = sample->instruction,
                    .read_at = now,
                    .unread = now - std::clamp(sample->time, std::min(last_used_at, now), now)});
}

// It counts only if it ended between its own fault and the next.
void Nudges::time_last_spin(Seat& seat, Instant next_fault, Instant now) {
  const Instant began = std::exchange(seat.counter.last_fault, next_fault);
  const Instant left = now - time_of_own_wait(__rdtsc() - channel_.nudge_left_at(seat.counter.slot));
  if (began < left && left < next_fault) seat.spins.add(left - began);
}

TimedFaults Nudges::take_spins() {
  TimedFaults all;
  for (const auto& seat : seats()) {
    const std::lock_guard lock(seat->mutex);
    all.count += seat->spins.count;
    all.sum += std::exchange(seat->spins, {}).sum;
  }
  return all;
}

bool Nudges::is_late(const Seat& seat) const {
  return mover_.is_ready() && channel::Nudges::page_in(channel_.nudge_answer(seat.slot)) < kArenaPages &&
         clock_now() >= seat.late_from.load();
}

// Each further attempt waits twice as long.
void Nudges::help_late_thread(Seat& seat, Instant now) {
  const std::unique_lock lock(seat.mutex, std::try_to_lock);
  if (!lock || !is_late(seat)) return;
  seat.late_from = now + (now - seat.used_at.load());
  const Counter& counter = seat.counter;
  if (has_its_thread(counter))
    mover_.move_to_idle_core(
        {counter.slot, counter.outer_tid, counter.last_core, counter.last_answer, counter.last_fault});
}

// In place of the seat that has been polled for longest. A race can leave a thread misinformed, but one that
// gets no answer has every counter read.
void Nudges::start_polling(Seat& seat) {
  set_polled(seat, true);
  if (std::ranges::any_of(polled_, [&](const Seat* one) { return one == &seat; })) return;
  set_polled(*polled_[turns_at_polling_++ % kMostPolled].exchange(&seat), false);
}

void Nudges::set_polled(Seat& seat, bool polled) {
  const std::lock_guard lock(seat.mutex);
  if (has_its_thread(seat.counter))
    channel_.more_nudges.unpolled[seat.counter.slot] = polled ? 0 : seat.number + 1;
}

// The counter does not say whether a fault is for a write. But only a write faults on a page that is mapped.
uint32_t Nudges::answer_for(uint64_t address) const {
  const uint64_t page = (address - arena_) / kPageBytes;
  if (page >= kArenaPages) return channel::kNothingToAwait;
  if (!channel_.resident.test(page)) return page + 1;
  const bool write_protected = !channel_.unprotected.test(page) && channel_.writable.test(page);
  return write_protected ? (page + 1) | channel::kHintForWrite : channel::kNothingToAwait;
}

// A thread that comes back with the same fault has spun in vain. Or the kernel must retry the fault, which it
// would never do with a signal pending each time.
void Nudges::judge(Counter& counter, uint64_t address, uint32_t answer, Instant now) {
  const bool again = std::exchange(counter.last_address, address) == address && counter.last_answer == answer;
  counter.last_answer = answer;
  counter.credit = std::min(counter.credit + (answer != channel::kNothingToAwait ? 1 : -1), kMostCredit);
  if (counter.credit < 0) counter.muted_until = now + kMutedForLocalFaults;
  if (again || counter.credit < 0 || !crowding_.fits(now) || !has_its_thread(counter)) mute(counter);
}

void Nudges::mute(Counter& counter) {
  if (!counter.fd || std::exchange(counter.muted, true)) return;
  ioctl(counter.fd.get(), PERF_EVENT_IOC_DISABLE, 0);
  channel_.nudge_answer(counter.slot) = channel::kNothingToAwait;
}

void Nudges::set_watched(bool watched) {
  const std::lock_guard lock(mutex_);
  watched_ = watched;
  if (!watched) mute_all();
}

void Nudges::mute_all() {
  for (const auto& seat : seats()) {
    const std::lock_guard lock(seat->mutex);
    mute(seat->counter);
  }
}

void Nudges::unmute(Seat& seat, Instant now) {
  Counter& counter = seat.counter;
  ask_for_review(now);
  // The kernel may have stopped it at its limit, just as that was raised.
  const bool may_be_off = counter.muted || now - counter.last_fault > kLongSilence;
  if (!may_be_off || now < counter.muted_until || !affordable_ || is_real_time(counter.outer_tid)) return;
  counter.muted = false;
  counter.credit = std::max(counter.credit, kMostCredit / 4);
  channel_.nudge_answer(counter.slot) = 0;
  allow_more_faults(seat);
}

// That enables it too.
void Nudges::allow_more_faults(Seat& seat) {
  const uint64_t allowed = std::max(seat.samples.count() + kFaultsInAdvance, seat.counter.faults_allowed);
  ioctl(seat.counter.fd.get(), PERF_EVENT_IOC_REFRESH,
        allowed - std::exchange(seat.counter.faults_allowed, allowed));
}

void Nudges::on_sleeping_fault(int tid, Instant now) {
  if (tid == 0) return;
  crowding_.note_fault(tid, now);
  if (!watched_ || !crowding_.fits(now)) return;
  const std::unique_lock lock(mutex_, std::try_to_lock);  // The thread's next fault will do as well.
  if (!lock || !watched_) return;
  if (Seat* const seat = seat_of(tid)) {
    seat->used_at = now;
    start_polling(*seat);
    const std::lock_guard seat_lock(seat->mutex);
    return unmute(*seat, now);
  }
  if (++uncounted_faults_ < kFaultsPerCounter || now < next_attempt_) return;
  uncounted_faults_ = 0;
  const uint32_t slot = slot_of(tid);
  if (slot == kNoSlot || !free_seat(now)) return;
  wanted_slot_ = slot;
  upkeep_wanted_ = true;
}

uint32_t Nudges::slot_of(int tid) const {
  for (uint32_t slot = 0, end = channel_.nudge_slots_used(); slot < end; ++slot) {
    if (channel_.nudged_thread(slot) == tid) return slot;
  }
  return kNoSlot;
}

Nudges::Seat* Nudges::seat_of(int tid) const {
  const auto found = seats_by_thread_.find(tid);
  return found != seats_by_thread_.end() && has_its_thread(found->second->counter) ? found->second : nullptr;
}

// The number after the last is for a new one.
std::optional<size_t> Nudges::free_seat(Instant now) const {
  std::pair<Instant, size_t> idlest{now, 0};
  for (const auto& seat : seats()) {
    if (!has_its_thread(seat->counter)) return seat->number;
    idlest = std::min(idlest, {seat->used_at, seat->number});
  }
  const bool reports = channel_.ends.both_have(channel::kMoreNudges);
  const size_t most = reports && now >= short_of_counters_until_ ? seats_.size() : kMostPolled;
  // More spinning threads than its CPU quota has cores could spend it all between two reviews.
  if (count_ < most && static_cast<double>(count_) < quota_.cores) return count_;
  const Duration enough = count_ < most ? kIdleScarceCounter : kIdleCounter;
  return now - idlest.first > enough ? std::optional(idlest.second) : std::nullopt;
}

// Null if the daemon is out of mappings.
Nudges::Seat* Nudges::make_seat() try {
  const auto number = static_cast<uint32_t>(count_);
  seats_[number] = std::make_unique<Seat>(number);
  if (number < kMostPolled) polled_[number] = seats_[number].get();
  ++count_;
  return seats_[number].get();
} catch (const std::bad_alloc&) {
  return nullptr;
}

Nudges::Counter Nudges::replace_counter(Seat& seat, Counter counter) {
  const std::lock_guard lock(seat.mutex);
  mute(seat.counter);
  const auto listed = seats_by_thread_.find(seat.counter.tid);
  if (listed != seats_by_thread_.end() && listed->second == &seat) seats_by_thread_.erase(listed);
  seat.slot = counter.slot;
  seat.late_from = kNever;
  if (counter.fd) seats_by_thread_[counter.tid] = &seat;
  return std::exchange(seat.counter, std::move(counter));
}

void Nudges::maintain(int pid, Instant now) {
  mover_.finish_any_move(pid);
  if (wanted_slot_ != kNoSlot) add_counter(pid, now);
  if (review_wanted_ && review_wanted_.exchange(false)) review_quota(pid, now);
}

void Nudges::ask_for_review(Instant now) {
  if (now < next_review_.load()) return;
  next_review_ = kNever;
  review_wanted_ = upkeep_wanted_ = true;
}

void Nudges::review_quota(int pid, Instant now) {
  std::unique_lock lock(mutex_);
  const CpuQuota quota = quota_;
  lock.unlock();
  const auto use = quota.cgroup.empty() ? std::nullopt : std::optional(read_use(pid, quota));
  lock.lock();
  if (use && !allowance_) allowance_.emplace(quota.cores, *use);
  affordable_ = !use || allowance_->review(*use);
  if (use) next_review_ = now + SpinAllowance::kReviewEvery;
  if (!affordable_) mute_all();
}

void Nudges::add_counter(int pid, Instant now) {
  const uint32_t slot = wanted_slot_.exchange(kNoSlot);
  if (slot == kNoSlot) return;
  const int tid = channel_.nudged_thread(slot);
  const CpuQuota quota = cpu_quota(std::to_string(pid));
  std::unique_lock lock(mutex_);
  if (std::exchange(quota_, quota).cores != quota.cores) {
    allowance_.reset();
    review_wanted_ = true;
  }
  const std::optional<size_t> number = free_seat(now);
  if (!number || seat_of(tid) != nullptr || adding_) return;
  Seat* const seat = *number < count_ ? seats_[*number].get() : make_seat();
  if (seat == nullptr) return;
  adding_ = true;
  const Counter replaced = replace_counter(*seat, {});
  lock.unlock();

  const int outer = outer_tid(pid, tid);
  Result<Fd> fd = open_counter(pid, outer);
  if (fd && *fd && !seat->samples.attach(*fd)) fd = fail_errno("cannot map a counter of page faults");
  if (fd && *fd) {
    shorten_slice(outer);
    mover_.prepare();
  }
  lock.lock();
  adding_ = false;
  if (!fd) {
    next_attempt_ = now + kAfterFailure;
    static std::once_flag warned;
    std::call_once(warned, [&] { spdlog::warn("threads will sleep through their misses: {}", fd.error()); });
  } else if (*fd) {
    if (!is_spare(*fd)) short_of_counters_until_ = now + kAfterFailure;
    seat->used_at = now;
    replace_counter(*seat, {.fd = std::move(*fd), .tid = tid, .outer_tid = outer, .slot = slot});
  }
  lock.unlock();
}

}  // namespace farfence::host
