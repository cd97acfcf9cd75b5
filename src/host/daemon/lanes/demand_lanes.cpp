#include "host/daemon/lanes/demand_lanes.h"

#include <algorithm>

namespace farfence::host {
namespace {

// How long the thread goes on polling after its last work.
constexpr Duration kLatencyPollFor = 10ms;
constexpr Duration kBatchPollFor = 300us;
constexpr Duration kBetweenReadsWhileHinted = 5us;
constexpr Duration kWatchAssistants = 500us;
constexpr size_t kMostAssistants = 3;
constexpr Duration kBetweenAssistants = 2ms;

}  // namespace

Result<> DemandLanes::start(const LaneSetting& setting, Duties duties) {
  setting_ = &setting;
  duties_.emplace(duties);
  return thread_.start(setting, Traffic::urgent, "demand", [this] { run(); });
}

void DemandLanes::stop() {
  thread_.stop();
  assistants_.clear();
}

void DemandLanes::run() {
  Partition& partition = setting_->partition;
  Poller poller(duties_->polling);
  std::vector<Fault> faults;
  while (!thread_.stopping()) {
    // Each needless system call is time in which work goes unseen.
    const bool expects_reply = thread_.lane().reads_unanswered != 0 || !polling_;
    const bool replied = expects_reply && thread_.take_replies(partition, 4) != 0;
    const Instant now = clock_now();
    const bool assisted = std::ranges::any_of(assistants_, &Assistant::on_duty);
    faults.clear();
    if (should_read(now) && (!assisted || setting_->arena.has_reports()))
      setting_->arena.read_reports(faults, SIZE_MAX);
    const bool asked = !faults.empty() || partition.has_hints();
    const bool crowd = faults.size() > 1 || (!faults.empty() && thread_.lane().reads_unanswered > 1);
    if (thread_.bell.take() || asked || now >= partition.demand_due())
      partition.serve(faults, thread_.lane(), now);
    if (asked && (crowd || partition.has_hints())) call_assistant(now);
    const Instant keepers_due =
        duties_->keepers.tend(setting_->arena, polling_ && !partition.giving_way(), now);

    const bool latency_class = setting_->run.latency_class;
    // Asleep, it would be woken by every fault that an assistant then takes.
    if (asked || replied || assisted) poller.poll_for(latency_class ? kLatencyPollFor : kBatchPollFor, now);
    if (asked || replied) continue;
    if (const bool polling = poller.keep_polling(latency_class, now); polling != polling_) {
      duties_->polling_flag = polling_ = polling;
    } else if (!polling) {
      thread_.sleep(setting_->arena.fd(), std::min({partition.demand_due(), keepers_due,
                                                    assisted ? now + kWatchAssistants : kNever}));
    } else if (thread_.lane().reads_unanswered == 0 && poller.rehearsal_due(now)) {
      thread_.rehearse(partition);
    }
  }
  duties_->polling_flag = 0;
}

bool DemandLanes::should_read(Instant now) {
  if (setting_->partition.has_hints()) hinted_at_ = now;
  if (polling_ && now - hinted_at_ < kLatencyPollFor && now - read_at_ < kBetweenReadsWhileHinted)
    return false;
  read_at_ = now;
  return true;
}

void DemandLanes::call_assistant(Instant now) {
  if (!polling_ || gate_.closed || now - assistant_called_at_ < kBetweenAssistants) return;
  assistant_called_at_ = now;
  if (const auto idle = std::ranges::find(assistants_, false, &Assistant::on_duty);
      idle != assistants_.end()) {
    idle->call_in();
  } else if (assistants_.size() < kMostAssistants) {
    assistants_.emplace_back(*setting_, gate_, duties_->polling).call_in();
  }
}

}  // namespace farfence::host
