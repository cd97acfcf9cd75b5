#pragma once

#include <array>
#include <deque>

#include "base/geometry.h"
#include "base/mapping.h"

namespace farfence::host {

enum class Queue : uint8_t {
  none,
  unread,     // Fetched for a stream whose reader has not reached it.
  spent,      // A scan has passed it.
  probation,  // Not yet seen to be reused.
  main,       // Came back soon after it was evicted.
  ghost,      // Evicted lately. Not resident.
};

// First-in-first-out queues over one arena; a page is in at most one. It costs a byte for each page of
// address space touched, and four to eight for each page queued.
//
// Taking a page from the middle leaves a stale entry behind, which the page's generation tells apart.
class PageQueues {
 public:
  [[nodiscard]] Queue queue_of(Page page) const { return tag(page).queue; }
  [[nodiscard]] uint64_t size(Queue queue) const { return line(queue).size; }

  // To the back of `queue`, from wherever it is.
  void move(Page page, Queue queue);
  // The queue must not be empty.
  [[nodiscard]] Page oldest(Queue queue);
  [[nodiscard]] Page newest(Queue queue);

 private:
  static constexpr unsigned kGenerationBits = 5;

  struct Tag {
    Queue queue : 3;
    uint8_t generation : kGenerationBits;
  };
  struct Entry {
    Page page : 32 - kGenerationBits;
    uint32_t generation : kGenerationBits;
  };
  static_assert(kArenaPages <= 1U << (32 - kGenerationBits));
  struct Line {
    std::deque<Entry> entries;
    uint64_t size = 0;
  };

  [[nodiscard]] Tag& tag(Page page) const { return tags_.as<Tag>()[page]; }
  [[nodiscard]] const Line& line(Queue queue) const { return lines_[static_cast<size_t>(queue)]; }
  [[nodiscard]] Line& line(Queue queue) { return lines_[static_cast<size_t>(queue)]; }
  [[nodiscard]] bool is_current(Entry entry, Queue queue) const;
  void shed_stale_entries(Queue queue);

  Mapping tags_ = Mapping::zeroed(kArenaPages * sizeof(Tag));
  std::array<Line, static_cast<size_t>(Queue::ghost) + 1> lines_;
};

}  // namespace farfence::host
