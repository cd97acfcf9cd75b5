#include "donor/store/tables.h"

#include <algorithm>

namespace farfence::donor {

namespace {

constexpr size_t kFrontPages = sizeof(layout::Front) / kPageBytes;
constexpr size_t kPagesOfGroup = sizeof(layout::Group::copies) / kPageBytes;
constexpr size_t kPagesAtOnce = 64;  // At four steps a second, a round of 2 TiB takes about a minute.

size_t pages_for(size_t records) {
  return kFrontPages + (records * sizeof(layout::CopyRecord) + kPageBytes - 1) / kPageBytes;
}

}  // namespace

Tables::Tables(const Medium& medium)
    : start_(medium.bytes().data()),
      twins_(Mapping::zeroed(pages_for(size_t{layout::View(medium).most_slots()} * layout::kSlotRecords) *
                             kPageBytes)),
      pages_(pages_for(layout::View(medium).records())) {
  for (size_t page = 0; page < pages_; ++page) {
    const std::byte* const place = page_in_medium(page);
    // Empty pages then take no memory.
    static constexpr std::array<std::byte, kPageBytes> kZeros{};
    if (std::memcmp(kZeros.data(), place, kPageBytes) != 0) std::memcpy(twin_at(place), place, kPageBytes);
  }
}

void Tables::set_records(uint32_t records) {
  const size_t before = std::exchange(pages_, pages_for(records));
  if (pages_ < before) std::memset(&twins_.bytes()[pages_ * kPageBytes], 0, (before - pages_) * kPageBytes);
}

void Tables::write_in_headers(uint64_t layout::Header::* word, uint64_t value) {
  auto& front = *reinterpret_cast<layout::Front*>(start_);
  for (layout::Header* header : {&front.spare_header, &front.header}) {
    write(header->*word, value);
    write(header->whole_check(), layout::whole_check_of(twin_of(*header)));
  }
}

std::byte* Tables::twin_at(const std::byte* place) const {
  const size_t offset = place - start_;
  const size_t groups_before = (offset - std::min(offset, sizeof(layout::Front))) / sizeof(layout::Group);
  return &twins_.bytes()[offset - groups_before * sizeof(layout::Group::bodies)];
}

std::byte* Tables::page_in_medium(size_t page) const {
  const size_t groups_before = (page - std::min(page, kFrontPages)) / kPagesOfGroup;
  return start_ + page * kPageBytes + groups_before * sizeof(layout::Group::bodies);
}

bool Tables::mend_next() {
  const size_t end = std::min(next_page_ + kPagesAtOnce, pages_);
  return mend(std::exchange(next_page_, end % pages_), end);
}

bool Tables::mend(size_t first_page, size_t end) {
  bool changed = false;
  for (size_t page = first_page; page < end; ++page) {
    std::byte* const place = page_in_medium(page);
    const std::lock_guard lock(in_step_);
    if (std::memcmp(place, twin_at(place), kPageBytes) == 0) continue;
    changed = true;
    std::memcpy(place, twin_at(place), kPageBytes);
  }
  return changed;
}

}  // namespace farfence::donor
