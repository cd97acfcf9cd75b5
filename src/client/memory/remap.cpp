// mremap.
#include "client/memory/memory_calls.h"
#include "client/memory/mover.h"
#include "client/memory/spare_mappings.h"

namespace farfence::client {
namespace {

// Free pages that lie outside `avoided`.
std::optional<PageRange> find_free_beside(const RegionMap& regions, uint32_t count, PageRange avoided) {
  const auto is_beside = [&](PageRange pages) {
    return pages.end() <= avoided.first || pages.first >= avoided.end();
  };
  std::optional<PageRange> room = regions.find_free(count);
  if (!room || is_beside(*room)) return room;
  room = regions.find_free((2 * count) + avoided.count);
  if (!room) return std::nullopt;
  const PageRange top{room->end() - count, count};
  return is_beside(top) ? top : PageRange{room->first, count};
}

// Whether Linux could have both in one mapping.
bool are_alike(Usage one, Usage other) {
  return one.kind == other.kind && one.protection == other.protection && one.locked == other.locked &&
         one.kept_from_child == other.kept_from_child && one.wiped_in_child == other.wiped_in_child;
}

PageRange first_mapping_of(const RegionMap& regions, PageRange pages) {
  PageRange mapping{pages.first, 0};
  regions.any_of(pages, [&](const Region& region) {
    const bool differs = !are_alike(region.usage, regions.at(pages.first).usage);
    if (!differs) mapping.count += region.pages.count;
    return differs;
  });
  return mapping;
}

// The kernel moves no page that is executable too.
int while_moving(int protection) { return (protection & PROT_WRITE) != 0 ? kReadWrite : protection; }

// Such pages would have to be opened, for other threads too.
bool has_unreadable_contents(const Arena& arena, PageRange pages) {
  const bool can_read = arena.reads_closed_pages() && arena.daemon_serves_closed_pages();
  return !can_read && arena.regions().any_of(pages, [&](const Region& region) {
    return region.usage.backed && !arena.is_readable(region.pages.first) &&
           arena.next_used(region.pages).count != 0;
  });
}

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

  const SpareMappings spare;
  const bool overlapping = fixed && address < to.end() && to.address < from.end();
  if (!from.valid || !to.valid || to.bytes == 0 || overlapping ||
      !flags_are_valid(flags, from.bytes != to.bytes)) {
    return -EINVAL;
  }
  if (fixed && !to.outside() && !to.wholly_inside()) return -ENOMEM;
  if (!from_arena) return remap_foreign(from, to, flags);
  if (!arena_.holds(address)) return -EFAULT;

  const Usage usage = arena_.regions().at(arena_.page_of(address)).usage;
  if (usage.is_free()) return -EFAULT;
  if ((flags & (MREMAP_FIXED | MREMAP_DONTUNMAP)) == 0 && to.bytes <= from.bytes) {
    if (to.bytes < from.bytes) munmap(address + to.bytes, from.bytes - to.bytes);
    return static_cast<long>(address);
  }
  const Span kept = span_of(address, std::min(from.bytes, to.bytes));
  if (arena_.regions().any_free(kept.inside) || arena_.is_filled_ahead(kept.inside) ||
      (kept.bytes != 0 && !kept.wholly_inside()))
    return -EFAULT;
  if (first_mapping_of(arena_.regions(), kept.inside).count < kept.inside.count)
    return fixed && from.bytes == to.bytes ? move_each_mapping(from.inside, to.address, flags) : -EFAULT;

  const long result = usage.is_far() ? remap_far(kept, to, flags, usage) : remap_foreign(kept, to, flags);
  const bool moved = result >= 0 && static_cast<uintptr_t>(result) != address;
  if (moved && from.bytes != 0 && (flags & MREMAP_DONTUNMAP) == 0) munmap(address, from.bytes);
  return result;
}

// As in Linux, a failure does not bring back the mappings that have moved before it.
long MemoryCalls::move_each_mapping(PageRange from, uintptr_t to, int flags) {
  for (uint32_t done = 0; done < from.count;) {
    const Span mapping = span_of(first_mapping_of(arena_.regions(), {from.first + done, from.count - done}));
    const long result = mremap(mapping.address, mapping.bytes, mapping.bytes, flags, to + bytes_of(done));
    if (result < 0) return result;
    done += mapping.inside.count;
  }
  return static_cast<long>(to);
}

long MemoryCalls::remap_foreign(const Span& from, const Span& to, int flags) {
  // The whole destination is given up, so the source must have no gap, which Linux would skip.
  if (sys(SYS_msync, from.address, std::min(from.bytes, to.bytes), MS_ASYNC) < 0) return -EFAULT;
  if ((flags & MREMAP_FIXED) != 0) return move_local_mapping(from, to, flags);
  const auto resize = [&] { return sys(SYS_mremap, from.address, from.bytes, to.bytes, flags, 0); };
  // To the kernel the pages above are taken, so it moves the mapping out of the arena if it may.
  const Span growth = span_of(from.end(), to.bytes - from.bytes);
  if (flags != 0 || !growth.wholly_inside() || !arena_.regions().all_free(growth.inside)) return resize();
  if (!SpareMappings::suffice()) return -ENOMEM;
  const Hold hold = arena_.hold_access(growth.inside);
  arena_.cede(growth.inside);
  arena_.on_pages(SYS_munmap, growth.inside);
  const long result = resize();
  if (result < 0) unmap_inside(growth.inside);
  return result;
}

long MemoryCalls::remap_far(const Span& from, const Span& to, int flags, Usage usage) {
  if (from.bytes == 0) return -EINVAL;
  const auto added = static_cast<uint32_t>(std::min<size_t>(to.bytes - from.bytes, kArenaBytes) / kPageBytes);
  if (usage.locked && !may_lock_more(added)) return -EAGAIN;
  Span destination = to;
  if ((flags & MREMAP_FIXED) == 0) {
    const Span growth = span_of(from.end(), to.bytes - from.bytes);
    if (growth.wholly_inside() && arena_.regions().all_free(growth.inside)) {
      if (arena_.map(growth.inside, usage.protection) != FARFENCE_OK) return -ENOMEM;
      take_on(growth, usage);
      return static_cast<long>(from.address);
    }
    if ((flags & MREMAP_MAYMOVE) == 0) return -ENOMEM;
    const std::optional<PageRange> place = arena_.find_place(to.bytes);
    if (!place) return -ENOMEM;
    // Leaves room to grow in place, or a block that grows by steps would be copied at each.
    destination =
        span_of(PageRange{arena_.regions().find_free(4 * place->count).value_or(*place).first, place->count});
  }

  if (!SpareMappings::suffice()) return -ENOMEM;
  const SplitOff old_place(arena_, from.inside, SplitOff::source);
  const SplitOff new_place(arena_, destination.inside, SplitOff::destination);
  if (old_place.is_refused() || new_place.is_refused()) return -ENOMEM;
  const bool has_contents =
      arena_.regions().any_of(from.inside, [](const Region& region) { return region.usage.backed; });
  const long result =
      has_contents ? relocate(from, destination, flags, usage.protection)
                   : mmap(destination.address, destination.bytes, PROT_NONE, kAnonymous | MAP_FIXED, -1, 0);
  if (result >= 0) {
    if (usage.locked) unlock_far(from.inside);
    take_on(destination, usage);
    usage.locked = false;
  }
  if (result < 0 || (flags & MREMAP_DONTUNMAP) != 0) protect_and_lock(from, usage);
  if (result >= 0 && usage.protection == PROT_NONE) arena_.discard(from.inside);
  return result < 0 ? result : static_cast<long>(destination.address);
}

// If other threads may be using the destination, the contents stop elsewhere first. So those threads see
// nothing of them until all have left the source, and a failure leaves both ranges as they were.
long MemoryCalls::relocate(const Span& from, const Span& to, int flags, int protection) {
  const bool direct = !to.outside() && arena_.regions().all_free(to.inside);
  const auto stop = direct ? to.inside : find_free_beside(arena_.regions(), from.inside.count, to.inside);
  if (has_unreadable_contents(arena_, from.inside)) return -EBUSY;
  if (stop && !arena_.unshare(from.address, from.bytes)) return -EBUSY;
  if (!stop || !make_movable(from.inside, protection)) return -ENOMEM;
  const LongCall whole(arena_, {from.inside, to.inside, *stop});
  const bool can_move = direct ? (protection & PROT_WRITE) != 0 : !to.outside() && protection == kReadWrite;
  Mover mover(arena_, from.inside, can_move ? Mover::Means::moves_too : Mover::Means::copies);
  if (const long result = mover.take_to(*stop, while_moving(protection)); result < 0) return result;
  if (!direct) {
    const long result = to.outside() ? mover.pass_out(to.address, to.bytes, protection)
                                     : mover.pass_on(to.inside, protection);
    if (result < 0) mover.put_back();
    arena_.unmap(*stop);
    if (result < 0) return result;
  }
  if ((flags & MREMAP_DONTUNMAP) == 0) arena_.unmap(from.inside);
  return 0;
}

// See Mover.
bool MemoryCalls::make_movable(PageRange pages, int protection) {
  const int movable = while_moving(protection);
  return !arena_.regions().any_of(pages, [&](const Region& region) {
    const bool needs_protecting = region.usage.backed && protection != movable;
    return (needs_protecting && arena_.protect(region.pages, movable) != FARFENCE_OK) ||
           (region.usage.locked && unlock_far(region.pages) < 0);
  });
}

void MemoryCalls::protect_and_lock(const Span& span, Usage usage) {
  if (const long result = mprotect(span.address, span.bytes, usage.protection); result < 0) {
    stop_program({"cannot protect a moved mapping: ", cause_of(result)});
  }
  if (!usage.locked) return;
  const int flags = (usage.protection & PROT_READ) != 0 ? 0 : MLOCK_ONFAULT;
  if (span.outside()) mlock(span.address, span.bytes, flags);
  arena_.regions().for_each(span.inside, [&](const Region& region) {
    if (lock_far(region, flags) < 0) lock_far(region, MLOCK_ONFAULT);  // Linux, too, fills only what it can.
  });
}

// Gives new pages the attributes of the mapping that they continue.
void MemoryCalls::take_on(const Span& span, Usage usage) {
  protect_and_lock(span, usage);
  if (usage.kept_from_child) madvise(span.address, span.bytes, MADV_DONTFORK);
  if (usage.wiped_in_child) madvise(span.address, span.bytes, MADV_WIPEONFORK);
}

}  // namespace farfence::client
