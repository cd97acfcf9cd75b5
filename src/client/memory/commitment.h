#pragma once

#include <bitset>

#include "client/memory/bands.h"
#include "client/memory/region_map.h"

namespace farfence::client {

// Which extents the donors have granted, or will be asked for at their first write. It spares the calls to
// the daemon that would change nothing.
//
// An extent that holds foreign pages is never released, since releasing it would unmap them.
class Commitment {
 public:
  Commitment(HostLink& host, const RegionMap& regions) : host_(host), regions_(regions) {}

  // Commits every extent that the pages touch, or none. Those that were not backed read as zeros.
  farfence_error back(PageRange pages);
  // The same, but they have their room now, until `give_back`.
  farfence_error take_room(PageRange pages);
  // The same for as long as they are in use.
  farfence_error keep_room(PageRange pages);
  // Whether its extent is known to have none, and so to hold only zeros.
  [[nodiscard]] bool lacks_room(Page page) const;
  // Empties pages that stay backed. Whole extents that can get their room again give it up.
  void give_back(PageRange pages);
  // Whether there are such extents. It needs no lock.
  [[nodiscard]] bool can_give_back(PageRange pages) const;

  // Makes the pages read as zeros, and releases those of their extents that the regions no longer need.
  // The regions give all of these pages the same usage.
  void empty(PageRange pages);
  // Has the daemon itself discard the pages, so that nothing that it had begun there is still under way.
  void clear(PageRange pages);
  void unpoison(PageRange pages) { insist(channel::Call::unpoison, pages); }
  // No extent changes stripes from now on, since that would clear the poison of free pages.
  void keep_bands() { bands_may_change_ = false; }

 private:
  struct Extents {
    Extent first = 0;
    Extent end = 0;

    [[nodiscard]] PageRange as_range() const { return {first, end - first}; }
  };

  static Extents touched_by(PageRange pages) {
    return {extent_of(pages.first), extent_of(pages.end() - 1) + 1};
  }
  [[nodiscard]] uint32_t count_committed(Extents extents) const;
  [[nodiscard]] channel::ExtentBits& on_touch() const { return host_.evictor.channel().on_touch; }
  [[nodiscard]] bool has_used_page(PageRange pages) const;
  [[nodiscard]] bool needed(Extent extent) const;
  void set_committed(Extents extents, bool committed);
  void insist(channel::Call call, PageRange pages);
  void keep_spare(Extents extents);
  void stripe(Extents extents, uint32_t committed);
  void move_unused(Extents extents, auto move);

  HostLink& host_;
  const RegionMap& regions_;
  Bands bands_{host_};
  bool bands_may_change_ = true;
  bool has_released_ = false;  // Since unused extents were last gathered.
  std::bitset<kArenaExtents> committed_;
  Extents spare_;  // Freed last, and kept so that mapping and unmapping in a loop leaves the donors alone.
};

}  // namespace farfence::client
