#include "client/memory/shortcuts.h"

#include <utility>

#include "client/looked_at.h"
#include "client/os/move_pages.h"

namespace farfence::client {
namespace {

using Turn = channel::Drops::Turn;

// Whether `test` holds for each run of used pages. Stops at the first for which it does not.
template <typename Test>
bool all_used_runs(const channel::Channel& channel, PageRange pages, Test test) {
  std::atomic_thread_fence(std::memory_order_seq_cst);  // Whoever fills a page later sees `writable`.
  for (Page page = pages.first; (page = channel.used.find(true, page, pages.end())) != pages.end();) {
    const Page end = channel.used.find(false, page + 1, pages.end());
    if (!test(PageRange{page, end - page})) return false;
    page = end;
  }
  return true;
}

// No page leaves during the process's turn, so a thread that then needed one for its stack could wait for
// ever.
bool is_on_far_stack(uintptr_t arena_address) {
  return reinterpret_cast<uintptr_t>(__builtin_frame_address(0)) - arena_address < kArenaBytes;
}

// Whether `condition` comes true in about as long as an order takes.
template <typename Condition>
bool comes_true(Condition condition) {
  constexpr int kNaps = 100;
  constexpr timespec kNap{.tv_sec = 0, .tv_nsec = 20'000};
  for (int naps = 0; !condition(); ++naps) {
    if (naps == kNaps) return false;
    sys(SYS_nanosleep, &kNap, nullptr);
  }
  return true;
}

enum class Wait : uint8_t { never, briefly };

// Gives `take` the first of these pages that are resident, to unmap in the process's turn. Both return how
// many have gone.
template <typename Take>
uint32_t drop(channel::Channel& channel, uintptr_t arena_address, PageRange pages, Wait wait, Take take) {
  channel::Drops& drops = channel.drops;
  const auto is_so = [&](auto condition) {
    return wait == Wait::briefly ? comes_true(condition) : condition();
  };
  const auto takes_turn = [&] {
    Turn turn = Turn::nobody;
    return drops.turn.compare_exchange_strong(turn, Turn::process);
  };
  if (pages.count > channel::kDropPages || is_on_far_stack(arena_address) || !is_so(takes_turn)) return 0;
  const uint32_t listed = drops.listed;
  const bool allowed = listed - drops.forgotten != channel::kDropSlots &&
                       is_so([&] { return channel.orders_settled(); }) &&
                       looks_soon_leave(arena_address + bytes_of(pages.first), bytes_of(pages.count));
  const uint32_t count =
      allowed ? take(channel.resident.find(false, pages.first, pages.end()) - pages.first) : 0;
  if (count != 0) {
    drops.ranges[listed % channel::kDropSlots] = {pages.first, count};
    drops.listed.store(listed + 1, std::memory_order_release);
  }
  drops.turn.store(Turn::nobody, std::memory_order_release);
  return count;
}

}  // namespace

// The pages are unmapped, not overwritten with zeros: a pipe or a device may still be reading them.
bool discard_alone(channel::Channel& channel, uintptr_t arena_address, PageRange pages) {
  constexpr int kMostRuns = 64;  // Each takes a system call, and so many take longer than the daemon.
  int runs = 0;
  return all_used_runs(channel, pages, [&](PageRange run) {
    if (channel.removals.reported || ++runs > kMostRuns) return false;
    const auto unmap = [&](uint32_t resident) {
      const uintptr_t address = arena_address + bytes_of(run.first);
      const bool gone =
          resident == run.count && sys(SYS_madvise, address, bytes_of(run.count), MADV_DONTNEED_LOCKED) == 0;
      return gone ? run.count : 0;
    };
    return drop(channel, arena_address, run, Wait::never, unmap) != 0;
  });
}

uint32_t move_alone(Evictor& evictor, PageRange from, Page to) {
  const uintptr_t arena = evictor.arena_address();
  // One move cannot span two mappings, and goes through the userfaultfd of its destination.
  const Userfaults& userfaults = evictor.userfaults();
  from.count = userfaults.first_band({to, userfaults.first_band(from).count}).count;
  const auto control = [&](kernel::UffdioMove& request) {
    return evictor.control(userfaults.stripe_of(to), kernel::kUffdioMove, request);
  };
  return drop(evictor.channel(), arena, from, Wait::briefly, [&](uint32_t resident) {
    return static_cast<uint32_t>(
        move_to_far_pages(arena + bytes_of(to), arena + bytes_of(from.first), resident, control).pages);
  });
}

// A used page that is not resident may be on its way in, dirty.
bool may_be_dirty(const channel::Channel& channel, PageRange pages) {
  return !all_used_runs(channel, pages, [&](PageRange run) {
    return channel.resident.all(true, run) && channel.unprotected.all(false, run);
  });
}

bool are_dirty_in_long_runs(const channel::Channel& channel, PageRange pages) {
  constexpr uint32_t kLongRun = 32;
  uint32_t runs = 0;
  uint32_t dirty = 0;
  for (Page page = pages.first; (page = channel.unprotected.find(true, page, pages.end())) != pages.end();) {
    const Page end = channel.unprotected.find(false, page + 1, pages.end());
    dirty += end - std::exchange(page, end);
    ++runs;
  }
  return runs != 0 && dirty >= runs * kLongRun;
}

bool BriefProtections::on_taking_writing(PageRange pages, bool can_leave) {
  last_ = pages.first;
  if (!std::exchange(last_was_brief_, false) || pages.count > (can_leave ? kMostPages : kMostStrandedPages))
    return false;
  const auto vacant = std::ranges::find(admitted_, 0U, &PageRange::count);
  if (vacant != admitted_.end()) *vacant = pages;
  return vacant != admitted_.end();
}

void BriefProtections::on_giving_writing(PageRange pages) {
  last_was_brief_ |= pages.contains(last_);
  on_emptying(pages);
}

void BriefProtections::on_emptying(PageRange pages) {
  for (PageRange& range : admitted_) {
    if (pages.contains(range.first) && range.end() <= pages.end()) range = {};
  }
}

}  // namespace farfence::client
