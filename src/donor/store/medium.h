#pragma once

#include <cstddef>
#include <span>

namespace farfence::donor {

// The bytes that a store lives in. They outlast the donor's process, and keep their address as they grow.
// Safe for any thread, but only one changes the length.
class Medium {
 public:
  virtual ~Medium() = default;

  // All of them have memory.
  [[nodiscard]] virtual std::span<std::byte> bytes() const = 0;
  // The length that it can never exceed.
  [[nodiscard]] virtual size_t most_bytes() const = 0;
  // By about how much it should grow in one go.
  virtual size_t next_step() = 0;
  // Adds zeros. False, and unchanged, if there was no memory for them.
  virtual bool grow_to(size_t length) = 0;
  // Nobody may be using what is cut off.
  virtual void shrink_to(size_t length) = 0;
  // Rises whenever it finds that some of its bytes were cut off or punched out. Those then read as zeros.
  [[nodiscard]] virtual uint64_t holes_found() const { return 0; }
  // Finds those that nobody has touched yet. It takes one system call.
  virtual void look_for_holes() {}
  // Of what it has mapped, the part for which the kernel gave no huge pages.
  [[nodiscard]] virtual size_t bytes_in_small_pages() const { return 0; }
  // Between the steps of a long copy, which may be on a core that a spinning reader has lent it. False if the
  // core was kept for long, as a busy program would.
  virtual bool offer_core() { return false; }
};

}  // namespace farfence::donor
