#include "client/memory/mover.h"

namespace farfence::client {
namespace {

constexpr uint32_t kBufferPages = 128;
// Part of the library, since a program that has lowered RLIMIT_AS can map nothing. Empty between moves.
alignas(kPageBytes) constinit std::array<std::byte, bytes_of(kBufferPages)> buffer{};

uintptr_t buffer_page(uint32_t index) { return reinterpret_cast<uintptr_t>(buffer.data()) + bytes_of(index); }

// Visits each run of pages that may hold anything but zeros, within one extent. `visit` returns how many of
// them it has dealt with, or a negative errno, which ends the walk.
template <typename Visit>
long for_each_used(const Arena& arena, PageRange pages, Visit visit) {
  long done = 0;
  arena.regions().any_of(pages, [&](const Region& region) {
    const Page end = region.pages.end();
    for (Page page = region.pages.first; region.usage.backed && done >= 0 && page < end;) {
      const PageRange run = arena.next_used({page, std::min(first_page_of(extent_of(page) + 1), end) - page});
      done = run.count != 0 ? visit(run) : 0;
      page = run.first + done;
    }
    return done < 0;
  });
  return std::min(done, 0L);
}

// Returns false for a page of zeros, which it skips.
bool copy_unless_zeros(uintptr_t from, uintptr_t to) {
  if (holds_zeros(from)) return false;
  std::memcpy(reinterpret_cast<void*>(to), reinterpret_cast<void*>(from), kPageBytes);
  return true;
}

}  // namespace

Mover::Mover(Arena& arena, PageRange source, Means means)
    : arena_(arena),
      source_(source),
      means_(means),
      writes_(arena.hold_writes(source)),
      vacated_(arena.hold_access({})) {}

Mover::~Mover() { sys(SYS_madvise, buffer.data(), buffer.size(), MADV_DONTNEED); }

long Mover::take_to(PageRange vacant, int protection) {
  long result = 0;
  {
    const Hold arriving = arena_.hold_access(vacant);
    if (arena_.map(vacant, protection, Arena::Contents::to_come) != FARFENCE_OK) return -ENOMEM;
    taken_ = {vacant.first, 0};
    result = take_room(source_, vacant.first) ? carry(source_, vacant.first, Users::any) : -ENOMEM;
  }
  if (result == 0) {
    vacate_until(source_.end(), Users::any);
  } else {
    put_back();
    arena_.unmap(vacant);
  }
  return result;
}

long Mover::pass_on(PageRange to, int protection) {
  if ((protection & PROT_WRITE) != 0 && !arena_.kernel_would_open(to)) return -ENOMEM;
  const Hold arriving = arena_.hold_access(to);
  if (!take_room(taken_, to.first) || arena_.map(to, protection, Arena::Contents::to_come) != FARFENCE_OK)
    return -ENOMEM;
  carry_surely(taken_, to.first);
  return 0;
}

// The kernel puts a finished copy in place.
long Mover::pass_out(uintptr_t address, size_t bytes, int protection) {
  const long local = map_local(bytes);
  if (local < 0) return local;
  long result = for_each_used(arena_, taken_, [&](PageRange run) -> long {
    const uintptr_t to = local + bytes_of(run.first - taken_.first);
    if (arena_.is_readable(run.first)) return copy_unless_zeros(arena_.address_of(run.first), to), 1;
    const long read = arena_.read_closed(run, to);
    return read < 0 ? read : run.count;
  });
  if (result == 0) result = sys(SYS_mprotect, local, bytes, protection);
  if (result == 0) result = sys(SYS_mremap, local, bytes, bytes, MREMAP_MAYMOVE | MREMAP_FIXED, address);
  if (result < 0) sys(SYS_munmap, local, bytes);
  return std::min(result, 0L);
}

void Mover::put_back() {
  if (taken_.count == 0) return;
  arena_.clear({source_.first, taken_.count});
  carry_surely(taken_, source_.first);
}

// Pages arrive dirty, and without a fault. After this, any that is not all zeros has room there, and it keeps
// its room in the source. Neighbouring extents are asked for together.
bool Mover::take_room(PageRange from, Page to) {
  PageRange wanted;
  Extent examined = kArenaExtents;
  bool only_zeros = false;
  const auto take_wanted = [&] {
    return wanted.count == 0 || arena_.take_room(std::exchange(wanted, {})) == FARFENCE_OK;
  };
  const long result = for_each_used(arena_, from, [&](PageRange run) -> long {
    if (std::exchange(examined, extent_of(run.first)) != extent_of(run.first))
      only_zeros = arena_.lacks_room(run.first);
    if (only_zeros) return run.count;
    const Page first = to + (run.first - from.first);
    if (extent_of(first) > extent_of(wanted.end() - 1) + 1 && !take_wanted()) return -ENOMEM;
    if (wanted.count == 0) wanted.first = first;
    wanted.count = first + run.count - wanted.first;
    return run.count;
  });
  return result == 0 && take_wanted();
}

// An earlier daemon does not say what lacks room, and so is asked for it.
bool Mover::has_room(Page page) {
  if (extent_of(page) == with_room_) return true;
  if (arena_.lacks_room(page) || arena_.take_room({page, 1}) != FARFENCE_OK) return false;
  with_room_ = extent_of(page);
  return true;
}

// `to` is held and empty.
long Mover::carry(PageRange from, Page to, Users users) {
  return for_each_used(arena_, from,
                       [&](PageRange run) { return carry_first(run, to + (run.first - from.first), users); });
}

void Mover::carry_surely(PageRange from, Page to) {
  if (carry(from, to, Users::caller) < 0) stop_program({"a far page was lost while mremap moved it"});
}

// Returns how many pages have gone. A dirty page that neither moves nor leaves is pinned or held, perhaps
// only for a moment: a copy would miss what a device writes to it later. One that has been taken cannot be
// refused any more, but it has moved once, and will again.
long Mover::carry_first(PageRange run, Page to, Users users) {
  constexpr uint32_t kWorthMoving = 16;
  constexpr int kTries = 20;
  constexpr timespec kPause{.tv_sec = 0, .tv_nsec = 1'000'000};
  LongCall::let_others_in();
  run.count = std::min(run.count, first_page_of(extent_of(to) + 1) - to);
  if (arena_.is_resident({run.first, std::min(run.count, kWorthMoving)})) {
    if (const uint32_t moved = move(run, to, users)) return moved;
  }
  run.count = std::min(run.count, kBufferPages);
  const bool may_be_held = users == Users::any || has_moved_;
  for (int tries = 0; users == Users::caller || tries <= kTries; ++tries) {
    const long done = !may_be_held || arena_.write_back(run) ? copy(run, to, users) : move(run, to, users);
    if (done != 0 && done != -EBUSY) return done;
    if (run.count == 1) sys(SYS_nanosleep, &kPause, nullptr);
    run.count = std::max(run.count / 2, 1U);
  }
  return -EBUSY;
}

uint32_t Mover::move(PageRange run, Page to, Users users) {
  if (means_ == Means::copies || !has_room(to)) return 0;
  vacate_until(run.end(), users);
  const uint32_t moved = arena_.move(run, to);
  vacate_until(run.first + moved, users);
  has_moved_ |= moved != 0;
  return moved;
}

long Mover::copy(PageRange run, Page to, Users users) {
  const bool is_closed = !arena_.is_readable(run.first);
  if (is_closed) {
    if (const long result = arena_.read_closed(run, buffer_page(0)); result < 0) return result;
  } else if (arena_.on_pages(SYS_madvise, run, MADV_POPULATE_READ) < 0) {
    return -EFAULT;  // Unlike a touch, that survives a lost page.
  }
  const auto has_buffered_data = [&](uint32_t index) {
    return is_closed ? !holds_zeros(buffer_page(index))
                     : copy_unless_zeros(arena_.address_of(run.first + index), buffer_page(index));
  };
  for (uint32_t first = 0, end = 0; first < run.count; first = ++end) {
    while (end < run.count && has_buffered_data(end)) ++end;
    if (end == first) continue;
    if (!has_room(to) && arena_.take_room({to, 1}) != FARFENCE_OK) return -ENOMEM;  // A write raced the hold.
    arena_.fill({to + first, end - first}, buffer_page(first));
  }
  vacate_until(run.end(), users);
  arena_.vacate(run);  // So that the old pages are neither kept in the cache nor written back.
  return run.count;
}

void Mover::vacate_until(Page end, Users users) {
  if (users != Users::any) return;
  taken_.count = end - source_.first;
  vacated_.cover({source_.first, taken_.count});
}

}  // namespace farfence::client
