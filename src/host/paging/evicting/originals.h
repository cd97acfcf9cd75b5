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
  // A page's need of its note.
  enum class Need : uint8_t { none, if_written, dirty };

  // For a page that is about to be entered as mapped. It takes the place of the note that is least needed.
  // There are one or two places for each frame of the `quota`.
  void note(Page page, const Seal& seal, uint64_t quota, const std::invocable<Page> auto& need_of) {
    const auto rows =
        static_cast<uint32_t>(std::bit_ceil(std::clamp(quota / kPlaces, kFewestRows, kMostRows)));
    if (rows > rows_.load(kRelaxed)) rows_.store(rows, kRelaxed);
    Note* place = find(page);
    if (place == nullptr)
      place = &least_needed(row_of(page), /*first=*/static_cast<size_t>(seal.back()), need_of);
    const Words words = words_for(page, seal);
    place->head.store(words[0], kRelaxed);
    place->tail.store(words[1], kRelaxed);
  }

  // Whether `has` could be true, with the right seal.
  [[nodiscard]] bool may_have(Page page) const { return find(page) != nullptr; }
  [[nodiscard]] bool has(Page page, const Seal& seal) const {
    const Note* const note = find(page);
    return note != nullptr &&
           Words{note->head.load(kRelaxed), note->tail.load(kRelaxed)} == words_for(page, seal);
  }

  // After the pages' states have been read, so that no note of a page that was found dirty is later.
  void forget(Extent extent) { ++forgettings(extent); }

 private:
  static constexpr auto kRelaxed = std::memory_order_relaxed;
  static constexpr uint64_t kPlaces = 8;  // In a row.
  static constexpr uint64_t kFewestRows = 32;
  static constexpr uint64_t kMostRows = 1 << 17;  // 16 MiB. Most pages that leave have come lately.

  // The page's number plus one, and the 96 bits of its seal that are its nonce too.
  struct Note {
    [[nodiscard]] Page page() const { return static_cast<Page>(tail.load(kRelaxed)) - 1; }

    std::atomic<uint64_t> head;
    std::atomic<uint64_t> tail;
  };
  using Words = std::array<uint64_t, 2>;
  using Row = std::array<Note, kPlaces>;

  static Note& least_needed(Row& row, size_t first, const auto& need_of) {
    std::pair<Need, Note*> least{Need::dirty, &row[first % kPlaces]};
    for (size_t step = 0; step < kPlaces && least.first != Need::none; ++step) {
      Note& note = row[(first + step) % kPlaces];
      const Page page = note.page();
      if (const Need need = page < kArenaPages ? need_of(page) : Need::none; need < least.first)
        least = {need, &note};
    }
    return *least.second;
  }

  // They change whenever the extent's notes are forgotten.
  [[nodiscard]] Words words_for(Page page, const Seal& seal) const {
    const auto words = std::bit_cast<Words>(seal);
    return {words[0] + forgettings(extent_of(page)), words[1] << 32 | (page + 1)};
  }
  [[nodiscard]] Note* find(Page page) const {
    Row& row = row_of(page);
    Note* const found = std::ranges::find(row, page, &Note::page);
    return found == row.end() ? nullptr : found;
  }
  [[nodiscard]] Row& row_of(Page page) const { return notes_.as<Row>()[page & (rows_.load(kRelaxed) - 1)]; }
  [[nodiscard]] std::atomic<uint64_t>& forgettings(Extent extent) const {
    return forgettings_.as<std::atomic<uint64_t>>()[extent];
  }

  Mapping notes_ = Mapping::zeroed(kMostRows * sizeof(Row));
  Mapping forgettings_ = Mapping::zeroed(kArenaExtents * sizeof(uint64_t));
  std::atomic<uint32_t> rows_ = kFewestRows;  // A power of two.
};

}  // namespace farfence::host
