#include "bench/workloads/join.h"

#include <fmt/format.h>

namespace farfence::bench {
namespace {

constexpr uint64_t kOrderBytes = 24;
constexpr uint64_t kModulus = (uint64_t{1} << 31) - 1;

// DuckDB and SQLite both take this. Keys are spread out, or DuckDB would use an array in place of a hash
// table.
constexpr const char* kTables = R"(.output /dev/null
PRAGMA threads = 4;
CREATE TABLE customers AS WITH n(id) AS (SELECT * FROM generate_series(0, {customers} - 1))
  SELECT id * 1000003 AS customer, id * {multiplier} % 1009 AS weight FROM n;
CREATE TABLE orders AS WITH n(id) AS (SELECT * FROM generate_series(0, {orders} - 1)),
  drawn AS (SELECT id, id * {multiplier} % {modulus} AS dice FROM n)
  SELECT id, ((((dice * dice) >> 31) * {customers}) >> 31) * 1000003 AS customer, dice % 1000 AS amount FROM drawn;
.output
SELECT 'ready';
)";

}  // namespace

Join::Join(const WorkloadOptions& options)
    : slice_orders_(options.bytes / kOrderBytes / kSlices),
      customers_(slice_orders_),
      multiplier_((1 << 28) + Dice(options.seed).below(1 << 28)),
      engine_({options.engine, "-batch", "-bail", "-list", "-noheader"}) {
  for (uint64_t slice = 0; slice < kSlices; ++slice) sums_[slice] = sum_of(slice);
  engine_.connection().carry_out(
      {fmt::format(kTables, fmt::arg("customers", customers_), fmt::arg("orders", kSlices * slice_orders_),
                   fmt::arg("multiplier", multiplier_), fmt::arg("modulus", kModulus)),
       "ready\n"});
}

uint64_t Join::sum_of(uint64_t slice) const {
  uint64_t sum = 0;
  for (uint64_t id = slice * slice_orders_; id < (slice + 1) * slice_orders_; ++id) {
    const uint64_t dice = id * multiplier_ % kModulus;
    const uint64_t customer = (((dice * dice) >> 31) * customers_) >> 31;
    sum += dice % 1000 * (customer * multiplier_ % 1009);
  }
  return sum;
}

bool Join::joins_right(uint64_t slice) const {
  return engine_.connection().attempt(
      {fmt::format("SELECT sum(amount * weight) FROM orders JOIN customers USING (customer) "
                   "WHERE id >= {} AND id < {};\n",
                   slice * slice_orders_, (slice + 1) * slice_orders_),
       fmt::format("{}\n", sums_[slice])});
}

void Join::query(Worker& worker) {
  const uint64_t slice = worker.accesses() % kSlices;
  worker.access(Intent::read, &sums_[slice], [&] { return joins_right(slice); });
}

void Join::reread(Worker& worker) const {
  for (uint64_t slice = 0; slice < kSlices; ++slice) worker.expect(joins_right(slice), &sums_[slice]);
}

}  // namespace farfence::bench
