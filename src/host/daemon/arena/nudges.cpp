#include "host/daemon/arena/nudges.h"

#include <linux/perf_event.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <csignal>
#include <cstring>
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
  const auto is_own_thread = [&] { return tid > 0 && tgkill(pid, tid, 0) == 0; };
  if (!is_own_thread() || is_real_time(tid)) return Fd();
  perf_event_attr event{
      .type = PERF_TYPE_SOFTWARE, .size = sizeof event, .config = PERF_COUNT_SW_PAGE_FAULTS};
  event.sample_period = event.wakeup_events = 1;
  event.sample_type = PERF_SAMPLE_IP | PERF_SAMPLE_TIME | PERF_SAMPLE_ADDR;
  event.use_clockid = 1;
  event.clockid = CLOCK_MONOTONIC;
  event.disabled = event.exclude_kernel = event.remove_on_exec = 1;
  Fd counter(static_cast<int>(syscall(SYS_perf_event_open, &event, tid, -1, -1, PERF_FLAG_FD_CLOEXEC)));
  const f_owner_ex owner{F_OWNER_TID, tid};
  const bool ready = counter && fcntl(counter.get(), F_SETOWN_EX, &owner) == 0 &&
                     fcntl(counter.get(), F_SETSIG, SIGSYS) == 0 &&
                     fcntl(counter.get(), F_SETFL, O_ASYNC) == 0;
  if (!ready && errno != ESRCH) return fail_errno("cannot count a thread's page faults");
  return ready && is_own_thread() ? std::move(counter) : Fd();  // The id may have passed on meanwhile.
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
    : channel_(channel), arena_(arena_address), crowding_(host_cores(), channel.assistants, channel.pause) {}

uint64_t Nudges::head_of(size_t index) const {
  return __atomic_load_n(&reinterpret_cast<const perf_event_mmap_page*>(ring(index))->data_head,
                         __ATOMIC_ACQUIRE);
}

uint64_t Nudges::mark() const {
  uint64_t sum = 0;
  for (size_t index = 0, count = count_; index < count; ++index) sum += head_of(index);
  return sum;
}

void Nudges::read_faults(std::vector<Fault>& faults, Instant now) {
  for (size_t index = 0, count = count_; index < count; ++index) {
    if (head_of(index) == heads_[index].load(std::memory_order_relaxed)) continue;
    const std::lock_guard lock(seats_[index].mutex);
    Counter& counter = seats_[index].counter;
    const uint64_t head = head_of(index);
    const uint64_t unread_bytes = head - heads_[index].exchange(head);
    if (unread_bytes == 0 || !counter.fd) continue;
    // Only the latest matters, since the thread has got past the others.
    const auto word_before_head = [&](uint64_t back) {
      uint64_t word = 0;
      std::memcpy(&word, ring(index) + kPageBytes + (head - back * sizeof word) % kPageBytes, sizeof word);
      return word;
    };
    const uint64_t address = word_before_head(1);
    const uint32_t answer = answer_for(address);
    const Instant last_used_at = counter.used_at;
    judge(counter, address, answer, now);
    ask_for_review(now);
    if (counter.muted) continue;
    channel_.nudges.answers[counter.slot].word.store(answer, std::memory_order_release);
    if (answer == channel::kNothingToAwait) continue;
    crowding_.note_fault(counter.tid, now);
    // A thread that gets no answer faults again and again. The oldest sample may be half overwritten.
    const uint64_t oldest = std::min(unread_bytes, kPageBytes / 2) / sizeof(uint64_t);
    const Instant faulted_at(Duration(word_before_head(oldest - 2)));
    faults.push_back({.page = (answer & ~channel::kHintForWrite) - 1,
                      .write = (answer & channel::kHintForWrite) != 0,
                      .nudged = true,
                      .instruction = word_before_head(3),
                      .read_at = now,
                      .unread = now - std::clamp(faulted_at, std::min(last_used_at, now), now)});
  }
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
  counter.used_at = now;
  counter.credit = std::min(counter.credit + (answer != channel::kNothingToAwait ? 1 : -1), kMostCredit);
  if (counter.credit < 0) counter.muted_until = now + kMutedForLocalFaults;
  if (again || counter.credit < 0 || !crowding_.fits(now) ||
      channel_.nudges.threads[counter.slot] != counter.tid)
    mute(counter);
}

void Nudges::mute(Counter& counter) {
  if (!counter.fd || std::exchange(counter.muted, true)) return;
  ioctl(counter.fd.get(), PERF_EVENT_IOC_DISABLE, 0);
  channel_.nudges.answers[counter.slot].word = channel::kNothingToAwait;
}

void Nudges::set_watched(bool watched) {
  const std::lock_guard lock(mutex_);
  watched_ = watched;
  if (!watched) mute_all();
}

void Nudges::mute_all() {
  for (Seat& seat : std::span(seats_).first(count_)) {
    const std::lock_guard lock(seat.mutex);
    mute(seat.counter);
  }
}

void Nudges::unmute(Counter& counter, Instant now) {
  counter.used_at = now;
  ask_for_review(now);
  if (!counter.muted || now < counter.muted_until || !affordable_ || is_real_time(counter.outer_tid)) return;
  counter.muted = false;
  counter.credit = std::max(counter.credit, kMostCredit / 4);
  channel_.nudges.answers[counter.slot].word = 0;
  ioctl(counter.fd.get(), PERF_EVENT_IOC_ENABLE, 0);
}

void Nudges::on_sleeping_fault(int tid, Instant now) {
  if (tid == 0) return;
  crowding_.note_fault(tid, now);
  if (!watched_ || !crowding_.fits(now)) return;
  const std::unique_lock lock(mutex_, std::try_to_lock);  // The thread's next fault will do as well.
  if (!lock || !watched_) return;
  const auto& threads = channel_.nudges.threads;
  for (Seat& seat : std::span(seats_).first(count_)) {
    if (seat.counter.tid != tid || threads[seat.counter.slot] != tid) continue;
    const std::lock_guard seat_lock(seat.mutex);
    return unmute(seat.counter, now);
  }
  if (++uncounted_faults_ < kFaultsPerCounter || now < next_attempt_) return;
  uncounted_faults_ = 0;
  const auto* const slot = std::ranges::find_if(threads, [&](int one) { return one == tid; });
  if (slot == threads.end() || !free_counter(now)) return;
  wanted_slot_ = slot - threads.begin();
  upkeep_wanted_ = true;
}

std::optional<size_t> Nudges::free_counter(Instant now) {
  std::pair<Instant, size_t> idlest{now, 0};
  for (size_t index = 0; index < count_; ++index) {
    const std::lock_guard lock(seats_[index].mutex);
    const Counter& counter = seats_[index].counter;
    if (channel_.nudges.threads[counter.slot] != counter.tid || !counter.fd) return index;
    idlest = std::min(idlest, {counter.used_at, index});
  }
  // More spinning threads than its CPU quota has cores could spend it all between two reviews.
  if (count_ < kMostCounters && static_cast<double>(count_) < quota_.cores) return count_;
  const Duration enough = count_ < kMostCounters ? kIdleScarceCounter : kIdleCounter;
  return now - idlest.first > enough ? std::optional(idlest.second) : std::nullopt;
}

void Nudges::maintain(int pid, Instant now) {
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
  const int tid = channel_.nudges.threads[slot];
  const CpuQuota quota = cpu_quota(std::to_string(pid));
  std::unique_lock lock(mutex_);
  if (std::exchange(quota_, quota).cores != quota.cores) {
    allowance_.reset();
    review_wanted_ = true;
  }
  const std::optional<size_t> index = free_counter(now);
  const bool has_one = std::ranges::any_of(
      seats_, [&](const Seat& one) { return one.counter.tid == tid && one.counter.slot == slot; });
  if (!index || has_one || std::exchange(adding_, true)) return;
  const auto replace = [&](Counter counter) {
    const std::lock_guard seat_lock(seats_[*index].mutex);
    mute(seats_[*index].counter);
    return std::exchange(seats_[*index].counter, std::move(counter));
  };
  const Counter replaced = replace({});
  lock.unlock();

  const int outer = outer_tid(pid, tid);
  Result<Fd> fd = open_counter(pid, outer);
  // Without write access the kernel overwrites old samples, and never waits for a reader.
  if (fd && *fd &&
      mmap(ring(*index), kRingBytes, PROT_READ, MAP_SHARED | MAP_FIXED, fd->get(), 0) == MAP_FAILED)
    fd = fail_errno("cannot map a counter of page faults");
  if (fd && *fd) shorten_slice(outer);
  lock.lock();
  adding_ = false;
  if (!fd) {
    next_attempt_ = now + kAfterFailure;
    static std::once_flag warned;
    std::call_once(warned, [&] { spdlog::warn("threads will sleep through their misses: {}", fd.error()); });
  } else if (*fd) {
    replace({.fd = std::move(*fd), .tid = tid, .outer_tid = outer, .slot = slot, .used_at = now});
    count_ = std::max<size_t>(count_, *index + 1);
  }
  lock.unlock();
}

}  // namespace farfence::host
