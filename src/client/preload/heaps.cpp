#include "client/preload/heaps.h"

#include <mutex>

#include "client/memory/long_call.h"
#include "client/os/task_stat.h"

namespace farfence::client {
namespace {

constexpr uint32_t kMostPagesAhead = 4 * kExtentPages;
constexpr uint32_t kLeastLead = 256;  // glibc's own steps are 32 pages, or one in a thread's heap.
constexpr uint32_t kGrowthForLead = 64;
constexpr uint32_t kThreadHeapPages = 16 * kExtentPages;  // Each is aligned to this.

// How far a heap that has grown by so much is filled beyond its end, and so how much more it commits.
uint32_t lead_for(uint32_t growth) { return std::clamp(growth / 4, kLeastLead, kMostPagesAhead); }

// Where the pages that were mapped for a break at `end` to grow into stop.
Page end_of_lead(const Arena& arena, Page end) {
  if (end == kArenaPages) return end;
  const Region region = arena.regions().at(end);
  const bool untouched = region.usage.ahead_of_break && region.usage.unreachable_zeros;
  return untouched ? region.pages.end() : end;
}

bool map_if_free(Arena& arena, Page first, Page end, int protection) {
  const PageRange pages{first, end - first};
  return end <= kArenaPages && arena.regions().all_free(pages) && arena.map(pages, protection) == FARFENCE_OK;
}

void extend_lead(Arena& arena, Page first, Page end) {
  if (!map_if_free(arena, first, end, PROT_NONE)) return;
  const PageRange pages{first, end - first};
  arena.set_flag(pages, &Usage::ahead_of_break, true);
  if (!arena.fill_ahead(pages)) arena.unmap(pages);
}

bool grow_break(Arena& arena, Page end, Page new_end, uint32_t growth) {
  const Page filled = end_of_lead(arena, end);
  if (filled < new_end && !map_if_free(arena, filled, new_end, kReadWrite)) return false;
  if (const PageRange taken{end, std::min(filled, new_end) - end}; taken.count != 0) {
    if (arena.protect(taken, kReadWrite) != FARFENCE_OK) {
      arena.unmap({end, std::max(filled, new_end) - end});
      return false;
    }
    arena.set_flag(taken, &Usage::ahead_of_break, false);
  }
  const Page ready = std::max(filled, new_end);
  const uint32_t lead = lead_for(growth);
  if (growth >= kGrowthForLead && ready - new_end < lead / 2) extend_lead(arena, ready, new_end + lead);
  return true;
}

uint32_t thread_heap_lead(const Arena& arena, Page end) {
  const uint32_t size = (arena.address_of(end - 1) / kPageBytes % kThreadHeapPages) + 1;
  return std::min(lead_for(size), kThreadHeapPages - size);
}

void fill_thread_heap_ahead(Arena& arena, Page end, uint32_t lead) {
  if (end == kArenaPages) return;
  const Region after = arena.regions().at(end);
  const Page ready = after.usage.backed ? after.pages.end() : end;
  if (ready - end >= (lead + 1) / 2 || ready == kArenaPages) return;
  const Region next = arena.regions().at(ready);
  if (next.usage.is_far() && !next.usage.backed)
    arena.fill_ahead_as_writable({ready, std::min(end + lead, next.pages.end()) - ready});
}

prctl_mm_map read_layout() {
  const long file = sys(SYS_open, "/proc/self/stat", O_RDONLY | O_CLOEXEC);
  const TaskStat stat(file);
  sys(SYS_close, file);
  return {.start_code = stat.number(TaskStat::code_start),
          .end_code = stat.number(TaskStat::code_end),
          .start_data = stat.number(TaskStat::data_start),
          .end_data = stat.number(TaskStat::data_end),
          .start_stack = stat.number(TaskStat::stack_start),
          .arg_start = stat.number(TaskStat::arguments_start),
          .arg_end = stat.number(TaskStat::arguments_end),
          .env_start = stat.number(TaskStat::environment_start),
          .env_end = stat.number(TaskStat::environment_end),
          .exe_fd = ~0U};
}

}  // namespace

void ProgramBreak::tell_kernel(Evictor& evictor, uintptr_t bottom) {
  if (layout_.start_brk == 0) layout_ = read_layout();
  layout_.start_brk = bottom;
  layout_.brk = bottom + offset_;
  evictor.set_layout(&layout_);
}

void ProgramBreak::start(Attachment& attachment, size_t early_bytes) {
  offset_ = early_bytes;
  tell_kernel(attachment.host.evictor, attachment.arena.address_of(kFirstPage));
}

long ProgramBreak::move(Attachment& attachment, uintptr_t address) {
  Arena& arena = attachment.arena;
  const uintptr_t bottom = arena.address_of(kFirstPage);
  // Threads that move the break must take turns anyway.
  const uintptr_t present = bottom + offset_;
  const auto [low, high] = std::minmax({present, address != 0 ? address : present});
  const auto lock = LongCall::lock_beside(arena, low, high - low);
  if (address >= bottom && address <= arena.address_of(kArenaPages)) {
    const Page end = kFirstPage + pages_for(offset_);
    const Page new_end = kFirstPage + pages_for(address - bottom);
    if (new_end < end) {
      arena.unmap({new_end, end_of_lead(arena, end) - new_end});
      shrunk_to_ = new_end;
    }
    if (new_end <= end || grow_break(arena, end, new_end, new_end - shrunk_to_)) offset_ = address - bottom;
    tell_kernel(attachment.host.evictor, bottom);
  }
  return static_cast<long>(bottom + offset_);
}

// glibc holds the heap's own lock, which also keeps its fork away.
long grow_thread_heap(Attachment& attachment, uintptr_t address, size_t bytes) {
  Arena& arena = attachment.arena;
  const Page end = arena.page_of(address + bytes - 1) + 1;
  const uint32_t lead = thread_heap_lead(arena, end);
  const std::optional<PageRange> pages = arena.plain_pages(address, bytes);
  if (pages && arena.open_filled(*pages, (lead + 1) / 2)) return 0;

  const auto lock = LongCall::lock_beside(arena, address, bytes + bytes_of(lead));
  const long result = attachment.calls.mprotect(address, bytes, kReadWrite);
  if (result == 0) fill_thread_heap_ahead(arena, end, lead);
  return result;
}

}  // namespace farfence::client
