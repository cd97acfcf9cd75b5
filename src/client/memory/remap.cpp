// mremap. A far page's place on the donors follows from its address, so only a resident page can
// move, and becomes dirty. The others are copied.
#include "client/memory/memory_calls.h"
#include "client/os/kernel_files.h"

namespace farfence::client {
namespace {

void copy_unless_zero(uintptr_t from, uintptr_t to, uint32_t pages) {
  for (size_t offset = 0; offset < bytes_of(pages); offset += kPageBytes) {
    if (!holds_zeros(from + offset))
      std::memcpy(reinterpret_cast<void*>(to + offset), reinterpret_cast<void*>(from + offset), kPageBytes);
  }
}

// The kernel counts lasting pins, as for RDMA, but not those of a privileged process's rings.
bool kernel_counts_pins() { return own_status_number("\nVmPin:").value_or(0) != 0; }

bool flags_are_valid(int flags, bool resizing) {
  if ((flags & ~(MREMAP_MAYMOVE | MREMAP_FIXED | MREMAP_DONTUNMAP)) != 0) return false;
  if (flags != 0 && (flags & MREMAP_MAYMOVE) == 0) return false;
  return (flags & MREMAP_DONTUNMAP) == 0 || !resizing;
}

}  // namespace

long MemoryCalls::mremap(uintptr_t address, size_t bytes, size_t new_bytes, int flags,
                         uintptr_t new_address) {
  const bool fixed = (flags & MREMAP_FIXED) != 0;
  const Span from = span_of(address, bytes);
  const Span to = span_of(fixed ? new_address : 0, new_bytes);
  const bool from_arena = !from.outside() || arena_.holds(address);
  if (!from_arena && (!fixed || to.outside()))
    return sys(SYS_mremap, address, bytes, new_bytes, flags, new_address);

  const bool overlapping = fixed && address < to.end() && to.address < from.end();
  if (!from.valid || !to.valid || to.bytes == 0 || overlapping ||
      !flags_are_valid(flags, from.bytes != to.bytes)) {
    return -EINVAL;
  }
  if (fixed && !to.outside() && !to.wholly_inside()) return -ENOMEM;
  if (!from_arena) return move_local_mapping(from, to, flags);
  if (!arena_.holds(address)) return -EFAULT;

  const Usage usage = arena_.regions().at(arena_.page_of(address)).usage;
  if (usage.is_free()) return -EFAULT;
  if ((flags & (MREMAP_FIXED | MREMAP_DONTUNMAP)) == 0 && to.bytes <= from.bytes) {
    if (to.bytes < from.bytes) munmap(address + to.bytes, from.bytes - to.bytes);
    return static_cast<long>(address);
  }
  const Span kept = span_of(address, std::min(from.bytes, to.bytes));
  const bool mixed = arena_.regions().any_of(kept.inside, [&](const Region& region) {
    return region.usage.kind != usage.kind || region.usage.protection != usage.protection;
  });
  if (mixed || arena_.is_filled_ahead(kept.inside) || (kept.bytes != 0 && !kept.wholly_inside()))
    return -EFAULT;

  const long result = usage.is_far() ? remap_far(kept, to, flags, usage) : remap_foreign(kept, to, flags);
  const bool moved = result >= 0 && static_cast<uintptr_t>(result) != address;
  if (moved && from.bytes != 0 && (flags & MREMAP_DONTUNMAP) == 0) munmap(address, from.bytes);
  return result;
}

long MemoryCalls::remap_foreign(const Span& from, const Span& to, int flags) {
  if ((flags & MREMAP_FIXED) != 0) return move_local_mapping(from, to, flags);
  // To the kernel the pages above are taken, so it moves the mapping out of the arena or refuses.
  return sys(SYS_mremap, from.address, from.bytes, to.bytes, flags, 0);
}

long MemoryCalls::remap_far(const Span& from, const Span& to, int flags, Usage usage) {
  if (from.bytes == 0) return -EINVAL;
  Span destination = to;
  if ((flags & MREMAP_FIXED) == 0) {
    if (to.bytes > kArenaBytes) return -ENOMEM;
    const Span growth = span_of(from.end(), to.bytes - from.bytes);
    if (growth.wholly_inside() && arena_.regions().all_free(growth.inside)) {
      if (arena_.map(growth.inside, usage.protection) != FARFENCE_OK) return -ENOMEM;
      take_on(growth, usage);
      return static_cast<long>(from.address);
    }
    if ((flags & MREMAP_MAYMOVE) == 0) return -ENOMEM;
    // Leaves room to grow in place, or a block that grows by steps would be copied at each.
    const auto count = static_cast<uint32_t>(to.bytes / kPageBytes);
    std::optional<PageRange> room = arena_.regions().find_free(4 * count);
    if (!room) room = arena_.regions().find_free(count);
    if (!room) return -ENOMEM;
    destination = span_of(PageRange{room->first, count});
  }

  // A copy would miss what a device writes later. realloc takes a refusal in its stride.
  if ((may_pin_ || kernel_counts_pins()) && !arena_.write_back(from.inside)) return -EBUSY;
  const bool has_contents =
      arena_.regions().any_of(from.inside, [](const Region& region) { return region.usage.backed; });
  const long result = mmap(destination.address, destination.bytes, has_contents ? kReadWrite : PROT_NONE,
                           kAnonymous | MAP_FIXED, -1, 0);
  if (result < 0) return result;
  move_contents(from, destination.address, usage);
  take_on(destination, usage);
  return result;
}

// Gives new pages the attributes of the mapping that they continue.
void MemoryCalls::take_on(const Span& span, Usage usage) {
  if (const long result = mprotect(span.address, span.bytes, usage.protection); result < 0) {
    stop_program({"cannot protect a moved mapping: ", cause_of(result)});
  }
  if (usage.locked) mlock(span.address, span.bytes, 0);
  if (usage.kept_from_child) madvise(span.address, span.bytes, MADV_DONTFORK);
  if (usage.wiped_in_child) madvise(span.address, span.bytes, MADV_WIPEONFORK);
}

// Discards as it goes, so that the old pages are neither kept in the cache nor written back.
void MemoryCalls::move_contents(const Span& from, uintptr_t to, Usage usage) {
  arena_.regions().for_each(from.inside, [&](const Region& region) {
    if (!region.usage.backed) return;
    const bool unreadable = (usage.protection & kReadWrite) == 0;
    if (unreadable) arena_.on_pages(SYS_mprotect, region.pages, PROT_READ);
    for (Page first = region.pages.first; first < region.pages.end(); first += kExtentPages) {
      const PageRange batch{first, std::min(kExtentPages, region.pages.end() - first)};
      move_batch(batch, to + (arena_.address_of(first) - from.address));
      arena_.discard(batch);
    }
    if (unreadable) arena_.on_pages(SYS_mprotect, region.pages, usage.protection);
  });
}

void MemoryCalls::move_batch(PageRange batch, uintptr_t to) {
  constexpr uint32_t kCopiedBetweenTries = 64;
  for (PageRange run = arena_.next_used(batch); run.count != 0;) {
    const uintptr_t target = to + bytes_of(run.first - batch.first);
    uint32_t done = arena_.holds(target) ? arena_.move(run, arena_.page_of(target)) : 0;
    if (done == 0) {
      done = std::min(run.count, kCopiedBetweenTries);
      copy_unless_zero(arena_.address_of(run.first), target, done);
    }
    run = arena_.next_used({run.first + done, batch.end() - run.first - done});
  }
}

}  // namespace farfence::client
