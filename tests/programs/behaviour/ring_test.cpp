// io_uring pins pages, and changes memory without a system call.
#include <liburing.h>
#include <sys/syscall.h>

#include "support/paged.h"

namespace behaviour {
namespace {

PAGED_SUITE(IoUring);

class Ring {
 public:
  explicit Ring(unsigned flags = 0) { must(io_uring_queue_init(4, &ring_, flags)); }

  void enable() { must(io_uring_register(ring_.ring_fd, IORING_REGISTER_ENABLE_RINGS, nullptr, 0)); }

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
  int advise(Bytes bytes, int advice) {
    io_uring_prep_madvise(io_uring_get_sqe(&ring_), bytes.data(), static_cast<off_t>(bytes.size()), advice);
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

TEST_P(IoUring, RegisteredBufferReceives) {
  check_registered_read(placed_block(2), [] {});
}

TEST_P(IoUring, RegisteredBufferReceivesAfterFork) {
  const Bytes buffer = placed_block(2);
  check_registered_read(buffer,
                        [&] { EXPECT_TRUE(succeeds(start_child([&] { expect_paged(buffer, 2); }))); });
}

TEST_P(IoUring, RegisteredBufferReceivesWhileReadOnly) {
  const Bytes buffer = placed_block(2);
  check_registered_read(buffer, [&] { protect(buffer, PROT_READ); });
}

TEST_P(IoUring, RegisteredBufferSendsLatestWrites) {
  const Bytes buffer = placed_block(2);
  const int file = file_holding({});
  Ring ring;
  ASSERT_TRUE(ring.pin(buffer));
  press();
  fill(buffer, 1);
  ASSERT_EQ(ring.write_pinned(file, buffer), buffer.size());
  const Bytes copy = map(buffer.size());
  ASSERT_EQ(pread(file, copy.data(), copy.size(), 0), copy.size());
  expect_paged(copy, 1, buffer.data());
}

TEST_P(IoUring, RegisteredBufferIsMovedWithItsPinOrNotAtAll) {
  const Bytes source = map_filled(kMiB, 1);
  const Bytes buffer = placed_block(2);
  const auto move = [](Bytes bytes) {
    return mremap(bytes.data(), kMiB, kMiB, MREMAP_MAYMOVE | MREMAP_DONTUNMAP, nullptr);
  };
  Ring ring;
  ASSERT_TRUE(ring.pin(buffer));
  void* moved = move(buffer);
  ASSERT_EQ(ring.read_pinned(file_holding(source), buffer), kMiB);
  EXPECT_HOLDS(moved == MAP_FAILED ? buffer : bytes_at(moved, kMiB), 1, source.data());
  EXPECT_NE(move(source), MAP_FAILED);
}

TEST_P(IoUring, MremapThatMeetsAPinChangesNeitherRange) {
  const Bytes target = placed_block(1);
  const Bytes block = placed_block(2);
  Ring ring;
  ASSERT_TRUE(ring.pin(pages(block, 200)));
  if (mremap(block.data(), kMiB, kMiB, MREMAP_MAYMOVE | MREMAP_FIXED, target.data()) != MAP_FAILED) {
    EXPECT_HOLDS(target, 2, block.data());
    return;
  }
  EXPECT_EQ(errno, EBUSY);
  ring.unpin();
  expect_paged(target, 1);
  expect_paged(block, 2);
}

TEST_P(IoUring, ReadOnlyBufferLeavesOnlyOnceItIsUnpinned) {
  const Bytes source = map_filled(kMiB, 1);
  const Bytes buffer = placed_block(2);
  Ring ring;
  ASSERT_TRUE(ring.pin(buffer));
  protect(buffer, PROT_READ);
  press();
  ASSERT_EQ(ring.read_pinned(file_holding(source), buffer), kMiB);
  ring.unpin();
  evict(buffer);
  EXPECT_HOLDS(buffer, 1, source.data());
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

TEST_P(IoUring, DiscardsOrFails) {
  const Bytes block = placed_block(1);
  const int result = Ring().advise(block, MADV_DONTNEED);
  EXPECT_EQ(result, runs_far() ? -EACCES : 0);
  expect_paged(block, result == 0 ? kZeros : 1);
}

TEST(EveryKindOfRing, ReadsAndCannotDiscardUnseen) {
  sigset_t signals;
  sigfillset(&signals);
  must(sigprocmask(SIG_BLOCK, &signals, nullptr));  // As servers' threads do.
  const Bytes source = map_filled(kPage, 1);
  for (const unsigned flags : {IORING_SETUP_SQPOLL, IORING_SETUP_R_DISABLED,
                               IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN}) {
    Ring ring(flags);
    if (flags == IORING_SETUP_R_DISABLED) ring.enable();
    const Bytes buffer = map(kPage);
    ASSERT_TRUE(ring.pin(buffer));
    ASSERT_EQ(ring.read_pinned(file_holding(source), buffer), kPage);
    EXPECT_HOLDS(buffer, 1, source.data());
    EXPECT_EQ(ring.advise(buffer, MADV_FREE), runs_far() ? -EACCES : 0);
  }
}

TEST(EveryKindOfRing, MayBeMadeThroughSyscall) {
  io_uring_params parameters{};
  EXPECT_GE(syscall(SYS_io_uring_setup, 4, &parameters), 0);
  EXPECT_EQ(parameters.flags, 0);
}

}  // namespace
}  // namespace behaviour
