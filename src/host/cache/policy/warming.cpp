#include "host/cache/policy/warming.h"

#include <utility>

namespace farfence::host {

bool Warming::choose(uint64_t round, uint64_t most, const HasStored& has_stored, ReadAhead& ahead) {
  constexpr int kMostLooks = 16384;  // The partition's lock is held.
  if (std::exchange(round_, round) != round) cursor_ = 0;
  ahead.stored_only = true;
  for (; ahead.ranges.size() < most && queues_.size(Place::ghost) != 0;) {
    const Page page = queues_.newest(Place::ghost);
    queues_.move(page, Place::away);
    ahead.ranges.push_back({page, 1});
  }
  for (int looks = 0; ahead.ranges.size() < most && looks < kMostLooks; ++looks, ++cursor_) {
    if (cursor_ == uint64_t{2} * kArenaPages) return !ahead.ranges.empty();
    const auto page = static_cast<Page>(cursor_ % kArenaPages);
    if (page % kExtentPages == 0 && !has_stored(extent_of(page))) {
      cursor_ += kExtentPages - 1;
    } else if (queues_.place_of(page) == Place::away && is_stored_(page) &&
               replacement_.was_spent(page) == (cursor_ >= kArenaPages)) {
      ahead.ranges.push_back({page, 1});
    }
  }
  return true;
}

}  // namespace farfence::host
