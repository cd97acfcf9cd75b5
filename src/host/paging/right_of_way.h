// An instruction may need several pages at once. With more faulting threads than frames, its first page
// leaves while the fault on its second queues, and so on for ever. So threads that come back for a page take
// turns at having right of way: their faults go first, and their last pages stay.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <deque>
#include <vector>

#include "base/time.h"
#include "host/paging/process.h"

namespace farfence::host {

class RightOfWay {
 public:
  static constexpr size_t kTurns = 2;      // At a time.
  static constexpr size_t kPagesEach = 8;  // Enough for any one instruction.

  // For each fault that is reported. It costs nothing unless some have lately had to wait.
  void note(const Fault& fault, bool any_waiting, Instant now) {
    constexpr Duration kMemory = 1s;
    constexpr size_t kMostThreads = 1 << 20;  // Those that end are not reported.
    if (any_waiting) crowded_until_ = now + kMemory;
    if (!threads_.empty() && (now > crowded_until_ || threads_.size() > kMostThreads)) *this = {};
    if (now > crowded_until_ || fault.thread == 0) return;

    Thread& thread = threads_[fault.thread];
    if (!thread.pages.empty() && thread.pages.back() == fault.page) return;  // Woken with others, perhaps.
    const auto earlier = std::ranges::find(thread.pages, fault.page);
    const bool came_back = earlier != thread.pages.end();
    if (came_back || thread.pages.size() == kPagesEach)
      thread.pages.erase(came_back ? earlier : thread.pages.begin());
    thread.pages.push_back(fault.page);
    if (!came_back) thread.time_to_run = kShortestTimeToRun;
    if (came_back && !std::exchange(thread.in_line, true)) line_.push_back(fault.thread);
    // A new page ends the turn. If the same instruction needs it, the thread comes back, and has them all.
    for (Turn& turn : turns_) {
      if (turn.thread == fault.thread) turn.is_over |= !came_back || ++turn.faults > kFaultsInTurn;
    }
  }

  // Passes the turns on. `is_awaited` tells whether a page has been asked for, and is not yet mapped.
  template <typename Test>
  void review(Instant now, Test is_awaited) {
    for (auto turn = turns_.begin(); turn != turns_.end();) {
      Thread& thread = threads_[turn->thread];
      const bool waits = is_awaited(thread.pages.back());
      if (std::exchange(turn->waits, waits) || waits) turn->until = now + thread.time_to_run;
      thread.in_line = now < turn->until && !turn->is_over;
      if (!thread.in_line) thread.time_to_run = std::min(2 * thread.time_to_run, kLongestTimeToRun);
      turn = thread.in_line ? turn + 1 : turns_.erase(turn);
    }
    for (; turns_.size() < kTurns && !line_.empty(); line_.pop_front()) turns_.push_back({line_.front()});
  }

  [[nodiscard]] bool any() const { return !turns_.empty(); }
  [[nodiscard]] bool covers(Page page) const {
    return std::ranges::any_of(turns_, [&](const Turn& turn) {
      return std::ranges::count(threads_.at(turn.thread).pages, page) != 0;
    });
  }

 private:
  // A thread that has its pages and faults no more for this long is taken to have gone on. It gets longer
  // if it then needs the same pages again, since it may have been waiting for a CPU.
  static constexpr Duration kShortestTimeToRun = 2ms;
  static constexpr Duration kLongestTimeToRun = 64ms;
  static constexpr size_t kFaultsInTurn = 2 * kPagesEach;

  struct Thread {
    absl::InlinedVector<Page, kPagesEach> pages;  // Those of its last faults, the latest last.
    bool in_line = false;                         // Or having its turn.
    Duration time_to_run = kShortestTimeToRun;
  };
  struct Turn {
    int thread = 0;
    size_t faults = 0;
    bool is_over = false;
    bool waits = true;  // At the last review.
    Instant until{};
  };

  absl::flat_hash_map<int, Thread> threads_;
  std::deque<int> line_;
  std::vector<Turn> turns_;
  Instant crowded_until_{};
};

}  // namespace farfence::host
