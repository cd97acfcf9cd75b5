#include "host/daemon/stand_in.h"

#include <fstream>

#include "net/waiter.h"

namespace farfence::host {
namespace {

constexpr Duration kRetireAfter = 20ms;
constexpr Duration kBackUpAfter = 30us;
constexpr Duration kFollowEvery = 2ms;
constexpr Duration kSpinForReply = 60us;
constexpr Duration kGiveUpOnReply = 5ms;

void set_policy(int tid, int policy) {
  const sched_param none{};
  sched_setscheduler(tid, policy, &none);
}

// proc_pid_stat(5), field 39. The name before it may hold any character, and ends at the last parenthesis.
std::optional<int> last_cpu_of(int pid, int tid) {
  constexpr int kFieldsAfterName = 37;
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/task/{}/stat", pid, tid)), line, '\0');
  size_t at = line.rfind(')');
  for (int field = 0; field < kFieldsAfterName && at != std::string::npos; ++field)
    at = line.find(' ', at + 1);
  return at == std::string::npos ? std::nullopt : std::optional(std::stoi(line.substr(at)));
}

}  // namespace

StandIn::~StandIn() {
  if (own_tid_ != 0) set_policy(own_tid_, SCHED_OTHER);  // Or a busy CPU could keep it from ending.
  thread_.stop();
}

void StandIn::stand_in_for(int tid) {
  if (!last_cpu_of(pid_, tid)) return;  // The process is in a namespace of its own.
  followed_ = tid;
  followed_at_ = {};
  call_in();
}

bool StandIn::back_up(Instant now) {
  Instant since = stepped_back_at_.load(std::memory_order_relaxed);
  if (since > now - kBackUpAfter || !stepped_back_at_.compare_exchange_strong(since, kNever)) return false;
  setting_.arena.wake(to_wake_);
  set_policy(own_tid_, SCHED_OTHER);  // Now, rather than in the way of the next fault.
  if (now - followed_at_ > kFollowEvery) {
    followed_at_ = now;
    follow();
  }
  return true;
}

void StandIn::follow() {
  const auto cpu = last_cpu_of(pid_, followed_);
  if (!cpu || std::exchange(cpu_, *cpu) == *cpu) return;
  cpu_set_t only{};
  CPU_SET(*cpu, &only);
  sched_setaffinity(own_tid_, sizeof only, &only);
}

void StandIn::do_duty() {
  own_tid_ = gettid();
  for (Instant served_at = clock_now(); !thread_.stopping() && !gate_.closed;) {
    if (net::wait_readable({setting_.arena.fd()}, served_at + kRetireAfter) == 0) break;
    if (sched_getscheduler(0) != SCHED_OTHER) set_policy(0, SCHED_OTHER);
    if (!gate_.pass([&] { return serve_one(); })) {
      if (clock_now() - served_at > kRetireAfter) break;
      continue;
    }
    served_at = clock_now();
    step_back();
    if (reports_.last_thread != followed_) break;
  }
  set_policy(0, SCHED_OTHER);
}

// Waits for any read that it sends. What is left over is the demand thread's.
bool StandIn::serve_one() {
  reports_.faults.clear();
  setting_.arena.read_reports(reports_, 1);
  if (reports_.faults.empty()) return false;

  const Userfault::DeferredWakes deferred(wakes_);
  Lane& lane = thread_.lane();
  const Instant started = clock_now();
  lane.reads_unanswered = 0;
  setting_.partition.serve(reports_.faults, lane, started);
  for (Instant now = started; lane.reads_unanswered != 0 && wakes_.empty(); now = clock_now()) {
    if (thread_.take_replies(setting_.partition, 1) != 0 || now - started < kSpinForReply) continue;
    // Once the read has been hedged, the next fault matters more than this reply.
    if (now - started > kGiveUpOnReply || setting_.arena.has_reports() || thread_.stopping()) break;
    thread_.sleep(setting_.arena.fd(), started + kGiveUpOnReply);
  }
  return true;
}

void StandIn::step_back() {
  if (wakes_.empty()) return;
  to_wake_ = wakes_.size() == 1 ? wakes_.front() : PageRange{0, kArenaPages};
  wakes_.clear();
  stepped_back_at_ = clock_now();
  set_policy(0, SCHED_IDLE);
  setting_.arena.wake(to_wake_);
}

}  // namespace farfence::host
