#include "client/look_ahead/memory.h"

namespace farfence::client::look {

Memory::Seen& Memory::see(uintptr_t address) {
  size_t place = place_of(address);
  while (seen_at_[place] != 0 && !seen_[seen_at_[place]].holds(address)) place = (place + 1) % kPlaces;
  if (seen_at_[place] == 0 && seen_count_ != Pages::kMost) {
    seen_at_[place] = ++seen_count_;
    seen_[seen_count_] = {.number = address / kPageBytes};
  }
  return seen_[seen_at_[place]];
}

void Memory::fetch(Seen& page) {
  if (page.contents == nullptr && &page != seen_.data()) page.contents = pages_.find(bytes_of(page.number));
}

Memory::Line& Memory::line_for_store(uintptr_t address) {
  Seen& page = see(address);
  if (page.line_of(address) != 0 || is_full()) return lines_[page.line_of(address)];
  pages_.note_write(page_start(address));
  fetch(page);
  Line& line = lines_[page.line_of(address) = ++line_count_];
  if (page.contents != nullptr) {
    std::memcpy(line.bits.data(), page.contents + (address % kPageBytes / kLineBytes * kLineBytes),
                kLineBytes);
    line.unknown = {};
  } else {
    line.unknown.fill(std::byte{0xff});
  }
  return line;
}

Value Memory::load_across_lines(uintptr_t address) {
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
