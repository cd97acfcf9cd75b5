#pragma once

#include <absl/container/flat_hash_map.h>

#include <bitset>
#include <vector>

#include "base/geometry.h"

namespace farfence::host {

// A set that takes memory only for the extents that have had a member.
class SparsePages {
 public:
  using Bits = std::bitset<kExtentPages>;

  [[nodiscard]] bool contains(Page page) const {
    const auto found = extents_.find(extent_of(page));
    return found != extents_.end() && found->second[page % kExtentPages];
  }
  [[nodiscard]] bool is_unused() const { return extents_.empty(); }
  [[nodiscard]] Bits in(Extent extent) const {
    const auto found = extents_.find(extent);
    return found != extents_.end() ? found->second : Bits();
  }
  void assign(Extent extent, const Bits& bits) { extents_[extent] = bits; }
  void insert(Page page) { extents_[extent_of(page)].set(page % kExtentPages); }
  void erase(Page page) {
    if (const auto found = extents_.find(extent_of(page)); found != extents_.end())
      found->second.reset(page % kExtentPages);
  }
  // Removes the members in one extent, and returns them in rising order. It must not be unused.
  std::vector<Page> take_an_extent() {
    const auto taken = extents_.extract(extents_.begin());
    std::vector<Page> pages;
    for (uint32_t offset = 0; offset < kExtentPages; ++offset) {
      if (taken.mapped()[offset]) pages.push_back(first_page_of(taken.key()) + offset);
    }
    return pages;
  }
  void clear() { extents_.clear(); }

 private:
  absl::flat_hash_map<Extent, Bits> extents_;
};

}  // namespace farfence::host
