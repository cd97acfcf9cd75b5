#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace farfence::donor {

// The sparse bytes that a store lives in. They outlast the donor's process. Safe for any thread.
class Medium {
 public:
  virtual ~Medium() = default;

  // Aligned to a page, as is every range passed below.
  [[nodiscard]] virtual std::span<std::byte> bytes() const = 0;
  // Puts memory behind a range, which keeps its content. A range is backed before it is written.
  [[nodiscard]] virtual bool back(std::span<std::byte> range) = 0;
  // Gives up a range's memory. It then reads as zeros.
  virtual void release(std::span<std::byte> range) = 0;
  // Between the steps of a long copy, which may be on a core that a spinning reader has lent it. False if the
  // core was kept for long, as a busy program would.
  virtual bool offer_core() { return false; }
  // Lays claim to room for `wanted` bytes in all, backed or not, in place of the last claim.
  // Returns how much of that can be had.
  virtual uint64_t claim(uint64_t wanted) = 0;
  // The most that any claim could get just now. One thread at a time calls this or `claim`.
  virtual uint64_t limit() { return UINT64_MAX; }
};

}  // namespace farfence::donor
