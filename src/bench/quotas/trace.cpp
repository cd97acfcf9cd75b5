#include "bench/quotas/trace.h"

#include <fmt/core.h>

#include <algorithm>
#include <ostream>

namespace farfence::bench {
namespace {

double misses_per_touch(const Progress& from, const Progress& to) {
  if (to.touches == from.touches) return 0;
  return static_cast<double>(to.fetched - from.fetched) / static_cast<double>(to.touches - from.touches);
}

}  // namespace

Trace::Trace(Testbed& testbed, Duration duration, Duration epoch)
    : epoch_(epoch), readings_{testbed.progress()} {
  for (Duration done{}; done < duration; done += epoch) {
    testbed.run_for(epoch);
    readings_.push_back(testbed.progress());
  }
}

double Trace::miss_ratio(size_t program) const { return misses_per_touch(first(program), last(program)); }

double Trace::miss_ratio(size_t program, uint64_t from_touch, uint64_t to_touch) const {
  const auto nearest = [&](uint64_t touch) {
    return std::ranges::min_element(readings_, {}, [&](const std::vector<Progress>& reading) {
      return std::abs(static_cast<int64_t>(reading.at(program).touches - touch));
    });
  };
  const auto from = std::min(nearest(from_touch), readings_.end() - 2);
  return misses_per_touch(from->at(program), std::max(nearest(to_touch), from + 1)->at(program));
}

double Trace::slowdown(size_t index, const Program& program) const {
  const auto touches = static_cast<double>(last(index).touches - first(index).touches);
  return 1 +
         to_seconds(last(index).waited - first(index).waited) / (touches * program.threads / program.rate);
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
  for (size_t i = 0; i < programs(); ++i) {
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

Trace Trace::between(Duration from, Duration to) const {
  Trace part = *this;
  part.readings_.assign(readings_.begin() + from / epoch_, readings_.begin() + to / epoch_ + 1);
  return part;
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
