#include "client/evictor/userfaults.h"

#include <fcntl.h>
#include <sys/resource.h>

#include <utility>

#include "base/linux.h"

namespace farfence::client {

bool has_descriptors_to_spare() {
  constexpr rlim_t kAmple = 128;
  rlimit files{};
  sys(SYS_prlimit64, 0, RLIMIT_NOFILE, nullptr, &files);
  return files.rlim_cur >= kAmple;
}

int make_userfaultfd(int device) {
  return static_cast<int>(sys(SYS_ioctl, device, USERFAULTFD_IOC_NEW, O_CLOEXEC | O_NONBLOCK));
}

void Userfaults::start_with(StripeSet stripes, std::span<const int> descriptors, int device) {
  stripes_ = stripes;
  descriptors_.fill(-1);
  size_t count = 0;
  channel::for_each_stripe(stripes, [&](Stripe stripe) { descriptors_[stripe] = descriptors[count++]; });
  tie_.start_with(descriptors.first(count));
  device_ = has_descriptors_to_spare() ? device : -1;
  if (device_ < 0) sys(SYS_close, device);
  if (!is_striped_) return;
  for (Stripe& stripe : of_extent_) stripe = channel::in_child(stripe, stripes);
}

void Userfaults::offer(channel::Striping& shared) const {
  channel::for_each_stripe(stripes_, [&](Stripe stripe) { shared.descriptors[stripe] = of_stripe(stripe); });
  shared.offered = stripes_;
}

void Userfaults::make_more(bool may_use_ring) {
  const int device = std::exchange(device_, -1);
  if (tie_.is_by_ring() && !may_use_ring) return;
  channel::for_each_stripe(~stripes_, [&](Stripe stripe) {
    descriptors_[stripe] = make_userfaultfd(device);
    if (descriptors_[stripe] >= 0 && tie_.add(descriptors_[stripe])) stripes_ |= channel::only(stripe);
  });
}

void Userfaults::wake_all(uintptr_t arena_address) const {
  const uffdio_range arena{arena_address, kArenaBytes};
  channel::for_each_stripe(stripes_,
                           [&](Stripe stripe) { sys(SYS_ioctl, of_stripe(stripe), UFFDIO_WAKE, &arena); });
}

void Userfaults::set_stripe(Extent extent, Stripe stripe) {
  if (!is_striped_) {
    for (volatile Stripe& each : of_extent_) each = 0;  // A sanitizer's memset may not be ready.
    is_striped_ = true;
  }
  of_extent_[extent] = stripe;
}

PageRange Userfaults::first_band(PageRange pages) const {
  return is_striped_ ? channel::first_band(pages, [&](Extent extent) { return of_extent_[extent]; }) : pages;
}

}  // namespace farfence::client
