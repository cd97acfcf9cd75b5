#include "host/cache/policy/first_touches.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "host/cache/policy/streams.h"

namespace farfence::host {
namespace {

constexpr uint32_t kMostRefilled = 512;  // Beyond that, a stream takes over.

// Small blocks need a greater share, since a few touches fall together by chance.
struct Density {
  uint32_t block_pages;
  uint32_t touches;
};
constexpr auto kDensities = std::to_array<Density>({{1024, 64}, {256, 16}, {64, 8}, {kFilledBlock, 4}});

PageRange block_of(Page page, uint32_t pages) { return {page - (page % pages), pages}; }

}  // namespace

void FirstTouches::note_discard(Page page) {
  if ((word_of(page) & bit_of(page)) != 0) word_of(page) &= ~bit_of(page);
  if (discarded_[newest_].end() != page) {
    newest_ = (newest_ + 1) % discarded_.size();
    discarded_[newest_] = {page, 0};
  }
  ++discarded_[newest_].count;
}

std::optional<PageRange> FirstTouches::take_discarded_around(Page page) {
  for (size_t age = 0; age < discarded_.size(); ++age) {
    PageRange& entry = discarded_[(newest_ + discarded_.size() - age) % discarded_.size()];
    if (!entry.contains(page)) continue;
    const PageRange range = std::exchange(entry, {});
    if (range.count <= kMostRefilled) return range;
  }
  return std::nullopt;
}

PageRange FirstTouches::block_around(Page page) const {
  for (const auto [pages, touches] : kDensities) {
    if (touches_in(block_of(page, pages)) >= touches) return block_of(page, pages);
  }
  const bool has_neighbour = (page > 0 && queues_.is_resident(page - 1)) ||
                             (page + 1 < kArenaPages && queues_.is_resident(page + 1));
  return block_of(page, has_neighbour ? kFilledBlock : 1);
}

// A page that was discarded while it was away still has its bit, so only resident ones count.
uint32_t FirstTouches::touches_in(PageRange block) const {
  uint32_t count = 1;  // The present one.
  for (Page first = block.first - (block.first % 64); first < block.end(); first += 64) {
    for (uint64_t bits = word_of(first); bits != 0; bits &= bits - 1) {
      const Page page = first + std::countr_zero(bits);
      count += block.contains(page) && queues_.is_resident(page) ? 1 : 0;
    }
  }
  return count;
}

}  // namespace farfence::host
