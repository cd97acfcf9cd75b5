#pragma once

#include <array>
#include <vector>

#include "base/dice.h"
#include "base/result.h"
#include "channel/channel.h"

namespace farfence::host {

// The outbox's slot for each of its pages. Workers take turns at this under a lock, so unlike a general hash
// table it keeps neighbouring pages in the same cache lines.
class SlotIndex {
 public:
  [[nodiscard]] size_t size() const { return size_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }

  void insert(Page page, uint32_t slot) {
    Link& first = first_[chain_of(page)];
    entries_[slot] = {page, first};
    first = slot + 1;
    ++size_;
  }
  // These two are for a page that it has.
  [[nodiscard]] uint32_t at(Page page) const { return link_to(*this, page) - 1; }
  uint32_t extract(Page page) {
    Link& link = link_to(*this, page);
    const uint32_t slot = link - 1;
    link = entries_[slot].next;
    --size_;
    return slot;
  }

  [[nodiscard]] std::vector<Page> pages() const {
    std::vector<Page> pages;
    for (Link link : first_) {
      for (; link != 0; link = entries_[link - 1].next) pages.push_back(entries_[link - 1].page);
    }
    return pages;
  }

 private:
  using Link = uint16_t;  // A slot plus one, or zero at the end of a chain.
  struct Entry {
    Page page;
    Link next;
  };
  static constexpr uint32_t kNeighbours = 64;

  static size_t chain_of(Page page) { return (scramble(page / kNeighbours) + page) % channel::kOutboxSlots; }
  static auto link_to(auto& index, Page page) -> decltype(index.first_[0]) {
    for (auto* link = &index.first_[chain_of(page)];; link = &index.entries_[*link - 1].next) {
      FARFENCE_CHECK(*link != 0);
      if (index.entries_[*link - 1].page == page) return *link;
    }
  }

  std::array<Link, channel::kOutboxSlots> first_{};
  std::array<Entry, channel::kOutboxSlots> entries_{};
  size_t size_ = 0;
};

}  // namespace farfence::host
