// A call that copies, fetches or writes back many pages goes at the link's pace. So between its steps it
// lends the host link's mutex to other threads' calls, if those cannot disturb it.
#pragma once

#include "client/memory/spare_mappings.h"

namespace farfence::client {

// Used under that mutex. A call that has borrowed it does not lend it on.
class LongCall {
 public:
  using Places = std::array<PageRange, 3>;  // All the pages that the call works on.
  static constexpr uint32_t kStepPages = 256;

  LongCall(const Arena& arena, const Places& places) {
    if (arena.mutex().is_lent()) return;
    lender_ = &arena;
    places_ = places;
    began_ = __rdtsc();
  }
  ~LongCall() {
    if (lender_ != nullptr) std::exchange(lender_, nullptr)->mutex().stop_lending();
  }
  LongCall(const LongCall&) = delete;

  // Between two steps. It does nothing outside a long call.
  static void let_others_in() {
    const Arena* const arena = lender_;
    // A new mapping could be put there.
    const auto is_partly_free = [&](PageRange place) { return arena->regions().any_free(place); };
    if (arena == nullptr || __rdtsc() - began_ < kLongTicks || std::ranges::any_of(places_, is_partly_free))
      return;
    lender_ = nullptr;
    arena->mutex().lend();
    lender_ = arena;
  }

  // Stops at the first negative result.
  static long in_steps(PageRange pages, auto step) {
    for (Page first = pages.first;; first += kStepPages, let_others_in()) {
      const long result = step(PageRange{first, std::min(kStepPages, pages.end() - first)});
      if (result < 0 || pages.end() - first <= kStepPages) return result;
    }
  }

  // For a call that maps, unmaps, protects or advises these bytes, or as many that are free.
  [[nodiscard]] static std::unique_lock<Mutex> lock_beside(const Arena& arena, uintptr_t address,
                                                           size_t bytes) {
    return arena.mutex().lock_or_borrow(
        [&] { return is_beside(arena, address, bytes) && SpareMappings::are_ample(); });
  }

  // For one that may have to fetch every page of these bytes, and perhaps move them to the others.
  [[nodiscard]] static std::unique_lock<Mutex> lock_to_fetch(const Arena& arena, uintptr_t address,
                                                             size_t bytes, uintptr_t to = 0,
                                                             size_t to_bytes = 0) {
    return arena.mutex().lock_or_borrow([&] {
      return bytes <= kExtentBytes && is_beside(arena, address, bytes) && is_beside(arena, to, to_bytes) &&
             SpareMappings::are_ample();
    });
  }

 private:
  static constexpr uint64_t kLongTicks = 20'000 * kTicksPerMicrosecond;

  // A larger call could use up the spare mappings.
  static bool is_beside(const Arena& arena, uintptr_t address, size_t bytes) {
    return bytes <= SpareMappings::kMostBytesBeside && std::ranges::none_of(places_, [&](PageRange place) {
             return address < arena.address_of(place.end()) &&
                    address + bytes > arena.address_of(place.first);
           });
  }

  static inline constinit const Arena* lender_ = nullptr;  // While the long call itself has the mutex.
  static inline constinit Places places_{};
  static inline constinit uint64_t began_ = 0;
};

}  // namespace farfence::client
