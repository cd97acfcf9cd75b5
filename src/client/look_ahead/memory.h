// The program's memory as a look sees it. Stores go to a buffer of the look's own, and loads only to that or
// to pages that `Pages` has vouched for. A machine has no other way to memory.
#pragma once

#include <array>
#include <cstring>

#include "client/look_ahead/value.h"
#include "client/os/pages.h"

namespace farfence::client::look {

class Pages {
 public:
  static constexpr size_t kMost = 511;  // That Memory finds before it forgets them.

  // The contents of the page at this address, or null if they are unknown so far. They must stay readable
  // until Memory forgets them.
  virtual const std::byte* find(uintptr_t page) = 0;
  virtual void note_write(uintptr_t page) = 0;
  // Contents may be somewhat old, which will not do for code that is about to be translated.
  virtual void note_code(uintptr_t page) = 0;

 protected:
  ~Pages() = default;
};

class Memory {
 public:
  // A store copies its whole block.
  static constexpr size_t kBlockBytes = 512;

  // No program has memory from here on. What has not been stored there is unknown.
  static constexpr uintptr_t kImagined = uintptr_t{1} << 62;

  // Where a recent block is. Native code uses these too.
  struct Shortcut {
    static constexpr uint64_t kNone = UINT64_MAX;

    uint64_t for_loads = kNone;  // The block's number.
    uint64_t for_stores = kNone;
    uintptr_t to_bits = 0;  // What to add to an address.
    uintptr_t to_unknown = 0;
  };
  using Shortcuts = std::array<Shortcut, 512>;  // A block can be only at the remainder of its number.

  explicit Memory(Pages& pages) : pages_(pages) {}

  void forget_stores();
  void forget_pages();  // And the stores.
  // Further pages are unknown, or further stores are lost.
  [[nodiscard]] bool is_full() const { return seen_count_ == Pages::kMost || copy_count_ == kMostCopies; }
  [[nodiscard]] const Shortcuts& shortcuts() const { return shortcuts_; }

  template <typename T>
  Partly<T> load(uintptr_t address) {
    if (!is_in_one_block<T>(address)) return load_across_blocks(address).template as<T>();
    const Shortcut& shortcut = shortcut_at(address);
    if (shortcut.for_loads != address / kBlockBytes) open_for_loads(address);
    Partly<T> value;
    std::memcpy(&value.bits, reinterpret_cast<const void*>(address + shortcut.to_bits), sizeof(T));
    std::memcpy(&value.unknown, reinterpret_cast<const void*>(address + shortcut.to_unknown), sizeof(T));
    return value;
  }

  template <typename T>
  void store(uintptr_t address, Partly<T> value) {
    if (!is_in_one_block<T>(address)) return store_bytes(address, sizeof(T), value.template as<uint64_t>());
    const Shortcut& shortcut = shortcut_at(address);
    if (shortcut.for_stores != address / kBlockBytes && !open_for_stores(address)) return;
    std::memcpy(reinterpret_cast<void*>(address + shortcut.to_bits), &value.bits, sizeof(T));
    std::memcpy(reinterpret_cast<void*>(address + shortcut.to_unknown), &value.unknown, sizeof(T));
  }

  void note_code(uintptr_t address) { pages_.note_code(page_start(address)); }
  void touch(uintptr_t address) { fetch(see(address)); }

 private:
  static constexpr uint16_t kMostCopies = 511;
  static constexpr size_t kPlaces = 2048;  // Far more than pages, so that a search is short and always ends.

  using Block = std::array<std::byte, kBlockBytes>;

  struct alignas(64) Copy {
    Block bits;
    Block unknown;
  };

  struct Seen {
    uint16_t& copy_of(uintptr_t address) { return copies[address % kPageBytes / kBlockBytes]; }

    uint64_t number;
    const std::byte* contents;
    std::array<uint16_t, kPageBytes / kBlockBytes> copies;  // Of the blocks with stores, or zero.
  };

  template <typename T>
  static bool is_in_one_block(uintptr_t address) {
    return address % kBlockBytes <= kBlockBytes - sizeof(T);
  }

  Shortcut& shortcut_at(uintptr_t address) { return shortcuts_[address / kBlockBytes % shortcuts_.size()]; }
  Seen& see(uintptr_t address);
  void fetch(Seen& page);
  void open_for_loads(uintptr_t address);
  bool open_for_stores(uintptr_t address);
  Value load_across_blocks(uintptr_t address);
  void store_bytes(uintptr_t address, size_t count, Value value);

  alignas(64) Shortcuts shortcuts_;
  Pages& pages_;
  uint16_t seen_count_ = 0;
  uint16_t copy_count_ = 0;
  std::array<uint16_t, kPlaces> seen_at_{};
  // The first stands for any that there is no room for.
  std::array<Seen, 1 + Pages::kMost> seen_{Seen{.number = UINT64_MAX}};
  std::array<Copy, 1 + kMostCopies> copies_;
};

}  // namespace farfence::client::look
