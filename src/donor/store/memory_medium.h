#pragma once

#include <algorithm>
#include <mutex>
#include <set>

#include "base/mapping.h"
#include "donor/store/layout.h"

namespace farfence::donor {

// A medium for tests and the simulator. Its memory stays mapped, so it is cheap to empty and use again.
class MemoryMedium : public Medium {
 public:
  explicit MemoryMedium(uint32_t capacity_extents)
      : mapping_(Mapping::zeroed(layout::bytes_for(capacity_extents))) {}

  [[nodiscard]] std::span<std::byte> bytes() const override { return mapping_.bytes(); }

  bool back(std::span<std::byte> range) override {
    const std::lock_guard lock(mutex_);
    for (size_t at = 0; at < range.size(); at += kPageBytes) {
      if (backed_.size() * kPageBytes >= room && !backed_.contains(&range[at])) return false;
      backed_.insert(backed_.end(), &range[at]);
    }
    return true;
  }

  void release(std::span<std::byte> range) override {
    const std::lock_guard lock(mutex_);
    const auto first = backed_.lower_bound(range.data());
    const auto last = backed_.lower_bound(range.data() + range.size());
    std::for_each(first, last, [](std::byte* page) { std::memset(page, 0, kPageBytes); });
    backed_.erase(first, last);
  }

  uint64_t claim(uint64_t wanted) override { return std::min(wanted, room); }

  // The pages that hold anything, in order. Only for a store that is not in use by another thread.
  [[nodiscard]] const std::set<std::byte*>& backed() const { return backed_; }

  uint64_t room = UINT64_MAX;

 private:
  Mapping mapping_;
  std::mutex mutex_;
  std::set<std::byte*> backed_;
};

}  // namespace farfence::donor
