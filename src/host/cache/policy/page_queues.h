#pragma once

#include <array>
#include <deque>

#include "base/dice.h"
#include "base/geometry.h"
#include "base/mapping.h"

namespace farfence::host {

enum class Place : uint8_t {
  away,
  probed,  // Away, and evicted only to time its next use.
  // The rest are queues.
  ghost,      // Away, and evicted lately.
  unread,     // Fetched for a stream whose reader has not reached it.
  spent,      // A scan has passed it.
  probation,  // Not yet seen to be reused.
  main,
};

// First-in-first-out queues over one arena; a page is in at most one. It costs two bytes for each page of
// address space touched, and four to eight for each page queued.
//
// Taking a page from the middle leaves a stale entry behind, which the page's generation tells apart. Each
// move sheds a few of those, so that no call walks a whole queue.
class PageQueues {
 public:
  [[nodiscard]] Place place_of(Page page) const { return tag(page).place; }
  [[nodiscard]] bool is_resident(Page page) const { return place_of(page) > Place::ghost; }
  [[nodiscard]] uint8_t note_on(Page page) const { return tag(page).note; }
  [[nodiscard]] uint64_t size(Place queue) const { return lines_[index(queue)].size; }
  // With the stale ones.
  [[nodiscard]] uint64_t entries(Place queue) const { return lines_[index(queue)].length(); }
  void anticipate(Page page) const { __builtin_prefetch(&tag(page), 1); }

  // To the back of `place`, from wherever it is.
  void move(Page page, Place place, uint8_t note = 0);
  // Swaps the newest page of the queue with one drawn evenly.
  void shuffle_newest(Place queue, Dice& dice);
  // A flag that stays with the page as it moves. Returns its former value.
  bool set_watched(Page page, bool watched);

  // The queue must not be empty.
  [[nodiscard]] Page oldest(Place queue);
  [[nodiscard]] Page newest(Place queue);
  [[nodiscard]] Page any(Place queue, Dice& dice);
  // A page a little behind the last oldest one.
  [[nodiscard]] Page soon_oldest() const { return soon_oldest_; }

 private:
  static constexpr unsigned kGenerationBits = 4;
  static constexpr size_t kLookAhead = 8;

  struct Tag {
    Place place : 3;
    uint8_t generation : kGenerationBits;
    bool watched : 1;
    uint8_t note;
  };
  struct Entry {
    Page page : 32 - kGenerationBits;
    uint32_t generation : kGenerationBits;
  };
  static_assert(sizeof(Tag) == 2 && kArenaPages <= 1U << (32 - kGenerationBits));
  struct Line {
    [[nodiscard]] size_t length() const { return sifted.size() + rest.size(); }
    Entry& at(size_t index) { return index < sifted.size() ? sifted[index] : rest[index - sifted.size()]; }

    std::deque<Entry> sifted;  // The oldest entries, while a pass that sheds stale ones is under way.
    std::deque<Entry> rest;
    uint64_t size = 0;
  };

  static constexpr bool is_queue(Place place) { return place >= Place::ghost; }
  static constexpr size_t index(Place queue) {
    return static_cast<size_t>(queue) - static_cast<size_t>(Place::ghost);
  }
  [[nodiscard]] Tag& tag(Page page) const { return tags_.as<Tag>()[page]; }
  [[nodiscard]] bool is_current(Entry entry, Place queue) const;
  void shed_stale_entries(Place queue);

  Mapping tags_ = Mapping::zeroed(kArenaPages * sizeof(Tag));
  std::array<Line, 5> lines_;
  Page soon_oldest_ = 0;
};

}  // namespace farfence::host
