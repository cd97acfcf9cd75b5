#include "client/memory/memory_calls.h"

#include "client/evictor/staying_pages.h"
#include "client/memory/long_call.h"

namespace farfence::client {
namespace {

constexpr int kAllAccess = kReadWrite | PROT_EXEC;

// To the processor a writable page is readable, but the kernel moves only one whose mapping says so.
int with_implied_reading(int protection) {
  return (protection & PROT_WRITE) != 0 ? protection | PROT_READ : protection;
}

uint32_t count_unlocked(const RegionMap& regions, PageRange pages) {
  uint32_t count = 0;
  regions.for_each(pages,
                   [&](const Region& region) { count += region.usage.locked ? 0 : region.pages.count; });
  return count;
}

// The first call meets any limit, and the last gives the kernel's own verdict on the whole.
long lock_in_kernel(const Arena& arena, PageRange pages, int flags) {
  const auto lock = [&](PageRange some, int how = 0) {
    const MappingChange change(some);
    return arena.on_pages(SYS_mlock2, some, how);
  };
  if (flags == 0 && pages.count > LongCall::kStepPages && lock(pages, MLOCK_ONFAULT) == 0)
    LongCall::in_steps(pages, lock);
  return lock(pages, flags);
}

// For a call that makes pages dirty. A write that found no room inside the kernel would end the process.
bool take_room_to_populate(Arena& arena, const Region& region) {
  return (region.usage.protection & PROT_WRITE) == 0 || arena.take_room(region.pages) == FARFENCE_OK;
}

// Those on addresses and on data.
bool limits_allow_more(size_t bytes) {
  const long trial = map_local(bytes);
  if (trial >= 0) sys(SYS_munmap, trial, bytes);
  return trial >= 0;
}

// In place, and only for a moment. ENOMEM may mean just that there is no room for that.
long try_growing(uintptr_t address, size_t bytes, size_t new_bytes) {
  const long result = sys(SYS_mremap, address, bytes, new_bytes, 0);
  if (result >= 0 && new_bytes != bytes) sys(SYS_munmap, address + bytes, new_bytes - bytes);
  return result;
}

bool is_all_mapped(uintptr_t address, size_t bytes) {
  return sys(SYS_msync, address, bytes, MS_ASYNC) != -ENOMEM;
}

}  // namespace

MemoryCalls::Span MemoryCalls::span_of(uintptr_t address, size_t bytes) const {
  constexpr uintptr_t kUserEnd = uintptr_t{1} << 47;
  Span span{address, bytes_of(pages_for(bytes)),
            address % kPageBytes == 0 && address < kUserEnd && bytes <= kUserEnd - address};
  if (!span.valid) return span;
  const auto clamp = [&](uintptr_t edge) {
    return static_cast<Page>(
        arena_.page_of(std::clamp(edge, arena_.address_of(0), arena_.address_of(kArenaPages))));
  };
  span.inside = {clamp(address), clamp(address + span.bytes) - clamp(address)};
  return span;
}

MemoryCalls::Span MemoryCalls::span_of(PageRange pages) const {
  return span_of(arena_.address_of(pages.first), bytes_of(pages.count));
}

// Goes through the span until a part fails: far regions are served, free ones are not mapped, and the rest
// is the kernel's. So is a span that is not valid, which the kernel then refuses in its own words.
template <typename Serve, typename Forward>
long MemoryCalls::for_each_part(const Span& span, Serve serve, Forward forward, AtHole at_hole) {
  if (span.outside()) return forward(span);
  long result = 0;
  const auto attempt = [&](auto step) {
    if (result < 0 && (result != -ENOMEM || at_hole == AtHole::stop)) return;
    if (const long outcome = step(); outcome < 0) result = outcome;
  };
  const Span inside = span_of(span.inside);
  if (span.address < inside.address)
    attempt([&] { return forward(span_of(span.address, inside.address - span.address)); });
  arena_.regions().for_each(span.inside, [&](const Region& region) {
    attempt([&]() -> long {
      if (region.usage.is_free()) return -ENOMEM;
      return region.usage.is_far() ? serve(region) : forward(span_of(region.pages));
    });
  });
  if (span.end() > inside.end())
    attempt([&] { return forward(span_of(inside.end(), span.end() - inside.end())); });
  return result;
}

bool MemoryCalls::would_place_far(int protection, int flags) const {
  return new_mappings_far_ && can_be_far(protection, flags);
}

long MemoryCalls::mmap(uintptr_t address, size_t bytes, int protection, int flags, int fd, uint64_t offset) {
  constexpr int kFixed = MAP_FIXED | MAP_FIXED_NOREPLACE;
  const bool far = can_be_far(protection, flags) && bytes != 0 && offset % kPageBytes == 0;
  const Span wanted = span_of(address, bytes);
  const bool vacant = wanted.wholly_inside() && arena_.regions().all_free(wanted.inside);

  if ((flags & kFixed) == 0 && !vacant && far && new_mappings_far_)
    return map_anywhere(bytes, protection, flags);
  if ((flags & kFixed) == 0 ? !vacant : wanted.outside())
    return sys_mmap(address, bytes, protection, flags, fd, offset);
  if ((flags & MAP_FIXED_NOREPLACE) != 0 && !vacant) return -EEXIST;
  if (!wanted.wholly_inside()) return -ENOMEM;
  if (far) return map_far(wanted, protection, flags);

  // Made elsewhere first, so that a refusal leaves the old contents alone.
  const long local = sys_mmap(0, bytes, protection, flags & ~kFixed, fd, offset);
  if (local < 0) return local;
  const long result = move_local_mapping(span_of(local, bytes), wanted, MREMAP_MAYMOVE | MREMAP_FIXED);
  if (result < 0) sys(SYS_munmap, local, bytes);
  return result;
}

long MemoryCalls::map_anywhere(size_t bytes, int protection, int flags) {
  const bool is_plain = protection == kReadWrite && (flags & MAP_LOCKED) == 0 && bytes <= kArenaBytes;
  std::optional<PageRange> pages = is_plain ? brief_mappings_.map(pages_for(bytes)) : std::nullopt;
  if (!pages) {
    pages = arena_.find_place(bytes);
    if (const long result = pages ? map_far(span_of(*pages), protection, flags) : -ENOMEM; result < 0)
      return result;
  }
  if (is_plain) brief_mappings_.note_mapping(*pages);
  return static_cast<long>(arena_.address_of(pages->first));
}

// MAP_POPULATE is a hint, and is not taken.
long MemoryCalls::map_far(const Span& span, int protection, int flags) {
  const bool locked = (flags & MAP_LOCKED) != 0 && protection != PROT_NONE;
  if (locked && !may_lock_more(count_unlocked(arena_.regions(), span.inside))) return -EAGAIN;
  protection = with_implied_reading(protection & kAllAccess);
  const bool changes_protection = arena_.regions().any_of(
      span.inside, [&](const Region& region) { return region.usage.protection != protection; });
  const bool may_fail_halfway = changes_protection && !arena_.regions().all_free(span.inside);
  const SplitOff place(arena_, may_fail_halfway ? span.inside : PageRange{}, SplitOff::destination);
  if (place.is_refused() || arena_.map(span.inside, protection) != FARFENCE_OK) return -ENOMEM;
  if (locked && mlock(span.address, span.bytes, 0) < 0) {
    arena_.unmap(span.inside);
    return -EAGAIN;
  }
  return static_cast<long>(span.address);
}

// The move is one call, and far pages are given up only after it. Linux checks the number of mappings before
// it unmaps the destination, but some versions check other things later. So those are asked of it first.
long MemoryCalls::move_local_mapping(const Span& from, const Span& to, int flags) {
  const auto move = [&] { return sys(SYS_mremap, from.address, from.bytes, to.bytes, flags, to.address); };
  if (to.outside()) return move();
  const Hold hold = arena_.hold_access(to.inside);
  const SpareMappings spare;
  if (!SpareMappings::suffice()) return -ENOMEM;
  const bool leaves_source = (flags & MREMAP_DONTUNMAP) != 0;
  const size_t kept = std::min(from.bytes, to.bytes);
  const long trial = try_growing(from.address, kept, to.bytes);
  if (trial < 0 && trial != -ENOMEM) return trial;
  const size_t added = leaves_source ? to.bytes : trial < 0 ? to.bytes - kept : 0;
  if (added != 0 && !limits_allow_more(added)) return -ENOMEM;
  // A move of several mappings can fail halfway.
  const bool fails_unseen = leaves_source && try_growing(from.address, kept, kept + kPageBytes) == -EFAULT;

  long result = 0;
  bool has_changed = false;
  arena_.shield_from_loads(from.address, to.inside);
  arena_.cede_if(to.inside, [&] {
    result = move();
    return has_changed = result >= 0 || fails_unseen || !is_all_mapped(from.address, kept) ||
                         !is_all_mapped(to.address, to.bytes);
  });
  if (result < 0 && has_changed) unmap_inside(to.inside);
  return result;
}

long MemoryCalls::munmap(uintptr_t address, size_t bytes) {
  const Span span = span_of(address, bytes);
  if (span.outside()) return sys(SYS_munmap, address, bytes);
  brief_mappings_.note_unmapping(span.inside);
  if (const long result = unmap_inside(span.inside); result < 0) return result;
  const Span inside = span_of(span.inside);
  if (address < inside.address) sys(SYS_munmap, address, inside.address - address);
  if (span.end() > inside.end()) sys(SYS_munmap, inside.end(), span.end() - inside.end());
  return 0;
}

// Beyond RLIMIT_AS nothing can be mapped, so foreign pages are left to the kernel even once they are
// unmapped.
long MemoryCalls::unmap_inside(PageRange pages) {
  const auto unmap_own = [&](PageRange own) { return arena_.unmap(own), 0L; };
  if (arena_.prepare_to_take_back(pages, PROT_NONE)) return unmap_own(pages);
  long result = 0;
  arena_.regions().any_of(pages, [&](const Region& region) {
    result = region.usage.is_foreign() ? arena_.on_pages(SYS_munmap, region.pages) : unmap_own(region.pages);
    return result < 0;
  });
  return result;
}

long MemoryCalls::mprotect(uintptr_t address, size_t bytes, int protection) {
  return for_each_part(
      span_of(address, bytes), [&](const Region& region) { return protect_far(region, protection); },
      [&](const Span& part) { return sys(SYS_mprotect, part.address, part.bytes, protection); });
}

long MemoryCalls::protect_far(const Region& region, int protection) {
  constexpr int kForAtomics = 0x8;  // PROT_SEM, which glibc does not define and x86 ignores.
  protection = with_implied_reading(protection & ~kForAtomics);
  if ((protection & ~kAllAccess) != 0) return -EINVAL;
  // Pages that were filled ahead as writable may still be closed.
  if (protection == region.usage.protection && protection != kReadWrite) return 0;
  if (is_for_code(protection) && !region.usage.backed) {
    const Span span = span_of(region.pages);
    const long result = mmap(span.address, span.bytes, protection, kAnonymous | MAP_FIXED, -1, 0);
    if (result < 0) return result;
    Usage usage = region.usage;
    usage.protection = protection;
    take_on(span, usage);
    return 0;
  }
  return arena_.protect(region.pages, protection) == FARFENCE_OK ? 0 : -ENOMEM;
}

long MemoryCalls::madvise(uintptr_t address, size_t bytes, int advice) {
  return for_each_part(
      span_of(address, bytes), [&](const Region& region) { return advise_far(region, advice); },
      [&](const Span& part) { return sys(SYS_madvise, part.address, part.bytes, advice); }, AtHole::go_on);
}

long MemoryCalls::advise_far(const Region& region, int advice) {
  switch (advice) {
    case MADV_FREE:
      if (region.usage.locked) return -EINVAL;
      if (region.usage.backed) arena_.discard_unheld(region.pages);
      return 0;
    case MADV_DONTNEED:
      if (region.usage.locked) return -EINVAL;
      [[fallthrough]];
    case MADV_DONTNEED_LOCKED:
      arena_.discard(region.pages);
      return 0;
    case MADV_DONTFORK:
    case MADV_DOFORK:
      arena_.set_flag(region.pages, &Usage::kept_from_child, advice == MADV_DONTFORK);
      return 0;
    case MADV_WIPEONFORK:
    case MADV_KEEPONFORK:
      arena_.set_flag(region.pages, &Usage::wiped_in_child, advice == MADV_WIPEONFORK);
      return 0;
    case MADV_POPULATE_WRITE:
      if (!take_room_to_populate(arena_, region)) return -ENOMEM;
      [[fallthrough]];
    case MADV_POPULATE_READ:
      return LongCall::in_steps(region.pages,
                                [&](PageRange some) { return arena_.on_pages(SYS_madvise, some, advice); });
    case MADV_PAGEOUT:
      if (region.usage.backed && !region.usage.locked && (region.usage.protection & PROT_WRITE) == 0)
        arena_.write_back(region.pages);
      return 0;
    case MADV_NORMAL:
    case MADV_RANDOM:
    case MADV_SEQUENTIAL:
    case MADV_WILLNEED:
    case MADV_COLD:
    case MADV_MERGEABLE:
    case MADV_UNMERGEABLE:
    case MADV_HUGEPAGE:
    case MADV_NOHUGEPAGE:
    case MADV_DONTDUMP:
    case MADV_DODUMP:
      return 0;  // None of these changes what the program reads.
    default:
      return -EINVAL;
  }
}

long MemoryCalls::mlock(uintptr_t address, size_t bytes, int flags) {
  const auto lock = [&](const Span& part) { return sys(SYS_mlock2, part.address, part.bytes, flags); };
  const auto serve = [&](const Region& region) {
    return region.usage.locked || arena_.may_lock(region.pages.count) ? lock_far(region, flags) : -ENOMEM;
  };
  return for_each_part(span_of(page_start(address), bytes + (address % kPageBytes)), serve, lock);
}

// For a call that must know before it changes anything. The kernel may forbid even the locks that there are.
bool MemoryCalls::may_lock_more(uint32_t count) const {
  return (count == 0 || arena_.may_lock(count)) && arena_.kernel_would_lock(count);
}

long MemoryCalls::lock_far(const Region& region, int flags) {
  arena_.set_locked(region.pages, true);
  const bool has_room = (flags & MLOCK_ONFAULT) != 0 || take_room_to_populate(arena_, region);
  const long result = has_room ? lock_in_kernel(arena_, region.pages, flags) : -ENOMEM;
  if (result < 0 && !region.usage.locked) unlock_far(region.pages);
  return result;
}

long MemoryCalls::munlock(uintptr_t address, size_t bytes) {
  const auto unlock = [](const Span& part) { return sys(SYS_munlock, part.address, part.bytes); };
  const auto serve = [&](const Region& region) { return unlock_far(region.pages); };
  return for_each_part(span_of(page_start(address), bytes + (address % kPageBytes)), serve, unlock);
}

long MemoryCalls::unlock_far(PageRange pages) {
  const long result = arena_.on_pages(SYS_munlock, pages);
  if (result == 0) arena_.set_locked(pages, false);
  return result;
}

long MemoryCalls::munlockall() {
  const long result = sys(SYS_munlockall);
  if (result == 0) arena_.set_locked({0, kArenaPages}, false);
  return result;
}

// Programs use these two to ask whether an address is mapped.

long MemoryCalls::mincore(uintptr_t address, size_t bytes, uintptr_t vector) {
  if (arena_.regions().any_free(span_of(address, bytes).inside)) return -ENOMEM;
  return sys(SYS_mincore, address, bytes, vector);
}

long MemoryCalls::msync(uintptr_t address, size_t bytes, int flags) {
  if (arena_.regions().any_free(span_of(address, bytes).inside)) return -ENOMEM;
  return sys(SYS_msync, address, bytes, flags);
}

}  // namespace farfence::client
