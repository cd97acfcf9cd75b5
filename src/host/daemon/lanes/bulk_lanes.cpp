#include "host/daemon/lanes/bulk_lanes.h"

#include <spdlog/spdlog.h>

#include <span>

namespace farfence::host {
namespace {

constexpr size_t kRepliesPerRound = 4;  // A turn of read-ahead.
// Any lane can take the link's next turn, so only the first few wake for it, unless none of them is set to.
constexpr unsigned kTimekeepers = 2;
constexpr Duration kOversleep = 1ms;

}  // namespace

Result<> BulkLanes::start(const LaneSetting& setting, int doorbell) {
  setting_ = &setting;
  doorbell_ = doorbell;
  const std::lock_guard lock(starting_);
  return start_lane(started_++);
}

Result<> BulkLanes::start_lane(unsigned index) {
  Seat& seat = lanes_[index];
  if (!seat.thread) seat.thread.emplace();
  return seat.thread->start(*setting_, Traffic::bulk, "bulk", [this, index] { run(index); });
}

void BulkLanes::stop() {
  {
    const std::lock_guard lock(starting_);
    started_ = kMostBulkLanes;
  }
  for (Seat& seat : lanes_) {
    if (seat.thread) seat.thread->stop();
  }
}

void BulkLanes::call_in(unsigned lanes) {
  for (Seat& seat : std::span(lanes_).first(lanes)) {
    if (seat.idle && seat.idle.exchange(false)) return seat.thread->bell.ring();
  }
  if (started_ >= lanes) return;
  const std::lock_guard lock(starting_);
  if (started_ >= lanes) return;
  if (const auto started = start_lane(started_++); !started)
    spdlog::warn("a partition makes do with fewer threads: {}", started.error());
}

void BulkLanes::run(unsigned index) {
  Partition& partition = setting_->partition;
  LaneThread& thread = *lanes_[index].thread;
  thread.lane().rank = index;
  for (Instant due{}; !thread.stopping();) {
    const bool replied = thread.take_replies(partition, kRepliesPerRound) != 0;
    const bool rung = thread.bell.take() || (index == 0 && drain_eventfd(doorbell_));
    const Instant now = clock_now();
    if (replied || rung || now >= due) {
      due = partition.maintain(thread.lane(), now);
    } else {
      rest(index, due);
    }
  }
}

void BulkLanes::rest(unsigned index, Instant due) {
  Seat& self = lanes_[index];
  const Instant late = clock_now() + kOversleep;
  const bool keeps_time = due < late && (index < kTimekeepers || timekeepers_ == 0);
  if (keeps_time) ++timekeepers_;
  self.idle = self.thread->lane().pages_awaited == 0;
  self.thread->sleep(index == 0 ? doorbell_ : -1, keeps_time ? due : std::max(due, late));
  self.idle = false;
  if (keeps_time) --timekeepers_;
}

}  // namespace farfence::host
