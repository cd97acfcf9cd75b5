#pragma once

#include <array>
#include <optional>

#include "base/geometry.h"

namespace farfence::host {

// The grid, if any, on which a process's runs begin.
class Alignment {
 public:
  void note_start(Page page);
  // Where the run that holds this page ends, if runs of `length` fill a grid's cells.
  [[nodiscard]] std::optional<Page> end_of_block(Page page, uint32_t length) const;

 private:
  static constexpr size_t kStarts = 16;

  struct Grid {
    uint32_t period = 1;
    uint32_t offset = 0;
  };

  [[nodiscard]] bool fits(Grid grid) const;

  std::array<Page, kStarts> starts_{};
  size_t noted_ = 0;
  Grid grid_;
};

}  // namespace farfence::host
