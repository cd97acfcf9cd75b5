#include "host/cache/policy/partition_policy.h"

#include <algorithm>

namespace farfence::host {
namespace {

constexpr int64_t kScanPages = 256;  // A shorter stream is more likely one large object than a scan.
constexpr int64_t kReaderReach = 8;  // Pages behind its last fault that a reader may still be using.
constexpr Duration kScarcityMemory = 1s;

}  // namespace

void PartitionPolicy::on_absent(Page page, Absence absence, bool write, Instant now, ReadAhead& ahead) {
  now_ = now;
  if (Stream* stream = streams_.follow(page, absence, now)) {
    stream->writes |= write;
    drop_behind(*stream);
    // A window each for pages being read, pages on their way out, and free frames for the next.
    streams_.extend(*stream, account_.target() / 3, ahead);
  } else if (absence == Absence::fresh && now >= frames_scarce_until_) {
    ahead.ranges.push_back(block_to_fill(page));
    ahead.for_write = write;
  }
}

uint64_t PartitionPolicy::headroom() const {
  return std::min(std::max(streams_.widest_window(), streams_.total_window() / 2), account_.target() / 3);
}

void PartitionPolicy::admit(Page page, Arrival /*arrival*/) {
  if (streams_.expects(page)) {
    replacement_.admit_unread(page, 2 * streams_.total_window() + kScanPages);
  } else {
    replacement_.admit(page);
  }
}

std::optional<Page> PartitionPolicy::choose_victim() {
  frames_scarce_until_ = now_ + kScarcityMemory;
  return replacement_.choose_victim();
}

void PartitionPolicy::drop_behind(Stream& stream) {
  for (; stream.passed < stream.reader - kReaderReach; ++stream.passed) {
    replacement_.mark_read(static_cast<Page>(stream.page_at(stream.passed)), stream.reader >= kScanPages);
  }
}

// A first touch costs as much as filling 30 to 70 pages ahead. The block grows with the evidence that the
// neighbourhood is in use, so that sparse touches waste little.
PageRange PartitionPolicy::block_to_fill(Page page) const {
  PageRange block{page - page % 16, 16};
  for (const uint32_t pages : {64U, 256U, 1024U}) {
    const PageRange wider{page - page % pages, pages};
    uint32_t held = 0;
    for (Page other = wider.first; other < wider.end(); ++other) held += replacement_.holds(other) ? 1 : 0;
    if (held >= pages / 8) block = wider;
  }
  return block;
}

}  // namespace farfence::host
