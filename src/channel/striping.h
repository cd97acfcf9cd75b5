// A userfaultfd has one lock, and one list of sleeping threads, which the kernel walks at every wake-up. So a
// large process has several, its *stripes*. Each extent is registered with one of them, at first with stripe
// 0. A *band* is a run of extents of one stripe, and so a mapping of its own to the kernel.
//
// The process makes further userfaultfds, and offers them. The daemon takes them with pidfd_getfd, and
// enables them. From then on the process may move an extent to one, but only while that extent is not
// committed.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>

#include "base/geometry.h"

namespace farfence::channel {

inline constexpr uint8_t kStripes = 32;
using Stripe = uint8_t;
using StripeSet = uint32_t;  // One bit for each.

constexpr StripeSet only(Stripe stripe) { return StripeSet{1} << stripe; }

constexpr void for_each_stripe(StripeSet set, const auto& visit) {
  for (; set != 0; set &= set - 1) visit(static_cast<Stripe>(std::countr_zero(set)));
}

// A child of fork gets no stripe whose pages are all foreign.
constexpr Stripe in_child(Stripe parents, StripeSet childs) {
  return (childs & only(parents % kStripes)) != 0 ? parents : 0;
}

// As many of the first pages as lie in one band.
constexpr PageRange first_band(PageRange pages, const auto& stripe_of_extent) {
  const Stripe stripe = stripe_of_extent(extent_of(pages.first));
  Extent end = extent_of(pages.first) + 1;
  while (first_page_of(end) < pages.end() && stripe_of_extent(end) == stripe) ++end;
  return {pages.first, std::min(first_page_of(end), pages.end()) - pages.first};
}

struct Striping {
  // By the process: numbers in the evictor's table, and then their stripes. It rings the doorbell after.
  std::array<std::atomic<int32_t>, kStripes> descriptors;
  std::atomic<StripeSet> offered;
  // By the daemon, in this order. Each of its successors must take what it has taken.
  std::atomic<StripeSet> taken;
  std::atomic<StripeSet> answered;  // A shared futex.
  // By the process. A child of fork starts with its parent's.
  alignas(64) std::array<std::atomic<Stripe>, kArenaExtents> of_extent;
};

}  // namespace farfence::channel
