#include "client/memory/shortcuts.h"

#include "client/os/kernel.h"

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

// The pages are unmapped, not overwritten with zeros: a pipe or a device may still be reading them.
bool drop_in_turn(channel::Channel& channel, uintptr_t arena_address, PageRange pages) {
  channel::Drops& drops = channel.drops;
  const uint32_t listed = drops.listed;
  if (pages.count > channel::kDropPages || listed - drops.forgotten == channel::kDropSlots ||
      channel.order.settled != channel.order.issued || !channel.resident.all(true, pages)) {
    return false;
  }
  if (sys(SYS_madvise, arena_address + (size_t{pages.first} * kPageBytes), size_t{pages.count} * kPageBytes,
          MADV_DONTNEED_LOCKED) < 0) {
    return false;
  }
  drops.ranges[listed % channel::kDropSlots] = pages;
  drops.listed.store(listed + 1, std::memory_order_release);
  return true;
}

}  // namespace

bool discard_alone(channel::Channel& channel, uintptr_t arena_address, PageRange pages) {
  return all_used_runs(channel, pages, [&](PageRange run) {
    if (Turn turn = Turn::nobody; !channel.drops.turn.compare_exchange_strong(turn, Turn::process))
      return false;
    const bool dropped = drop_in_turn(channel, arena_address, run);
    channel.drops.turn.store(Turn::nobody, std::memory_order_release);
    return dropped;
  });
}

// A used page that is not resident may be on its way in, dirty.
bool may_be_dirty(const channel::Channel& channel, PageRange pages) {
  return !all_used_runs(channel, pages, [&](PageRange run) {
    return channel.resident.all(true, run) && channel.unprotected.all(false, run);
  });
}

}  // namespace farfence::client
