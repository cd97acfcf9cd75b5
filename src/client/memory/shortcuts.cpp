#include "client/memory/shortcuts.h"

#include <utility>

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

// Lets `take` unmap the first of these resident pages, in the process's turn. Both return how many.
template <typename Take>
uint32_t drop(channel::Channel& channel, PageRange pages, Take take) {
  channel::Drops& drops = channel.drops;
  if (Turn turn = Turn::nobody; !drops.turn.compare_exchange_strong(turn, Turn::process)) return 0;
  const uint32_t listed = drops.listed;
  const bool allowed = pages.count <= channel::kDropPages &&
                       listed - drops.forgotten != channel::kDropSlots &&
                       channel.order.settled == channel.order.issued && channel.resident.all(true, pages);
  const uint32_t count = allowed ? take() : 0;
  if (count != 0) {
    drops.ranges[listed % channel::kDropSlots] = {pages.first, count};
    drops.listed.store(listed + 1, std::memory_order_release);
  }
  drops.turn.store(Turn::nobody, std::memory_order_release);
  return count;
}

// The daemon may have filled the destination, and move_pages would then take a source in swap for moved.
// Only a page that is still there refuses to move onto itself.
long move_unless_taken(Evictor& evictor, kernel::UffdioMove& request) {
  const long result = evictor.control(kernel::kUffdioMove, request);
  kernel::UffdioMove probe{.dst = request.src, .src = request.src, .len = kPageBytes};
  return result == -EEXIST && evictor.control(kernel::kUffdioMove, probe) == -EEXIST ? -EBUSY : result;
}

}  // namespace

// The pages are unmapped, not overwritten with zeros: a pipe or a device may still be reading them.
bool discard_alone(channel::Channel& channel, uintptr_t arena_address, PageRange pages) {
  return all_used_runs(channel, pages, [&](PageRange run) {
    const auto unmap = [&] {
      const uintptr_t address = arena_address + bytes_of(run.first);
      return sys(SYS_madvise, address, bytes_of(run.count), MADV_DONTNEED_LOCKED) < 0 ? 0 : run.count;
    };
    return drop(channel, run, unmap) != 0;
  });
}

uint32_t move_alone(Evictor& evictor, PageRange from, Page to) {
  return drop(evictor.channel(), from, [&] {
    const uintptr_t source = evictor.arena_address() + bytes_of(from.first);
    // A page in swap would take its protection along, and pass for clean with the next daemon.
    uffdio_writeprotect unprotect{.range = {source, bytes_of(from.count)}};
    if (evictor.control(UFFDIO_WRITEPROTECT, unprotect) < 0) return 0U;
    const auto control = [&](kernel::UffdioMove& request) { return move_unless_taken(evictor, request); };
    return static_cast<uint32_t>(
        move_pages(evictor.arena_address() + bytes_of(to), source, from.count, control).pages);
  });
}

// A used page that is not resident may be on its way in, dirty.
bool may_be_dirty(const channel::Channel& channel, PageRange pages) {
  return !all_used_runs(channel, pages, [&](PageRange run) {
    return channel.resident.all(true, run) && channel.unprotected.all(false, run);
  });
}

bool BriefProtections::on_taking_writing(PageRange pages) {
  last_ = pages.first;
  if (!std::exchange(last_was_brief_, false) || pages.count > kMostPages) return false;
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
