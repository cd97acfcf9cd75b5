#include "client/evictor/blank_pages.h"

namespace farfence::client {

void set_bits(channel::PageBits& bits, PageRange pages, bool value) {
  for (Page page = pages.first; page < pages.end();) {
    if (page % 64 == 0 && pages.end() - page >= 64) {
      bits.words[page / 64].store(value ? ~uint64_t{0} : 0, std::memory_order_release);
      page += 64;
    } else {
      bits.set(page++, value);
    }
  }
}

bool BlankPages::mark(PageRange pages) {
  if (marks_ == nullptr) {
    const long address = sys_mmap(0, sizeof(channel::PageBits), kReadWrite, kAnonymous);
    if (address < 0) return false;
    sys(SYS_madvise, address, sizeof(channel::PageBits), MADV_NOHUGEPAGE);
    marks_ = reinterpret_cast<channel::PageBits*>(address);
  }
  set_bits(*marks_, pages, true);
  return true;
}

// Each side writes, fences and then reads: either the evictor sees the marks gone, or its drop is awaited.
void BlankPages::unmark(PageRange pages) {
  set_bits(*marks_, pages, false);
  std::atomic_thread_fence(std::memory_order_seq_cst);
  while (dropping_ != 0) sleep_while(dropping_, 1);
}

uint32_t BlankPages::drop(PageRange pages, uintptr_t address) {
  const channel::PageBits* marks = marks_;
  if (marks == nullptr || !marks->test(pages.first)) return 0;
  dropping_ = 1;
  std::atomic_thread_fence(std::memory_order_seq_cst);
  const uint32_t count = marks->find(false, pages.first, pages.end()) - pages.first;
  const long result = sys(SYS_madvise, address, size_t{count} * kPageBytes, MADV_DONTNEED_LOCKED);
  publish(dropping_, 0);
  return result < 0 ? 0 : count;
}

}  // namespace farfence::client
