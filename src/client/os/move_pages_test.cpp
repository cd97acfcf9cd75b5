// On the real kernel. Only one that can leave a move uncounted, such as Linux 6.18, puts the guard to the
// test.
#include "client/os/move_pages.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <linux/mempolicy.h>

#include <cstring>
#include <thread>
#include <utility>

#include "base/fd.h"
#include "base/time.h"

namespace farfence::client {
namespace {

TEST(MovePages, CountsEveryPageThatLeavesWhileTheKernelMigratesThem) {
  constexpr size_t kPages = 64;
  constexpr size_t kBytes = kPages * kPageBytes;
  const Fd userfaultfd(static_cast<int>(sys(SYS_userfaultfd, O_CLOEXEC | UFFD_USER_MODE_ONLY)));
  const auto control = [&](unsigned long call, auto request) {
    return sys(SYS_ioctl, userfaultfd.get(), call, &request);
  };
  const uintptr_t from = map_local(kBytes, {MADV_NOHUGEPAGE});
  const uintptr_t to = map_local(kBytes, {MADV_NOHUGEPAGE});
  ASSERT_EQ(control(UFFDIO_API, uffdio_api{.api = UFFD_API, .features = kernel::kUffdFeatureMove}), 0);
  ASSERT_EQ(control(UFFDIO_REGISTER, uffdio_register{.range = {to, kBytes}, .mode = UFFDIO_REGISTER_MODE_WP}),
            0);
  const auto move = [&](kernel::UffdioMove& request) {
    return sys(SYS_ioctl, userfaultfd.get(), kernel::kUffdioMove, &request);
  };

  const std::jthread migrator([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) raw_system_call(SYS_mbind, {from, kBytes, MPOL_LOCAL, 0, 0, MPOL_MF_MOVE});
  });
  for (const Instant end = clock_now() + 2s; clock_now() < end;) {
    std::memset(reinterpret_cast<void*>(from), 1, kBytes);
    for (size_t offset = 0; offset < kBytes; offset += kPageBytes) {
      const Moved moved = move_to_far_pages(to + offset, from + offset, 1, move);
      uint8_t present = 0;
      ASSERT_EQ(sys(SYS_mincore, from + offset, kPageBytes, &present), 0);
      ASSERT_EQ(present & 1, moved.pages == 0 ? 1 : 0) << "the move ended with " << moved.stop;
    }
    sys(SYS_madvise, to, kBytes, MADV_DONTNEED);
  }
}

// The kernel is imitated: it has moved five pages, counts none, and then puts a call off.
TEST(MovePages, CountsAWholeUncountedBatch) {
  bool has_put_off = false;
  const auto kernel = [&](const kernel::UffdioMove& request) -> long {
    if (request.dst == bytes_of(2) && !std::exchange(has_put_off, true)) return -EAGAIN;
    return request.dst < bytes_of(5) ? -EEXIST : -EBUSY;
  };
  EXPECT_EQ(move_to_far_pages(0, bytes_of(8), 8, kernel).pages, 5);
}

}  // namespace
}  // namespace farfence::client
