#pragma once

#include <array>
#include <vector>

#include "host/cache/page_policy.h"

namespace farfence::host {

// A reader that moves through the arena at a fixed stride. Positions count its steps from `origin`.
//   passed <= reader < frontier
struct Stream {
  int64_t origin = 0;
  int64_t stride = 0;
  int64_t passed = 0;    // The reader is done with everything before this.
  int64_t reader = 0;    // Where it last faulted.
  int64_t frontier = 1;  // The first position that has not been asked for.
  int64_t marker = 0;    // Left unfetched, so that its fault shows the reader's progress.
  int64_t window = 0;    // How far the frontier may run ahead of the reader.
  bool writes = false;
  Instant last_fault;

  [[nodiscard]] int64_t page_at(int64_t position) const { return origin + position * stride; }
  // The page's position, if that is from `passed` up to but not including `end`.
  [[nodiscard]] std::optional<int64_t> position_of(Page page, int64_t end) const;
};

// Finds the streams among one partition's faults, and reads ahead of them.
class Streams {
 public:
  // The stream that this fault continues or completes the evidence for, if any. Valid until the next call.
  Stream* follow(Page page, Absence absence, Instant now);
  // Asks for the stream's next pages if they are due. All streams' windows together stay within `budget`.
  void extend(Stream& stream, uint64_t budget, ReadAhead& ahead) const;
  void note_write(Page page);

  [[nodiscard]] bool expects(Page page) const;
  [[nodiscard]] uint64_t total_window() const;
  [[nodiscard]] uint64_t widest_window() const;

 private:
  static constexpr size_t kHistory = 64;

  [[nodiscard]] int64_t stride_ending_at(Page page) const;

  std::vector<Stream> streams_;
  std::array<Page, kHistory> history_{};  // The last faults that belonged to no stream, plus one.
  size_t faults_ = 0;
};

}  // namespace farfence::host
