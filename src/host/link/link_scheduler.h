#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/container/node_hash_map.h>

#include <array>
#include <atomic>
#include <optional>
#include <vector>

#include "base/spinning_mutex.h"
#include "host/link/donor_window.h"
#include "host/link/weighted_queue.h"
#include "host/state/records.h"

namespace farfence::host {

enum class Direction : uint8_t { in, out };

// Paces the host's bulk traffic, so that no queue forms in front of demand reads: neither on the host's link
// nor, by each donor's credit, on the donor's. Services' reads are never held, and take no lock here. Safe
// for any thread.
//
// A flow sends one message, books it, and sends the next once the link and the credit have paid for that one.
// So flows of one rank take turns, ranks share by weight, and nobody is ever more than a message in debt.
class LinkScheduler {
 public:
  // What a flow waits for. A new one has come already.
  class Turn {
   public:
    // It does not come before this.
    [[nodiscard]] Instant earliest() const { return earliest_; }
    // Bytes that were booked, and that compression has kept off the link. They come off the next messages.
    void refund(size_t bytes) { refund_ += bytes; }

   private:
    friend LinkScheduler;
    struct Credit {
      DonorIndex donor;
      WeightedQueue::Place place;
    };

    Instant earliest_{};
    size_t pages_ = 0;  // Sent since it last had to wait.
    size_t refund_ = 0;
    Duration wait_per_page_{};  // After its last message.
    Direction direction_{};
    WeightedQueue::Place on_link_;
    absl::InlinedVector<Credit, kMaxCopies> credits_;
    std::optional<Credit> instead_;
  };

  struct Message {
    Direction direction;
    Rank rank;
    size_t pages;
    std::span<const DonorIndex> donors;  // It passes once for each.
    std::optional<DonorIndex> or_next;   // The flow may go on as soon as this donor has credit instead.
  };

  // A rate of zero schedules nothing.
  explicit LinkScheduler(uint64_t bits_per_second);

  // Short messages share a turn, or a random writer would get a fraction of what a scan gets.
  void book(Turn& turn, const Message& message, Instant now);
  // If it has not, other ranks have come in between, and it is put off. A flow whose rank has risen goes on.
  [[nodiscard]] bool has_come(Turn& turn, Rank rank, Instant now);
  // When the donor's credit has paid for all that is booked.
  [[nodiscard]] Instant free_at(Direction direction, DonorIndex donor) const {
    return sides_[static_cast<size_t>(direction)].donors[donor].free_at.load(std::memory_order_relaxed);
  }
  void set_rate(double bytes_per_second) { bytes_per_second_ = bytes_per_second; }
  // The bytes on the wire for each byte of a message.
  void set_framing(double factor) { framing_.store(factor, std::memory_order_relaxed); }
  // Whether services' reads pass bulk traffic on the network, which then need leave them little room.
  void set_marks_work(bool work) { marks_work_.store(work, std::memory_order_relaxed); }
  void set_credit(Direction direction, DonorIndex donor, uint32_t kib_per_second);

  // A thread that is not scanning waits for a donor. For a while, bulk traffic leaves it more room.
  void note_urgent_read(Instant now);
  // Books one page that a batch run's thread waits for, and returns when to ask for it, which is `now` unless
  // such reads exceed their share of the link or the donor's credit. Call it once for each. Takes no lock.
  [[nodiscard]] Instant book_batch_miss(DonorIndex donor, Instant now);
  // A page that is read on demand, unpaced, in place of being read ahead. Read-ahead pays for it.
  void note_scans_miss() { sides_[static_cast<size_t>(Direction::in)].unbooked_pages += 1; }
  [[nodiscard]] bool urgent_reads_about(Instant now) const;
  [[nodiscard]] size_t pages_per_message(Direction direction, Instant now) const;
  // A write is shorter if many flows share little credit, since each waits while all the others send one.
  [[nodiscard]] size_t pages_per_write(std::span<const DonorIndex> donors, Instant now) const;
  // How many of its queued pages a reader is to ask for now. More than a message come as a *stream*, which
  // the donor paces.
  size_t plan_turn(const Turn& turn, size_t queued, Rank rank, Instant now);
  [[nodiscard]] size_t pages_per_short_turn(Instant now) const;
  [[nodiscard]] Duration time_to_stream(size_t pages, Instant now) const;
  // How many pages the link carries in this time.
  [[nodiscard]] size_t pages_in(Duration time) const;
  // How many pages a flow may have unanswered. The pace alone would fill any queue in front of a link that is
  // slower than it is said to be.
  [[nodiscard]] size_t most_in_flight(Duration least_round_trip) const;
  DonorWindow& window(Direction direction, DonorIndex donor) {
    return sides_[static_cast<size_t>(direction)].donors[donor].window;
  }
  // Those that have pages to move. Their shares count them.
  std::atomic<size_t>& busy_flows(Direction direction) {
    return sides_[static_cast<size_t>(direction)].busy_flows;
  }

 private:
  struct Pace;
  struct DonorShare {
    std::atomic<Instant> free_at{};
    std::atomic<Instant> misses_paid_at{};
    std::atomic<uint32_t> kib_per_second = 0;  // Zero until the donor has answered.
    alignas(64) DonorWindow window;
  };
  struct Side {
    SpinningMutex mutex;  // For the queues.
    WeightedQueue link;
    absl::node_hash_map<DonorIndex, WeightedQueue> credits;
    std::vector<DonorShare> donors{kMaxDonors};
    std::atomic<Instant> booked_at{};
    alignas(64) std::atomic<size_t> unbooked_pages = 0;
    alignas(64) std::atomic<size_t> busy_flows = 0;
  };

  [[nodiscard]] const Pace& pace_at(Instant now) const;
  [[nodiscard]] double bytes_of(size_t pages) const;
  // These bring a queue up to date, under its side's lock.
  WeightedQueue& link_queue(Side& side, Instant now) const;
  WeightedQueue& credit_queue(Side& side, DonorIndex donor, Instant now) const;
  [[nodiscard]] size_t whole_messages_in(Duration time, size_t most_pages, Instant now) const;
  Instant forecast(Side& side, const Turn& turn, Instant now) const;

  std::atomic<double> bytes_per_second_;
  std::atomic<double> framing_ = 1;
  std::atomic<bool> marks_work_ = false;
  std::array<Side, 2> sides_;
  alignas(64) std::atomic<Instant> misses_paid_at_{};
  std::atomic<Instant> slow_streams_until_{};
  alignas(64) std::atomic<Instant> last_urgent_read_{};
};

}  // namespace farfence::host
