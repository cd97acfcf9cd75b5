#pragma once

#include <array>

#include "base/bring_forward.h"
#include "host/pools/member.h"

namespace farfence::host {

// The members whose hints and timers are polled. It changes under the pool's lock, and is read without it.
//
// Every miss sets a timer, for asking the other copy. Under the lock, a worker that lost its core while it
// did so would stop all the others.
class WatchList {
 public:
  // Does nothing if the list is full.
  void add(PoolMember& member) {
    auto* const free = std::ranges::find_if(slots_, [](const PoolMember* one) { return one == nullptr; });
    if (free == slots_.end()) return;
    *free = &member;
    member.watched_ = true;
    used_ = std::max<size_t>(used_, free - slots_.begin() + 1);
  }

  template <typename Predicate>
  void remove_if(Predicate&& unwanted) {
    for (std::atomic<PoolMember*>& slot : std::span(slots_).first(used_)) {
      if (PoolMember* const member = slot; member != nullptr && unwanted(*member)) {
        member->watched_ = false;
        slot = nullptr;
      }
    }
    while (used_ != 0 && slots_[used_ - 1] == nullptr) --used_;
  }

  // False if it is not watched. One that leaves the list must get a turn, which sets its timer anew.
  static bool set_timer(PoolMember& member) {
    if (!member.watched_) return false;
    bring_forward(member.watched_timer_, member.due());
    return true;
  }

  // The next member that has new hints or is due, going round from `position`. Only one of several callers
  // gets it.
  PoolMember* take_next(size_t& position, Instant now) {
    const size_t used = used_;
    for (size_t left = used; left != 0; --left) {
      position = position + 1 < used ? position + 1 : 0;
      PoolMember* const member = slots_[position];
      if (member == nullptr) continue;
      const uint64_t mark = member->hint_mark();
      if (member->seen_mark_ != mark && member->seen_mark_.exchange(mark) != mark) return member;
      if (member->watched_timer_.load() > now || member->watched_timer_.exchange(kNever) == kNever) continue;
      const Instant due = member->due();
      if (due <= now) return member;
      bring_forward(member->watched_timer_, due);
    }
    return nullptr;
  }

 private:
  static constexpr size_t kMostMembers = 256;  // Each adds some 10 ns to a poller's round.

  std::atomic<size_t> used_ = 0;
  std::array<std::atomic<PoolMember*>, kMostMembers> slots_{};
};

}  // namespace farfence::host
