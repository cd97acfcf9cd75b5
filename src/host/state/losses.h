// What a host has lost since it booted. A program usually dies of its loss, and takes its own count with it.
#pragma once

#include <algorithm>
#include <array>
#include <mutex>

#include "base/text.h"
#include "base/time.h"

namespace farfence::host {

// Kept with the state, so that it outlasts the daemon. All zeros is valid.
struct LossRecord {
  struct Entry {
    Name run;
    uint64_t pages = 0;
    Instant latest;
  };

  uint64_t pages = 0;
  std::array<Entry, 20> entries;  // For the runs that last lost any.
};

// Safe for any thread.
class Losses {
 public:
  explicit Losses(LossRecord& record) : record_(record) {}

  void note_page(const Name& run, Instant now) {
    const std::lock_guard lock(mutex_);
    auto* entry = std::ranges::find(record_.entries, run, &LossRecord::Entry::run);
    if (entry == record_.entries.end()) {
      entry = std::ranges::min_element(record_.entries, {}, &LossRecord::Entry::latest);
      *entry = {.run = run};
    }
    entry->latest = now;
    ++entry->pages;
    ++record_.pages;
  }

  [[nodiscard]] LossRecord read() const {
    const std::lock_guard lock(mutex_);
    return record_;
  }

 private:
  mutable std::mutex mutex_;
  LossRecord& record_;
};

}  // namespace farfence::host
