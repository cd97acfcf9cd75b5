#include "host/cache/policy/alignment.h"

#include <algorithm>
#include <numeric>

namespace farfence::host {

// The last four starts propose a grid, and the coarsest that most starts fit is kept.
void Alignment::note_start(Page page) {
  int64_t period = 0;
  for (size_t back = 1; back <= 3; ++back)
    period = std::gcd(period, int64_t{page} - starts_[(noted_ - back) % kStarts]);
  starts_[noted_++ % kStarts] = page;
  if (!fits(grid_)) grid_ = {};
  if (period <= grid_.period || noted_ < kStarts) return;
  const Grid proposed{static_cast<uint32_t>(period), static_cast<uint32_t>(page % period)};
  if (fits(proposed)) grid_ = proposed;
}

std::optional<Page> Alignment::end_of_block(Page page, uint32_t length) const {
  if (grid_.period < std::max(length * 3 / 4, 2U)) return std::nullopt;
  const uint32_t shared = length == grid_.period + 1 ? 1 : 0;  // Blocks that begin within a page.
  return page + shared + grid_.period - (page + grid_.period - grid_.offset) % grid_.period;
}

bool Alignment::fits(Grid grid) const {
  const auto on_line = [&](Page start) { return start % grid.period == grid.offset; };
  return 4 * std::ranges::count_if(starts_, on_line) >= 3 * std::ssize(starts_);
}

}  // namespace farfence::host
