#pragma once

#include <array>
#include <optional>

#include "host/cache/policy/page_queues.h"

namespace farfence::host {

// Which new pages to fill beside one that a thread has touched. A touch costs as much as filling twenty.
// Only touches count as evidence. Pages that were filled on a guess do not, or each guess would justify a
// larger one.
class FirstTouches {
 public:
  explicit FirstTouches(const PageQueues& queues) : queues_(queues) {}

  void note_touch(Page page) { word_of(page) |= bit_of(page); }
  void note_discard(Page page);

  // A program that comes back to memory which it has just discarded is taken to use it as before. Each such
  // range is given once.
  std::optional<PageRange> take_discarded_around(Page page);
  // The widest block that has been touched densely enough, or else the page alone.
  [[nodiscard]] PageRange block_around(Page page) const;

 private:
  [[nodiscard]] uint64_t& word_of(Page page) const { return touched_.as<uint64_t>()[page / 64]; }
  static uint64_t bit_of(Page page) { return uint64_t{1} << (page % 64); }
  [[nodiscard]] uint32_t touches_in(PageRange block) const;

  const PageQueues& queues_;
  Mapping touched_ = Mapping::zeroed(kArenaPages / 8);
  std::array<PageRange, 32> discarded_{};
  size_t newest_ = 0;
};

}  // namespace farfence::host
