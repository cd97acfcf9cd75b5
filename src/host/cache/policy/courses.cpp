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
  log_.push_back({region});
  if (log_.size() > kMostSteps) {
    log_.pop_front();
    ++forgotten_;
  }
  const auto [latest, is_new] = latest_.try_emplace(region, step);
  return is_new ? std::nullopt : std::optional(std::exchange(latest->second, step));
}

std::optional<Page> LastPass::region_at(uint64_t step) const {
  if (!has(step) || log_[step - forgotten_].dropped) return std::nullopt;
  return log_[step - forgotten_].region;
}

void LastPass::repeat(uint64_t step) {
  Step& former = log_[step - forgotten_];
  const uint64_t next = forgotten_ + log_.size();
  if (latest_.at(former.region) != step) former.doubtful_as = next;
  enter(former.region);
}

// An error may be only the page's. But a stray visit to a region that has another step would otherwise be
// repeated for ever.
void LastPass::note_error(uint64_t step) {
  if (has(step) && log_[step - forgotten_].doubtful_as != 0)
    log_[log_[step - forgotten_].doubtful_as - forgotten_].dropped = true;
}

}  // namespace farfence::host
