// Each side writes and then reads, in one total order: either the evictor sees the wish, or its move is
// awaited.
#include "client/evictor/staying_pages.h"

#include <algorithm>
#include <array>

#include "client/os/message.h"
#include "client/os/pages.h"

namespace farfence::client {
namespace {

// Each page has a count. They are mapped a table at a time, as needed, since RLIMIT_DATA counts them.
constexpr uint32_t kTablePages = 1 << 16;

constinit std::array<std::atomic<Word*>, kArenaPages / kTablePages> tables{};

struct alignas(64) Moves {
  std::atomic<PageRange> departing;
  std::atomic<PageRange> unsettled;  // Covers every page that has left but may return.
  Word settlements = 0;
};

constinit std::array<Moves, channel::kEvictors> by_evictor;
alignas(64) constinit std::atomic<PageRange> changing;
constinit Word is_listed = 0;

constexpr timespec kOneMove{.tv_sec = 0, .tv_nsec = 20'000};

[[gnu::cold]] void make_table_for(Page page) {
  const long address =
      map_local(kTablePages * sizeof(Word), {MADV_WIPEONFORK, MADV_NOHUGEPAGE, MADV_DONTDUMP});
  if (address < 0) stop_program({"cannot keep a robust mutex in memory: ", cause_of(address)});
  Word* none = nullptr;
  if (!tables[page / kTablePages].compare_exchange_strong(none, reinterpret_cast<Word*>(address)))
    sys(SYS_munmap, address, kTablePages * sizeof(Word));
}

// Null if it has no table yet.
Word* count_of(Page page) {
  Word* table = tables[page / kTablePages];
  return table == nullptr ? nullptr : table + (page % kTablePages);
}

bool stays(Page page) {
  const Word* count = count_of(page);
  return count != nullptr && *count != 0;
}

PageRange covering(PageRange one, PageRange other) {
  if (one.count == 0) return other;
  const Page first = std::min(one.first, other.first);
  return {first, std::max(one.end(), other.end()) - first};
}

bool overlap(PageRange one, PageRange other) { return one.first < other.end() && other.first < one.end(); }

}  // namespace

void make_page_stay(Page page) {
  if (count_of(page) == nullptr) make_table_for(page);
  ++*count_of(page);
  while (is_listed != 0) sleep_while(is_listed, 1);
  for (const Moves& moves : by_evictor) {
    while (moves.departing.load().contains(page)) sys(SYS_nanosleep, &kOneMove, nullptr);
  }
}

// A child that libc's fork did not make may still unlock its parent's mutexes.
void let_page_go(Page page) {
  if (stays(page)) --*count_of(page);
}

StayingList::StayingList(channel::PageBits& list) {
  is_listed = 1;
  for (Page first = 0; first < kArenaPages; first += kTablePages) {
    if (count_of(first) == nullptr) continue;
    for (Page page = first; page < first + kTablePages; ++page) {
      if (list.test(page) != stays(page)) list.set(page, !list.test(page));
    }
  }
}

StayingList::~StayingList() { publish(is_listed, 0); }

MappingChange::MappingChange(PageRange pages) {
  changing = pages;
  for (const Moves& moves : by_evictor) {
    for (const uint32_t before = moves.settlements;
         overlap(moves.unsettled, pages) && moves.settlements == before;)
      sys(SYS_nanosleep, &kOneMove, nullptr);
  }
}

MappingChange::~MappingChange() { changing.store({}, std::memory_order_release); }

Departure::Departure(PageRange pages, uint32_t evictor) : pages_(pages), evictor_(evictor) {
  by_evictor[evictor].departing = pages;
  by_evictor[evictor].unsettled = covering(by_evictor[evictor].unsettled, pages);
}

Departure::~Departure() { by_evictor[evictor_].departing.store({}, std::memory_order_release); }

void Departure::settle(uint32_t evictor) {
  by_evictor[evictor].unsettled = PageRange{};
  ++by_evictor[evictor].settlements;
}

void Departure::forget_all() {
  for (Moves& moves : by_evictor) moves.unsettled = moves.departing = PageRange{};
}

uint32_t Departure::count_free(PageRange rest) const {
  Page page = rest.first;
  while (pages_.contains(page) && !stays(page) && !changing.load().contains(page)) ++page;
  return page - rest.first;
}

}  // namespace farfence::client
