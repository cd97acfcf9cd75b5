#include "host/daemon/bulk_lanes.h"

#include <spdlog/spdlog.h>

namespace farfence::host {
namespace {

constexpr size_t kRepliesPerRound = 4;  // A shipment alone brings two.

}  // namespace

Result<> BulkLanes::start(const LaneSetting& setting, int doorbell) {
  setting_ = &setting;
  doorbell_ = doorbell;
  return first_.start(setting, Traffic::bulk, "bulk", [this] { run(0, first_); });
}

void BulkLanes::stop() {
  first_.stop();
  for (const auto& lane : others_) {
    if (lane) lane->stop();
  }
}

void BulkLanes::call_in(size_t index) {
  std::unique_ptr<LaneThread>& lane = others_[index - 1];
  if (!lane) {
    lane = std::make_unique<LaneThread>();
    const auto started =
        lane->start(*setting_, Traffic::bulk, "bulk", [this, index, &lane] { run(index, *lane); });
    if (!started) spdlog::warn("a partition makes do with fewer threads: {}", started.error());
  }
  lane->bell.ring();
}

void BulkLanes::run(size_t index, LaneThread& self) {
  Partition& partition = setting_->partition;
  const int doorbell = index == 0 ? doorbell_ : -1;
  for (Instant due{}; !self.stopping();) {
    const bool replied = self.take_replies(partition, kRepliesPerRound) != 0;
    const bool rung = self.bell.take() || (index == 0 && drain_eventfd(doorbell));
    const Instant now = clock_now();
    if (replied || rung || now >= due) {
      const Partition::Next next = partition.maintain(self.lane(), now);
      due = next.due;
      if (next.backlog && index + 1 < kMostBulkLanes) call_in(index + 1);
    } else {
      self.sleep(doorbell, due);
    }
  }
}

}  // namespace farfence::host
