#pragma once

#include "client/memory/arena.h"

namespace farfence::client {

// Evicted pages leave their page tables behind, and fork copies even empty ones, while no thread can fault.
// So for as long as this lives, the kernel passes over long ranges in which no page was resident. Make it
// under the fork's hold: a page that comes later is then clean, and the child fetches it for itself.
class ColdRanges {
 public:
  ColdRanges(const Arena& arena, channel::Channel& channel);
  ColdRanges(const ColdRanges&) = delete;
  // In the child too.
  ~ColdRanges();

 private:
  void add(PageRange pages);
  void restore(PageRange pages) const;

  const Arena& arena_;
  decltype(channel::Channel::left_out_of_fork) ranges_{};
  size_t count_ = 0;
};

}  // namespace farfence::client
