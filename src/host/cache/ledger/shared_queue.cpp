#include "host/cache/ledger/shared_queue.h"

namespace farfence::host {

void SharedQueue::admit(const Member& member, uint64_t pages, uint64_t held, uint64_t spare) {
  Part& part = parts_[&member];
  pages = std::min(pages, minus_or_zero(held + spare, part.queued));  // Discarded pages push nobody out.
  used_ += pages + spare - part.spare;
  part = {part.queued + pages, spare};
  if (pages > 0) batches_.push_back({&part, pages});

  while (used_ > frames_ && !batches_.empty()) {
    Batch& oldest = batches_.front();
    const uint64_t leaving = std::min(oldest.pages, used_ - frames_);
    oldest.owner->queued -= leaving;
    oldest.pages -= leaving;
    used_ -= leaving;
    if (oldest.pages == 0) batches_.pop_front();
  }
}

void SharedQueue::remove(const Member& member) {
  const Part& part = parts_.at(&member);
  used_ -= part.queued + part.spare;
  std::erase_if(batches_, [&](const Batch& batch) { return batch.owner == &part; });
  parts_.erase(&member);
}

void SharedQueue::plan_targets(std::list<RunEntry>& runs) const {
  for (RunEntry& run : runs) {
    for (Member& member : run.members) {
      const Part& part = parts_.at(&member);
      member.target = std::max(kWorkingMinimum, std::min(part.queued + part.spare, run.limit()));
    }
  }
}

}  // namespace farfence::host
