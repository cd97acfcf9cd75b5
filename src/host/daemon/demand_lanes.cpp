#include "host/daemon/demand_lanes.h"

#include <algorithm>
#include <fstream>

namespace farfence::host {
namespace {

// How long the thread goes on polling after its last work.
constexpr Duration kLatencyPollFor = 10ms;
constexpr Duration kBatchPollFor = 300us;
// A stand-in reads its fault within a few microseconds, or not at all.
constexpr Duration kLeaveToStandIn = 12us;
// Finding a thread's CPU costs about a miss, so it is done only while faults keep coming.
constexpr unsigned kFaultsPerPosting = 8;
constexpr Duration kCountFaultsFor = 20ms;
constexpr size_t kMostStandIns = 16;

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

Result<> DemandLanes::start(const LaneSetting& setting, Duties duties) {
  setting_ = &setting;
  duties_.emplace(std::move(duties));
  return thread_.start(setting, Traffic::urgent, "demand", [this] { run(); });
}

void DemandLanes::stop() {
  thread_.stop();
  stand_ins_.clear();
}

void DemandLanes::run() {
  Partition& partition = setting_->partition;
  Poller poller(duties_->polling);
  Userfault::Reports reports;
  while (!thread_.stopping()) {
    const bool replied = thread_.take_replies(partition, 4) != 0;
    const Instant now = clock_now();
    reports.faults.clear();
    if (!partition.has_hints() && should_read(now)) setting_->arena.read_reports(reports, SIZE_MAX);
    if (reports.child) duties_->on_fork(std::exchange(reports.child, {}));
    const bool asked = !reports.faults.empty() || partition.has_hints();
    if (thread_.bell.take() || asked || now >= partition.demand_due()) {
      partition.serve(reports.faults, thread_.lane(), now);
    }
    if (!reports.faults.empty()) post_stand_in(reports.last_thread, now);
    for (StandIn& stand_in : stand_ins_) stand_in.back_up(now);

    const bool latency_class = setting_->run.latency_class;
    if (asked || replied || any_posted())
      poller.poll_for(latency_class ? kLatencyPollFor : kBatchPollFor, now);
    if (asked || replied) continue;
    const bool polling = poller.keep_polling(latency_class, now);
    std::atomic<uint32_t>& flag = duties_->polling_flag;
    if (flag.load(std::memory_order_relaxed) != uint32_t{polling}) flag = uint32_t{polling};
    if (polling || partition.has_hints()) continue;
    constexpr Duration kWatchStandIns = 1ms;
    thread_.sleep(setting_->arena.fd(),
                  std::min(partition.demand_due(), any_posted() ? now + kWatchStandIns : kNever));
  }
  duties_->polling_flag = 0;
}

bool DemandLanes::any_posted() const {
  return std::ranges::any_of(stand_ins_, [](const StandIn& one) { return one.cpu() != StandIn::kRetired; });
}

bool DemandLanes::should_read(Instant now) {
  if (!any_posted() || handover_.forking) return true;
  unread_since_ = setting_->arena.has_reports() ? std::min(unread_since_, now) : kNever;
  if (unread_since_ > now - kLeaveToStandIn) return false;
  unread_since_ = kNever;
  return true;
}

void DemandLanes::post_stand_in(int tid, Instant now) {
  if (now - counting_since_ > kCountFaultsFor) {
    counting_since_ = now;
    faults_counted_ = 0;
  }
  if (++faults_counted_ % kFaultsPerPosting != 0 || duties_->polling_flag == 0) return;
  const auto cpu = last_cpu_of(duties_->pid, tid);
  if (!cpu || std::ranges::count(stand_ins_, *cpu, &StandIn::cpu) != 0) return;
  const auto retired = std::ranges::find(stand_ins_, StandIn::kRetired, &StandIn::cpu);
  if (retired != stand_ins_.end()) {
    retired->post(*cpu);
  } else if (stand_ins_.size() < kMostStandIns) {
    stand_ins_.emplace_back(*setting_, handover_, duties_->stand_ins).post(*cpu);
  }
}

}  // namespace farfence::host
