#pragma once

#include "base/geometry.h"
#include "bench/workloads/memory.h"
#include "bench/workloads/workload.h"

namespace farfence::bench {

// Much committed memory at little cost: one word is written in each extent.
class SparsePages {
 public:
  SparsePages(uint64_t bytes, uint64_t seed)
      : seed_(seed), extents_(bytes / kExtentBytes, Place::under_test) {
    for (uint32_t extent = 0; extent < extents_.size(); ++extent) word_in(extent) = stamp(seed_, extent, 0);
  }

  void reread(Worker& worker) const {
    for (uint32_t extent = 0; extent < extents_.size(); ++extent)
      worker.expect(word_in(extent) == stamp(seed_, extent, 0), &word_in(extent));
  }

 private:
  using Words = std::array<uint64_t, kExtentBytes / sizeof(uint64_t)>;

  [[nodiscard]] uint64_t& word_in(uint32_t extent) const {
    return extents_[extent][Dice(seed_, extent).below(std::tuple_size_v<Words>)];
  }

  uint64_t seed_;
  MappedArray<Words> extents_;
};

}  // namespace farfence::bench
