#pragma once

#include <absl/container/btree_set.h>

#include "base/geometry.h"

namespace farfence::host {

// `extents` is not empty.
inline Extent next_in_ring(const absl::btree_set<Extent>& extents, Extent last) {
  const auto next = extents.upper_bound(last);
  return next == extents.end() ? *extents.begin() : *next;
}

// Extents that take turns, so that those which keep coming back starve none.
class ExtentRing {
 public:
  [[nodiscard]] bool empty() const { return extents_.empty(); }
  void insert(Extent extent) { extents_.insert(extent); }
  void erase(Extent extent) { extents_.erase(extent); }

  Extent take() {
    last_ = next_in_ring(extents_, last_);
    extents_.erase(last_);
    return last_;
  }

 private:
  absl::btree_set<Extent> extents_;
  Extent last_ = 0;
};

}  // namespace farfence::host
