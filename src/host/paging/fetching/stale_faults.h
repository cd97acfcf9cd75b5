#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "host/paging/process.h"

namespace farfence::host {

// A report of a fault may be older than the call that released its page or took writing away. Acting on it
// would leave poison that outlasts the next commitment, or a dirty page that can never leave. So a thread
// whose fault makes no sense is first woken, and only one that comes back is believed.
class StaleFaults {
 public:
  // `revision` changes when extents come into use or leave it.
  bool came_back(const Fault& fault, uint64_t revision) {
    constexpr size_t kMostWoken = 4096;
    if (std::exchange(revision_, revision) != revision || woken_.size() > kMostWoken) woken_.clear();
    // Another worker or a queue may have kept a report since before the waking.
    if (const auto woken = woken_.find(fault.page); woken != woken_.end() && woken->second < fault.read_at) {
      woken_.erase(woken);
      return true;
    }
    raised_.insert(fault.page);
    return false;
  }

  // After each batch of reports, since two in one batch may both be old. Other workers read reports
  // meanwhile, so a waking is dated by its end, as a report is by the start of its reading.
  void wake_threads(AddressSpace& space, const Surroundings& surroundings) {
    for (const Page page : raised_) {
      space.wake({page, 1});
      woken_.emplace(page, surroundings.read_clock());
    }
    raised_.clear();
  }

 private:
  absl::btree_set<Page> raised_;
  absl::btree_map<Page, Instant> woken_;
  uint64_t revision_ = 0;
};

}  // namespace farfence::host
