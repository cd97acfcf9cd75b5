#include "client/evictor/page_marks.h"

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

bool PageMarks::mark(PageRange pages) {
  if (marks_ == nullptr) marks_ = make_page_bits();
  if (marks_ == nullptr) return false;
  set_bits(*marks_, pages, true);
  return true;
}

// Each side writes, fences and then reads: either the evictor sees the marks gone, or its work is awaited.
void PageMarks::unmark(PageRange pages) {
  if (!any_marked(pages)) return;
  set_bits(*marks_, pages, false);
  std::atomic_thread_fence(std::memory_order_seq_cst);
  while (in_use_ != 0) sleep_while(in_use_, 1);
}

}  // namespace farfence::client
