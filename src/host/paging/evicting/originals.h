#pragma once

#include <algorithm>
#include <atomic>
#include <bit>

#include "base/mapping.h"
#include "crypto/page_seal.h"

namespace farfence::host {

// The seals that pages had when they were fetched. A dirty page that leaves with the same seal is unchanged,
// so complete copies hold it already, as they do a clean page. Safe for any thread.
//
// But repair does not keep a dirty page's version. So whoever judges an extent's copies without some page
// forgets all its notes. A note that is forgotten, overwritten or torn only costs a write-back.
// See journal/unchanged-pages.md.
class Originals {
 public:
  // For a page that is about to be entered as mapped. Notes take up to a 256th of the `quota`.
  void note(Page page, const Seal& seal, uint64_t quota) {
    const auto places = static_cast<uint32_t>(std::bit_floor(std::clamp(quota, kFewestNotes, kMostNotes)));
    if (places > places_.load(kRelaxed)) places_.store(places, kRelaxed);
    const Words words = words_for(page, seal);
    for (size_t index = 0; index < words.size(); ++index) place_of(page)[index].store(words[index], kRelaxed);
  }

  // Whether `has` could be true, with the right seal.
  [[nodiscard]] bool may_have(Page page) const {
    return static_cast<uint32_t>(place_of(page)[1].load(kRelaxed)) == name_of(page);
  }
  [[nodiscard]] bool has(Page page, const Seal& seal) const {
    const Place& place = place_of(page);
    return Words{place[0].load(kRelaxed), place[1].load(kRelaxed)} == words_for(page, seal);
  }

  // After the pages' states have been read, so that no note of a page that was found dirty is later.
  void forget(Extent extent) { ++forgettings(extent); }

 private:
  static constexpr auto kRelaxed = std::memory_order_relaxed;
  static constexpr uint64_t kFewestNotes = 1 << 8;
  static constexpr uint64_t kMostNotes = 1 << 20;  // Most pages that leave have come lately.

  // The page's name, under the 96 bits of its seal that are its nonce too.
  using Words = std::array<uint64_t, 2>;
  using Place = std::array<std::atomic<uint64_t>, 2>;

  // It changes whenever the extent's notes are forgotten.
  [[nodiscard]] uint32_t name_of(Page page) const {
    return ~page - (forgettings(extent_of(page)) * 0x9e3779b9);
  }
  [[nodiscard]] Words words_for(Page page, const Seal& seal) const {
    const auto words = std::bit_cast<Words>(seal);
    return {words[0], words[1] << 32 | name_of(page)};
  }
  [[nodiscard]] Place& place_of(Page page) const {
    return notes_.as<Place>()[page & (places_.load(kRelaxed) - 1)];
  }
  [[nodiscard]] std::atomic<uint32_t>& forgettings(Extent extent) const {
    return forgettings_.as<std::atomic<uint32_t>>()[extent];
  }

  Mapping notes_ = Mapping::zeroed(kMostNotes * sizeof(Place));
  Mapping forgettings_ = Mapping::zeroed(kArenaExtents * sizeof(uint32_t));
  std::atomic<uint32_t> places_ = kFewestNotes;  // A power of two.
};

}  // namespace farfence::host
