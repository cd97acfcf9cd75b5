#pragma once

#include <array>
#include <atomic>

#include "wire/address.h"

namespace farfence::host {

// An address in a file that outlives its one writer. It is wider than a word, so the next one is written
// beside the last and then switched to: a kill at any instruction leaves one or the other, whole.
class RecordedAddress {
 public:
  [[nodiscard]] Address load() const { return slots_[current_ % 2]; }

  void store(Address address) {
    const uint64_t next = (current_ + 1) % 2;
    slots_[next] = address;
    current_ = next;
  }

 private:
  std::array<Address, 2> slots_;
  std::atomic<uint64_t> current_;
};

}  // namespace farfence::host
