#pragma once

#include <algorithm>
#include <atomic>
#include <map>
#include <mutex>
#include <vector>

#include "base/time.h"
#include "wire/transport.h"

namespace farfence::donor {

enum class Flow : uint8_t { paging, repair };

inline uint32_t to_kib(double bytes) { return static_cast<uint32_t>(std::clamp(bytes / 1024, 1.0, 4e9)); }

// The largest rate that, given to everyone who wants more, still fits `budget`. If all demands fit,
// it is the largest of them plus what is left over.
double fair_level(std::vector<double> demands, double budget);

// Shares one direction of a link among the callers that move bulk pages over it. Rates are in bytes a second.
//
// Demand reads come off the top. Of the rest, repair may always have kRepairFloor, and more if paging leaves
// it. Within each flow the shares are max-min fair. Safe for any thread; only `spend` and `tick` take a lock.
class CreditPool {
 public:
  static constexpr double kUsable = 0.9;       // Of the link. The rest keeps its queue short.
  static constexpr double kRepairFloor = 0.3;  // Of the link.
  static constexpr double kRepairCap = 0.5;    // Of the link: repair is never worth a queue.
  static constexpr Duration kPeriod = 10ms;

  explicit CreditPool(double link_rate);

  // Records bulk bytes, and returns the caller's share.
  double spend(const CallerId& caller, Flow flow, size_t bytes, Instant now);
  void spend_urgent(size_t bytes) { urgent_bytes_.fetch_add(bytes, std::memory_order_relaxed); }
  [[nodiscard]] double share(Flow flow) const { return classes_[static_cast<size_t>(flow)].level; }
  void tick(Instant now);

 private:
  struct Usage {
    uint64_t bytes = 0;  // In this period.
    double rate = 0;     // Follows a rise at once and a fall slowly, so a short pause keeps its share.
    double share = 0;
    bool is_new = true;
  };

  struct Class {
    std::map<CallerId, Usage> callers;
    double budget = 0;
    std::atomic<double> level = 0;
  };

  void end_period_if_due(Instant now);
  [[nodiscard]] std::vector<double> measure_demands(Class& of, Duration elapsed) const;
  static void share_out(Class& among, std::vector<double> demands, double budget);

  const double link_rate_;
  std::atomic<uint64_t> urgent_bytes_ = 0;
  std::mutex mutex_;
  std::array<Class, 2> classes_;
  Instant period_start_{};
};

}  // namespace farfence::donor
