#pragma once

#include <atomic>
#include <mutex>
#include <vector>

#include "wire/losses.h"
#include "wire/transport.h"

namespace farfence::donor {

// Each owner's generation, and the latest losses that raised it. Note a loss once the pages are gone, so that
// whoever sees the new generation also sees the loss. Safe for any thread, and its lock is taken last.
//
// Every reply bears a generation, so reading one takes no lock. For that, owners are hashed to a fixed number
// of counters. Those that share one see it rise together, but are told only of their own losses.
class LossLog {
 public:
  explicit LossLog(uint64_t first_generation);

  [[nodiscard]] uint64_t generation(const CallerId& owner) const {
    return counters_[index_of(owner)].generation;
  }
  // It covers at least every generation that was read before.
  [[nodiscard]] wire::Losses losses(const CallerId& owner) const;
  [[nodiscard]] uint64_t count() const { return count_; }

  void note_copy(const CallerId& owner, uint64_t ticket);
  void note_owner(const CallerId& owner) { note_copy(owner, kEveryTicket); }
  void note_everything();

 private:
  static constexpr uint64_t kEveryTicket = UINT64_MAX;

  struct Loss : wire::Losses::Named {
    CallerId owner{};
  };
  struct Counter {
    std::atomic<uint64_t> generation;
    uint64_t since = 0;
    std::vector<Loss> latest;  // Oldest first.
  };

  [[nodiscard]] size_t index_of(const CallerId& owner) const {
    return (owner[0] << 8 | owner[1]) % counters_.size();
  }

  mutable std::mutex mutex_;
  std::vector<Counter> counters_{4096};
  std::atomic<uint64_t> count_ = 0;
};

}  // namespace farfence::donor
