#pragma once

#include "base/geometry.h"
#include "bench/workloads/memory.h"
#include "bench/workloads/workload.h"

namespace farfence::bench {

// The base of workloads that use whole pages of incompressible words. Threads share only unchanging ones.
class CheckedPages : public Workload {
 public:
  using Words = std::array<uint64_t, kPageBytes / sizeof(uint64_t)>;

  static constexpr uint32_t kQueryPages = 64;

  // The size is rounded down to a multiple of kQueryPages.
  CheckedPages(uint64_t bytes, uint64_t seed);

  void reread(Worker& worker) const override;

  [[nodiscard]] std::span<Words> pages() const { return pages_; }

 protected:
  // Checks every word of the page. To write, it then changes every word.
  bool touch(Page page, Intent intent);

 private:
  [[nodiscard]] bool check(Page page) const;
  void fill(Page page);

  uint64_t seed_;
  MappedArray<Words> pages_;
  MappedArray<uint32_t> versions_;
};

}  // namespace farfence::bench
