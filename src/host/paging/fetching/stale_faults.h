#pragma once

#include <absl/container/btree_set.h>

#include "host/paging/process.h"

namespace farfence::host {

// A report of a fault may be older than the call that released its page or took writing away. Acting on it
// would leave poison that outlasts the next commitment, or a dirty page that can never leave. So a thread
// whose fault makes no sense is first woken, and only one that comes back is believed.
class StaleFaults {
 public:
  // `revision` changes when extents come into use or leave it.
  bool came_back(Page page, uint64_t revision) {
    constexpr size_t kMostWoken = 4096;
    if (std::exchange(revision_, revision) != revision || woken_.size() > kMostWoken) woken_.clear();
    if (woken_.erase(page) != 0) return true;
    raised_.insert(page);
    return false;
  }

  // After each batch of reports, since two in one batch may both be old.
  void wake_threads(AddressSpace& space) {
    for (const Page page : raised_) space.wake({page, 1});
    woken_.merge(raised_);
    raised_.clear();
  }

 private:
  absl::btree_set<Page> raised_;
  absl::btree_set<Page> woken_;
  uint64_t revision_ = 0;
};

}  // namespace farfence::host
