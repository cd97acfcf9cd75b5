// An mremap that copies pages goes at the link's pace. So between its steps it lends the host link's mutex to
// other threads' calls, if those cannot disturb it.
#pragma once

#include "client/memory/spare_mappings.h"

namespace farfence::client {

// Used under that mutex.
class LongMove {
 public:
  using Places = std::array<PageRange, 3>;  // The source, the destination, and any stop between them.

  LongMove(const Arena& arena, const Places& places) : arena_(arena) { places_ = places; }
  ~LongMove() { arena_.mutex().stop_lending(); }
  LongMove(const LongMove&) = delete;

  // A new mapping could be put where a place is still free.
  void let_others_in() const {
    const auto is_partly_free = [&](PageRange place) { return arena_.regions().any_free(place); };
    if (__rdtsc() - began_ > kLongTicks && std::ranges::none_of(places_, is_partly_free))
      arena_.mutex().lend();
  }

  // For a call that maps, unmaps, protects or advises these bytes, or as many that are free. A larger one
  // could use up the spare mappings.
  [[nodiscard]] static std::unique_lock<Mutex> lock_beside(const Arena& arena, uintptr_t address,
                                                           size_t bytes) {
    const auto overlaps = [&](PageRange place) {
      return address < arena.address_of(place.end()) && address + bytes > arena.address_of(place.first);
    };
    return arena.mutex().lock_or_borrow([&] {
      return bytes <= SpareMappings::kMostBytesBeside && std::ranges::none_of(places_, overlaps) &&
             SpareMappings::are_ample();
    });
  }

 private:
  static constexpr uint64_t kLongTicks = 20'000 * kTicksPerMicrosecond;

  static inline constinit Places places_{};
  const Arena& arena_;
  const uint64_t began_ = __rdtsc();
};

}  // namespace farfence::client
