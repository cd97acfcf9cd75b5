#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <span>

#include "base/bring_forward.h"
#include "host/state/records.h"

namespace farfence::host {

// A service's latest reads, each with the time at which it is worth asking another copy too. Workers use it
// without the partition's lock, whose holder may be the very thread that has lost its core.
//
// It is only a guess: one that is overwritten, or lost in a race, waits for the loader's own deadline.
class EarlyReads {
 public:
  struct Read {
    Page page = 0;
    uint32_t donor = 0;
  };
  struct Planned {
    Read read;
    Instant due;
  };
  using Due = absl::InlinedVector<Read, 8>;

  // Some may have been answered since.
  [[nodiscard]] Instant next_due() const { return next_due_; }

  void add(std::span<const Planned> reads, bool others_are_answered) {
    if (others_are_answered) next_due_ = kNever;
    for (const auto [read, due] : reads) {
      Entry& entry = entries_[added_.fetch_add(1, std::memory_order_relaxed) % entries_.size()];
      entry.read.store(read, std::memory_order_relaxed);
      entry.due.store(due, std::memory_order_release);
      bring_forward(next_due_, due);
    }
  }

  // Each is given once.
  Due take_due(Instant now) {
    Due taken;
    next_due_ = kNever;
    for (Entry& entry : entries_) {
      Instant due = entry.due;
      if (now < due) {
        bring_forward(next_due_, due);
      } else if (entry.due.compare_exchange_strong(due, kNever)) {
        taken.push_back(entry.read);
      }
    }
    return taken;
  }

 private:
  struct Entry {
    std::atomic<Instant> due = kNever;
    std::atomic<Read> read;
  };

  std::atomic<Instant> next_due_ = kNever;
  std::atomic<uint32_t> added_ = 0;
  std::array<Entry, 32> entries_;
};

}  // namespace farfence::host
