#pragma once

#include <array>

#include "host/pools/member.h"

namespace farfence::host {

// The members whose hints are polled. It changes under the pool's lock, and is read without it.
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

  // The next member with new hints, going round from `position`. Only one of several callers gets it.
  PoolMember* take_next(size_t& position) {
    const size_t used = used_;
    for (size_t left = used; left != 0; --left) {
      position = position + 1 < used ? position + 1 : 0;
      PoolMember* const member = slots_[position];
      if (member == nullptr) continue;
      const uint64_t mark = member->hint_mark();
      if (member->seen_mark_ != mark && member->seen_mark_.exchange(mark) != mark) return member;
    }
    return nullptr;
  }

 private:
  static constexpr size_t kMostMembers = 256;  // Each adds some 10 ns to a poller's round.

  std::atomic<size_t> used_ = 0;
  std::array<std::atomic<PoolMember*>, kMostMembers> slots_{};
};

}  // namespace farfence::host
