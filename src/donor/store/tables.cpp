#include "donor/store/tables.h"

#include <algorithm>

namespace farfence::donor {

namespace {

constexpr size_t kFrontPages = sizeof(layout::Front) / kPageBytes;
constexpr size_t kPagesAtOnce = 32;  // At four steps a second, a round of 2 TiB takes about a minute.

static_assert(sizeof(layout::Group::copies) == kPageBytes);

}  // namespace

Tables::Tables(Medium& medium)
    : medium_(medium),
      twins_(Mapping::zeroed((kFrontPages + layout::View(medium).groups().size()) * kPageBytes)) {
  for (size_t page = 0; page < pages(); ++page) {
    const auto place = page_in_medium(page);
    std::byte* const twin = twin_at(place.data());
    // Empty pages then take no memory.
    if (std::memcmp(twin, place.data(), kPageBytes) != 0) std::ranges::copy(place, twin);
  }
}

std::byte* Tables::twin_at(const std::byte* place) const {
  const size_t offset = place - medium_.bytes().data();
  const size_t groups_before = (offset - std::min(offset, sizeof(layout::Front))) / sizeof(layout::Group);
  return &twins_.bytes()[offset - groups_before * sizeof(layout::Group::bodies)];
}

std::span<std::byte> Tables::page_in_medium(size_t page) const {
  if (page < kFrontPages) return medium_.bytes().subspan(page * kPageBytes, kPageBytes);
  return layout::bytes_of(layout::View(medium_).groups()[page - kFrontPages].copies);
}

bool Tables::mend_next() {
  const size_t end = std::min(next_page_ + kPagesAtOnce, pages());
  return mend(std::exchange(next_page_, end % pages()), end);
}

bool Tables::mend(size_t first_page, size_t end) {
  bool changed = false;
  for (size_t page = first_page; page < end; ++page) {
    const auto place = page_in_medium(page);
    const std::byte* const twin = twin_at(place.data());
    if (std::memcmp(place.data(), twin, kPageBytes) == 0) continue;
    changed = true;
    if (medium_.back(place)) std::memcpy(place.data(), twin, kPageBytes);
  }
  return changed;
}

}  // namespace farfence::donor
