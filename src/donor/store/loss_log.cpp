#include "donor/store/loss_log.h"

#include <algorithm>

namespace farfence::donor {

LossLog::LossLog(uint64_t first_generation) {
  for (Counter& counter : counters_) counter.generation = counter.since = first_generation;
}

wire::Losses LossLog::losses(const CallerId& owner) const {
  const std::lock_guard lock(mutex_);
  const Counter& counter = counters_[index_of(owner)];
  wire::Losses losses{.since = counter.since};
  size_t used = 0;
  for (const Loss& loss : counter.latest) {
    if (loss.owner != owner) continue;
    if (loss.ticket == kEveryTicket) {
      losses.since = loss.generation;
    } else {
      losses.named.at(used++) = {loss.ticket, loss.generation};
    }
  }
  return losses;
}

void LossLog::note_copy(const CallerId& owner, uint64_t ticket) {
  const std::lock_guard lock(mutex_);
  Counter& counter = counters_[index_of(owner)];
  std::erase_if(counter.latest,
                [&](const Loss& loss) { return loss.owner == owner && loss.ticket == ticket; });
  if (counter.latest.size() == wire::Losses().named.size()) {
    counter.since = counter.latest.front().generation;
    counter.latest.erase(counter.latest.begin());
  }
  counter.latest.push_back({{ticket, ++counter.generation}, owner});
  ++count_;
}

void LossLog::note_everything() {
  const std::lock_guard lock(mutex_);
  for (Counter& counter : counters_) {
    counter.since = ++counter.generation;
    counter.latest.clear();
  }
  ++count_;
}

}  // namespace farfence::donor
