#pragma once

#include <deque>
#include <map>

#include "host/cache/ledger/books.h"

namespace farfence::host {

// The cache with its fence off: one first-in-first-out queue over every process's pages. It records only
// whose each page is. A process's target is its part of the queue, and it evicts its own oldest pages.
class SharedQueue {
 public:
  explicit SharedQueue(uint64_t frames) : frames_(frames) {}

  // `spare` frames stay free for the member's next admissions.
  void admit(const Member& member, uint64_t pages, uint64_t held, uint64_t spare);
  void remove(const Member& member);
  void plan_targets(std::list<RunEntry>& runs) const;

 private:
  struct Part {
    uint64_t queued = 0;
    uint64_t spare = 0;
  };
  struct Batch {
    Part* owner;
    uint64_t pages;
  };

  uint64_t frames_;
  uint64_t used_ = 0;  // Queued or spare.
  std::map<const Member*, Part> parts_;
  std::deque<Batch> batches_;
};

}  // namespace farfence::host
