#include "client/preload/inheritance.h"

#include <fcntl.h>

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

long register_arena(const Arena& arena, int userfaultfd) {
  long result = 0;
  arena.for_each_own_range([&](PageRange pages) {
    if (result == 0 && pages.count != 0)
      result = register_patiently(userfaultfd, {arena.address_of(pages.first), bytes_of(pages.count)});
  });
  return result;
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

MaybeFailure inherit_again(const Arena& arena, Invitation invitation) {
  invitation.hello.purpose = channel::Purpose::inherit;
  DaemonSocket socket;
  Descriptors<1> device;
  if (auto failure = socket.greet(invitation, device.numbers)) return failure;
  Descriptors<1> offered;
  offered.numbers[0] =
      static_cast<int>(sys(SYS_ioctl, device.numbers[0], USERFAULTFD_IOC_NEW, O_CLOEXEC | O_NONBLOCK));
  if (offered.numbers[0] < 0) return kernel_failure("make a userfaultfd", offered.numbers[0]);
  socket.say_ready({}, offered.numbers);
  Descriptors<2> given;
  if (auto failure = socket.await_answer(given.numbers)) return failure;
  const auto [userfaultfd, dirty_pages] = given.numbers;
  // In this order, so that no access can come between.
  if (auto failure = failure_if_negative("register far memory", register_arena(arena, userfaultfd)))
    return failure;
  if (auto failure = failure_if_negative("drop clean pages", drop_all_but(arena, dirty_pages)))
    return failure;
  socket.say_ready({}, {});
  return socket.await_answer();
}

}  // namespace farfence::client
