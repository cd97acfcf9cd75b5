#include "client/preload/inheritance.h"

#include "base/linux.h"

namespace farfence::client {
namespace {

template <size_t Count>
struct Descriptors {
  Descriptors() { numbers.fill(-1); }
  Descriptors(const Descriptors&) = delete;
  ~Descriptors() {
    for (const int number : numbers) sys(SYS_close, number);
  }

  std::array<int, Count> numbers;
};

// The kernel takes a moment to let go of the userfaultfd of an earlier attempt.
long register_patiently(int userfaultfd, uffdio_range range) {
  constexpr timespec kNap{.tv_nsec = 1'000'000};
  constexpr int kMostNaps = 10'000;
  uffdio_register request{.range = range, .mode = UFFDIO_REGISTER_MODE_MISSING | UFFDIO_REGISTER_MODE_WP};
  for (int naps = 0;; ++naps, sys(SYS_nanosleep, &kNap, nullptr)) {
    const long result = sys(SYS_ioctl, userfaultfd, UFFDIO_REGISTER, &request);
    if (result != -EBUSY || naps == kMostNaps) return result;
  }
}

long register_stripe(Attachment& attachment, Stripe stripe, int userfaultfd) {
  const Userfaults& userfaults = attachment.host.evictor.userfaults();
  long result = 0;
  attachment.arena.for_each_own_range([&](PageRange pages) {
    userfaults.for_each_band(pages, [&](PageRange band) {
      if (result == 0 && userfaults.stripe_of(band.first) == stripe)
        result =
            register_patiently(userfaultfd, {attachment.arena.address_of(band.first), bytes_of(band.count)});
    });
  });
  return result;
}

MaybeFailure inherit_stripe(Attachment& attachment, DaemonSocket& socket, int device, Stripe stripe) {
  Descriptors<1> offered;
  offered.numbers[0] = make_userfaultfd(device);
  if (offered.numbers[0] < 0) return kernel_failure("make a userfaultfd", offered.numbers[0]);
  socket.say_ready({.stripe = stripe}, offered.numbers);
  Descriptors<1> given;
  if (auto failure = socket.await_answer(given.numbers)) return failure;
  return failure_if_negative("register far memory", register_stripe(attachment, stripe, given.numbers[0]));
}

// Clean pages have lost their protection, and an absent one that was read meanwhile has become zeros.
long drop_all_but(const Arena& arena, int list_of_kept) {
  long result = 0;
  Page first = 0;
  const auto drop_up_to = [&](Page end) {
    if (end == first) return;
    arena.regions().for_each({first, end - first}, [&](const Region& region) {
      if (region.usage.backed)
        result = std::min(result, arena.on_pages(SYS_madvise, region.pages, MADV_DONTNEED_LOCKED));
    });
  };
  std::array<PageRange, 256> kept;
  for (long offset = 0, size = 0; (size = sys(SYS_pread64, list_of_kept, &kept, sizeof kept, offset)) != 0;
       offset += size) {
    if (size < 0) return size;
    for (const PageRange pages : std::span(kept).first(size / sizeof(PageRange))) {
      drop_up_to(pages.first);
      first = pages.end();
    }
  }
  drop_up_to(kArenaPages);
  return result;
}

}  // namespace

MaybeFailure inherit_again(Attachment& attachment) {
  Invitation invitation = attachment.invitation;
  invitation.hello.purpose = channel::Purpose::inherit;
  DaemonSocket socket;
  Descriptors<2> given;
  MaybeFailure failure = socket.greet(invitation, given.numbers);
  const int device = given.numbers[0];
  const int dirty_pages = given.numbers[1];
  // In this order, so that no access can come between.
  channel::for_each_stripe(attachment.host.evictor.userfaults().stripes(), [&](Stripe stripe) {
    if (!failure) failure = inherit_stripe(attachment, socket, device, stripe);
  });
  if (!failure)
    failure = failure_if_negative("drop clean pages", drop_all_but(attachment.arena, dirty_pages));
  if (failure) return failure;
  socket.say_ready({}, {});
  return socket.await_answer();
}

}  // namespace farfence::client
