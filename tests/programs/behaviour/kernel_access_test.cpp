// The kernel reads, writes and pins far memory on the program's behalf.
#include <fcntl.h>
#include <liburing.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>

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

class Ring {
 public:
  Ring() { must(io_uring_queue_init(4, &ring_, 0)); }

  bool pin(Bytes buffer) {
    const iovec range{buffer.data(), buffer.size()};
    return io_uring_register_buffers(&ring_, &range, 1) == 0;
  }
  void unpin() { must(io_uring_unregister_buffers(&ring_)); }

  int read_pinned(int file, Bytes buffer) {
    io_uring_prep_read_fixed(io_uring_get_sqe(&ring_), file, buffer.data(), buffer.size(), 0, 0);
    return finish();
  }
  int write_pinned(int file, Bytes buffer) {
    io_uring_prep_write_fixed(io_uring_get_sqe(&ring_), file, buffer.data(), buffer.size(), 0, 0);
    return finish();
  }

 private:
  int finish() {
    io_uring_cqe* completion = nullptr;
    must(io_uring_submit(&ring_));
    must(io_uring_wait_cqe(&ring_, &completion));
    const int result = completion->res;
    io_uring_cqe_seen(&ring_, completion);
    return result;
  }

  io_uring ring_{};
};

// `meanwhile` runs between registering the buffer and reading into it.
void check_registered_read(Bytes buffer, const std::function<void()>& meanwhile) {
  const Bytes source = map_filled(buffer.size(), 1);
  const int file = file_holding(source);
  Ring ring;
  ASSERT_TRUE(ring.pin(buffer));
  meanwhile();
  press();
  ASSERT_EQ(ring.read_pinned(file, buffer), buffer.size());
  press();
  EXPECT_HOLDS(buffer, 1, source.data());
  ring.unpin();
  protect(buffer, kReadWrite);
  expect_paged(buffer, 1, source.data());
}

TEST_P(KernelAccess, RegisteredBufferReceives) {
  check_registered_read(placed_block(2), [] {});
}

TEST_P(KernelAccess, RegisteredBufferReceivesAfterFork) {
  const Bytes buffer = placed_block(2);
  check_registered_read(buffer,
                        [&] { EXPECT_TRUE(succeeds(start_child([&] { expect_paged(buffer, 2); }))); });
}

TEST_P(KernelAccess, RegisteredBufferReceivesWhileReadOnly) {
  const Bytes buffer = placed_block(2);
  check_registered_read(buffer, [&] { protect(buffer, PROT_READ); });
}

TEST_P(KernelAccess, RegisteredBufferSendsLatestWrites) {
  const Bytes buffer = placed_block(2);
  const int file = file_holding({});
  Ring ring;
  ASSERT_TRUE(ring.pin(buffer));
  press();
  fill(buffer, 1);
  ASSERT_EQ(ring.write_pinned(file, buffer), buffer.size());
  check_file_round_trip(buffer, map(buffer.size()), file);
}

TEST(RegisteredBuffer, BeyondTheQuotaWorksOrFailsOrStopsLoudly) {
  const Bytes buffer = map_filled(kBeyondQuota, 2);
  const Bytes source = map_filled(kMiB, 1);
  Ring ring;
  if (ring.pin(buffer)) {
    ASSERT_EQ(ring.read_pinned(file_holding(source), buffer.first(kMiB)), kMiB);
    EXPECT_HOLDS(buffer.first(kMiB), 1, source.data());
  }
  EXPECT_HOLDS(buffer.subspan(kMiB), 2);
}

}  // namespace
}  // namespace behaviour
