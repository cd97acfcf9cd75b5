#pragma once

#include "client/evictor/host_link.h"

namespace farfence::client {

// Deals a large process's extents out to its stripes: see channel/striping.h. A small process keeps one
// userfaultfd. Whatever fails here only leaves extents where they were.
//
// An extent is under no userfaultfd while it changes stripes. So the pages given here are whole extents that
// are not committed and have no foreign page, where the program can touch nothing.
class Bands {
 public:
  explicit Bands(HostLink& host) : host_(host) {}

  // `committed` counts the process's extents, with these. Both return whether any has moved.
  bool spread(PageRange pages, uint32_t committed);
  // Returns them to stripe 0.
  bool gather(PageRange pages);
  // Each is a mapping, which counts against the kernel's limit, and slows a fork.
  [[nodiscard]] bool are_too_many() const;

 private:
  StripeSet usable_stripes();
  bool moves_any(auto task);
  // These are for the evictor.
  void deal_out(PageRange pages, uint32_t band_pages, StripeSet usable);
  void move(PageRange pages, Stripe to);
  [[nodiscard]] bool register_anew(PageRange band, Stripe from, Stripe to) const;
  void record(Extent extent, Stripe stripe);

  HostLink& host_;
  uint32_t count_ = 1;
  bool moved_ = false;
};

}  // namespace farfence::client
