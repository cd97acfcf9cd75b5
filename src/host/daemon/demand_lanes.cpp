#include "host/daemon/demand_lanes.h"

#include <algorithm>

namespace farfence::host {
namespace {

// How long the thread goes on polling after its last work.
constexpr Duration kLatencyPollFor = 10ms;
constexpr Duration kBatchPollFor = 300us;
// A stand-in on the right CPU reads its fault within a few microseconds.
constexpr Duration kLeaveToStandIn = 15us;
constexpr Duration kBetweenReadsWhileHinted = 5us;
constexpr Duration kWatchSideLanes = 500us;
constexpr unsigned kFaultsForStandIn = 16;
constexpr size_t kMostAssistants = 3;
constexpr Duration kBetweenAssistants = 2ms;

}  // namespace

Result<> DemandLanes::start(const LaneSetting& setting, Duties duties) {
  setting_ = &setting;
  duties_.emplace(std::move(duties));
  stand_in_.emplace(setting, gate_, duties_->pid);
  return thread_.start(setting, Traffic::urgent, "demand", [this] { run(); });
}

void DemandLanes::stop() {
  thread_.stop();
  stand_in_.reset();
  assistants_.clear();
}

void DemandLanes::run() {
  Partition& partition = setting_->partition;
  Poller poller(duties_->polling);
  Userfault::Reports reports;
  while (!thread_.stopping()) {
    // Each needless system call is time in which work goes unseen.
    const bool expects_reply = thread_.lane().reads_unanswered != 0 || !polling_;
    const bool replied = expects_reply && thread_.take_replies(partition, 4) != 0;
    const Instant now = clock_now();
    reports.faults.clear();
    if (partition.has_hints()) hinted_at_ = now;
    if (should_read(now)) setting_->arena.read_reports(reports, SIZE_MAX);
    if (reports.child) duties_->on_fork(std::exchange(reports.child, {}));
    const bool asked = !reports.faults.empty() || partition.has_hints();
    if (thread_.bell.take() || asked || now >= partition.demand_due()) {
      partition.serve(reports.faults, thread_.lane(), now);
    }
    if (asked && polling_ && !gate_.closed) call_for_help(reports, now);
    const bool backed_up = stand_in_->back_up(now);

    const bool latency_class = setting_->run.latency_class;
    if (asked || replied || backed_up) {
      poller.poll_for(latency_class ? kLatencyPollFor : kBatchPollFor, now);
    } else if (const bool polling = poller.keep_polling(latency_class, now); polling != polling_) {
      duties_->polling_flag = polling_ = polling;
    } else if (!polling) {
      thread_.sleep(setting_->arena.fd(),
                    std::min(partition.demand_due(), any_on_duty() ? now + kWatchSideLanes : kNever));
    }
  }
  duties_->polling_flag = 0;
}

bool DemandLanes::any_on_duty() const {
  return stand_in_->on_duty() || std::ranges::any_of(assistants_, &SideLane::on_duty);
}

bool DemandLanes::should_read(Instant now) {
  if (gate_.closed || !polling_) return true;
  if (now - hinted_at_ < kLatencyPollFor && now - read_at_ < kBetweenReadsWhileHinted) return false;
  read_at_ = now;
  if (!stand_in_->on_duty()) return true;
  unread_since_ = setting_->arena.has_reports() ? std::min(unread_since_, now) : kNever;
  if (unread_since_ > now - kLeaveToStandIn) return false;
  unread_since_ = kNever;
  return true;
}

void DemandLanes::call_for_help(const Userfault::Reports& reports, Instant now) {
  if (reports.faults.size() == 1 && setting_->run.latency_class) {
    lone_faults_ =
        std::exchange(lone_thread_, reports.last_thread) == reports.last_thread ? lone_faults_ + 1 : 0;
    if (lone_faults_ >= kFaultsForStandIn && !any_on_duty()) {
      lone_faults_ = 0;
      stand_in_->stand_in_for(lone_thread_);
    }
  }
  const bool crowd = reports.faults.size() > 1 || setting_->partition.has_hints();
  if (!crowd || now - assistant_called_at_ < kBetweenAssistants) return;
  assistant_called_at_ = now;
  if (const auto idle = std::ranges::find(assistants_, false, &SideLane::on_duty);
      idle != assistants_.end()) {
    idle->call_in();
  } else if (assistants_.size() < kMostAssistants) {
    assistants_.emplace_back(*setting_, gate_, duties_->polling).call_in();
  }
}

}  // namespace farfence::host
