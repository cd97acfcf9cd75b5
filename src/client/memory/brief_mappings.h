// A program that keeps mapping a little memory, using it and unmapping it would make a trip to the daemon for
// each. So such mappings are cut from a range of free addresses that the daemon has filled beforehand.
//
// Those pages have their frames and their room like any others, and the evictor may drop them at any time.
// They are fresh each time, since a pipe or a device may still be reading the ones that were unmapped.
#pragma once

#include <bitset>

#include "client/memory/arena.h"

namespace farfence::client {

// Used under the host link's mutex.
class BriefMappings {
 public:
  explicit BriefMappings(Arena& arena) : arena_(arena) {}

  // Maps so many pages, readable and writable, if the last mapping of that size was brief.
  std::optional<PageRange> map(uint64_t count) {
    if (count > kMostPages || !was_brief_[count]) return std::nullopt;
    if (present_.count < count && !advance(count)) return std::nullopt;
    const PageRange pages{static_cast<Page>(present_.end() - count), static_cast<uint32_t>(count)};
    present_.count -= count;
    return arena_.map_filled(pages) ? std::optional(pages) : std::nullopt;
  }

  void note_mapping(PageRange pages) {
    if (pages.count > kMostPages) return;
    newest_ = (newest_ + 1) % recent_.size();
    was_brief_[std::exchange(recent_[newest_], pages).count] = false;
  }

  // Comes before the pages are unmapped.
  void note_unmapping(PageRange pages) {
    for (size_t age = 0; pages.count <= kMostPages && age < recent_.size(); ++age) {
      PageRange& mapping = recent_[(newest_ + recent_.size() - age) % recent_.size()];
      if (mapping.first != pages.first || mapping.count != pages.count) continue;
      mapping = {};
      was_brief_[pages.count] = ++brief_ones_ > kHabit && count_used(pages) * kLeastShareUsed >= pages.count;
      return;
    }
  }

 private:
  static constexpr uint32_t kMostPages = 256;  // In one mapping. Longer ones are filled as they are used.
  static constexpr uint32_t kRangePages = 512;
  static constexpr uint32_t kShareOfQuota = 32;  // For each range.
  static constexpr uint32_t kLeastShareUsed = 4;
  static constexpr uint64_t kHabit = 16;

  // The next range is filled while the present one is used.
  bool advance(uint32_t count) {
    const auto range_pages =
        static_cast<uint32_t>(std::min<uint64_t>(kRangePages, arena_.quota() / kShareOfQuota));
    if (is_refused_ || range_pages < count) return false;
    if (present_.count != 0) arena_.stop_filling_free(present_);
    present_ = std::exchange(next_, {});
    next_ = arena_.fill_free(range_pages);
    is_refused_ = next_.count == 0;
    return present_.count >= count;
  }

  [[nodiscard]] uint32_t count_used(PageRange pages) const {
    uint32_t used = 0;
    for (PageRange run = arena_.next_used(pages); run.count != 0;
         run = arena_.next_used({run.end(), pages.end() - run.end()}))
      used += run.count;
    return used;
  }

  Arena& arena_;
  std::array<PageRange, 64> recent_{};  // Still mapped. One that outlasts so many others is not brief.
  size_t newest_ = 0;
  uint64_t brief_ones_ = 0;
  std::bitset<kMostPages + 1> was_brief_;  // By size.
  PageRange present_;                      // What is left of it.
  PageRange next_;
  bool is_refused_ = false;
};

}  // namespace farfence::client
