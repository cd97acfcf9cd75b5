#pragma once

#include <algorithm>
#include <utility>

#include "host/link/link_scheduler.h"

namespace farfence::host {

// One flow's share of the donors' windows: a process's write-back, or its read-ahead.
//
// The host's busy flows have equal shares, of a page at least. So each waits only for its own replies, and
// none has to wake another. A page on its way uses up a *part* of the share, which is larger the narrower its
// donors' windows are. So a flow that uses many donors has no more under way than one that uses few.
class FlowShare {
 public:
  using Part = uint32_t;

  FlowShare(LinkScheduler& link, Direction direction) : link_(link), direction_(direction) {}
  FlowShare(const FlowShare&) = delete;
  FlowShare& operator=(const FlowShare&) = delete;
  ~FlowShare() { set_busy(false); }

  // Whether the flow has pages to move.
  void set_busy(bool busy) {
    std::atomic<size_t>& flows = link_.busy_flows(direction_);
    if (std::exchange(busy_, busy) != busy) busy ? ++flows : --flows;
  }
  void set_most(size_t pages) { most_ = pages; }

  // If all its pages went to this donor.
  [[nodiscard]] size_t pages(DonorIndex donor, Instant now) const {
    return std::clamp<size_t>(window(donor).pages(now) / flows(), 1, most_);
  }
  [[nodiscard]] Duration delay(DonorIndex donor, Instant now) const { return window(donor).delay(now); }

  [[nodiscard]] static Part part_of_one_in(size_t pages) { return (kWhole + pages - 1) / pages; }
  [[nodiscard]] bool has_room() const { return used_ < kWhole; }
  void use(uint64_t parts) { used_ += parts; }
  void release(uint64_t parts) { used_ -= parts; }

  // Before its pages are released.
  void on_reply(DonorIndex donor, DonorWindow::Reply reply, Instant now) {
    if (pages(donor, now) == most_) reply.pages = 0;
    window(donor).on_reply(reply, 2 * used_ >= kWhole, now);
  }
  void on_timeout(DonorIndex donor, Instant sent, Instant now) {
    constexpr size_t kEnoughToWork = 3 * wire::kMaxPagesPerMessage;
    window(donor).on_timeout(kEnoughToWork * flows(), sent, now);
  }

 private:
  static constexpr Part kWhole = 1 << 24;

  [[nodiscard]] DonorWindow& window(DonorIndex donor) const { return link_.window(direction_, donor); }
  [[nodiscard]] size_t flows() const { return std::max<size_t>(link_.busy_flows(direction_), 1); }

  LinkScheduler& link_;
  Direction direction_;
  bool busy_ = false;
  size_t most_ = SIZE_MAX;
  uint64_t used_ = 0;
};

}  // namespace farfence::host
