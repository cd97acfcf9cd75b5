// The program's memory as a look sees it. Stores go to a buffer of the look's own, and loads only to that or
// to pages that `Pages` has vouched for. The interpreter has no other way to memory.
#pragma once

#include <array>
#include <cstring>

#include "client/look_ahead/value.h"
#include "client/os/pages.h"

namespace farfence::client::look {

class Pages {
 public:
  static constexpr size_t kMost = 255;  // That Memory finds before it forgets them.

  // The contents of the page at this address, or null if they are unknown so far. They must stay readable
  // until Memory forgets them.
  virtual const std::byte* find(uintptr_t page) = 0;
  virtual void note_write(uintptr_t page) = 0;

 protected:
  ~Pages() = default;
};

class Memory {
 public:
  explicit Memory(Pages& pages) : pages_(pages) {}

  void forget() {
    seen_at_.fill(0);
    seen_count_ = 0;
    line_count_ = 0;
  }
  // Further pages are unknown, or further stores are lost.
  [[nodiscard]] bool is_full() const { return seen_count_ == Pages::kMost || line_count_ == kMostLines; }

  template <typename T>
  Partly<T> load(uintptr_t address) {
    Partly<T> value;
    if (load_quickly(address, value)) return value;
    if (!is_in_one_line<T>(address)) return load_across_lines(address).template as<T>();
    Seen& page = see(address);
    if (page.line_of(address) == 0) fetch(page);
    return read(page, address, value) ? value : Partly<T>::none();
  }

  template <typename T>
  void store(uintptr_t address, Partly<T> value) {
    if (store_quickly(address, value)) return;
    if (!is_in_one_line<T>(address)) return store_bytes(address, sizeof(T), value.template as<uint64_t>());
    write(line_for_store(address), address, value);
  }

  // These make no call, and return false if that would take one.

  template <typename T>
  [[gnu::always_inline]] bool load_quickly(uintptr_t address, Partly<T>& value) {
    Seen& page = seen_[seen_at_[place_of(address)]];
    return page.holds(address) && is_in_one_line<T>(address) && read(page, address, value);
  }

  template <typename T>
  [[gnu::always_inline]] bool store_quickly(uintptr_t address, Partly<T> value) {
    Seen& page = seen_[seen_at_[place_of(address)]];
    if (!page.holds(address) || !is_in_one_line<T>(address) || page.line_of(address) == 0) return false;
    write(lines_[page.line_of(address)], address, value);
    return true;
  }

  void touch(uintptr_t address) { fetch(see(address)); }

 private:
  static constexpr size_t kLineBytes = 64;
  static constexpr uint16_t kMostLines = 1024;
  static constexpr size_t kPlaces = 2048;  // Far more than pages, so that a search is short and always ends.

  struct alignas(kLineBytes) Line {
    std::array<std::byte, kLineBytes> bits;
    std::array<std::byte, kLineBytes> unknown;
  };

  struct Seen {
    [[nodiscard]] bool holds(uintptr_t address) const { return address / kPageBytes == number; }
    uint16_t& line_of(uintptr_t address) { return lines[address % kPageBytes / kLineBytes]; }

    uint64_t number;
    const std::byte* contents;
    std::array<uint16_t, kPageBytes / kLineBytes> lines;  // Those with stores, or zero.
  };

  static size_t place_of(uintptr_t address) { return address / kPageBytes % kPlaces; }

  template <typename T>
  static bool is_in_one_line(uintptr_t address) {
    return address % kLineBytes <= kLineBytes - sizeof(T);
  }

  template <typename T>
  [[gnu::always_inline]] bool read(Seen& page, uintptr_t address, Partly<T>& value) const {
    if (const uint16_t line = page.line_of(address)) {
      std::memcpy(&value.bits, &lines_[line].bits[address % kLineBytes], sizeof(T));
      std::memcpy(&value.unknown, &lines_[line].unknown[address % kLineBytes], sizeof(T));
      return true;
    }
    if (page.contents == nullptr) return false;
    std::memcpy(&value.bits, page.contents + (address % kPageBytes), sizeof(T));
    value.unknown = 0;
    return true;
  }

  template <typename T>
  static void write(Line& line, uintptr_t address, Partly<T> value) {
    std::memcpy(&line.bits[address % kLineBytes], &value.bits, sizeof(T));
    std::memcpy(&line.unknown[address % kLineBytes], &value.unknown, sizeof(T));
  }

  Seen& see(uintptr_t address);
  void fetch(Seen& page);
  Line& line_for_store(uintptr_t address);
  Value load_across_lines(uintptr_t address);
  void store_bytes(uintptr_t address, size_t count, Value value);

  Pages& pages_;
  uint8_t seen_count_ = 0;
  uint16_t line_count_ = 0;
  std::array<uint8_t, kPlaces> seen_at_{};
  // The first of each stands for any that there is no room for.
  std::array<Seen, 1 + Pages::kMost> seen_{Seen{.number = UINT64_MAX}};
  std::array<Line, 1 + kMostLines> lines_;
};

}  // namespace farfence::client::look
