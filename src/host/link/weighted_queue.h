#pragma once

#include <array>

#include "base/time.h"

namespace farfence::host {

// Whose bulk traffic it is. Batch work is *awaited* if a fork or a scan's miss waits for it.
enum class Rank : uint8_t { batch, awaited, latency };

constexpr Rank rank_of(bool latency_class, bool awaited) {
  if (latency_class) return Rank::latency;
  return awaited ? Rank::awaited : Rank::batch;
}

// The account of bytes that pass at some rate. The ranks that have bytes waiting share that rate by weight,
// and within a rank bytes pass in the order in which they were added.
class WeightedQueue {
 public:
  struct Place {
    Rank rank{};
    double bytes = 0;  // Of all that the rank has ever added.
  };

  // Lets bytes pass until `now`. Of the time for which the queue stood empty, `burst` may still be used.
  void advance(double bytes_per_second, Duration burst, Instant now);
  Place add(Rank rank, double bytes);

  [[nodiscard]] Place end_of(Rank rank) const { return {rank, line(rank).added}; }
  // When all before this place will have passed, unless other ranks add more. Zero if it has.
  [[nodiscard]] Instant passes_at(Place place) const;
  [[nodiscard]] Instant empty_at() const;

 private:
  static constexpr size_t kRanks = 3;

  struct Line {
    double weight;
    double added = 0;
    double waiting = 0;
  };

  [[nodiscard]] const Line& line(Rank rank) const { return lines_[static_cast<size_t>(rank)]; }
  [[nodiscard]] Instant after(double bytes) const;

  // In the order of the ranks. A service goes before a neighbour's fork.
  std::array<Line, kRanks> lines_{{{.weight = 1}, {.weight = 2}, {.weight = 4}}};
  double bytes_per_second_ = 1;
  Instant reached_{};
};

}  // namespace farfence::host
