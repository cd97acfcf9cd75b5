#include "host/paging/fetching/frame_finder.h"

#include <algorithm>

namespace farfence::host {
namespace {

constexpr uint64_t kOverdraftStep = 32;
// While writes cannot be made safe, this many frames stay clean or free, so that reads go on.
constexpr uint64_t kFramesLeftForReads = 48;
// Write-backs stall for less than this on a busy machine, or until a failed donor has been replaced.
constexpr Duration kLongStarvation = 500ms;
constexpr Duration kStopAfter = 2s;
// Each such wait ends with one step of overdraft, so a pass over the pinned pages takes little of it.
constexpr Duration kPatienceWithPins = 50ms;

}  // namespace

void FrameFinder::begin_pass() {
  starved_ = false;
  if (!eviction_.short_of_replicas()) overdrawn_by_reads_ = 0;
}

bool FrameFinder::end_pass(bool has_admitted, Instant now) {
  if (has_admitted || !starved_) starved_since_ = hopeless_since_ = kNever;
  if (starved_) starved_since_ = std::min(starved_since_, now);
  return starved_;
}

bool FrameFinder::writes_must_wait() const {
  if (context_.frozen() || !eviction_.short_of_replicas()) return false;
  const PageTable& table = context_.table;
  const uint64_t allowance = context_.frames.allowance();
  const uint64_t overdrawn =
      std::min(overdrawn_by_reads_, allowance - std::min(allowance, context_.frames.target()));
  return table.count(PageState::clean) + table.count(PageState::loading) + context_.free_frames() <=
         std::min(kFramesLeftForReads, allowance / 4) + overdrawn;
}

// The last free frames are for the threads that have right of way, as long as more keep coming.
bool FrameFinder::must_give_way(Page page, Instant now) {
  constexpr Duration kPatience = 20ms;
  const uint64_t free = context_.free_frames();
  const bool gives_way = context_.right_of_way.any() && free != 0 && free <= RightOfWay::kPagesEach &&
                         starved_since_ > now - kPatience && !context_.right_of_way.covers(page);
  starved_ |= gives_way;
  return gives_way;
}

bool FrameFinder::find_frame(bool write, Instant now) {
  if ((write && writes_must_wait()) || !eviction_.admits_fault(now)) return false;
  if (context_.free_frames() == 0) context_.frames.ask(kOverdraftStep);
  if (context_.free_frames() != 0) return true;
  const bool frozen = context_.frozen() || context_.channel.holds.forking;
  const bool forking = frozen || (context_.fork == ForkStage::cloning && !write);
  if (forking && context_.table.held() < context_.frames.allowance() + kForkOverdraft) return true;
  const bool starved_long = starved_since_ < now - kLongStarvation;
  // A read does not wait for write-backs that are getting no answer, or for a process that stands still: the
  // reader may be the tracer that it waits for.
  const bool unanswered = outbox_.stalled(now) || (starved_long && eviction_.awaits_process());
  // Nor does a write for long: a thread inside `read` can stop only once that has returned.
  const bool stopping = eviction_.stands_still(now);
  const bool stuck = eviction_.is_stuck(now) || (!write && unanswered) || stopping;
  const bool behind_pins = eviction_.finds_only_pins() && starved_since_ < now - kPatienceWithPins;
  const bool for_good = !eviction_.short_of_replicas() && context_.table.count(PageState::outbox) == 0 &&
                        context_.table.stuck() != 0;
  // Only what waiting does not cure may overfill the cache. Until then, a service may have the free frames.
  const bool incurable = for_good || starved_long || stopping;
  if (!frozen && (stuck || behind_pins) && (incurable || context_.run.latency_class) &&
      !(write && eviction_.short_of_replicas())) {
    const Overdraft reach = incurable ? Overdraft::beyond_cache : Overdraft::within_cache;
    if (context_.frames.overdraw(kOverdraftStep, for_good ? Overdraft::for_pins : reach)) {
      context_.forfeited = 0;
      if (eviction_.short_of_replicas()) overdrawn_by_reads_ += kOverdraftStep;
      if (context_.free_frames() != 0) return true;
    }
    if (stuck) eviction_.hasten_retry(now);
    if (for_good && eviction_.is_stuck(now)) judge_pins(now);
  }
  starved_ = true;
  return false;
}

// Only pages that cannot leave hold the frames, and the overdraft is spent. They get some more tries, in time
// during which this daemon runs. Frames that neighbours still owe it come at the link's pace, and are
// awaited.
void FrameFinder::judge_pins(Instant now) {
  if (context_.frames.allowance() < context_.frames.target()) hopeless_since_ = kNever;
  const Instant running = running_.read(now);
  hopeless_since_ = std::min(hopeless_since_, running);
  if (running - hopeless_since_ < kStopAfter) return;
  context_.kill_notice.give(
      "its pinned, locked or writable-and-executable pages exceed its quota and overdraft; if it is "
      "forbidden to call mbind or getrusage, all its dirty pages count as pinned",
      now);
}

}  // namespace farfence::host
