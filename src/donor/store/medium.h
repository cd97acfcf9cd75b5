#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

namespace farfence::donor {

// A tmpfs, a cgroup or a machine. Donors that share one give it the same name.
struct MemoryPool {
  std::string name;
  uint64_t free_bytes = 0;
};

// The sparse bytes that a store lives in. They outlast the donor's process. Safe for any thread.
class Medium {
 public:
  virtual ~Medium() = default;

  // Aligned to a page, as is every range passed below.
  [[nodiscard]] virtual std::span<std::byte> bytes() const = 0;
  // Takes all the memory that a range can need, so that no other program can. It keeps its content.
  [[nodiscard]] virtual bool set_aside(std::span<std::byte> range) = 0;
  [[nodiscard]] virtual bool has_memory(std::span<std::byte> range) const = 0;
  // Makes a range ready to be written. It keeps its content. Unless it was set aside, there may be no room.
  [[nodiscard]] virtual bool back(std::span<std::byte> range) = 0;
  // Gives up a range's memory. It then reads as zeros.
  virtual void release(std::span<std::byte> range) = 0;
  // Between the steps of a long copy, which may be on a core that a spinning reader has lent it. False if the
  // core was kept for long, as a busy program would.
  virtual bool offer_core() { return false; }
  // The most that it could hold just now, were nothing else to use memory.
  virtual uint64_t limit() { return UINT64_MAX; }
  // All that its further memory would have to come from. None if it takes none for a grant.
  virtual std::vector<MemoryPool> pools() { return {}; }

  // What it could take now, beside all that any program has.
  uint64_t free_bytes() {
    uint64_t least = UINT64_MAX;
    for (const MemoryPool& pool : pools()) least = std::min(least, pool.free_bytes);
    return least;
  }
};

}  // namespace farfence::donor
