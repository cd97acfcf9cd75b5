// The instructions that looks have met, as operations. Nothing tells it when the program changes its code, so
// its user clears it now and then. Outdated code can only give wrong hints.
#pragma once

#include "client/look_ahead/machine.h"

namespace farfence::client::look {

// All zeros is a valid, empty one. So it takes memory only as it fills.
class Code {
 public:
  // Where the operations for this address start, or zero if there can be none. Translating takes long, and so
  // ends the machine's budget.
  uint32_t find(uintptr_t address, Machine& machine);
  Op* at(uint32_t link) { return link != 0 ? &ops_[link] : nullptr; }
  // For a jump. Returns null, and leaves it, unless it is the last operation and its target is new.
  Op* translate_in_place_of(Op& last, Machine& machine);

  [[nodiscard]] bool is_full() const;
  void clear();

 private:
  static constexpr uint32_t kMostOps = 1 << 17;
  static constexpr uint32_t kEntryBits = 16;

  struct Entry {
    uintptr_t address;
    uint32_t link;
  };

  Entry& entry_for(uintptr_t address);

  uint32_t last_op_;
  uint32_t entry_count_;
  std::array<Entry, 1 << kEntryBits> entries_;
  std::array<Op, kMostOps> ops_;
};

}  // namespace farfence::client::look
