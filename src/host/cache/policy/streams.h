#pragma once

#include <array>
#include <vector>

#include "host/cache/page_policy.h"
#include "host/cache/policy/page_queues.h"
#include "host/cache/policy/tally.h"

namespace farfence::host {

// Fresh pages are filled ahead in aligned blocks of a multiple of this.
inline constexpr uint32_t kFilledBlock = 16;

// A reader that moves through the arena at a fixed stride. Positions count its steps from `origin`.
//   passed <= reader < frontier
struct Stream {
  static constexpr int64_t kShortestScan = 64;
  static constexpr int64_t kLongestSlab = 512;

  int64_t origin = 0;
  int64_t stride = 0;
  int64_t passed = 0;        // The reader is done with everything before this.
  int64_t reader = 0;        // Where it last faulted.
  int64_t marker = 0;        // Left unfetched, so that a fault shows when to fetch more.
  int64_t frontier = 1;      // The first position that has not been asked for.
  int64_t window = 0;        // How far the frontier may run ahead of the reader.
  int batches_to_write = 0;  // A marker comes in clean, so a reader that rewrites keeps renewing this.
  bool fresh = false;        // Its pages are new, not fetched.
  bool has_room_for_slabs = false;
  Instant last_fault;
  Instant last_extended;
  uint64_t unmatched_before = 0;  // The partition's count of unmatched faults at `last_fault`.

  void note_write() { batches_to_write = 2; }
  // A shorter stream is more likely one large object.
  [[nodiscard]] bool is_scan() const { return reader >= kShortestScan && !is_slab(); }
  // A service's allocator may clear new memory by the slab, and uses it only afterwards.
  [[nodiscard]] bool is_slab() const {
    return fresh && has_room_for_slabs && reader >= kShortestScan && reader < kLongestSlab;
  }
  [[nodiscard]] int64_t page_at(int64_t position) const { return origin + position * stride; }
  // The page's position, if that is from `first` up to but not including `end`.
  [[nodiscard]] std::optional<int64_t> position_of(Page page, int64_t first, int64_t end) const;
  [[nodiscard]] std::optional<int64_t> position_of(Page page, int64_t end) const {
    return position_of(page, passed, end);
  }
};

// Finds the streams among one partition's faults, and reads ahead of them.
class Streams {
 public:
  Streams(const PageQueues& queues, Tally& tally) : queues_(queues), tally_(tally) {
    history_.fill(kNowhere);
    older_.fill(kNowhere);
  }

  // A stream that these three return is valid until the next call.
  // The one that this fault continues, if any.
  Stream* follow(Page page, Absence absence, Instant now);
  // For a fault that continues none: the one that it completes the evidence for, if any.
  Stream* detect(Page page, Absence absence, bool descent_only, Instant now);
  // For a reader that has come upwards to this page, over `length` others.
  Stream* take_over(Page page, uint32_t length, Instant now);
  // For a fault that continues none, and is in a run. Among a scan's runs, a stream that has stopped would
  // only catch the next reader to begin near its front.
  void note_run(bool scan, Instant now);
  // Asks for the stream's next pages if they are due. All streams' windows together stay near `budget`.
  void extend(Stream& stream, uint64_t budget, ReadAhead& ahead) const;
  void note_write(Page page);

  [[nodiscard]] const Stream* expecting(Page page) const;
  [[nodiscard]] bool just_scanned(Page page) const;
  [[nodiscard]] uint64_t most_unread() const;
  // Ends those that have long had no fault.
  void expire(Instant now);

  [[nodiscard]] uint64_t total_window() const;
  [[nodiscard]] uint64_t widest_window() const;

 private:
  static constexpr size_t kHistory = 64;
  static constexpr int32_t kNowhere = -static_cast<int32_t>(kArenaPages);

  Stream* start(const Stream& stream, Instant now);
  void remember(int32_t page);
  Stream* note_fault(Stream& stream, Instant now);
  template <typename Predicate>
  void end_if(Predicate has_ended);
  [[nodiscard]] bool advance(Stream& stream, Page page, Absence absence) const;
  [[nodiscard]] int64_t first_absent(const Stream& stream, int64_t from, int64_t end) const;
  [[nodiscard]] int64_t direction_of_fill(Page page) const;
  [[nodiscard]] int64_t stride_ending_at(Page page) const;

  const PageQueues& queues_;
  Tally& tally_;
  std::vector<Stream> streams_;
  std::array<int32_t, kHistory> history_;  // The last faults that matched no stream.
  std::array<int32_t, kHistory> older_;    // Those before them, since 32 strides in step need 96 to be found.
  uint64_t unmatched_ = 0;
};

}  // namespace farfence::host
