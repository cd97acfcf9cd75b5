#pragma once

#include <vector>

#include "base/mapping.h"
#include "donor/store/layout.h"

namespace farfence::donor {

// A medium for tests and the simulator. Its memory stays mapped, so it is cheap to empty and use again.
class MemoryMedium : public Medium {
 public:
  explicit MemoryMedium(uint32_t slots) : mapping_(Mapping::zeroed(layout::bytes_for(slots))) {}

  [[nodiscard]] std::span<std::byte> bytes() const override { return mapping_.bytes().first(length_); }
  [[nodiscard]] size_t most_bytes() const override { return mapping_.bytes().size(); }
  size_t next_step() override { return sizeof(layout::Body); }
  bool grow_to(size_t length) override {
    if (length <= room) length_ = length;
    return length <= room;
  }
  void shrink_to(size_t length) override {
    std::ranges::fill(bytes().subspan(length), std::byte{});
    length_ = length;
  }

  // Those of its tables and labels that are not all zeros, and those that labels name.
  [[nodiscard]] std::vector<std::byte*> used_pages() const {
    std::vector<std::byte*> used;
    const auto add = [&](std::span<std::byte> part) {
      static constexpr std::array<std::byte, kPageBytes> kZeros{};
      for (size_t at = 0; at < part.size(); at += kPageBytes) {
        if (std::memcmp(&part[at], kZeros.data(), kPageBytes) != 0) used.push_back(&part[at]);
      }
    };
    const layout::View view(*this);
    add(layout::bytes_of(view.front()));
    for (uint32_t slot = 0; slot < view.slots(); ++slot) {
      if (slot % layout::kGroupSlots == 0)
        add(bytes().subspan(layout::offset_of_record(slot * layout::kSlotRecords),
                            sizeof(layout::Group::copies)));
      layout::Body& body = view.body(slot);
      const size_t before = used.size();
      add(layout::bytes_of(body.labels));
      for (uint32_t offset = 0; used.size() != before && offset < kExtentPages; ++offset) {
        if (body.labels[offset].version != 0) used.push_back(body.pages[offset].data());
      }
    }
    return used;
  }

  void wipe() const {
    for (std::byte* page : used_pages()) std::memset(page, 0, kPageBytes);
  }

  size_t room = SIZE_MAX;  // It does not grow past this.

 private:
  Mapping mapping_;
  std::atomic<size_t> length_ = mapping_.bytes().size();
};

}  // namespace farfence::donor
