// The habits of allocators, for a worker that has a patch.
#include <sys/mman.h>

#include <algorithm>
#include <cstring>
#include <thread>

#include "worker.h"

namespace farfence::faults {
namespace {

constexpr uint32_t kTablePages = 64;

// As a burst of requests does.
void use_brief_mappings(Dice& dice) {
  for (int count = 0; count < 8; ++count) {
    const size_t bytes = (1 + dice.below(4)) * kPageBytes;
    void* const address = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (address == MAP_FAILED) return;
    const std::span words(static_cast<volatile uint64_t*>(address), bytes / sizeof(uint64_t));
    const uint64_t value = dice.next();
    for (volatile uint64_t& word : words) {
      FARFENCE_CHECK(word == 0);
      word = value;
    }
    FARFENCE_CHECK(std::ranges::all_of(words, [&](uint64_t word) { return word == value; }));
    FARFENCE_CHECK(munmap(address, bytes) == 0);
  }
}

// Long enough to have an extent of its own, which under `--commit touch` has no room.
void read_empty_table(Dice& dice) {
  constexpr size_t kBytes = 2 * kExtentBytes;
  void* const address = mmap(nullptr, kBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) return;
  for (int count = 0; count < 64; ++count)
    FARFENCE_CHECK(static_cast<volatile char*>(address)[dice.below(kBytes)] == 0);
  FARFENCE_CHECK(munmap(address, kBytes) == 0);
}

}  // namespace

void Worker::keep_a_habit() {
  const PageRange table{static_cast<uint32_t>(region_.pages() + (dice_.below(4) * kTablePages)), kTablePages};
  const auto touch = [&](bool write) {
    for (uint32_t page = table.first; page < table.end(); ++page) access(page, write);
  };
  switch (dice_.below(16)) {
    case 0:  // It is sealed while other threads press it out, or fork.
      touch(true);
      protect(table, dice_.chance(0.5) ? PROT_READ : PROT_NONE);
      std::this_thread::sleep_for(1ms * dice_.below(20));
      protect(table, PROT_READ | PROT_WRITE);
      return touch(false);
    case 1:
      FARFENCE_CHECK(madvise(address_of(table.first), table.count * kPageBytes, MADV_FREE) == 0);
      std::memset(address_of(table.first), 0, table.count * kPageBytes);
      for (uint32_t page = table.first; page < table.end(); ++page)
        history_.add({.kind = Kind::zeroed, .page = page});
      return touch(true);
    case 2:
      empty(table);
      return touch(false);
    case 3:
      return dice_.chance(0.25) ? read_empty_table(dice_) : use_brief_mappings(dice_);
    default:
      return use_brief_mappings(dice_);
  }
}

}  // namespace farfence::faults
