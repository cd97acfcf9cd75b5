#pragma once

#include <algorithm>
#include <atomic>
#include <mutex>

#include "base/time.h"
#include "wire/transport.h"

namespace farfence::donor {

enum class Flow : uint8_t { paging, repair };

inline uint32_t to_kib(double bytes) { return static_cast<uint32_t>(std::clamp(bytes / 1024, 1.0, 4e9)); }

// Shares one direction of a link among the callers that move bulk pages over it. Rates are in bytes a second.
//
// Services' reads come off the top. Repair has what they leave, but for a share that paging may claim.
// Whatever a flow moves beyond its budget is its debt, and its callers' credit falls as that grows. So they
// settle on equal shares within a few messages, with nothing kept for each. Safe for any thread; only `spend`
// and `tick` take a lock.
class CreditPool {
 public:
  explicit CreditPool(double link_rate);

  void set_link_rate(double rate) { link_rate_ = rate; }
  [[nodiscard]] double link_rate() const { return link_rate_; }
  // Records bulk bytes, and returns the caller's share.
  double spend(const CallerId& caller, Flow flow, size_t bytes, Instant now);
  // A batch run's miss is paging too. Now and then one pays for all since the last, so few take the lock.
  // It holds no bulk back: misses are never held themselves, so they could do that for ever.
  void spend_on_batch_miss(const CallerId& caller, size_t bytes, Instant now);
  void spend_urgent(size_t bytes) { urgent_bytes_.fetch_add(bytes, std::memory_order_relaxed); }
  [[nodiscard]] double share(Flow flow) const { return accounts_[static_cast<size_t>(flow)].share; }
  // While several callers move bulk, their bursts can coincide. No more bulk is to move before this, so that
  // they wait in the donor's socket, and not on the link in front of demand reads.
  [[nodiscard]] Instant busy_until() const { return busy_until_.load(std::memory_order_relaxed); }
  // For how long services' reads and repair have filled the link, in all.
  [[nodiscard]] double seconds_before_paging() const { return seconds_before_paging_; }
  void tick(Instant now);

 private:
  struct Account {
    double rate = 0;  // Lately.
    double budget = 0;
    double debt = 0;  // In bytes.
    CallerId last_caller{};
    Instant shared_at{};  // When one caller last followed another.
    std::atomic<double> share = 0;
  };

  void charge(const CallerId& caller, Flow flow, size_t bytes, Instant now);
  void advance(Flow flow, size_t bytes, Instant now);
  [[nodiscard]] bool is_shared(Instant now) const;

  std::atomic<double> link_rate_;
  std::atomic<uint64_t> urgent_bytes_ = 0;
  std::atomic<uint64_t> unspent_batch_bytes_ = 0;
  std::atomic<Instant> busy_until_{};
  std::atomic<double> seconds_before_paging_ = 0;
  std::mutex mutex_;
  std::array<Account, 2> accounts_;
  double urgent_rate_ = 0;
  Instant updated_{};
};

}  // namespace farfence::donor
