#pragma once

#include <atomic>

namespace farfence {

// For an entry of a sparse table that is about to be read, and then written. A read of fresh memory maps the
// kernel's page of zeros, and the write that replaces that interrupts every core on which the process runs.
template <typename Entry>
void touch_for_writing(Entry& entry) {
  auto* const bytes = reinterpret_cast<unsigned char*>(&entry);
  for (unsigned char* byte : {bytes, bytes + sizeof entry - 1})
    std::atomic_ref(*byte).fetch_add(0, std::memory_order_seq_cst);
}

}  // namespace farfence
