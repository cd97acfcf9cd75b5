#pragma once

#include <absl/container/flat_hash_map.h>

#include <queue>

#include "base/geometry.h"
#include "host/state/records.h"

namespace farfence::host {

// The loads of one partition, by page and in the order in which they fall due.
class AwaitedLoads {
 public:
  // A page that a thread waits for from a donor.
  struct Load {
    bool speculative = false;  // It began as read-ahead.
    bool queued = false;       // It is to go with the read-ahead, unless that takes too long.
    bool logged = false;       // That it came damaged.
    uint8_t attempts = 0;
    DonorIndex donor = 0;  // Last asked.
    DonorIndex first_donor = 0;
    Duration waited_before{};  // Since the fault.
    Instant wanted_at{};
    Instant asked_at = kNever;  // Of the first donor, and not with read-ahead.
    Instant repeated_at{};      // Last.
    Instant paid_at = kNever;   // Under its run's cap, once it is booked.
    Instant due{};              // To be asked for, or for again. Changed by set_due.
  };

  void put(Page page, const Load& load) { set_due(page, loads_[page] = load, load.due); }
  [[nodiscard]] Load* find(Page page) {
    const auto found = loads_.find(page);
    return found == loads_.end() ? nullptr : &found->second;
  }
  void erase(Page page) { loads_.erase(page); }
  void set_due(Page page, Load& load, Instant due) { deadlines_.emplace(load.due = due, page); }

  // Calls `visit(page, load)` for each that is due, which must put it off or erase it. Returns when the next
  // is.
  template <typename Visit>
  Instant visit_due(Instant now, Visit visit) {
    while (!deadlines_.empty()) {
      const auto [due, page] = deadlines_.top();
      Load* const load = find(page);
      const bool current = load != nullptr && load->due == due;
      if (current && due > now) return due;
      deadlines_.pop();
      if (current) visit(page, *load);
    }
    return kNever;
  }

  [[nodiscard]] const absl::flat_hash_map<Page, Load>& all() const { return loads_; }

 private:
  using Deadline = std::pair<Instant, Page>;

  absl::flat_hash_map<Page, Load> loads_;
  std::priority_queue<Deadline, std::vector<Deadline>, std::greater<>> deadlines_;  // Outdated ones too.
};

}  // namespace farfence::host
