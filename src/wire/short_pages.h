// A compressed page is a SealedPage like any other, whose ciphertext begins with *blank* blocks of zeros. A
// store keeps them, but a message may leave them out, and the page's item then says how many.
#pragma once

#include "wire/codec.h"
#include "wire/pages.h"

namespace farfence::wire {

// Real ciphertext is as unlikely to begin with so many zeros as a seal is to be guessed.
inline constexpr size_t kBlockBytes = 16;

// Of a whole page's ciphertext. Its last block never counts.
inline uint8_t blank_blocks_of(Bytes ciphertext) {
  static_assert(kPageBytes / kBlockBytes - 1 == UINT8_MAX);
  constexpr std::array<std::byte, kBlockBytes> kBlank{};
  uint8_t blocks = 0;
  while (blocks < UINT8_MAX && std::memcmp(&ciphertext[blocks * kBlockBytes], &kBlank, kBlockBytes) == 0)
    ++blocks;
  return blocks;
}

// What to send of bytes that begin with the item's ciphertext.
inline Bytes shorten(Bytes page, PageItem& item) {
  item.omitted_blocks = blank_blocks_of(page);
  return page.subspan(item.omitted_blocks * kBlockBytes);
}
inline Bytes shorten(const SealedPage& page, PageItem& item) {
  return shorten(std::as_bytes(std::span(&page, 1)), item);
}

// Takes the item's page off the front of a payload. If it is short, it is made whole in `room`. Null if the
// payload ends first.
inline const SealedPage* take_page(Bytes& payload, const PageItem& item, SealedPage& room) {
  const size_t omitted = item.omitted_blocks * kBlockBytes;
  if (payload.size() < sizeof room - omitted) return nullptr;
  const Bytes sent = payload.first(sizeof room - omitted);
  payload = payload.subspan(sent.size());
  if (omitted == 0) return reinterpret_cast<const SealedPage*>(sent.data());
  std::ranges::copy(sent, std::fill_n(reinterpret_cast<std::byte*>(&room), omitted, std::byte{}));
  return &room;
}

// The page of each item: in the payload if none is short, and otherwise in `room`. Nothing unless the payload
// has just those.
inline std::optional<std::span<const SealedPage>> whole_pages(Bytes payload, std::span<const PageItem> items,
                                                              std::span<SealedPage> room) {
  const bool any_short = std::ranges::any_of(items, &PageItem::omitted_blocks);
  const auto* const first = any_short ? room.data() : reinterpret_cast<const SealedPage*>(payload.data());
  for (size_t index = 0; index < items.size(); ++index) {
    const SealedPage* const page = take_page(payload, items[index], room[index]);
    if (page == nullptr) return std::nullopt;
    if (page != first + index) room[index] = *page;
  }
  return payload.empty() ? std::optional(std::span(first, items.size())) : std::nullopt;
}

}  // namespace farfence::wire
