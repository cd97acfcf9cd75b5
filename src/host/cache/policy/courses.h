#pragma once

#include <absl/container/flat_hash_map.h>

#include <bitset>
#include <deque>
#include <optional>

#include "base/geometry.h"
#include "base/mapping.h"

namespace farfence::host {

// A region is an aligned part of the arena, and is named by its first page.
inline constexpr uint32_t kRegionPages = 512;
constexpr Page region_of(Page page) { return page - page % kRegionPages; }

// The way that a sweep is expected to take: its regions in the order of their *steps*, and its pages in each.
class Course {
 public:
  virtual ~Course() = default;

  // The sweep has come to a region. Returns the step at which the course has it, if any.
  virtual std::optional<uint64_t> enter(Page region) = 0;
  // It is about to take this step.
  virtual void repeat(uint64_t /*step*/) {}
  // It did not, as far as one page shows.
  virtual void note_error(uint64_t /*step*/) {}
  [[nodiscard]] virtual std::optional<Page> region_at(uint64_t step) const = 0;
  [[nodiscard]] virtual bool includes(Page page) const = 0;
  // It is worth following while this many guesses come true for each that does not.
  [[nodiscard]] virtual int cost_of_error() const = 0;
  // The sweep is about to show by itself whether it wants the page.
  virtual void relearn(Page /*page*/) {}
};

// Upwards through all pages, as a scan of most of a table's columns goes. It holds from the first pass.
class Ascent final : public Course {
 public:
  std::optional<uint64_t> enter(Page region) override { return region / kRegionPages; }
  [[nodiscard]] std::optional<Page> region_at(uint64_t step) const override;
  [[nodiscard]] bool includes(Page /*page*/) const override { return true; }
  [[nodiscard]] int cost_of_error() const override { return 10; }
};

// The way that it went the last time, and the pages that it asked for.
class LastPass final : public Course {
 public:
  void note_wanted(PageRange pages);

  std::optional<uint64_t> enter(Page region) override;
  void repeat(uint64_t step) override;
  void note_error(uint64_t step) override;
  [[nodiscard]] std::optional<Page> region_at(uint64_t step) const override;
  [[nodiscard]] bool includes(Page page) const override { return wanted().test(page); }
  // Most of its errors are pages that were fetched past the ends of runs, and would be again without it.
  [[nodiscard]] int cost_of_error() const override { return 3; }
  void relearn(Page page) override { wanted().reset(page); }

 private:
  using Bits = std::bitset<kArenaPages>;

  struct Step {
    Page region = 0;
    bool dropped = false;
    uint64_t doubtful_as = 0;  // The step that repeats this one, if the region has others.
  };

  [[nodiscard]] bool has(uint64_t step) const { return step - forgotten_ < log_.size(); }
  [[nodiscard]] Bits& wanted() const { return *wanted_.as<Bits>(); }

  Mapping wanted_ = Mapping::zeroed(sizeof(Bits));
  std::deque<Step> log_;
  uint64_t forgotten_ = 0;
  absl::flat_hash_map<Page, uint64_t> latest_;  // Each region's step.
};

}  // namespace farfence::host
