#pragma once

#include <absl/container/inlined_vector.h>

#include <nlohmann/json_fwd.hpp>
#include <optional>

#include "bench/measure/meter.h"

namespace farfence::bench {

// One workload's figures over one interval. journal/benchmark-details.md defines each.
struct Report {
  Duration duration{};
  uint64_t accesses = 0;
  uint64_t misses = 0;
  uint64_t queries = 0;
  uint64_t wrong_reads = 0;
  Duration access_p50{}, access_p99{}, access_p999{};
  Duration miss_p50{}, miss_p67{}, miss_p99{};
  Duration query_p99{}, longest_query{};
  Duration worst_second_p99{}, worst_second_query_p99{};
  Duration longest_read{}, longest_write{};

  [[nodiscard]] double hit_rate() const;
  [[nodiscard]] double per_second(uint64_t count) const;
  // Meaningful for a scan, each of whose accesses covers a whole page.
  [[nodiscard]] double gib_per_second() const;
};

void to_json(nlohmann::ordered_json& json, const Report& report);

// Follows some meters from now on, as if they were one. For a single meter it takes nothing from the heap,
// which may be the memory under test.
class Recording {
 public:
  using Meters = absl::InlinedVector<const Meter*, 1>;

  Recording(Meters meters, Instant now) : meters_(std::move(meters)), start_(read(now)), second_(start_) {}
  Recording(const Meter& meter, Instant now) : Recording(Meters{&meter}, now) {}

  // Call many times a second. Returns the figures of a second that has just ended.
  std::optional<Report> tick(Instant now);
  [[nodiscard]] Report report(Instant now) const;

 private:
  [[nodiscard]] Reading read(Instant now) const;

  Meters meters_;
  Reading start_;
  Reading second_;  // At the start of the current second.
  Duration worst_second_p99_{};
  Duration worst_second_query_p99_{};
};

}  // namespace farfence::bench
