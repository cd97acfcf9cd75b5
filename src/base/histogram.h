// Durations counted in log-linear buckets, each at most 1/64 as wide as the values in it.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cmath>
#include <cstdint>

#include "base/time.h"

namespace farfence {

// All zeros is an empty histogram, so one may live in shared memory. One thread changes it. Any other thread
// or process may meanwhile read it, and sees each bucket as it was at some moment.
class Histogram {
 public:
  // Longer durations count as this.
  static constexpr Duration kLimit{(int64_t{1} << 42) - 1};

  void record(Duration duration) {
    const size_t bucket = bucket_of(std::clamp(duration, Duration::zero(), kLimit).count());
    store(bucket, load(bucket) + 1);
  }

  Histogram& operator+=(const Histogram& other) {
    for (size_t bucket = 0; bucket < kBuckets; ++bucket) store(bucket, load(bucket) + other.load(bucket));
    return *this;
  }

  // Leaves what was recorded since `earlier`, a past state of this histogram.
  Histogram& operator-=(const Histogram& earlier) {
    for (size_t bucket = 0; bucket < kBuckets; ++bucket) store(bucket, load(bucket) - earlier.load(bucket));
    return *this;
  }

  [[nodiscard]] uint64_t count() const {
    uint64_t total = 0;
    for (size_t bucket = 0; bucket < kBuckets; ++bucket) total += load(bucket);
    return total;
  }

  // The top of the bucket that holds this quantile, so never too low. Zero if nothing was recorded.
  [[nodiscard]] Duration quantile(double fraction) const {
    const double rank = std::max(1.0, std::ceil(fraction * static_cast<double>(count())));
    uint64_t seen = 0;
    for (size_t bucket = 0; bucket < kBuckets; ++bucket) {
      seen += load(bucket);
      if (static_cast<double>(seen) >= rank) return top_of(bucket);
    }
    return Duration::zero();
  }

  [[nodiscard]] Duration longest() const { return quantile(1); }

 private:
  static constexpr size_t kFineBits = 6;
  static constexpr size_t kFineBuckets = size_t{1} << kFineBits;
  static constexpr size_t kBuckets = (std::bit_width<uint64_t>(kLimit.count()) - kFineBits + 1) << kFineBits;

  static constexpr size_t bucket_of(uint64_t nanoseconds) {
    const size_t shift = std::bit_width(nanoseconds >> (kFineBits + 1));
    return (shift * kFineBuckets) + (nanoseconds >> shift);
  }
  static constexpr Duration top_of(size_t bucket) {
    const size_t shift = std::max<size_t>(bucket / kFineBuckets, 1) - 1;
    return Duration(((bucket - (shift * kFineBuckets) + 1) << shift) - 1);
  }

  [[nodiscard]] uint64_t load(size_t bucket) const {
    return std::atomic_ref(counts_[bucket]).load(std::memory_order_relaxed);
  }
  void store(size_t bucket, uint64_t count) {
    std::atomic_ref(counts_[bucket]).store(count, std::memory_order_relaxed);
  }

  mutable std::array<uint64_t, kBuckets> counts_{};  // atomic_ref cannot refer to const.
};

}  // namespace farfence
