#include "client/evictor/unreachable_zeros.h"

namespace farfence::client {

channel::PageBits* make_page_bits() {
  const long address = map_local(sizeof(channel::PageBits), {MADV_NOHUGEPAGE});
  return address < 0 ? nullptr : reinterpret_cast<channel::PageBits*>(address);
}

void set_bits(channel::PageBits& bits, PageRange pages, bool value) {
  for (Page page = pages.first; page < pages.end();) {
    const uint32_t count = std::min(64 - (page % 64), pages.end() - page);
    const uint64_t mask = ~uint64_t{0} >> (64 - count) << (page % 64);
    std::atomic<uint64_t>& word = bits.words[page / 64];
    if (count == 64) {
      word.store(value ? mask : 0, std::memory_order_release);
    } else if (value) {
      word |= mask;
    } else {
      word &= ~mask;
    }
    page += count;
  }
}

bool UnreachableZeros::mark(PageRange pages) {
  if (marks_ == nullptr) marks_ = make_page_bits();
  if (marks_ == nullptr) return false;
  set_bits(*marks_, pages, true);
  return true;
}

// Each side writes, fences and then reads: either the evictor sees the marks gone, or its drop is awaited.
void UnreachableZeros::unmark(PageRange pages) {
  set_bits(*marks_, pages, false);
  std::atomic_thread_fence(std::memory_order_seq_cst);
  while (dropping_ != 0) sleep_while(dropping_, 1);
}

uint32_t UnreachableZeros::drop(PageRange pages, uintptr_t address) {
  const channel::PageBits* marks = marks_;
  if (marks == nullptr || !marks->test(pages.first)) return 0;
  dropping_ = 1;
  std::atomic_thread_fence(std::memory_order_seq_cst);
  const uint32_t count = marks->find(false, pages.first, pages.end()) - pages.first;
  const long result = sys(SYS_madvise, address, bytes_of(count), MADV_DONTNEED_LOCKED);
  publish(dropping_, 0);
  return result < 0 ? 0 : count;
}

}  // namespace farfence::client
