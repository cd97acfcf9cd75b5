#include "host/cache/policy/streams.h"

#include <algorithm>
#include <cstdlib>

namespace farfence::host {
namespace {

constexpr size_t kMostStreams = 32;
constexpr int64_t kLongestStride = 1024;
constexpr int64_t kRaggedStride = 4;  // Uneven steps up to this long are read as one unbroken stream.
constexpr int64_t kFirstWindow = 4;
constexpr int64_t kWidestWindow = 2048;     // Topped up at half: 4 MiB is 330 µs of a 100 Gbit/s link.
constexpr int64_t kLeastMarkedWindow = 64;  // Below this, a marker costs more than the overlap gains.
constexpr Duration kStreamLifetime = 1s;

bool in_arena(int64_t page) { return page >= 0 && page < kArenaPages; }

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

}  // namespace

std::optional<int64_t> Stream::position_of(Page page, int64_t end) const {
  const int64_t distance = (page - origin) * (stride > 0 ? 1 : -1);
  const int64_t step = std::abs(stride);
  if (distance < passed * step || distance >= end * step || distance % step != 0) return std::nullopt;
  return distance / step;
}

Stream* Streams::follow(Page page, Absence absence, Instant now) {
  std::erase_if(streams_, [&](const Stream& stream) { return now - stream.last_fault > kStreamLifetime; });
  for (Stream& stream : streams_) {
    // Pages that were resident anyway let the reader run past the frontier unseen.
    const auto position = stream.position_of(page, stream.frontier + stream.window);
    if (!position) continue;
    const bool was_skipped =
        absence != Absence::arriving && *position > stream.reader && *position != stream.marker;
    stream.reader = std::max(stream.reader, *position);
    if (was_skipped || stream.frontier <= stream.reader) {
      stream.marker = stream.reader;
      stream.frontier = stream.reader + 1;
    }
    stream.last_fault = now;
    return &stream;
  }
  if (absence == Absence::arriving) return nullptr;

  const int64_t stride = stride_ending_at(page);
  history_[faults_++ % kHistory] = page + 1;
  if (stride == 0) return nullptr;
  if (streams_.size() == kMostStreams)
    streams_.erase(std::ranges::min_element(streams_, {}, &Stream::last_fault));
  return &streams_.emplace_back(Stream{.origin = page, .stride = stride, .last_fault = now});
}

void Streams::extend(Stream& stream, uint64_t budget, ReadAhead& ahead) const {
  if (stream.reader < stream.marker) return;
  const auto share = static_cast<int64_t>(budget / streams_.size());
  const int64_t room =
      std::max(share, static_cast<int64_t>(budget) - static_cast<int64_t>(total_window()) + stream.window);
  stream.window =
      std::min({std::max(2 * stream.window, kFirstWindow), kWidestWindow, std::max<int64_t>(room, 1)});

  int64_t end = stream.reader + 1 + stream.window;
  while (!in_arena(stream.page_at(end - 1))) --end;
  if (end <= stream.frontier) return;
  const int64_t halfway = std::max(stream.frontier, stream.reader + 1 + stream.window / 2);
  stream.marker = stream.window >= kLeastMarkedWindow ? std::min(halfway, end) : end;
  append_ranges(stream, stream.frontier, stream.marker, ahead.ranges);
  append_ranges(stream, stream.marker + 1, end, ahead.ranges);
  stream.frontier = end;
  ahead.for_write = stream.writes;
}

void Streams::note_write(Page page) {
  for (Stream& stream : streams_) {
    if (stream.position_of(page, stream.frontier)) stream.writes = true;
  }
}

bool Streams::expects(Page page) const {
  return std::ranges::any_of(
      streams_, [&](const Stream& stream) { return stream.position_of(page, stream.frontier).has_value(); });
}

uint64_t Streams::total_window() const {
  uint64_t total = 0;
  for (const Stream& stream : streams_) total += stream.window;
  return total;
}

uint64_t Streams::widest_window() const {
  return streams_.empty() ? 0 : std::ranges::max_element(streams_, {}, &Stream::window)->window;
}

// The shortest stride that leads through two earlier faults to this one, or zero.
int64_t Streams::stride_ending_at(Page page) const {
  std::array<int64_t, kHistory> steps;
  auto end = steps.begin();
  for (const Page earlier : history_) {
    const int64_t step = int64_t{page} + 1 - earlier;
    if (earlier != 0 && step != 0 && std::abs(step) <= 2 * kLongestStride) *end++ = step;
  }
  std::sort(steps.begin(), end, [](int64_t a, int64_t b) { return std::abs(a) < std::abs(b); });
  for (auto last = steps.begin(); last != end; ++last) {
    if (std::find(last, end, 2 * *last) != end) return *last;
    const int64_t direction = *last > 0 ? 1 : -1;
    const auto is_ragged = [&](int64_t step) {
      return step * direction > 0 && step * direction <= kRaggedStride;
    };
    if (is_ragged(*last) && std::any_of(last, end, [&](int64_t both) { return is_ragged(both - *last); })) {
      return direction;
    }
  }
  return 0;
}

}  // namespace farfence::host
