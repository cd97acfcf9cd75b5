#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>

namespace farfence::host {

// Gives each number once, even if somebody writes a backup over the record meanwhile. Safe for any thread.
class RecordedCount {
 public:
  explicit RecordedCount(std::atomic<uint64_t>& recorded) : recorded_(recorded), given_(recorded.load()) {}

  [[nodiscard]] uint64_t last() const { return std::max<uint64_t>(given_, recorded_); }
  // The first of so many in a row.
  uint64_t next(uint64_t count = 1) {
    raise(given_, recorded_);
    const uint64_t number = given_.fetch_add(count) + 1;
    raise(recorded_, given_);
    return number;
  }
  void mend_record() {
    raise(given_, recorded_);  // See skip_numbers_in_doubt.
    raise(recorded_, given_);
  }

 private:
  static void raise(std::atomic<uint64_t>& count, uint64_t least) {
    for (uint64_t seen = count; seen < least && !count.compare_exchange_weak(seen, least);) {
    }
  }

  std::atomic<uint64_t>& recorded_;
  std::atomic<uint64_t> given_;  // By this daemon or an earlier one.
};

}  // namespace farfence::host
