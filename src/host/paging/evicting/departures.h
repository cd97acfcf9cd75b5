#pragma once

#include <deque>

#include "host/paging/context.h"

namespace farfence::host {

// The pages that have lately left a process with a reservation.
//
// Eviction keeps a reservation's count of pages mapped, but may have counted some that then go another way:
// the source of an mremap, or those of a flush that a dead daemon did not map again. These take their place.
class Departures {
 public:
  explicit Departures(const Context& context) : context_(context) {}

  void note(Page page) {
    if (context_.frames.reserved() == 0) return;
    pages_.push_front(page);
    if (pages_.size() > channel::kOutboxSlots) pages_.pop_back();
  }

  [[nodiscard]] bool are_wanted() const {
    return !pages_.empty() && coming_or_mapped() < context_.frames.reserved();
  }

  // As many as make the reservation whole, of those that can be fetched now.
  ReadAhead take(uint64_t most) {
    const uint64_t wanted =
        std::min(most, minus_or_zero(eviction_floor(context_.frames.reserved()), coming_or_mapped()));
    ReadAhead ahead{.stored_only = true};
    std::erase_if(pages_, [&](Page page) {
      const PageState state = context_.table.state(page);
      if (ahead.ranges.size() == wanted || state == PageState::outbox ||
          context_.channel.holds.stop(page, /*write=*/false))
        return false;
      if (state == PageState::absent) ahead.ranges.push_back({page, 1});
      return true;
    });
    return ahead;
  }

 private:
  [[nodiscard]] uint64_t coming_or_mapped() const {
    const PageTable& table = context_.table;
    return table.count(PageState::loading) + table.count(PageState::installing) + table.mapped();
  }

  const Context& context_;
  std::deque<Page> pages_;  // The latest first.
};

}  // namespace farfence::host
