#include "client/memory/commitment.h"

#include "client/memory/shortcuts.h"
#include "client/os/pages.h"

namespace farfence::client {
namespace {

using channel::Call;

constexpr uint32_t kSpareExtents = 2;

PageRange pages_of(Extent extent) { return {first_page_of(extent), kExtentPages}; }

}  // namespace

// While an extent changes stripes, a debugger's read may map a page there, which the daemon does not know of.
void Commitment::move_unused(Extents extents, auto move) {
  for (Extent first = extents.first, end = first; first < extents.end; first = ++end) {
    while (end < extents.end && !committed_[end] && !needed(end)) ++end;
    const PageRange pages{first_page_of(first), first_page_of(end - first)};
    if (pages.count == 0 || !move(pages)) continue;
    const uintptr_t address = host_.evictor.arena_address() + bytes_of(pages.first);
    if (host_.evictor.channel().removals.reported ||
        sys(SYS_madvise, address, bytes_of(pages.count), MADV_DONTNEED_LOCKED) < 0)
      unpoison(pages);
  }
}

void Commitment::stripe(Extents extents, uint32_t committed) {
  if (bands_.are_too_many() && std::exchange(has_released_, false))
    move_unused({0, kArenaExtents}, [&](PageRange pages) { return bands_.gather(pages); });
  move_unused(extents, [&](PageRange pages) { return bands_.spread(pages, committed); });
}

farfence_error Commitment::back(PageRange pages) {
  const Extents extents = touched_by(pages);
  if (const uint32_t missing = extents.end - extents.first - count_committed(extents)) {
    if (bands_may_change_) stripe(extents, committed_.count() + missing);
    if (host_.evictor.channel().commits_on_touch) {
      for (Extent extent = extents.first; extent < extents.end; ++extent) {
        if (!committed_[extent]) on_touch().set(extent, true);
      }
    } else if (const farfence_error error = host_.call(Call::commit, pages)) {
      return error;
    }
    set_committed(extents, true);
  }
  // A fault that raced with the end of their last use may have left a page or poison.
  regions_.for_each(pages, [&](const Region& region) {
    const bool unused = !region.usage.backed && !region.usage.is_foreign();
    if (unused && has_used_page(region.pages)) clear(region.pages);
  });
  return FARFENCE_OK;
}

// A read of the bits would give the channel memory for all of them, so a long range's holes are passed over.
bool Commitment::has_used_page(PageRange pages) const {
  constexpr uint32_t kPagesForPageOfBits = kPageBytes * 8;
  const channel::PageBits& used = host_.evictor.channel().used;
  if (pages.count <= 8 * kPagesForPageOfBits) return !used.all(false, pages);
  constexpr long kStart = offsetof(channel::Channel, used);
  for (Page page = pages.first; page < pages.end();) {
    const long data = host_.evictor.next_data_in_channel(kStart + (page / 8));
    if (data == -ENXIO || data >= kStart + (pages.end() / 8) + 1) return false;
    if (data < 0) return !used.all(false, pages);
    page = std::min(std::max<Page>(page, (data - kStart) * 8), pages.end());
    const Page end = std::min(page - (page % kPagesForPageOfBits) + kPagesForPageOfBits, pages.end());
    if (!used.all(false, {page, end - page})) return true;
    page = end;
  }
  return false;
}

farfence_error Commitment::take_room(PageRange pages) {
  const Extents extents = touched_by(pages);
  if (count_committed(extents) != extents.as_range().count) {
    if (const farfence_error error = back(pages)) return error;
  }
  return on_touch().all(false, extents.as_range()) ? FARFENCE_OK : host_.call(Call::commit, pages);
}

farfence_error Commitment::keep_room(PageRange pages) {
  const farfence_error error = take_room(pages);
  if (error == FARFENCE_OK) on_touch().set(touched_by(pages).as_range(), false);
  return error;
}

bool Commitment::lacks_room(Page page) const {
  return on_touch().test(extent_of(page)) && host_.call(Call::lacks_room, {page, 1}) == FARFENCE_OK &&
         host_.evictor.channel().mailbox.value != 0;
}

void Commitment::give_back(PageRange pages) {
  can_give_back(pages) ? insist(Call::release, pages) : empty(pages);
}

bool Commitment::can_give_back(PageRange pages) const {
  const Extents whole{extent_of(pages.first + kExtentPages - 1), extent_of(pages.end())};
  return whole.first < whole.end && on_touch().all(true, whole.as_range());
}

void Commitment::clear(PageRange pages) {
  if (count_committed(touched_by(pages)) != 0) insist(Call::discard, pages);
}

void Commitment::empty(PageRange pages) {
  Extents idle = touched_by(pages);
  if (count_committed(idle) == 0) return;
  const Usage usage = regions_.at(pages.first).usage;
  if (usage.backed || usage.is_foreign()) idle = {};
  if (idle.first < idle.end && needed(idle.first)) ++idle.first;
  if (idle.first < idle.end && needed(idle.end - 1)) --idle.end;

  const bool release = idle.end - idle.first > kSpareExtents;
  if (release) {
    const Page first = std::min(pages.first, first_page_of(idle.first));
    pages = {first, std::max(pages.end(), first_page_of(idle.end)) - first};
    set_committed(idle, false);
  }
  const bool done = !release && discard_alone(host_.evictor.channel(), host_.evictor.arena_address(), pages);
  if (!done) insist(release ? Call::release : Call::discard, pages);
  if (!release && idle.first < idle.end) keep_spare(idle);
}

void Commitment::insist(Call call, PageRange pages) {
  if (const farfence_error error = host_.call(call, pages))
    stop_program({"cannot discard far memory: ", farfence_error_message(error)});
}

void Commitment::keep_spare(Extents extents) {
  const Extents old = std::exchange(spare_, extents);
  for (Extent extent = old.first; extent < old.end; ++extent) {
    const bool still_spare = extent >= extents.first && extent < extents.end;
    if (still_spare || !committed_[extent] || needed(extent)) continue;
    set_committed({extent, extent + 1}, false);
    host_.call(Call::release, pages_of(extent));
  }
}

uint32_t Commitment::count_committed(Extents extents) const {
  uint32_t count = 0;
  for (Extent extent = extents.first; extent < extents.end; ++extent) count += committed_[extent] ? 1 : 0;
  return count;
}

bool Commitment::needed(Extent extent) const {
  return regions_.any_of(pages_of(extent), [](const Region& region) {
    return region.usage.backed || region.usage.is_foreign();
  });
}

void Commitment::set_committed(Extents extents, bool committed) {
  has_released_ |= !committed;
  if (!committed) on_touch().set(extents.as_range(), false);
  for (Extent extent = extents.first; extent < extents.end; ++extent) committed_[extent] = committed;
}

}  // namespace farfence::client
