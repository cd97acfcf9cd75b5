#include "client/memory/bands.h"

#include <utility>

#include "base/linux.h"
#include "client/os/pages.h"

namespace farfence::client {
namespace {

constexpr uint32_t kMostExtentsUnstriped = 32;
// Bands widen as the process grows, so that about this many would cover it.
constexpr uint32_t kBandsWanted = 128;
constexpr uint32_t kMostBands = 1024;

}  // namespace

bool Bands::are_too_many() const { return count_ >= kMostBands; }

bool Bands::spread(PageRange pages, uint32_t committed) {
  if (committed <= kMostExtentsUnstriped) return false;
  const StripeSet usable = usable_stripes();
  const uint32_t band_pages = std::bit_ceil(committed / kBandsWanted) * kExtentPages;
  return moves_any([=, this] { deal_out(pages, band_pages, usable); });
}

bool Bands::gather(PageRange pages) {
  const Userfaults& userfaults = host_.evictor.userfaults();
  if (userfaults.stripe_of(pages.first) == 0 && userfaults.first_band(pages).count == pages.count)
    return false;
  return moves_any([=, this] { move(pages, 0); });
}

bool Bands::moves_any(auto task) {
  host_.evictor.have_done(task);
  return std::exchange(moved_, false);
}

void Bands::deal_out(PageRange pages, uint32_t band_pages, StripeSet usable) {
  for (uint32_t band = pages.first / band_pages; band * band_pages < pages.end() && !are_too_many(); ++band) {
    const Page first = std::max(band * band_pages, pages.first);
    const Page end = std::min((band + 1) * band_pages, pages.end());
    // Each round starts one further on, or equal heaps would all begin on the same few stripes.
    const Stripe stripe = (band + (band / channel::kStripes)) % channel::kStripes;
    if ((usable & channel::only(stripe)) != 0) move({first, end - first}, stripe);
  }
}

// Waits for the answer, if need be until a daemon is back.
StripeSet Bands::usable_stripes() {
  const channel::Striping& shared = host_.evictor.channel().striping;
  if (host_.evictor.userfaults().may_make_more()) host_.evictor.add_stripes();
  for (StripeSet answered = 0; (answered = shared.answered) != shared.offered;) {
    if (!sleep_while(shared.answered, answered, &kPatience)) host_.mutex.admit_unhandled_signals();
  }
  return shared.taken;
}

void Bands::move(PageRange pages, Stripe to) {
  const Userfaults& userfaults = host_.evictor.userfaults();
  userfaults.for_each_band(pages, [&](PageRange band) {
    const Stripe from = userfaults.stripe_of(band.first);
    moved_ |= from != to;
    if (from == to || !register_anew(band, from, to)) return;
    for (Extent extent = extent_of(band.first); extent < extent_of(band.end()); ++extent) record(extent, to);
  });
}

// Only the first step splits mappings, and so may meet their limit, even halfway.
bool Bands::register_anew(PageRange band, Stripe from, Stripe to) const {
  Evictor& evictor = host_.evictor;
  uffdio_register request{.range = {evictor.arena_address() + bytes_of(band.first), bytes_of(band.count)},
                          .mode = UFFDIO_REGISTER_MODE_MISSING | UFFDIO_REGISTER_MODE_WP};
  const auto succeeds = [&](Stripe stripe, unsigned long call) {
    return sys(SYS_ioctl, evictor.userfaults().of_stripe(stripe), call, &request) == 0;
  };
  if (succeeds(from, UFFDIO_UNREGISTER) && succeeds(to, UFFDIO_REGISTER)) return true;
  if (!succeeds(from, UFFDIO_REGISTER)) __builtin_trap();  // This thread has no stderr.
  return false;
}

void Bands::record(Extent extent, Stripe stripe) {
  Userfaults& userfaults = host_.evictor.userfaults();
  const auto begins_band = [&](Extent at) -> uint32_t {
    return at != 0 && at != kArenaExtents &&
           userfaults.stripe_of(first_page_of(at)) != userfaults.stripe_of(first_page_of(at - 1));
  };
  count_ -= begins_band(extent) + begins_band(extent + 1);
  userfaults.set_stripe(extent, stripe);
  count_ += begins_band(extent) + begins_band(extent + 1);
  host_.evictor.channel().striping.of_extent[extent].store(stripe, std::memory_order_relaxed);
}

}  // namespace farfence::client
