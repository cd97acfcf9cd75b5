#pragma once

#include <absl/container/btree_set.h>

#include <cstdint>
#include <optional>

namespace farfence::donor {

// The lowest are used first, which leaves the end of a store free to be cut off.
class FreeSlots {
 public:
  [[nodiscard]] uint32_t end() const { return end_; }
  [[nodiscard]] uint32_t used() const { return end_ - free_.size(); }
  [[nodiscard]] uint32_t first() const { return free_.empty() ? end_ : *free_.begin(); }

  std::optional<uint32_t> take() {
    if (free_.empty()) return std::nullopt;
    return free_.extract(free_.begin()).value();
  }
  void put(uint32_t slot) { free_.insert(slot); }

  // At the end.
  void add(bool is_free) {
    if (is_free) free_.insert(free_.end(), end_);
    ++end_;
  }
  void grow_to(uint32_t end) {
    while (end_ < end) add(true);
  }
  // The earliest end, no earlier than `least`, that would leave out only free slots.
  [[nodiscard]] uint32_t end_of_use(uint32_t least) const {
    uint32_t end = end_;
    for (auto last = free_.rbegin(); end > least && last != free_.rend() && *last == end - 1; ++last) --end;
    return end;
  }
  void shrink_to(uint32_t end) {
    free_.erase(free_.lower_bound(end), free_.end());
    end_ = end;
  }

 private:
  absl::btree_set<uint32_t> free_;
  uint32_t end_ = 0;
};

}  // namespace farfence::donor
