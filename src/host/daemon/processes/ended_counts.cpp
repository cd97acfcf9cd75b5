#include "host/daemon/processes/ended_counts.h"

#include <algorithm>
#include <vector>

namespace farfence::host {
namespace {

constexpr Duration kKeptFor = 10min;  // Longer than any sensible time between scrapes.
constexpr size_t kMostEndedNames = 64;

void add_counters(PartitionReport& sum, const PartitionReport& one) {
  sum.misses += one.misses;
  sum.faults += one.faults;
  sum.write_protect_faults += one.write_protect_faults;
  sum.pages_read += one.pages_read;
  sum.pages_written += one.pages_written;
  sum.read_ahead.used += one.read_ahead.used;
  sum.read_ahead.wasted += one.read_ahead.wasted;
  std::ranges::transform(sum.stalls, one.stalls, sum.stalls.begin(), std::plus());
  std::ranges::transform(sum.miss_times.counts, one.miss_times.counts, sum.miss_times.counts.begin(),
                         std::plus());
}

}  // namespace

bool EndedCounts::Entry::is_kept(Instant now) const { return !run.expired() || now - latest < kKeptFor; }

void EndedCounts::add(const std::string& name, const std::shared_ptr<Run>& run, const PartitionReport& last,
                      Instant now) {
  Entry& entry = by_name_[name];
  if (!entry.is_kept(now)) entry = {};
  add_counters(entry.counts, last);
  entry.run = run;
  entry.latest = now;

  std::vector<std::pair<Instant, std::string>> ended;
  for (const auto& [other_name, other] : by_name_) {
    if (other.run.expired()) ended.emplace_back(other.latest, other_name);
  }
  if (ended.size() > kMostEndedNames) by_name_.erase(std::ranges::min(ended).second);
}

EndedCounts::ByName EndedCounts::read(Instant now) const {
  ByName counts;
  for (const auto& [name, entry] : by_name_) {
    if (entry.is_kept(now)) counts[name] = entry.counts;
  }
  return counts;
}

}  // namespace farfence::host
