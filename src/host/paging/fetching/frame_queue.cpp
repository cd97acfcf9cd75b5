#include "host/paging/fetching/frame_queue.h"

namespace farfence::host {
namespace {

constexpr Duration kPatience =
    3ms;  // Then they are served under the lock, which can ask for more or overdraw.
// With fewer, a thread's page might leave before it has its next one. That takes RightOfWay, under the lock.
constexpr uint64_t kLeastQuota = 2048;
constexpr uint64_t kFramesForEachFault = 8;
// Others may take this many while a worker is on its way to the gate.
constexpr uint64_t kMargin = 32;
constexpr uint64_t kMostAtOnce = 2 * wire::kMaxPagesPerMessage;  // Their replies all come to one worker.

}  // namespace

uint32_t FrameQueue::exchange(FaultList& faults, bool yield, Instant now) {
  if (empty() && !should_form(faults.size(), yield)) return 0;
  const std::lock_guard lock(mutex_);
  const size_t most = most_faults();
  const auto joins = [&](const Fault& fault) {
    if (fault.hinted || faults_.size() >= most || context_.table.state(fault.page) != PageState::absent)
      return false;
    faults_.push_back(fault);
    return true;
  };
  faults.erase(std::ranges::remove_if(faults, joins).begin(), faults.end());

  const auto frames =
      static_cast<uint32_t>(yield ? 0 : std::min({free_frames(), kMostAtOnce, faults_.size()}));
  const bool gives_up = most == 0 || (frames == 0 && now >= due());
  const auto end = gives_up ? faults_.end() : faults_.begin() + frames;
  faults.insert(faults.begin(), faults_.begin(), end);
  faults_.erase(faults_.begin(), end);
  counted_on_ += frames;
  if (faults_.empty()) {
    due_ = kNever;
  } else if (frames != 0 || due() == kNever) {
    due_ = now + kPatience;
  }
  return frames;
}

// A few threads are better off under the lock, where they get the last frames too.
bool FrameQueue::should_form(size_t faults, bool yield) const {
  return context_.table.count(PageState::loading) + faults > RightOfWay::kPagesEach &&
         (yield || free_frames() < faults + kMargin) && most_faults() != 0 && frames_are_coming();
}

size_t FrameQueue::most_faults() const {
  const uint64_t quota = context_.frames.target();
  const bool steady = context_.table.held() <= quota && !context_.short_of_replicas && !context_.scanning;
  return steady && quota >= kLeastQuota ? quota / kFramesForEachFault : 0;
}

uint64_t FrameQueue::free_frames() const {
  const uint64_t most = context_.most_held_by_plain_faults();
  return most - std::min(most, context_.table.held() + counted_on_);
}

bool FrameQueue::frames_are_coming() const {
  return std::ranges::any_of(std::array{PageState::dropping, PageState::moving, PageState::outbox},
                             [&](PageState state) { return context_.table.count(state) != 0; });
}

}  // namespace farfence::host
