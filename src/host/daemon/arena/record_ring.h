#pragma once

#include <linux/perf_event.h>
#include <sys/mman.h>

#include <array>
#include <bit>
#include <cstring>

#include "base/fd.h"
#include "base/geometry.h"
#include "base/mapping.h"

namespace farfence::host {

// The ring in which the kernel writes the records of one perf event, which are all of one kind. It can be
// read at any time, even before it has an event or while it is given another.
template <typename Record, size_t kBytes>
class RecordRing {
 public:
  // The event then lasts without its descriptor. With no write access the kernel overwrites old records, and
  // never waits for a reader.
  [[nodiscard]] bool attach(const Fd& event) {
    return mmap(ring_.as<void>(), kPageBytes + kBytes, PROT_READ, MAP_SHARED | MAP_FIXED, event.get(), 0) !=
           MAP_FAILED;
  }

  // How many bytes have been written in all.
  [[nodiscard]] uint64_t head() const {
    return __atomic_load_n(&ring_.as<perf_event_mmap_page>()->data_head, __ATOMIC_ACQUIRE);
  }

  [[nodiscard]] Record ending_at(uint64_t end) const {
    std::array<uint64_t, sizeof(Record) / sizeof(uint64_t)> words{};
    uint64_t offset = end - sizeof(Record);
    for (uint64_t& word : words) {
      std::memcpy(&word, &ring_.bytes()[kPageBytes + (offset % kBytes)], sizeof word);
      offset += sizeof word;
    }
    return std::bit_cast<Record>(words);
  }

 private:
  const Mapping ring_ = Mapping::zeroed(kPageBytes + kBytes);
};

}  // namespace farfence::host
