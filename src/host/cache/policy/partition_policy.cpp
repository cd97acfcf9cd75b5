#include "host/cache/policy/partition_policy.h"

#include <algorithm>
#include <utility>

namespace farfence::host {
namespace {

using Finding = RunReader::Finding;

constexpr int64_t kReaderReach = 8;  // Pages behind its last fault that a reader may still be using.
// A batch is half a window, but more while the window grows. Past this, a batch can wait for the difference.
constexpr uint64_t kGrowingWindow = 1024;
constexpr uint32_t kFetchedTogether = 16;
constexpr uint64_t kReservationForSlabs = 16 * Stream::kLongestSlab;
constexpr Duration kScarcityMemory = 1s;
constexpr Duration kLongestTrialStart = 10s;  // A page that is taken later begins another trial.

}  // namespace

void PartitionPolicy::on_absent(Page page, Absence absence, bool write, Instant now, ReadAhead& ahead) {
  now_ = now;
  if (absence == Absence::fresh) {
    first_touches_.note_touch(page);
    if (const std::optional<PageRange> discarded = first_touches_.take_discarded_around(page)) {
      ahead = {.ranges = {*discarded}, .for_write = write};
      return;
    }
  }
  if (blocks_.has_fetched_around(page)) {
    follow_blocks(page, absence, ahead);
    return limit_unread();
  }
  Stream* stream = runs_.awaits(page, now) ? nullptr : streams_.follow(page, absence, now);
  const uint64_t budget = read_ahead_budget();
  RunReader::Outcome run;
  if (stream == nullptr && absence == Absence::remote) run = runs_.on_miss(page, write, now, budget, ahead);
  // Runs only go upwards, so a reader that comes down must be left for the streams to find.
  const bool may_descend =
      run.finding == Finding::object && page + 1 < kArenaPages && queues_.is_resident(page + 1);
  if (run.finding == Finding::stream) {
    stream = streams_.take_over(page, run.stream_length, now);
  } else if (run.finding != Finding::nothing && !may_descend) {
    streams_.note_run(run.finding == Finding::scan, now);
  } else if (stream == nullptr && absence != Absence::arriving) {
    stream = streams_.detect(page, absence, may_descend, now);
  }
  gauge_.count_streamed(run.pages_scanned, false);
  if (stream != nullptr) {
    if (write) stream->note_write();
    drop_behind(*stream, absence);
    streams_.extend(*stream, budget, ahead);
    runs_.note_streamed(page, ahead, now);
    uint64_t need = replacement_.resident() + headroom();
    for (const PageRange& range : ahead.ranges) need += range.count;
    gauge_.note_need(need);
  } else if (absence == Absence::fresh && now >= frames_scarce_until_) {
    ahead.ranges.push_back(first_touches_.block_around(page));
    ahead.for_write = write;
  } else if (absence == Absence::remote && ahead.ranges.empty() && now >= frames_scarce_until_ &&
             account_.has_headroom_to_fill()) {
    // A snapshot reads everything, in no order.
    ahead.ranges.push_back({page - page % kFetchedTogether, kFetchedTogether});
    ahead.stored_only = true;
  }
  if (write && stream == nullptr && run.finding != Finding::scan && account_.is_service())
    follow_blocks(page, absence, ahead);
  limit_unread();

  if (absence != Absence::remote || run.finding == Finding::scan || (stream != nullptr && stream->is_scan()))
    return;
  count_in_trial(page, ahead);
  if (queues_.place_of(page) != Place::probed) gauge_.count_miss();
  if (queues_.set_watched(page, false)) gauge_.on_return(page, now);
}

// The gauge hears only of the frames that this takes. As misses, garbage would bend the curve, and as a scan
// it would hide that the process is a service.
void PartitionPolicy::follow_blocks(Page page, Absence absence, ReadAhead& ahead) {
  if (const uint64_t pages = blocks_.on_absent(page, absence, account_.target(), ahead); pages != 0)
    gauge_.note_need(replacement_.resident() + pages);
}

void PartitionPolicy::limit_unread() {
  const uint64_t most = std::min(streams_.most_unread() + runs_.most_unread(now_) + blocks_.most_unread(),
                                 account_.target() * 2 / 3);
  replacement_.limit_unread(most);
  tally_.leave_unjudged(most);
}

// The trial has its answer, that the process is no scan, and need cost it nothing more.
void PartitionPolicy::count_in_trial(Page page, ReadAhead& ahead) {
  if (trial_.erase(page) == 0 || ++trial_misses_ < Gauge::kMissesPerTrial) return;
  for (const Page out : std::exchange(trial_, {})) ahead.ranges.push_back({out, 1});
}

// A third each for the windows, for pages on their way out, and for the next windows' free frames. But a
// reservation stays mapped, so wider windows than the rest would take the frames that misses need.
uint64_t PartitionPolicy::read_ahead_budget() const {
  const uint64_t target = account_.target();
  return std::min(target / 3, target - std::min({target, account_.reserved(), replacement_.resident()}));
}

uint64_t PartitionPolicy::headroom() const {
  const uint64_t next_batch =
      std::max(std::min(streams_.widest_window(), kGrowingWindow), streams_.total_window() / 2);
  return std::min(std::max(next_batch, runs_.headroom(now_)), account_.target() / 3);
}

void PartitionPolicy::on_first_write(Page page) {
  streams_.note_write(page);
  runs_.note_write(page);
}

void PartitionPolicy::admit(Page page, Arrival arrival) {
  // A page that is wanted back before its write-back has finished never counts as absent.
  if (arrival == Arrival::demanded && queues_.set_watched(page, false)) gauge_.on_return(page, now_);
  stop_watching(page);
  trial_.erase(page);
  if (arrival == Arrival::ahead) tally_.count_fetched();
  blocks_.note_arrival(page);
  if (!fence_) {
    queues_.move(page, Place::main);
  } else if (replacement_.is_expected(page)) {
    replacement_.admit_expected(page);
  } else if (const Stream* stream = streams_.expecting(page)) {
    replacement_.admit_unread(page, stream->is_scan());
    if (stream->is_slab()) replacement_.keep_after_stream(page);
  } else if (arrival != Arrival::demanded && streams_.just_scanned(page)) {
    replacement_.admit_spent(page);  // A page is mapped before it is admitted, so its reader can be first.
  } else if (arrival == Arrival::demanded && runs_.is_scanning(now_) && replacement_.was_spent(page)) {
    // It has a use besides the scan's, as a block's header does. It would never return as a ghost, because
    // the scan would fetch it first.
    queues_.move(page, Place::main);
  } else {
    replacement_.admit(page, arrival == Arrival::demanded);
  }
  publish_sizes();
}

std::optional<Page> PartitionPolicy::choose_victim() {
  frames_scarce_until_ = now_ + kScarcityMemory;
  const auto victim = replacement_.choose_victim();
  if (!victim) return std::nullopt;
  blocks_.note_eviction();
  if ((!victim->spent || gauge_.values_spent_pages()) &&
      dice_.below(replacement_.resident()) < Gauge::kVictimsWatchedPerPass) {
    queues_.set_watched(victim->page, true);
    gauge_.watch_victim(victim->page);
  }
  publish_sizes();
  return victim->page;
}

std::optional<Page> PartitionPolicy::choose_probe(Instant now) {
  now_ = now;
  streams_.expire(now);  // Or a process that misses no more would keep frames free for them for ever.
  while (gauge_.take_trial_page()) {
    const auto page = replacement_.choose_oldest_spent();
    if (!page) continue;
    if (now - std::exchange(last_trial_page_, now) > kLongestTrialStart) trial_.clear();
    trial_.insert(*page);
    trial_misses_ = 0;
    return page;
  }
  if (!gauge_.take_probe()) return std::nullopt;
  const auto page = replacement_.choose_at_random(gauge_.values_spent_pages());
  if (page) {
    queues_.set_watched(*page, true);
    gauge_.watch_probe(*page, now);
  }
  return page;
}

void PartitionPolicy::keep(Page page) {
  stop_watching(page);
  queues_.move(page, Place::main);
}

void PartitionPolicy::put_back(Page page) {
  stop_watching(page);
  replacement_.put_back(page);
  publish_sizes();
}

void PartitionPolicy::forget(Page page) {
  gauge_.count_freed();
  first_touches_.note_discard(page);
  queues_.move(page, Place::away);
  publish_sizes();
}

void PartitionPolicy::drop_behind(Stream& stream, Absence absence) {
  if (absence != Absence::arriving) stream.fresh = absence == Absence::fresh;
  stream.has_room_for_slabs = account_.reserved() >= kReservationForSlabs;
  for (int64_t position = stream.passed; stream.is_slab() && position < stream.frontier; ++position)
    replacement_.keep_after_stream(static_cast<Page>(stream.page_at(position)));
  if (!stream.is_scan()) return;
  uint64_t pages = 0;
  for (; stream.passed < stream.reader - kReaderReach; ++stream.passed) {
    if (replacement_.mark_spent(static_cast<Page>(stream.page_at(stream.passed)))) ++pages;
  }
  gauge_.count_streamed(pages, stream.fresh);
}

void PartitionPolicy::stop_watching(Page page) {
  if (queues_.set_watched(page, false)) gauge_.stop_watching(page, now_);
}

void PartitionPolicy::publish_sizes() {
  gauge_.set_sizes(queues_.size(Place::probation) + queues_.size(Place::main), queues_.size(Place::spent));
}

}  // namespace farfence::host
