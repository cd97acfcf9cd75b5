#include "host/cache/policy/streams.h"

#include <algorithm>
#include <bitset>
#include <cstdlib>
#include <span>
#include <utility>

namespace farfence::host {
namespace {

constexpr size_t kMostStreams = 32;
constexpr int32_t kLongestStride = 1024;
constexpr int32_t kRaggedStride = 4;  // Uneven steps up to this long are read as one unbroken stream.
constexpr int64_t kFirstWindow = 4;
constexpr int64_t kWidestWindow = 4096;     // Topped up at half: 8 MiB is 670 µs of a 100 Gbit/s link.
constexpr int64_t kLeastMarkedWindow = 64;  // Below this, a marker costs more than the overlap gains.
constexpr int64_t kClearRoad = 256;
constexpr Duration kStoppedAfter = 32ms;
constexpr Duration kStreamLifetime = 1s;

bool in_arena(int64_t page) { return page >= 0 && page < kArenaPages; }

// A marker costs a miss, so a window should last a hundred times as long as one. More only wastes frames.
int64_t next_window(const Stream& stream) {
  const Duration lasted = stream.last_fault - stream.last_extended;
  if (stream.window < kLeastMarkedWindow || lasted < 4ms)
    return std::clamp(2 * stream.window, kFirstWindow, kWidestWindow);
  return lasted > 16ms ? std::max(stream.window / 2, kLeastMarkedWindow) : stream.window;
}

// Positions [first, end) as ranges, nearest first.
void append_ranges(const Stream& stream, int64_t first, int64_t end, std::vector<PageRange>& ranges) {
  constexpr int64_t kBackwardRun = 64;  // A range is read upwards, so a backward reader gets short ones.
  const int64_t run = stream.stride == 1 ? kWidestWindow : stream.stride == -1 ? kBackwardRun : 1;
  for (int64_t position = first; position < end; position += run) {
    const int64_t count = std::min(run, end - position);
    const int64_t lowest = std::min(stream.page_at(position), stream.page_at(position + count - 1));
    ranges.push_back({static_cast<Page>(lowest), static_cast<uint32_t>(count)});
  }
}

// A set of distances back from one page.
class Distances {
 public:
  static constexpr int32_t kReach = 3 * kLongestStride;

  void add(int32_t distance) { bits_[kReach + distance] = true; }
  [[nodiscard]] bool has(int32_t distance) const { return bits_[kReach + distance]; }

  // Whether they hold a chain of three short steps, all in `direction`.
  [[nodiscard]] bool have_ragged_run(int32_t direction) const {
    int32_t reached = 0;
    int steps = 0;
    for (int32_t distance = 1; distance <= reached + kRaggedStride && steps < 3; ++distance) {
      if (!has(distance * direction)) continue;
      reached = distance;
      ++steps;
    }
    return steps == 3;
  }

 private:
  std::bitset<2 * kReach + 1> bits_;
};

}  // namespace

std::optional<int64_t> Stream::position_of(Page page, int64_t first, int64_t end) const {
  const int64_t distance = (page - origin) * (stride > 0 ? 1 : -1);
  const int64_t step = std::abs(stride);
  if (distance < first * step || distance >= end * step || distance % step != 0) return std::nullopt;
  return distance / step;
}

// A reader stops somewhere between its last fault and the page that would have been its next.
template <typename Predicate>
void Streams::end_if(Predicate has_ended) {
  std::erase_if(streams_, [&](const Stream& stream) {
    if (!has_ended(stream)) return false;
    double unread = 0;
    for (int64_t position = (stream.reader + stream.marker + 1) / 2; position < stream.frontier; ++position)
      unread += queues_.place_of(static_cast<Page>(stream.page_at(position))) == Place::unread ? 1 : 0;
    if (!stream.fresh) tally_.count_wasted(unread);
    return true;
  });
}

void Streams::expire(Instant now) {
  end_if([&](const Stream& stream) { return now - stream.last_fault > kStreamLifetime; });
}

Stream* Streams::follow(Page page, Absence absence, Instant now) {
  expire(now);
  // A stream found by chance must end before chance extends it.
  end_if([&](const Stream& stream) {
    return unmatched_ - stream.unmatched_before > kHistory + 8 * stream.window;
  });
  const auto stream =
      std::ranges::find_if(streams_, [&](Stream& each) { return advance(each, page, absence); });
  Stream* const followed = stream == streams_.end() ? nullptr : note_fault(*stream, now);
  // A reader that has stopped leaves the budget to those that have not. Whoever passes there next may not
  // write.
  for (Stream& other : streams_) {
    if (now - other.last_fault <= kStoppedAfter) continue;
    other.window = std::min(other.window, kLeastMarkedWindow);
    other.batches_to_write = 0;
  }
  return followed;
}

Stream* Streams::detect(Page page, Absence absence, bool descent_only, Instant now) {
  // Faults at random over a small region soon line up. Unlike a reader, they also land ahead of the line.
  end_if([&](const Stream& young) {
    return young.window < kLeastMarkedWindow && young.position_of(page, young.frontier + kClearRoad);
  });
  const int64_t fill = absence == Absence::fresh ? direction_of_fill(page) : 0;
  const int64_t stride = fill != 0 ? fill : stride_ending_at(page);
  remember(static_cast<int32_t>(page));
  if (stride == 0 || (descent_only && stride != -1)) return nullptr;
  return start({.origin = page, .stride = stride, .window = fill != 0 ? kFilledBlock : 0}, now);
}

Stream* Streams::take_over(Page page, uint32_t length, Instant now) {
  constexpr int64_t kBehind = kLeastMarkedWindow;  // So that it is a scan at once.
  return start({.origin = page - kBehind,
                .stride = 1,
                .passed = kBehind,
                .reader = kBehind,
                .marker = kBehind,
                .frontier = kBehind + 1,
                .window = std::min(int64_t{2} * length, kWidestWindow / 4)},
               now);
}

void Streams::note_run(bool scan, Instant now) {
  remember(kNowhere);
  if (scan) end_if([&](const Stream& stream) { return now - stream.last_fault > kStoppedAfter; });
}

void Streams::remember(int32_t page) {
  const size_t place = unmatched_++ % kHistory;
  older_[place] = std::exchange(history_[place], page);
}

Stream* Streams::start(const Stream& stream, Instant now) {
  if (streams_.size() == kMostStreams) {
    const Stream* const stalest = &*std::ranges::min_element(streams_, {}, &Stream::last_fault);
    end_if([&](const Stream& each) { return &each == stalest; });
  }
  return note_fault(streams_.emplace_back(stream), now);
}

Stream* Streams::note_fault(Stream& stream, Instant now) {
  stream.last_fault = now;
  stream.unmatched_before = unmatched_;
  return &stream;
}

void Streams::extend(Stream& stream, uint64_t budget, ReadAhead& ahead) const {
  if (stream.reader < stream.marker) return;
  if (stream.reader == stream.marker && stream.frontier > stream.reader + 1)
    ahead.batch_end = static_cast<Page>(stream.page_at(stream.frontier - 1));
  const auto share = static_cast<int64_t>(budget / streams_.size());
  const int64_t unclaimed = static_cast<int64_t>(budget) - static_cast<int64_t>(total_window());
  const int64_t room = std::max({share, stream.window + unclaimed, int64_t{1}});
  // The widest windows gain little, so they are not worth a quota's last hot pages.
  const int64_t widest = std::max(kWidestWindow / 2, static_cast<int64_t>(budget) * 3 / 4);
  stream.window = std::min({next_window(stream), room, widest});
  stream.last_extended = stream.last_fault;

  int64_t end = std::max(stream.frontier, stream.reader + 1 + stream.window);
  while (!in_arena(stream.page_at(end - 1))) --end;
  const int64_t halfway = std::clamp(stream.reader + 1 + stream.window / 2, stream.frontier, end);
  stream.marker = stream.window >= kLeastMarkedWindow ? first_absent(stream, halfway, end) : end;
  append_ranges(stream, stream.frontier, stream.marker, ahead.ranges);
  append_ranges(stream, stream.marker + 1, end, ahead.ranges);
  stream.frontier = end;
  ahead.for_write = stream.batches_to_write > 0;
  if (ahead.for_write) --stream.batches_to_write;
}

void Streams::note_write(Page page) {
  for (Stream& stream : streams_) {
    if (stream.position_of(page, stream.frontier)) stream.note_write();
  }
}

const Stream* Streams::expecting(Page page) const {
  const auto found = std::ranges::find_if(
      streams_, [&](const Stream& stream) { return stream.position_of(page, stream.frontier).has_value(); });
  return found == streams_.end() ? nullptr : &*found;
}

bool Streams::just_scanned(Page page) const {
  return std::ranges::any_of(streams_, [&](const Stream& stream) {
    return stream.is_scan() &&
           stream.position_of(page, std::max<int64_t>(stream.passed - kWidestWindow, 0), stream.passed);
  });
}

// Streams advance at different speeds, so this errs on the high side.
uint64_t Streams::most_unread() const {
  uint64_t total = 0;
  for (const Stream& stream : streams_) total += stream.frontier - stream.passed + stream.window;
  return total;
}

uint64_t Streams::total_window() const {
  uint64_t total = 0;
  for (const Stream& stream : streams_) total += stream.window;
  return total;
}

uint64_t Streams::widest_window() const {
  return streams_.empty() ? 0 : std::ranges::max_element(streams_, {}, &Stream::window)->window;
}

// Moves the reader to the page, if the page belongs to the stream.
bool Streams::advance(Stream& stream, Page page, Absence absence) const {
  const auto position = stream.position_of(page, stream.frontier + stream.window + kRaggedStride);
  if (!position || (*position < stream.reader && absence != Absence::arriving)) return false;
  // A reader passes the frontier unseen only over pages that were resident anyway.
  if (*position >= stream.frontier &&
      *position - first_absent(stream, stream.frontier, *position) >= kRaggedStride) {
    return false;
  }
  const bool was_skipped =
      absence != Absence::arriving && *position > stream.reader && *position != stream.marker;
  stream.reader = std::max(stream.reader, *position);
  if (was_skipped || stream.frontier <= stream.reader) {
    stream.marker = stream.reader;
    stream.frontier = stream.reader + 1;
  }
  return true;
}

int64_t Streams::first_absent(const Stream& stream, int64_t from, int64_t end) const {
  while (from < end && queues_.is_resident(static_cast<Page>(stream.page_at(from)))) ++from;
  return from;
}

// Filling ahead hides most of a sequential writer's faults. It shows by stepping off the edge of a block.
int64_t Streams::direction_of_fill(Page page) const {
  if (page % kFilledBlock == 0 && page > 0 && queues_.is_resident(page - 1)) return 1;
  return (page + 1) % kFilledBlock == 0 && page + 1 < kArenaPages && queues_.is_resident(page + 1) ? -1 : 0;
}

// The shortest stride that leads through earlier faults to this one, or zero. Three faults make a case for
// neighbouring pages. Other strides need four, because so many of them could arise by chance.
int64_t Streams::stride_ending_at(Page page) const {
  const auto here = static_cast<int32_t>(page);
  // Most random faults are far from all others, and this first pass has no branch to mispredict.
  std::array<int32_t, kHistory> near;  // NOLINT(cppcoreguidelines-pro-type-member-init): `count` are set.
  size_t count = 0;
  for (const int32_t earlier : history_) {
    near[count] = here - earlier;
    count += std::abs(here - earlier) <= Distances::kReach ? 1 : 0;
  }
  if (count < 2) return 0;
  Distances distances;
  for (const int32_t distance : std::span(near).first(count)) distances.add(distance);
  int32_t best = 0;
  for (const int32_t stride : std::span(near).first(count)) {
    if (stride == 0 || std::abs(stride) > (best == 0 ? kLongestStride : std::abs(best))) continue;
    if (!distances.has(2 * stride)) continue;
    if (std::abs(stride) == 1 || distances.has(3 * stride) ||
        std::ranges::count(older_, here - 3 * stride) != 0)
      best = stride;
  }
  if (best != 0) return best;
  return distances.have_ragged_run(1) ? 1 : distances.have_ragged_run(-1) ? -1 : 0;
}

}  // namespace farfence::host
