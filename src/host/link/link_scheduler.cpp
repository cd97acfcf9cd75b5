#include "host/link/link_scheduler.h"

#include <algorithm>

namespace farfence::host {
namespace {

struct Pace {
  double share;    // Of the link.
  Duration burst;  // A flow that overslept may catch up by this much.
  size_t pages_per_message;
};

constexpr Pace kAlone{.share = 0.97, .burst = 200us, .pages_per_message = wire::kMaxPagesPerMessage};
// A demand read waits behind one bulk message at most.
constexpr Pace kBesideUrgentReads{.share = 0.6, .burst = 20us, .pages_per_message = 8};

constexpr Duration kLongestQueue = 1ms;     // The workers' own included.
constexpr Duration kLongestMessage = 25us;  // Other hosts' demand reads wait behind it at the donor.
constexpr size_t kFewestPagesPerMessage = 4;
constexpr Duration kLongestTurn = 100us;
constexpr size_t kMostMessagesPerTurn = 4;
constexpr Duration kUrgentReadMemory = 20ms;
constexpr double kLatencyClassShare = 0.5;
constexpr double kLeastBatchShare = 0.1;
constexpr size_t kBytesPerPage = sizeof(wire::PageItem) + sizeof(wire::SealedPage);

Duration time_for(double bytes, double bytes_per_second) {
  return Duration(static_cast<int64_t>(1e9 * bytes / bytes_per_second));
}

}  // namespace

LinkScheduler::LinkScheduler(uint64_t bits_per_second)
    : bytes_per_second_(static_cast<double>(bits_per_second) / 8) {}

Instant LinkScheduler::Queue::book(Duration cost, Instant earliest) {
  // The latency class books without waiting, so a spell of low credit could otherwise hold others for
  // seconds.
  constexpr Duration kLongestDebt = 200ms;
  const auto after = [&](Instant before) {
    return std::clamp(before, earliest, earliest + kLongestDebt) + cost;
  };
  Instant before = free_at.load(std::memory_order_relaxed);
  while (!free_at.compare_exchange_weak(before, after(before))) {
  }
  return after(before);
}

Instant LinkScheduler::book(Direction direction, DonorIndex donor, size_t pages, DonorIndex next,
                            bool latency_class, Instant now) {
  if (bytes_per_second_ == 0) return now;
  const Pace& pace = urgent_reads_about(now) ? kBesideUrgentReads : kAlone;
  const Instant earliest = now - pace.burst;
  Side& side = sides_[static_cast<size_t>(direction)];
  const double bytes = static_cast<double>(pages * kBytesPerPage) * framing_.load(std::memory_order_relaxed);

  Instant turn = side.all.book(time_for(bytes, bytes_per_second_ * pace.share), earliest);
  Instant latest{};
  DonorShare& share = side.donors[donor];
  if (const uint32_t credit = share.kib_per_second.load(std::memory_order_relaxed); credit != 0) {
    share.queue.book(time_for(bytes, credit * 1024.0), earliest);
    if (!latency_class)
      latest = share.batch_class.book(time_for(bytes, credit * 1024.0 * kLeastBatchShare), earliest);
  }
  turn = std::max(turn, std::min(free_at(direction, donor), free_at(direction, next)));
  // The latency class is charged like the rest, but waits only for its own kind.
  if (latency_class) {
    const Duration cost = time_for(bytes, bytes_per_second_ * kLatencyClassShare);
    return std::min(turn, side.latency_class.book(cost, earliest));
  }
  // However far it overdraws the link or a donor's credit, the batch class keeps a little of both.
  latest = std::max(latest,
                    side.batch_class.book(time_for(bytes, bytes_per_second_ * kLeastBatchShare), earliest));
  return std::min(turn, latest);
}

void LinkScheduler::set_credit(Direction direction, DonorIndex donor, uint32_t kib_per_second) {
  constexpr uint32_t kLeastCredit = 1024;  // So that no donor can book a flow far into the future.
  if (kib_per_second == 0) return;
  sides_[static_cast<size_t>(direction)].donors[donor].kib_per_second.store(
      std::max(kib_per_second, kLeastCredit), std::memory_order_relaxed);
}

void LinkScheduler::note_urgent_read(Instant now) {
  if (now - last_urgent_read_.load(std::memory_order_relaxed) > 1ms) {
    last_urgent_read_.store(now, std::memory_order_relaxed);
  }
}

bool LinkScheduler::urgent_reads_about(Instant now) const {
  return bytes_per_second_ != 0 &&
         now - last_urgent_read_.load(std::memory_order_relaxed) < kUrgentReadMemory;
}

size_t LinkScheduler::pages_per_message(Instant now) const {
  if (bytes_per_second_ == 0) return kAlone.pages_per_message;
  const Pace& pace = urgent_reads_about(now) ? kBesideUrgentReads : kAlone;
  return std::clamp(pages_in(kLongestMessage), kFewestPagesPerMessage, pace.pages_per_message);
}

size_t LinkScheduler::pages_per_turn(Instant now) const {
  const size_t message = pages_per_message(now);
  if (urgent_reads_about(now)) return message;
  return message * std::clamp<size_t>(pages_in(kLongestTurn) / message, 1, kMostMessagesPerTurn);
}

size_t LinkScheduler::most_in_flight(Duration least_round_trip) const {
  constexpr size_t kLeast = 8 * wire::kMaxPagesPerMessage;
  return bytes_per_second_ == 0 ? SIZE_MAX : std::max(pages_in(least_round_trip + kLongestQueue), kLeast);
}

size_t LinkScheduler::pages_in(Duration time) const {
  return static_cast<size_t>(bytes_per_second_ * to_seconds(time)) / kBytesPerPage;
}

}  // namespace farfence::host
