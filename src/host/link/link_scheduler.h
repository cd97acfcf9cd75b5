#pragma once

#include <array>
#include <atomic>
#include <vector>

#include "base/time.h"
#include "host/state/records.h"

namespace farfence::host {

enum class Direction : uint8_t { in, out };

// Paces the host's bulk traffic, so that no queue forms in front of demand reads: neither on the host's link
// nor, by each donor's credit, on the donor's. Demand reads themselves are never held. Safe for any thread.
//
// A flow sends one message, books it, and is told when it may send the next. So flows take turns.
class LinkScheduler {
 public:
  // A rate of zero schedules nothing.
  explicit LinkScheduler(uint64_t bits_per_second);

  // Returns when the flow may send its next message, which is for this donor again or for `next`.
  [[nodiscard]] Instant book(Direction direction, DonorIndex donor, size_t pages, DonorIndex next,
                             bool latency_class, Instant now);
  // When the donor's credit has paid for all that is booked.
  [[nodiscard]] Instant free_at(Direction direction, DonorIndex donor) const {
    return sides_[static_cast<size_t>(direction)].donors[donor].queue.free_at.load(std::memory_order_relaxed);
  }
  void set_rate(double bytes_per_second) { bytes_per_second_ = bytes_per_second; }
  // The bytes on the wire for each byte of a message.
  void set_framing(double factor) { framing_.store(factor, std::memory_order_relaxed); }
  void set_credit(Direction direction, DonorIndex donor, uint32_t kib_per_second);

  // A thread that is not scanning waits for a donor. For a while, bulk traffic leaves it more room.
  void note_urgent_read(Instant now);
  [[nodiscard]] bool urgent_reads_about(Instant now) const;
  [[nodiscard]] size_t pages_per_message(Instant now) const;
  // How many a reader may ask for at once. Longer turns cost fewer wake-ups, at both ends.
  [[nodiscard]] size_t pages_per_turn(Instant now) const;
  // How many pages the link carries in this time.
  [[nodiscard]] size_t pages_in(Duration time) const;
  // How many pages a flow may have unanswered. The pace alone would fill any queue in front of a link that is
  // slower than it is said to be.
  [[nodiscard]] size_t most_in_flight(Duration least_round_trip) const;

 private:
  // The time at which everything booked so far has passed.
  struct Queue {
    std::atomic<Instant> free_at{};
    Instant book(Duration cost, Instant earliest);
  };
  struct DonorShare {
    Queue queue;
    Queue batch_class;
    std::atomic<uint32_t> kib_per_second = 0;
  };
  struct Side {
    Queue all;
    Queue latency_class;
    Queue batch_class;
    std::vector<DonorShare> donors{kMaxDonors};
  };

  std::atomic<double> bytes_per_second_;
  std::atomic<double> framing_ = 1;
  std::array<Side, 2> sides_;
  std::atomic<Instant> last_urgent_read_{};
};

}  // namespace farfence::host
