#include "bench/quotas/trace.h"

#include <fmt/core.h>

#include <ostream>

namespace farfence::bench {

Trace::Trace(Testbed& testbed, Duration duration, Duration epoch)
    : epoch_(epoch), readings_{testbed.progress()} {
  for (Duration done{}; done < duration; done += epoch) {
    testbed.run_for(epoch);
    readings_.push_back(testbed.progress());
  }
}

double Trace::miss_ratio(size_t program) const {
  const Progress& first = readings_.front().at(program);
  const Progress& last = readings_.back().at(program);
  if (last.touches == first.touches) return 0;
  return static_cast<double>(last.fetched - first.fetched) /
         static_cast<double>(last.touches - first.touches);
}

double Trace::frames_moved() const {
  double change = 0;
  for (size_t epoch = 1; epoch < readings_.size(); ++epoch) {
    for (size_t i = 0; i < readings_[epoch].size(); ++i) {
      change += std::abs(static_cast<double>(readings_[epoch][i].quota) -
                         static_cast<double>(readings_[epoch - 1][i].quota));
    }
  }
  return change / 2 / static_cast<double>(readings_.size() - 1);
}

unsigned Trace::most_reversals(uint64_t dead_band) const {
  unsigned most = 0;
  for (size_t i = 0; i < readings_.front().size(); ++i) {
    unsigned reversals = 0;
    int direction = 0;
    auto extreme = static_cast<int64_t>(readings_.front()[i].quota);
    for (const std::vector<Progress>& reading : readings_) {
      const int64_t change = static_cast<int64_t>(reading[i].quota) - extreme;
      if (change * direction <= 0 && std::abs(change) <= static_cast<int64_t>(dead_band)) continue;
      if (change * direction < 0) ++reversals;
      direction = change > 0 ? 1 : -1;
      extreme += change;
    }
    most = std::max(most, reversals);
  }
  return most;
}

Trace Trace::after(Duration skipped) const {
  Trace rest = *this;
  rest.readings_.erase(rest.readings_.begin(), rest.readings_.begin() + skipped / epoch_);
  return rest;
}

void Trace::write_quotas(std::ostream& out, const std::vector<Program>& programs) const {
  out << "seconds";
  for (const Program& program : programs) out << ',' << program.name;
  for (size_t epoch = 0; epoch < readings_.size(); ++epoch) {
    out << fmt::format("\n{:.2f}", to_seconds(epoch * epoch_));
    for (const Progress& progress : readings_[epoch]) {
      out << fmt::format(",{:.2f}", static_cast<double>(progress.quota * kPageBytes) / (1 << 20));
    }
  }
  out << '\n';
}

}  // namespace farfence::bench
