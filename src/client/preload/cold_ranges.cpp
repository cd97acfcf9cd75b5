#include "client/preload/cold_ranges.h"

namespace farfence::client {

ColdRanges::ColdRanges(const Arena& arena, channel::Channel& channel) : arena_(arena) {
  constexpr uint32_t kStepPages = 8 * kExtentPages;
  // Free pages may bear guard marks, which the child needs.
  arena.regions().for_each({0, kArenaPages}, [&](const Region& region) {
    if (!region.usage.backed || channel.holds.fork_yields) return;
    const auto is_cold = [&](Page first) {
      return first + kStepPages <= region.pages.end() && channel.resident.all(false, {first, kStepPages});
    };
    for (Page first = region.pages.first; first < region.pages.end();) {
      Page end = first;
      while (is_cold(end)) end += kStepPages;
      add({first, end - first});
      first = end + kStepPages;
    }
  });
  channel.left_out_of_fork = ranges_;
}

ColdRanges::~ColdRanges() {
  for (const PageRange pages : std::span(ranges_).first(count_)) restore(pages);
}

void ColdRanges::add(PageRange pages) {
  if (pages.count == 0 || count_ == ranges_.size()) return;
  // At the limit on mappings it may have done a part.
  if (arena_.on_pages(SYS_madvise, pages, MADV_WIPEONFORK) < 0) return restore(pages);
  ranges_[count_++] = pages;
}

void ColdRanges::restore(PageRange pages) const {
  if (const long result = arena_.on_pages(SYS_madvise, pages, MADV_KEEPONFORK); result < 0)
    stop_program({"cannot let children inherit far memory: ", cause_of(result)});
}

}  // namespace farfence::client
