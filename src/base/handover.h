#pragma once

#include <span>
#include <utility>
#include <vector>

#include "base/spinning_mutex.h"

namespace farfence {

// Items that threads leave for another. Finding none takes no lock.
template <typename Item>
class Handover {
 public:
  void put(std::span<const Item> items) {
    if (items.empty()) return;
    const std::lock_guard lock(mutex_);
    items_.insert(items_.end(), items.begin(), items.end());
    any_ = true;
  }

  std::vector<Item> take() {
    if (!any_) return {};
    const std::lock_guard lock(mutex_);
    any_ = false;
    return std::exchange(items_, {});
  }

 private:
  SpinningMutex mutex_;
  std::vector<Item> items_;
  std::atomic<bool> any_ = false;
};

}  // namespace farfence
