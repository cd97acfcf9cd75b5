#pragma once

#include <span>

#include "channel/striping.h"
#include "client/evictor/memory_tie.h"

namespace farfence::client {

using channel::Stripe;
using channel::StripeSet;

// Under a low RLIMIT_NOFILE the evictor opens only what it must.
bool has_descriptors_to_spare();
// A new userfaultfd, or a negative errno.
int make_userfaultfd(int device);

// The arena's userfaultfds, and which extents each serves: see channel/striping.h. The descriptors are in the
// evictor's table. A child of fork inherits this object, but not them.
class Userfaults {
 public:
  // ---- For the evictor. The first three come in this order, as it joins the daemon.

  // One descriptor for each stripe in the set. It closes `device`, unless it may make more.
  void start_with(StripeSet stripes, std::span<const int> descriptors, int device);
  void offer(channel::Striping& shared) const;
  // Before the thread is confined.
  MaybeFailure tie(uint32_t own_filters) { return tie_.open(own_filters, /*more_to_come=*/device_ >= 0); }
  // If the thread has failed.
  void untie() const { tie_.close(); }

  // Makes as many of the missing stripes as it can, once.
  void make_more(bool may_use_ring);
  void take_room_for_tie() { tie_.take_room(); }
  // Whether data may leave.
  bool are_tied() { return tie_.holds(); }
  [[nodiscard]] int of_stripe(Stripe stripe) const { return descriptors_[stripe]; }
  [[nodiscard]] int of(Page page) const { return of_stripe(stripe_of(page)); }
  void wake_all(uintptr_t arena_address) const;

  // ---- For any thread. Only the holder of the host link's mutex changes stripes.

  [[nodiscard]] bool may_make_more() const { return device_ >= 0; }
  [[nodiscard]] StripeSet stripes() const { return stripes_; }
  [[nodiscard]] Stripe stripe_of(Page page) const { return is_striped_ ? of_extent_[extent_of(page)] : 0; }
  void set_stripe(Extent extent, Stripe stripe);
  [[nodiscard]] PageRange first_band(PageRange pages) const;
  void for_each_band(PageRange pages, const auto& visit) const {
    for (PageRange band{pages.first, 0}; band.end() < pages.end();) {
      band = first_band({band.end(), pages.end() - band.end()});
      visit(band);
    }
  }

 private:
  StripeSet stripes_ = 0;
  int device_ = -1;
  std::array<int, channel::kStripes> descriptors_{};
  MemoryTie tie_;
  std::atomic<bool> is_striped_ = false;
  std::array<Stripe, kArenaExtents> of_extent_;  // Untouched until then.
};

}  // namespace farfence::client
