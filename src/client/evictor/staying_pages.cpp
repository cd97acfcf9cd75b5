// Each side writes and then reads, in one total order: either the evictor sees the count, or its move is
// awaited.
#include "client/evictor/staying_pages.h"

#include "client/os/message.h"
#include "client/os/pages.h"

namespace farfence::client {
namespace {

constexpr size_t kCountsBytes = size_t{kArenaPages} * sizeof(Word);

constinit std::atomic<Word*> counts = nullptr;  // One for each page. They take no memory until they are used.
alignas(64) constinit std::atomic<PageRange> departing;

[[gnu::cold]] void make_counts() {
  const long address = map_local(kCountsBytes, {MADV_WIPEONFORK, MADV_NOHUGEPAGE, MADV_DONTDUMP});
  if (address < 0) stop_program({"cannot keep a robust mutex in memory: ", cause_of(address)});
  if (Word* none = nullptr; !counts.compare_exchange_strong(none, reinterpret_cast<Word*>(address)))
    sys(SYS_munmap, address, kCountsBytes);
}

}  // namespace

void make_page_stay(Page page) {
  constexpr timespec kOneMove{.tv_sec = 0, .tv_nsec = 20'000};
  if (counts == nullptr) make_counts();
  ++counts.load()[page];
  while (departing.load().contains(page)) sys(SYS_nanosleep, &kOneMove, nullptr);
}

// A child that libc's fork did not make may still unlock its parent's mutexes.
void let_page_go(Page page) {
  Word* all = counts;
  if (all != nullptr && all[page] != 0) --all[page];
}

Departure::Departure(PageRange pages) {
  departing = pages;
  any_staying_ = counts != nullptr;
}

void Departure::end() { departing.store({}, std::memory_order_release); }

uint32_t Departure::count_free(PageRange pages) const {
  if (!any_staying_) return pages.count;
  const Word* first = counts.load() + pages.first;
  uint32_t count = 0;
  while (count < pages.count && first[count] == 0) ++count;
  return count;
}

}  // namespace farfence::client
