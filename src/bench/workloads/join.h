// A nightly job in a real SQL engine, which is this process's child. It holds orders and customers in memory,
// and each query joins a slice of the orders with the customers. A few customers have many orders.
#pragma once

#include "bench/harness/dialogue.h"
#include "bench/workloads/options.h"
#include "bench/workloads/workload.h"

namespace farfence::bench {

class Join final : public Workload {
 public:
  static constexpr uint64_t kSlices = 16;

  explicit Join(const WorkloadOptions& options);

  // One join, which counts as one access.
  void query(Worker& worker) override;
  void reread(Worker& worker) const override;

 private:
  [[nodiscard]] uint64_t sum_of(uint64_t slice) const;
  [[nodiscard]] bool joins_right(uint64_t slice) const;

  uint64_t slice_orders_;
  uint64_t customers_;
  uint64_t multiplier_;
  std::array<uint64_t, kSlices> sums_{};
  Dialogue engine_;
};

}  // namespace farfence::bench
