// What one process leaves to the next, so that its histories go on. See history.h.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "crypto/page_seal.h"

namespace farfence::net {

// Each count is raised before a step that bears it is sent.
struct HistoryCounts {
  std::atomic<uint64_t> name;  // Zero while the entry is free.
  std::atomic<uint64_t> steps;
  std::atomic<uint64_t> answers;
};

// It lies in a file, so no field ever moves.
struct HistoryBook {
  Key key;  // The names derive from it.
  std::array<HistoryCounts, 1024> entries;

  void begin_afresh() {
    key = random_value<Key>();
    for (HistoryCounts& entry : entries) entry.name = entry.steps = entry.answers = 0;
  }
};

}  // namespace farfence::net
