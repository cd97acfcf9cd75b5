#include "host/cache/policy/courses.h"

#include <utility>

namespace farfence::host {

std::optional<Page> Ascent::region_at(uint64_t step) const {
  return step < kArenaPages / kRegionPages ? std::optional<Page>(step * kRegionPages) : std::nullopt;
}

void LastPass::note_wanted(PageRange pages) {
  for (Page page = pages.first; page != pages.end(); ++page) wanted().set(page);
}

std::optional<uint64_t> LastPass::enter(Page region) {
  constexpr size_t kMostSteps = 2 * kArenaPages / kRegionPages;
  const uint64_t step = forgotten_ + log_.size();
  log_.push_back(region);
  if (log_.size() > kMostSteps) {
    log_.pop_front();
    ++forgotten_;
  }
  const auto [latest, is_new] = latest_.try_emplace(region, step);
  return is_new ? std::nullopt : std::optional(std::exchange(latest->second, step));
}

std::optional<Page> LastPass::region_at(uint64_t step) const {
  return step - forgotten_ < log_.size() ? std::optional(log_[step - forgotten_]) : std::nullopt;
}

}  // namespace farfence::host
