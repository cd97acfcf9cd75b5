#include "client/evictor/page_marks.h"

namespace farfence::client {

channel::PageBits* make_page_bits() {
  const long address = map_local(sizeof(channel::PageBits), {MADV_NOHUGEPAGE});
  return address < 0 ? nullptr : reinterpret_cast<channel::PageBits*>(address);
}

bool PageMarks::mark(PageRange pages) {
  if (marks_ == nullptr) marks_ = make_page_bits();
  if (marks_ == nullptr) return false;
  marks_.load()->set(pages, true);
  return true;
}

// Each side writes, fences and then reads: either the evictor sees the marks gone, or its work is awaited.
void PageMarks::unmark(PageRange pages) {
  if (!any_marked(pages)) return;
  marks_.load()->set(pages, false);
  std::atomic_thread_fence(std::memory_order_seq_cst);
  while (in_use_ != 0) sleep_while(in_use_, 1);
}

}  // namespace farfence::client
