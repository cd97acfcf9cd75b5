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

  bool set_aside(std::span<std::byte> range) override {
    const std::lock_guard lock(mutex_);
    if ((aside_.size() + (aside_.contains(range.data()) ? 0 : 1)) * range.size() > room) return false;
    aside_.insert(range.data());
    return true;
  }

  [[nodiscard]] bool has_memory(std::span<std::byte> range) const override {
    const std::lock_guard lock(mutex_);
    return aside_.contains(range.data());
  }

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
    aside_.erase(aside_.lower_bound(range.data()), aside_.lower_bound(range.data() + range.size()));
  }

  // The pages that hold anything, in order. Only for a store that is not in use by another thread.
  [[nodiscard]] const std::set<std::byte*>& backed() const { return backed_; }

  uint64_t room = UINT64_MAX;  // Lowering it takes away even what was set aside.

 private:
  Mapping mapping_;
  mutable std::mutex mutex_;
  std::set<std::byte*> aside_;  // Where each such range starts. All are of one size.
  std::set<std::byte*> backed_;
};

}  // namespace farfence::donor
