// The kernel reads, writes and pins far memory on the program's behalf.
#include <fcntl.h>
#include <linux/tls.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>

#include "base/linux.h"
#include "support/paged.h"

namespace behaviour {
namespace {

PAGED_SUITE(KernelAccess);

void check_file_round_trip(Bytes source, Bytes target, int file) {
  ASSERT_EQ(pread(file, target.data(), target.size(), 0), target.size());
  expect_paged(target, 1, source.data());
}

TEST_P(KernelAccess, BufferedFile) {
  const Bytes source = placed_block(1);
  const int file = file_holding(source);
  check_file_round_trip(source, placed_block(2), file);
}

TEST_P(KernelAccess, DirectFile) {
  const Bytes source = placed_block(1);
  const int file = file_holding(source, O_DIRECT);
  check_file_round_trip(source, placed_block(2), file);
}

TEST(DirectRead, SurvivesConstantEviction) {
  const Bytes source = map_filled(2 * kPage, 1);
  const int file = file_holding(source, O_DIRECT);
  const Bytes targets = map(kBlockPages * kPage);
  const Pressure pressure;
  in_threads(4, [&](unsigned thread) {
    const Bytes target = pages(targets, thread);
    for (size_t round = 0; round < 1000; ++round) {
      ASSERT_EQ(pread(file, target.data(), kPage, round % 2 * kPage), kPage);
      ASSERT_HOLDS(target, 1, pages(source, round % 2).data()) << "round " << round;
    }
  });
}

TEST(DirectRead, MayExceedTheQuota) {
  const Bytes source = map_filled(kBeyondQuota, 1);
  const Bytes target = map(kBeyondQuota);
  ASSERT_EQ(pread(file_holding(source, O_DIRECT), target.data(), target.size(), 0), target.size());
  EXPECT_HOLDS(target, 1, source.data());
}

TEST_P(KernelAccess, Socket) {
  std::array<int, 2> ends{};
  must(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()));
  const Bytes source = placed_block(1);
  const Bytes target = placed_block(2);
  const std::jthread sender([&] { EXPECT_EQ(send(ends[0], source.data(), kMiB, 0), kMiB); });
  ASSERT_EQ(recv(ends[1], target.data(), kMiB, MSG_WAITALL), kMiB);
  expect_paged(target, 1, source.data());
}

TEST(KernelTls, IsNotUsedForReceiving) {
  const int unconnected = static_cast<int>(must(socket(AF_UNIX, SOCK_STREAM, 0)));
  EXPECT_FAILS(setsockopt(unconnected, SOL_TLS, TLS_RX, nullptr, 0), runs_far() ? ENOPROTOOPT : EOPNOTSUPP);
}

TEST(VhostScsi, IsRefused) {
  const int null = static_cast<int>(must(open("/dev/null", O_RDWR)));
  EXPECT_FAILS(ioctl(null, farfence::kernel::kVhostScsiSetEndpoint, nullptr),
               runs_far() ? EOPNOTSUPP : ENOTTY);
}

TEST_P(KernelAccess, SplicedPagesOutlastEviction) {
  std::array<int, 2> ends{};
  must(pipe(ends.data()));
  const Bytes source = pages(placed_block(1), 100, 8);
  const Bytes target = map(source.size());
  const iovec range{source.data(), source.size()};
  ASSERT_EQ(vmsplice(ends[1], &range, 1, 0), source.size());
  press();
  ASSERT_EQ(read(ends[0], target.data(), target.size()), target.size());
  EXPECT_HOLDS(target, 1, source.data());
  expect_paged(source, 1);
}

TEST_P(KernelAccess, ProcessVmWrite) {
  const Bytes source = placed_block(1);
  const Bytes target = placed_block(2);
  const iovec from{source.data(), kMiB};
  const iovec to{target.data(), kMiB};
  ASSERT_EQ(process_vm_writev(getpid(), &from, 1, &to, 1, 0), kMiB);
  expect_paged(target, 1, source.data());
}

// The kernel does not wait for a fault here, so a debugger may get EIO. It never gets wrong bytes.
TEST_P(KernelAccess, ProcMemIsRightOrFails) {
  const int memory = static_cast<int>(must(open("/proc/self/mem", O_RDWR)));
  const Bytes page = pages(placed_block(1), 200);
  const auto address = reinterpret_cast<off_t>(page.data());
  const Bytes copy = map(kPage);
  const bool read = pread(memory, copy.data(), kPage, address) > 0;
  EXPECT_HOLDS(copy, read ? 1 : kZeros, page.data());
  fill(copy, 2);
  const bool written = pwrite(memory, copy.data(), kPage, address) > 0;
  evict(page);
  EXPECT_HOLDS(page, written ? 2 : 1, written ? copy.data() : page.data());
}

// The kernel copies through a mere reference, which does not keep the page from being moved.
TEST(ProcMem, WritesSurviveConstantEviction) {
  const int memory = static_cast<int>(must(open("/proc/self/mem", O_RDWR)));
  const Bytes sources = map_filled(2 * kPage, 1);
  const Bytes targets = map(kBlockPages * kPage);
  const Pressure pressure;
  in_threads(16, [&](unsigned thread) {
    const Bytes target = pages(targets, thread);
    for (size_t round = 0; round < 20000; ++round) {
      const Bytes source = pages(sources, round % 2);
      while (pwrite(memory, source.data(), kPage, reinterpret_cast<off_t>(target.data())) != kPage)
        fill(target, 2);
      ASSERT_HOLDS(target, 1, source.data()) << "round " << round;
    }
  });
}

}  // namespace
}  // namespace behaviour
