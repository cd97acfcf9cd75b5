// The heaper: its pages come from malloc, so the allocator makes the memory calls.
#include <malloc.h>

#include <cstdlib>

#include "farfence.h"
#include "worker.h"

namespace farfence::faults {

void Worker::access_heap_block(uint32_t block, bool write) {
  for (uint32_t page = 0; page < heap_.at(block).size() / kPageBytes; ++page)
    access(region_.pages() + (block * kMostHeapBlockPages) + page, write);
}

// The heap grows to its last block, and is then emptied. glibc opens a thread's heap only once, so ballast
// nearly fills the first, and a second is made and deleted each time round.
void Worker::change_heap() {
  constexpr size_t kBallastBytes = 31 << 20;
  for (void*& ballast : ballast_) {
    if (ballast == nullptr) ballast = std::malloc(kBallastBytes);
  }
  const auto empty_block = [&](uint32_t block) {
    access_heap_block(block, dice_.chance(0.7));
    std::free(std::exchange(heap_.at(block), {}).data());
  };
  if (heap_blocks_ == kHeapBlocks) {
    while (heap_blocks_ != 0) empty_block(--heap_blocks_);
  }
  const auto block =
      static_cast<uint32_t>(dice_.chance(0.5) ? heap_blocks_++ : dice_.below(heap_blocks_ + 1));
  empty_block(block);
  if (dice_.chance(0.25)) malloc_trim(0);
  if (block == heap_blocks_) return;

  const auto pages = static_cast<uint32_t>(1 + dice_.below(kMostHeapBlockPages));
  Event event{.kind = Kind::allocate};
  void* const address = std::calloc(pages, kPageBytes);
  event.seen = address == nullptr ? FARFENCE_ERROR_SYSTEM : FARFENCE_OK;
  history_.add(event);
  if (address == nullptr) return;
  heap_.at(block) = {static_cast<std::byte*>(address), pages * kPageBytes};
  for (uint32_t page = 0; page < pages; ++page)
    history_.add({.kind = Kind::zeroed, .page = region_.pages() + (block * kMostHeapBlockPages) + page});
  access_heap_block(block, true);
}

}  // namespace farfence::faults
