// What a benchmark found, as tables for people or as one JSON document.
#pragma once

#include "bench/harness/trial.h"

namespace farfence::bench {

enum class Unit : uint8_t { seconds, per_second, gib_per_second, cores, count, share, bytes };

struct Target {
  enum Bound : bool { at_most, at_least };

  Bound bound{};
  double ratio = 1;
};

constexpr Target at_most(double ratio) { return {Target::at_most, ratio}; }
constexpr Target at_least(double ratio) { return {Target::at_least, ratio}; }

// One number, beside the reference that it is judged by.
struct Figure {
  std::string row;  // Selects it on the command line.
  std::string measure;
  Unit unit{};
  double value = 0;
  std::string reference_name;  // Empty if it has none.
  double reference = 0;
  std::optional<Target> target;  // For value / reference.
  std::optional<double> cores;

  void compare(std::string name, double with, Target goal) {
    reference_name = std::move(name);
    reference = with;
    target = goal;
  }
  [[nodiscard]] double ratio() const { return value / reference; }
  [[nodiscard]] bool met() const {
    return target->bound == Target::at_most ? ratio() <= target->ratio : ratio() >= target->ratio;
  }
};

struct Results {
  uint64_t seed = 0;
  std::vector<Trial> trials;
  std::vector<Figure> figures;
  std::string summary;  // A few short lines to end with, for comparing runs.
};

nlohmann::ordered_json results_as_json(const Results& results);
// A column for each trial.
std::string trials_table(const std::vector<Trial>& trials);
// A line for each figure.
std::string figures_table(const std::vector<Figure>& figures);
// A short line for each row.
std::string figures_summary(const std::vector<Figure>& figures);

inline int64_t micros(Duration time) { return std::chrono::round<std::chrono::microseconds>(time).count(); }

}  // namespace farfence::bench
