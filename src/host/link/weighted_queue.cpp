#include "host/link/weighted_queue.h"

#include <algorithm>

namespace farfence::host {

void WeightedQueue::advance(double bytes_per_second, Duration burst, Instant now) {
  bytes_per_second_ = bytes_per_second;
  if (now <= reached_) return;
  if (const Instant empty = empty_at(); empty <= now) {
    for (Line& line : lines_) line.waiting = 0;
    reached_ = std::max(empty, now - burst);
    return;
  }
  // Those that need least are served first, so that what they leave goes to the others.
  std::array<Line*, kRanks> order{};
  std::ranges::transform(lines_, order.begin(), [](Line& line) { return &line; });
  std::ranges::sort(order, {}, [](const Line* line) { return line->waiting / line->weight; });
  double weights = 0;
  for (const Line& line : lines_) weights += line.weight;
  double bytes = bytes_per_second * to_seconds(now - reached_);
  for (Line* line : order) {
    const double passed = std::min(line->waiting, bytes * line->weight / weights);
    line->waiting -= passed;
    bytes -= passed;
    weights -= line->weight;
  }
  reached_ = now;
}

WeightedQueue::Place WeightedQueue::add(Rank rank, double bytes) {
  Line& line = lines_[static_cast<size_t>(rank)];
  line.added += bytes;
  line.waiting += bytes;
  return end_of(rank);
}

Instant WeightedQueue::passes_at(Place place) const {
  const Line& own = line(place.rank);
  const double ahead = own.waiting - (own.added - place.bytes);
  if (ahead <= 0) return {};
  double bytes = 0;
  for (const Line& line : lines_) bytes += std::min(line.waiting, ahead * line.weight / own.weight);
  return after(bytes);
}

Instant WeightedQueue::empty_at() const {
  double bytes = 0;
  for (const Line& line : lines_) bytes += line.waiting;
  return after(bytes);
}

Instant WeightedQueue::after(double bytes) const {
  return reached_ + Duration(static_cast<int64_t>(1e9 * bytes / bytes_per_second_));
}

}  // namespace farfence::host
