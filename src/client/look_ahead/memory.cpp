#include "client/look_ahead/memory.h"

#include <span>

namespace farfence::client::look {
namespace {

template <std::byte kEach>
alignas(64) constexpr auto kBlockOf = [] {
  std::array<std::byte, Memory::kBlockBytes> block{};
  block.fill(kEach);
  return block;
}();
constexpr const std::byte* kAllKnown = kBlockOf<std::byte{0}>.data();
constexpr const std::byte* kAllUnknown = kBlockOf<std::byte{0xff}>.data();

uintptr_t start_of_block(uintptr_t address) { return address - (address % Memory::kBlockBytes); }

}  // namespace

void Memory::forget_stores() {
  shortcuts_.fill({});
  for (Seen& page : std::span(seen_).subspan(1, seen_count_)) page.copies = {};
  copy_count_ = 0;
}

void Memory::forget_pages() {
  seen_at_.fill(0);
  seen_count_ = 0;
  forget_stores();
}

Memory::Seen& Memory::see(uintptr_t address) {
  const uint64_t number = address / kPageBytes;
  size_t place = number % kPlaces;
  while (seen_at_[place] != 0 && seen_[seen_at_[place]].number != number) place = (place + 1) % kPlaces;
  if (seen_at_[place] == 0 && seen_count_ != Pages::kMost) {
    seen_at_[place] = ++seen_count_;
    seen_[seen_count_] = {.number = number};
  }
  return seen_[seen_at_[place]];
}

void Memory::fetch(Seen& page) {
  if (page.contents == nullptr && page.number < kImagined / kPageBytes)
    page.contents = pages_.find(bytes_of(page.number));
}

void Memory::open_for_loads(uintptr_t address) {
  const uintptr_t start = start_of_block(address);
  const auto open = [&](const std::byte* bits, const std::byte* unknown, bool is_copy) {
    shortcut_at(start) = {start / kBlockBytes, is_copy ? start / kBlockBytes : Shortcut::kNone,
                          reinterpret_cast<uintptr_t>(bits) - start,
                          reinterpret_cast<uintptr_t>(unknown) - start};
  };
  Seen& page = see(start);
  if (const uint16_t copy = page.copy_of(start))
    return open(copies_[copy].bits.data(), copies_[copy].unknown.data(), true);
  fetch(page);
  if (page.contents == nullptr) return open(kAllKnown, kAllUnknown, false);
  open(page.contents + (start % kPageBytes), kAllKnown, false);
}

bool Memory::open_for_stores(uintptr_t address) {
  Seen& page = see(address);
  if (page.copy_of(address) == 0) {
    if (is_full()) return false;
    pages_.note_write(page_start(address));
    fetch(page);
    Copy& copy = copies_[page.copy_of(address) = ++copy_count_];
    if (page.contents != nullptr)
      std::memcpy(copy.bits.data(), page.contents + (start_of_block(address) % kPageBytes), kBlockBytes);
    std::memcpy(copy.unknown.data(), page.contents != nullptr ? kAllKnown : kAllUnknown, kBlockBytes);
  }
  open_for_loads(address);
  return true;
}

Value Memory::load_across_blocks(uintptr_t address) {
  const uintptr_t first = address / 8 * 8;
  const Value lower = load<uint64_t>(first);
  const Value upper = load<uint64_t>(first + 8);
  const auto join = [&](uint64_t low, uint64_t high) {
    return static_cast<uint64_t>(((static_cast<unsigned __int128>(high) << 64) | low) >> (address % 8 * 8));
  };
  return {join(lower.bits, upper.bits), join(lower.unknown, upper.unknown)};
}

void Memory::store_bytes(uintptr_t address, size_t count, Value value) {
  for (; count != 0; --count, value = {value.bits >> 8, value.unknown >> 8})
    store(address++, value.as<uint8_t>());
}

}  // namespace farfence::client::look
