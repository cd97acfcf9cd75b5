#include "host/daemon/stalls/lock_holders.h"

#include <absl/strings/match.h>
#include <sched.h>

#include <thread>
#include <utility>

#include "base/proc_files.h"
#include "host/daemon/processes/served_process.h"
#include "host/daemon/sampler/readings.h"

namespace farfence::host {
namespace {

constexpr Duration kLateAfter = 10ms;
constexpr Duration kLookWhenIdleEvery = 100ms;
constexpr Duration kLookWhenAlertEvery = 1ms;  // A holder sleeps several times, and the next may starve too.
constexpr Duration kAlertLasts = 20ms;
constexpr Duration kLoan = 200us;
constexpr int kRestFactor = 4;  // So looks and loans take a fifth of the time.

// No thread inherits that flag, so it also shows which have a loan.
constexpr int kLentPolicy = SCHED_FIFO | SCHED_RESET_ON_FORK;
constexpr int kLentPriority = 1;

bool is_ordinary(int policy) {
  return policy == SCHED_OTHER || policy == SCHED_BATCH || policy == SCHED_IDLE;
}

// The thread keeps its nice value and its slice.
bool set_policy(int tid, int policy, int priority = 0) {
  const sched_param parameters{.sched_priority = priority};
  return sched_setscheduler(tid, policy, &parameters) == 0;
}

class Whereabouts {
 public:
  explicit Whereabouts(int tid) {
    const std::filesystem::path task = "/proc/" + std::to_string(tid);
    const auto state = word_in(task / "status", "State:");
    awaits_core_ = state == "R";
    if (awaits_core_ || state == "D") stack_ = text_in(task / "stack");
  }

  // One that waits for the locks counts too, since they are handed to it in turn.
  [[nodiscard]] bool awaits_core_in_locks() const {
    return awaits_core_ && (is_in("lru_cache_disable") || is_in("lru_add_drain_all"));
  }

  [[nodiscard]] bool awaits_grace_period() const { return !awaits_core_ && is_in("synchronize_rcu"); }

  // No stack shows whether a thread reads under RCU. But it does not at these three usual stops.
  [[nodiscard]] bool may_delay_grace_period() const {
    return awaits_core_ && !stack_.empty() && !is_in("exit_to_user_mode") && !is_in("futex_wait") &&
           !is_in("sched_yield");
  }

 private:
  [[nodiscard]] bool is_in(const char* function) const { return absl::StrContains(stack_, function); }

  bool awaits_core_ = false;
  std::string stack_;
};

// The kernel kills a process whose thread passes that limit.
bool has_unlimited_real_time(int tid) {
  return absl::StrContains(text_in("/proc/" + std::to_string(tid) + "/limits"),
                           "Max realtime timeout      unlimited");
}

// The lender goes first, or the borrower could keep it from ending the loan.
void lend_priority(int tid) {
  const int own = sched_getscheduler(0);
  const int borrowers = sched_getscheduler(tid);
  if (!is_ordinary(own) || !is_ordinary(borrowers) || !set_policy(0, kLentPolicy, kLentPriority + 1)) return;
  if (set_policy(tid, kLentPolicy, kLentPriority)) {
    std::this_thread::sleep_for(kLoan);
    set_policy(tid, borrowers);
  }
  set_policy(0, own);
}

// The last daemon may have ended in the middle of one.
void end_loan(int pid, int tid) {
  if (sched_getscheduler(tid) == kLentPolicy) set_policy(tid, sched_getscheduler(pid) & ~SCHED_RESET_ON_FORK);
}

}  // namespace

std::vector<int> LockHolders::Watched::evicting_threads() const {
  if (!has_assistants) return {evictor_tid};
  std::vector<int> threads;
  std::error_code gone;
  for (std::filesystem::directory_iterator task("/proc/" + std::to_string(pid) + "/task", gone), end;
       task != end; task.increment(gone)) {
    if (is_evicting_thread(*task)) threads.push_back(std::stoi(task->path().filename()));
  }
  return threads;
}

Instant LockHolders::tick(Instant now) {
  const bool is_busy = read_orders(now);
  const bool is_grace_period_late = std::exchange(is_grace_period_awaited_, false);
  for (const auto& [evictor, watched] : by_evictor_) {
    if (watched.is_newly_taken_over) {
      for (const int tid : watched.evicting_threads()) end_loan(watched.pid, tid);
    }
    if (watched.awaited_order == 0 || now - watched.awaited_since < kLateAfter) continue;
    for (const int tid : watched.evicting_threads()) {
      const Whereabouts thread(tid);
      is_grace_period_awaited_ |= thread.awaits_grace_period();
      const bool holds_others_up =
          thread.awaits_core_in_locks() || (is_grace_period_late && thread.may_delay_grace_period());
      if (!holds_others_up || !has_unlimited_real_time(tid)) continue;
      lend_priority(tid);
      alert_until_ = now + kAlertLasts;
    }
  }
  const Duration least = now < alert_until_ ? kLookWhenAlertEvery : is_busy ? kLateAfter : kLookWhenIdleEvery;
  const Instant end = clock_now();
  return end + std::clamp<Duration>(kRestFactor * (end - now), least, kLookWhenIdleEvery);
}

bool LockHolders::read_orders(Instant now) {
  auto earlier = std::exchange(by_evictor_, {});
  bool is_busy = false;
  processes_.look_at_each([&](const ServedProcess& process) {
    const ServedProcess::Origin& origin = process.origin();
    const ClientRecord& client = origin.replicas->record.client;
    const channel::Channel& channel = origin.link.channel();
    Watched watched{.pid = process.pid(),
                    .evictor_tid = client.evictor_tid,
                    .has_assistants = channel.assistants != 0,
                    .is_newly_taken_over = origin.taking_over && !earlier.contains(client.evictor_inode)};
    if (watched.pid <= 0 || watched.evictor_tid <= 0) return;  // It is outside the daemon's pid namespace.
    for (const channel::Order& order : channel.orders) {
      const uint64_t issued = order.issued;
      watched.last_order = std::max(watched.last_order, issued);
      if (order.done != issued && (watched.awaited_order == 0 || issued < watched.awaited_order))
        watched.awaited_order = issued;
    }
    const Watched& before = earlier[client.evictor_inode];
    watched.awaited_since = watched.awaited_order == before.awaited_order ? before.awaited_since : now;
    is_busy |= watched.awaited_order != 0 || watched.last_order != before.last_order;
    by_evictor_[client.evictor_inode] = watched;
  });
  return is_busy;
}

}  // namespace farfence::host
