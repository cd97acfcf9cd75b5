#pragma once

#include <absl/container/inlined_vector.h>

#include "donor/store/body.h"
#include "wire/short_pages.h"

namespace farfence::donor {

// Sealed pages as they lie in a store, to be sent without a copy, a checksum or a lock. Their room goes to no
// other copy meanwhile, but a write may tear them, and damage goes unseen. So they are only for a reader
// that opens them.
class PagesInPlace {
 public:
  PagesInPlace() = default;
  PagesInPlace(const PagesInPlace&) = delete;
  PagesInPlace& operator=(const PagesInPlace&) = delete;

  // Joined, they make a wire::SealedPage of each.
  [[nodiscard]] std::span<const Bytes> parts() const { return parts_; }
  // Leaves blank blocks out of the parts. There is an item for each page.
  void shorten(std::span<wire::PageItem> items) {
    for (size_t i = 0; i < items.size(); ++i) parts_[2 * i] = wire::shorten(parts_[2 * i], items[i]);
  }

  // Whether any has been written since it was added.
  [[nodiscard]] bool changed() const {
    return !std::ranges::all_of(pages_, [](const Page& page) { return page.body->still_has(page.found); });
  }

  // Returns its version, or zero if it has to be checked first. Up to wire::kMaxPagesPerMessage.
  wire::Version add(const std::shared_ptr<Body>& body, uint32_t offset) {
    const std::optional<Body::InPlace> found = body->find_in_place(offset);
    if (!found) return 0;
    if (bodies_.empty() || bodies_.back() != body) bodies_.push_back(body);
    pages_.push_back({body.get(), *found});
    parts_.push_back(found->ciphertext);
    parts_.push_back(layout::bytes_of(pages_.back().found.ending));
    return found->version;
  }

 private:
  struct Page {
    const Body* body = nullptr;
    Body::InPlace found;
  };

  absl::InlinedVector<std::shared_ptr<Body>, wire::kMaxPagesPerMessage> bodies_;
  absl::InlinedVector<Page, wire::kMaxPagesPerMessage> pages_;
  absl::InlinedVector<Bytes, 2 * wire::kMaxPagesPerMessage> parts_;
};

}  // namespace farfence::donor
