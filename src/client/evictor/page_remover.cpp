#include "client/evictor/page_remover.h"

#include <ranges>
#include <tuple>
#include <utility>

#include "client/evictor/held_pages.h"
#include "client/evictor/order_steps.h"
#include "client/evictor/staying_pages.h"
#include "client/looked_at.h"
#include "client/os/kernel_files.h"

namespace farfence::client {
namespace {

using channel::Action;
using channel::Outcome;

constexpr size_t kPartBytes = channel::kOrderPages * kPageBytes;
constexpr size_t kPiecePages = 32;  // They take about half as long to drop as a miss does.
constexpr timespec kNap{.tv_sec = 0, .tv_nsec = 100'000};

// Not memcpy, which a sanitizer may have replaced with one that needs a thread of libc's.
void copy_page(void* to, uintptr_t from) {
  size_t bytes = kPageBytes;
  asm volatile("rep movsb" : "+D"(to), "+S"(from), "+c"(bytes) : : "memory");
}

// Nor memset.
void clear_page(void* to) {
  size_t bytes = kPageBytes;
  asm volatile("rep stosb" : "+D"(to), "+c"(bytes) : "a"(0) : "memory");
}

// Nor memcmp.
bool shows_zeros(uintptr_t address) {
  const std::span words(reinterpret_cast<const volatile uint64_t*>(address), kPageBytes / sizeof(uint64_t));
  return std::ranges::all_of(words, [](uint64_t word) { return word == 0; });
}

void touch(uintptr_t address) { std::ignore = char{*reinterpret_cast<const volatile char*>(address)}; }

void report(std::span<channel::OrderedPage> pages, Outcome outcome) {
  for (channel::OrderedPage& page : pages) page.outcome = outcome;
}

void drop_singly(uintptr_t address, std::span<channel::OrderedPage> pages) {
  for (channel::OrderedPage& page : pages) {
    page.outcome =
        sys(SYS_madvise, address, kPageBytes, MADV_DONTNEED) == 0 ? Outcome::gone : Outcome::stayed;
    address += kPageBytes;
  }
}

// No page may become locked meanwhile: see list_drop.
void drop_range(uintptr_t address, std::span<channel::OrderedPage> pages) {
  if (sys(SYS_madvise, address, pages.size() * kPageBytes, MADV_DONTNEED) == 0)
    return report(pages, Outcome::gone);
  drop_singly(address, pages);
}

// Old contents must not come back where zeros are due. This thread has no stderr, so it can only trap.
void empty_or_trap(uintptr_t address, size_t bytes) {
  if (sys(SYS_madvise, address, bytes, MADV_DONTNEED_LOCKED) < 0) __builtin_trap();
}

constinit std::atomic<PageRange> spared_pages;

// The daemon may not yet know that a local mapping has taken their place. They are foreign before they cease
// to be spared.
bool must_spare(const channel::Channel& channel, PageRange pages) {
  const PageRange spared = spared_pages;
  return (pages.first < spared.end() && spared.first < pages.end()) || !channel.foreign.all(false, pages);
}

// No sooner than it is needed, since RLIMIT_DATA counts it.
long open_part(uintptr_t address) { return sys(SYS_mprotect, address, kPartBytes, kReadWrite); }

template <typename Remove>
void as_ordered(channel::Removals& removals, Word& removing, PageRange pages, Remove remove) {
  const WordLock lock(removing);
  removals.ordered = pages;
  remove();
  for (const uint32_t judging = removals.judging; judging % 2 != 0 && removals.judging == judging;)
    sleep_while(removals.judging, judging, &kNap);
  removals.ordered = PageRange{};
}

}  // namespace

MaybeFailure PageRemover::open(uintptr_t arena_address, Userfaults& userfaults, uint32_t own_filters) {
  arena_ = arena_address;
  staging_ = 0;
  userfaults_ = &userfaults;
  leaving_.open(arena_address, userfaults);
  unreachable_zeros_.forget_work();
  read_only_pages_.forget_work();
  removing_ = 0;
  Departure::forget_all();
  own_pidfd_ = sys(SYS_pidfd_open, sys(SYS_getpid), 0);
  if (own_pidfd_ < 0) return kernel_failure("open this process's pidfd", own_pidfd_);
  // A merged page could not be put back.
  const long staging = map_local(bytes_of(kPlaces) + kBlockBytes,
                                 {MADV_DONTFORK, MADV_NOHUGEPAGE, MADV_UNMERGEABLE}, PROT_NONE);
  if (staging < 0) return kernel_failure("map the staging area", staging);
  mapping_ = staging;
  staging_ = (mapping_ + kBlockBytes - 1) / kBlockBytes * kBlockBytes;
  for (BlockTests& tests : block_tests_) tests = {};
  if (auto failure = failure_if_negative("map the staging area", open_part(staging_))) return failure;
  if (auto failure = userfaults.tie(own_filters)) return failure;
  // This is last, as the thread can do without it.
  own_memory_ = open_in(AT_FDCWD, "/proc/thread-self/mem");
  // A kernel may be set to refuse that.
  char byte = 0;
  reads_closed_pages_ = read_closed(&byte, closed_page(), 1) == 1;
  return std::nullopt;
}

MaybeFailure PageRemover::register_staging(std::optional<int> new_userfaultfd) {
  stagings_userfaultfd_ = new_userfaultfd.value_or(userfaults_->of_stripe(0));
  uffdio_api api{.api = UFFD_API, .features = kernel::kUffdFeatureMove};
  if (const long result = new_userfaultfd ? sys(SYS_ioctl, *new_userfaultfd, UFFDIO_API, &api) : 0;
      result < 0)
    return kernel_failure("set up the staging area's userfaultfd", result);
  // A move's destination must be registered. With write-protect alone, nothing here can ever wait.
  uffdio_register registration{.range = {staging_, bytes_of(kPlaces)}, .mode = UFFDIO_REGISTER_MODE_WP};
  return failure_if_negative("register the staging area",
                             sys(SYS_ioctl, stagings_userfaultfd_, UFFDIO_REGISTER, &registration));
}

void PageRemover::close() {
  if (staging_ == 0) return;
  sys(SYS_munmap, mapping_, bytes_of(kPlaces) + kBlockBytes);
  userfaults_->untie();
}

bool PageRemover::prepare_for(uint32_t evictor) {
  return userfaults_->are_tied() && open_part(staged_at(evictor * kPlacesEach)) == 0;
}

void PageRemover::carry_out(channel::Channel& channel, Orders orders, uint32_t evictor) {
  offer_core(channel, evictor);
  const auto steps = steps_of(*orders[0]);
  if (steps.empty()) return migrate_in_place(channel, *orders[0]);
  if (steps[0].action == Action::discard) return discard(channel, steps[0].pages);
  Drops drops;
  const size_t first = first_place_for(channel, orders, evictor);
  const size_t end = take_steps(channel, orders, evictor, first, drops);
  if (end != first) settle(channel, first, end);  // It takes longer than a pause may.
  for (size_t i = first; i < end; ++i) {
    if (!is_staged(i)) continue;
    const uint32_t slot = staged_[i].ordered->slot;
    copy_page(&channel.outbox[slot], staged_at(i));
    leaving_.note_copied(slot);
    offer_core(channel, evictor);
  }
  if (end != first) leaving_.return_wanted(channel);
  // A read of one empty place in a block can fill them all.
  const size_t used_end = is_block(first) ? first + channel::kBlockPages : end;
  if (channel.removals.reported) {
    drop_by_moving(channel.removals, drops, first, used_end);
  } else {
    if (channel.wanted.drops_in_pieces) shorten_runs(channel, drops, evictor);
    drop(drops, staged_at(first), bytes_of(used_end - first));
  }
  for (size_t i = first; i < end; ++i) leaving_.let_go(channel, staged_[i].ordered->slot);
  Departure::settle(evictor);
}

// Not while the program's threads wait for it.
void PageRemover::offer_core(const channel::Channel& channel, uint32_t evictor) {
  if (!channel.pause.wanted && evictor != kReturner) offers_[evictor].offer_if_due();
}

size_t PageRemover::first_place_for(const channel::Channel& channel, Orders orders, uint32_t evictor) {
  const size_t block = block_of(evictor);
  const bool fits = channel.wanted.may_test_blocks && orders.size() == 1 &&
                    pages_if_only(Action::move, *orders[0]) == channel::kBlockPages &&
                    block_tests_[evictor].is_worth_trying(staged_at(block));
  return fits ? block : evictor * kPlacesEach;
}

// Makes the moves, to the places from `first` on, and lists the drops. Returns the end of those places.
size_t PageRemover::take_steps(channel::Channel& channel, Orders orders, uint32_t evictor, size_t first,
                               Drops& drops) {
  size_t move_count = 0;
  for (const channel::Order* order : orders) move_count += count_steps(Action::move, *order);
  Pauses::Moves moves(pauses_, channel.pause, move_count);
  size_t end = first;
  for (channel::Order* order : orders) {
    Pages remaining = order->pages;
    for (const channel::Step& step : steps_of(*order)) {
      const Pages pages = remaining.first(step.pages.count);
      remaining = remaining.subspan(pages.size());
      const bool is_spared = must_spare(channel, step.pages) ||
                             !looks_soon_leave(address_of(step.pages.first), bytes_of(pages.size()));
      if (step.action == Action::drop && !is_spared) {
        list_drop(channel.removals, step.pages, pages, evictor, drops);
      } else if (step.action != Action::move || is_spared || !userfaults_->are_tied()) {
        report(pages, Outcome::stayed);
      } else {
        for (uint32_t i = 0; i < pages.size(); ++i) staged_[end + i] = {step.pages.first + i, &pages[i]};
        offer_core(channel, evictor);
        moves.time(step.pages.count, [&] { move(channel, step.pages.first, end, pages); });
        leaving_.return_wanted(channel);
        end += pages.size();
      }
    }
  }
  return end;
}

// A call for several pages stops at a locked one, and does not say how many it has dropped. Asking again for
// each tells, but only if none has been locked since. So a lock waits for the listed pages, and beside one
// that has begun, each page has only one call.
void PageRemover::list_drop(channel::Removals& removals, PageRange pages, Pages ordered, uint32_t evictor,
                            Drops& drops) {
  const uintptr_t address = address_of(pages.first);
  if (Departure(pages, evictor).count_free(pages) == pages.count)
    return drops.set(drops.count++, address, ordered);
  as_ordered(removals, removing_, pages, [&] { drop_singly(address, ordered); });
}

void PageRemover::spare(PageRange pages) { spared_pages = pages; }

void PageRemover::discard(channel::Channel& channel, PageRange pages) {
  await_looks_at(address_of(pages.first), bytes_of(pages.count));
  as_ordered(channel.removals, removing_, pages, [&] {
    for (Page page = pages.first; (page = channel.foreign.find(false, page, pages.end())) != pages.end();) {
      const Page end = channel.foreign.find(true, page + 1, pages.end());
      empty_or_trap(address_of(page), bytes_of(end - page));
      page = end;
    }
  });
}

// The daemon sees for itself which pages have moved.
void PageRemover::migrate_in_place(const channel::Channel& channel, const channel::Order& order) const {
  const auto [pages, swapped] = channel.migrations[&order - channel.orders.data()];
  if (must_spare(channel, pages)) return;
  std::array<std::byte, kPageBytes> unused;
  for (const channel::OrderedPage& page : std::span(order.pages).first(swapped))
    std::ignore = read_page(&unused, address_of(page.slot));
  migrate(address_of(pages.first), bytes_of(pages.count));
  end_migration(address_of(pages.first), bytes_of(pages.count));
}

// The staging area is about to be emptied, so this accounts for each of its places. Afterwards a page that
// has stayed is at its own address, and nothing writes to one that is gone. Nothing new can take hold of it.
void PageRemover::settle(channel::Channel& channel, size_t first, size_t end) {
  for (size_t i = first; i < end; ++i) {
    if (staged_[i].ordered->outcome == Outcome::stayed) return_uncounted(i);
  }
  const auto test = [&](size_t from, size_t to) {
    leaving_.return_wanted(channel);  // The kernel may have put a return off.
    return any_held(from, to);
  };
  if (is_block(first) && end - first == channel::kBlockPages &&
      std::ranges::all_of(std::views::iota(first, end), [&](size_t i) { return is_staged(i); }) &&
      block_tests_[first / kPlacesEach].shows_none_held(staged_at(first)))
    return;
  // The first test is of the whole part, which thereby stays one mapping. A brief hold is worth no search.
  if (any_held(first, end, is_block(first) ? kBlockBytes : kPartBytes) && test(first, end))
    for_each_held(first, end, test, [&](size_t index) { return_held(index); });
}

// The kernel may have moved any page that it was asked to, whatever it said. A mapping that lets none return
// has let none leave, as it cannot change meanwhile. The place then shows zeros.
void PageRemover::return_uncounted(size_t index) const {
  for (;; sleep_while(Word(), 0, &kNap)) {
    const Moved back = leaving_.move_back(staged_[index].page, staged_at(index));
    if (back.pages == 1 || (!back.is_put_off() && shows_zeros(staged_at(index)))) return;
  }
}

// One that the kernel will not move back can only be waited for.
void PageRemover::return_held(size_t index) {
  while (is_staged(index) && !leaving_.keep(staged_[index].ordered->slot) && any_held(index, index + 1))
    sleep_while(Word(), 0, &kPatience);
}

bool PageRemover::any_held(size_t first, size_t end, size_t least_bytes) const {
  if (std::ranges::none_of(std::views::iota(first, end), [&](size_t i) { return is_staged(i); }))
    return false;
  return may_be_held(staged_at(first), std::max(bytes_of(end - first), least_bytes), [&] {
    for (size_t i = first; i < end; ++i) {
      if (is_staged(i)) touch(staged_at(i));
    }
    return true;
  });
}

Moved PageRemover::move_out(uintptr_t from, size_t index, size_t pages) const {
  return move_pages(staged_at(index), from, pages, [&](kernel::UffdioMove& request) {
    return sys(SYS_ioctl, stagings_userfaultfd_, kernel::kUffdioMove, &request);
  });
}

// A service that shares this core gives it up at each of its faults, and gets it back only between calls.
// Each piece costs a TLB flush. See journal/scans-in-pieces.md.
void PageRemover::shorten_runs(const channel::Channel& channel, Drops& drops, uint32_t evictor) {
  for (size_t i = 0; i < drops.count; ++i) {
    while (drops.pages_of(i).size() > kPiecePages) {
      drop_range(drops.address_of(i), drops.pages_of(i).first(kPiecePages));
      drops.set(i, drops.address_of(i) + bytes_of(kPiecePages), drops.pages_of(i).subspan(kPiecePages));
      offer_core(channel, evictor);
    }
  }
}

// One call for all the ranges and the staging area, and since Linux 6.16 one TLB flush. It stops at a range
// that holds a locked page, and in Linux 6.12 at every range.
void PageRemover::drop(Drops& drops, uintptr_t staged, size_t staged_bytes) const {
  drops.ranges[drops.count] = {reinterpret_cast<void*>(staged), staged_bytes};
  size_t next = 0;
  while (next < drops.count) {
    long dropped =
        sys(SYS_process_madvise, own_pidfd_, &drops.ranges[next], drops.count + 1 - next, MADV_DONTNEED, 0);
    for (; next < drops.count && dropped >= static_cast<long>(drops.ranges[next].iov_len); ++next) {
      dropped -= static_cast<long>(drops.ranges[next].iov_len);
      report(drops.pages_of(next), Outcome::gone);
    }
    if (next == drops.count && dropped == static_cast<long>(staged_bytes)) return;
    if (next == drops.count) break;

    drop_range(drops.address_of(next), drops.pages_of(next));
    ++next;
  }
  if (staged_bytes != 0) empty_or_trap(staged, staged_bytes);
}

// What the kernel will not move, such as a pinned page, is dropped the slow way.
void PageRemover::drop_by_moving(channel::Removals& removals, const Drops& drops, size_t first, size_t end) {
  for (size_t i = 0; i < drops.count; ++i) {
    const Pages pages = drops.pages_of(i);
    const uintptr_t address = drops.address_of(i);
    const Moved moved = move_out(address, end, pages.size());
    report(pages, Outcome::gone);
    end += pages.size();
    const PageRange rest{static_cast<Page>(((address - arena_) / kPageBytes) + moved.pages),
                         static_cast<uint32_t>(pages.size() - moved.pages)};
    if (rest.count == 0) continue;
    as_ordered(removals, removing_, rest, [&] {
      // Any may have moved uncounted, and would return without its protection. So none can be said to stay.
      if (moved.stop == -EEXIST) return empty_or_trap(address_of(rest.first), bytes_of(rest.count));
      drop_range(address_of(rest.first), pages.subspan(moved.pages));
    });
  }
  if (end != first) empty_or_trap(staged_at(first), bytes_of(end - first));
}

void PageRemover::move(channel::Channel& channel, Page first, size_t first_staged, Pages pages) {
  const Departure departure({first, static_cast<uint32_t>(pages.size())}, first_staged / kPlacesEach);
  const uintptr_t source = address_of(first);
  // A huge page that moved whole would pass for a block that has been tested.
  constexpr size_t kLongestStride = channel::kBlockPages / 2;
  size_t stride = kLongestStride;  // Halves on refusal, since one move cannot span mappings.
  size_t unshared_end = 0;
  for (size_t next = 0; next < pages.size();) {
    const size_t offset = next * kPageBytes;
    const PageRange rest{static_cast<Page>(first + next), static_cast<uint32_t>(pages.size() - next)};
    const uint32_t free = departure.count_free(rest);
    if (free == 0) {
      pages[next++].outcome = Outcome::stayed;
      continue;
    }
    const size_t index = first_staged + next;
    if (const uint32_t marked = remove_marked(channel, {rest.first, free}, pages.subspan(next))) {
      next += marked;
      continue;
    }
    const size_t count = std::min<size_t>(stride, userfaults_->first_band({rest.first, free}).count);
    const auto [moved, result] = move_out(source + offset, index, count);
    for (size_t i = 0; i < moved; ++i)
      leaving_.add_moved(rest.first + i, staged_at(index + i), pages[next + i]);
    next += moved;
    if (result == -EEXIST) {
      // It has moved uncounted, and settling brings it back. Or a debugger's read has filled its place.
      pages[next++].outcome = Outcome::stayed;
    } else if (moved != 0) {
      stride = kLongestStride;
    } else if (result == -EAGAIN) {
      sys(SYS_sched_yield);
    } else if (result == -EBUSY && next >= unshared_end) {
      // A page that was ever shared by fork looks pinned until it is written. The daemon has made sure that
      // this parts it from no holder.
      sys(SYS_madvise, source + offset, count * kPageBytes, MADV_POPULATE_WRITE);
      unshared_end = next + count;
    } else if (result != -EBUSY && count > 1) {
      stride = count / 2;
    } else {
      pages[next++].outcome = Outcome::stayed;
    }
  }
}

// Deals with as many of the first pages as have a mark, and returns how many.
uint32_t PageRemover::remove_marked(channel::Channel& channel, PageRange pages, Pages ordered) {
  const uint32_t zeros = unreachable_zeros_.while_marked(pages, [&](uint32_t count) {
    empty_or_trap(address_of(pages.first), bytes_of(count));
    for (const channel::OrderedPage& page : ordered.first(count)) clear_page(&channel.outbox[page.slot]);
    for (uint32_t i = 0; i < count; ++i) leaving_.add_copied(pages.first + i, ordered[i]);
  });
  if (zeros != 0) return zeros;
  return read_only_pages_.while_marked(pages, [&](uint32_t count) {
    if (!copy_out(channel, {pages.first, count}, ordered))
      return report(ordered.first(count), Outcome::stayed);
    for (uint32_t i = 0; i < count; ++i) leaving_.add_copied(pages.first + i, ordered[i]);
  });
}

// Two things can write to a read-only page: /proc/PID/mem, which write protection stops, and I/O that took
// hold of the page earlier, which the test finds.
bool PageRemover::copy_out(channel::Channel& channel, PageRange pages, Pages ordered) const {
  const uintptr_t address = address_of(pages.first);
  const size_t bytes = bytes_of(pages.count);
  const auto copy = [&] {
    size_t done = 0;
    while (done < pages.count && read_page(&channel.outbox[ordered[done].slot], address + bytes_of(done)))
      ++done;
    return done == pages.count;
  };
  const bool copied =
      set_write_protection(pages, UFFDIO_WRITEPROTECT_MODE_WP) == 0 && !may_be_held(address, bytes, copy);
  end_migration(address, bytes);
  if (copied) empty_or_trap(address, bytes);
  // They would pass for clean with the next daemon.
  if (!copied && set_write_protection(pages, 0) < 0) __builtin_trap();
  return copied;
}

// Through /proc, its protection does not matter.
bool PageRemover::read_page(void* to, uintptr_t from) const {
  if (own_memory_ >= 0) return std::cmp_equal(read_closed(to, from, kPageBytes), kPageBytes);
  if (sys(SYS_madvise, from, kPageBytes, MADV_POPULATE_READ) < 0) return false;
  copy_page(to, from);
  return true;
}

long PageRemover::set_write_protection(PageRange pages, uint64_t mode) const {
  long failure = 0;
  userfaults_->for_each_band(pages, [&](PageRange band) {
    uffdio_writeprotect request{.range = {address_of(band.first), bytes_of(band.count)}, .mode = mode};
    long result = 0;
    while ((result = sys(SYS_ioctl, userfaults_->of(band.first), UFFDIO_WRITEPROTECT, &request)) == -EAGAIN)
      sys(SYS_sched_yield);
    failure = std::min(failure, result);
  });
  return failure;
}

}  // namespace farfence::client
