#include "bench/measure/recording.h"

#include <nlohmann/json.hpp>

#include "base/geometry.h"

namespace farfence::bench {
namespace {

Timings between(const Reading& earlier, const Reading& later) {
  Timings timings = later.timings;
  timings -= earlier.timings;
  return timings;
}

// A second in which no access finished was one long stall, and must not pass for a good one.
Duration p99_between(const Reading& earlier, const Reading& later) {
  const Histogram accesses = between(earlier, later).accesses();
  return accesses.count() == 0 ? later.time - earlier.time : accesses.quantile(0.99);
}

Report report_between(const Reading& start, const Reading& end) {
  const Timings timings = between(start, end);
  const Histogram accesses = timings.accesses();
  return {.duration = end.time - start.time,
          .accesses = accesses.count(),
          .misses = end.misses - start.misses,
          .queries = timings.queries.count(),
          .access_p50 = accesses.quantile(0.5),
          .access_p99 = accesses.quantile(0.99),
          .access_p999 = accesses.quantile(0.999),
          .miss_p50 = timings.misses.quantile(0.5),
          .miss_p67 = timings.misses.quantile(0.67),
          .miss_p99 = timings.misses.quantile(0.99),
          .query_p99 = timings.queries.quantile(0.99),
          .longest_query = timings.queries.longest(),
          .longest_read = timings.reads.longest(),
          .longest_write = timings.writes.longest()};
}

double microseconds(Duration duration) { return std::chrono::duration<double, std::micro>(duration).count(); }

}  // namespace

double Report::hit_rate() const {
  if (accesses == 0) return 0;
  return 1 - (static_cast<double>(std::min(misses, accesses)) / static_cast<double>(accesses));
}

double Report::per_second(uint64_t count) const { return static_cast<double>(count) / to_seconds(duration); }

double Report::gib_per_second() const { return per_second(accesses * kPageBytes) / (1 << 30); }

void to_json(nlohmann::ordered_json& json, const Report& report) {
  json = {{"seconds", to_seconds(report.duration)},
          {"accesses", report.accesses},
          {"misses", report.misses},
          {"queries", report.queries},
          {"wrong_reads", report.wrong_reads},
          {"hit_rate", report.hit_rate()},
          {"misses_per_second", report.per_second(report.misses)},
          {"gib_per_second", report.gib_per_second()},
          {"access_p50_us", microseconds(report.access_p50)},
          {"access_p99_us", microseconds(report.access_p99)},
          {"access_p999_us", microseconds(report.access_p999)},
          {"miss_p50_us", microseconds(report.miss_p50)},
          {"miss_p67_us", microseconds(report.miss_p67)},
          {"miss_p99_us", microseconds(report.miss_p99)},
          {"query_p99_us", microseconds(report.query_p99)},
          {"worst_second_p99_us", microseconds(report.worst_second_p99)},
          {"worst_second_query_p99_us", microseconds(report.worst_second_query_p99)},
          {"longest_query_us", microseconds(report.longest_query)},
          {"longest_read_us", microseconds(report.longest_read)},
          {"longest_write_us", microseconds(report.longest_write)}};
}

Reading Recording::read(Instant now) const {
  Reading sum{.time = now};
  for (const Meter* meter : meters_) {
    const Reading one = meter->read(now);
    sum.timings += one.timings;
    sum.misses += one.misses;
    sum.wrong_reads += one.wrong_reads;
  }
  return sum;
}

std::optional<Report> Recording::tick(Instant now) {
  if (now - second_.time < 1s) return std::nullopt;
  const Reading reading = read(now);
  worst_second_p99_ = std::max(worst_second_p99_, p99_between(second_, reading));
  const Report second = report_between(second_, reading);
  worst_second_query_p99_ = std::max(worst_second_query_p99_, second.query_p99);
  second_ = reading;
  return second;
}

Report Recording::report(Instant now) const {
  const Reading end = read(now);
  // What is left of the last second counts if it is most of one, or all that there is.
  const bool count_rest = now - second_.time >= 500ms || second_.time == start_.time;
  Report report = report_between(start_, end);
  report.wrong_reads = end.wrong_reads;
  report.worst_second_p99 = std::max(worst_second_p99_, count_rest ? p99_between(second_, end) : 0ns);
  report.worst_second_query_p99 =
      std::max(worst_second_query_p99_, count_rest ? between(second_, end).queries.quantile(0.99) : 0ns);
  return report;
}

}  // namespace farfence::bench
