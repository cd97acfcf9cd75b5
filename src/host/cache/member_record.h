#pragma once

#include <atomic>
#include <cstdint>

namespace farfence::host {

// What the cache tells the next daemon of one process. It is a part of that process's record.
struct MemberRecord {
  std::atomic<bool> owns_reservation;
  std::atomic<uint64_t> inherited_debt;  // A parent's pages, for which the cache has set no frame aside.
  std::atomic<uint64_t> locked;          // The pages that it has been allowed to lock.
};

}  // namespace farfence::host
