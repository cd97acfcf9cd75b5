#include "host/daemon/stand_in.h"

namespace farfence::host {
namespace {

// A longer gap between two looks at the clock means that another thread had the CPU, and has just left it.
constexpr Duration kSwitchedBackIn = 1500ns;
constexpr Duration kRetireAfter = 20ms;
constexpr Duration kLateWake = 60us;
constexpr Duration kSpinForReply = 50us;
constexpr Duration kGiveUpOnReply = 5ms;

void set_policy(int tid, int policy) {
  const sched_param none{};
  sched_setscheduler(tid, policy, &none);
}

}  // namespace

StandIn::~StandIn() {
  if (tid_ != 0) set_policy(tid_, SCHED_OTHER);  // Or a busy CPU could keep it from ending.
  thread_.stop();
}

void StandIn::post(int cpu) {
  if (!thread_.started() && !thread_.start(setting_, Traffic::urgent, "stand-in", [this] { run(); })) return;
  latency_class_ = setting_.run.latency_class;
  if (!budget_.take(latency_class_)) return;
  cpu_ = cpu;
  thread_.bell.ring();
}

void StandIn::back_up(Instant now) {
  Instant since = owes_wake_since_.load(std::memory_order_relaxed);
  if (since < now - kLateWake && owes_wake_since_.compare_exchange_strong(since, kNever))
    setting_.arena.wake(owed_);
}

void StandIn::run() {
  tid_ = gettid();
  while (!thread_.stopping()) {
    thread_.bell.take();
    if (const int cpu = cpu_; cpu != kRetired) {
      stand_on(cpu);
      budget_.give_back(latency_class_);
      cpu_ = kRetired;
    } else if (thread_.take_replies(setting_.partition, 1) == 0) {
      thread_.sleep(-1, kNever);
    }
  }
  if (cpu_ != kRetired) budget_.give_back(latency_class_);
}

void StandIn::stand_on(int cpu) {
  cpu_set_t allowed;
  cpu_set_t only;
  CPU_ZERO(&only);
  CPU_SET(cpu, &only);
  if (sched_getaffinity(0, sizeof allowed, &allowed) != 0 || sched_setaffinity(0, sizeof only, &only) != 0)
    return;
  set_policy(0, SCHED_IDLE);
  for (Instant looked = clock_now(), served = looked;
       !thread_.stopping() && looked - served < kRetireAfter;) {
    const Instant now = clock_now();
    if (now - std::exchange(looked, now) < kSwitchedBackIn) continue;

    set_policy(0, SCHED_OTHER);
    if (serve_one()) served = now;
    if (thread_.stopping()) break;
    looked = step_back();
  }
  set_policy(0, SCHED_OTHER);
  sched_setaffinity(0, sizeof allowed, &allowed);
}

// Goes back to idle priority and wakes the thread, which takes the CPU at once. Returns the time just before.
Instant StandIn::step_back() {
  if (!wakes_.empty()) {
    owed_ = wakes_.size() == 1 ? wakes_.front() : PageRange{0, kArenaPages};
    owes_wake_since_ = clock_now();
  }
  set_policy(0, SCHED_IDLE);
  const Instant now = clock_now();
  if (!wakes_.empty()) setting_.arena.wake(owed_);
  wakes_.clear();
  return now;
}

bool StandIn::serve_one() {
  ++handover_.serving;
  reports_.faults.clear();
  if (!handover_.forking) setting_.arena.read_reports(reports_, 1);
  if (!reports_.faults.empty()) {
    const Userfault::DeferredWakes deferred(wakes_);
    see_through(setting_.partition.serve(reports_.faults, thread_.lane(), clock_now()));
  }
  --handover_.serving;
  return !reports_.faults.empty();
}

// Waits for the reads that it has just sent. What is left over is the demand thread's.
void StandIn::see_through(Instant due) {
  Lane& lane = thread_.lane();
  const Instant started = clock_now();
  for (Instant now = started; lane.reads_unanswered != 0 && wakes_.empty(); now = clock_now()) {
    if (thread_.take_replies(setting_.partition, 1) != 0) continue;
    if (now - started > kGiveUpOnReply || thread_.stopping()) break;
    if (now >= due) due = setting_.partition.serve({}, lane, now);
    if (now - started > kSpinForReply) thread_.sleep(-1, std::min(due, started + kGiveUpOnReply));
  }
  lane.reads_unanswered = 0;
}

}  // namespace farfence::host
