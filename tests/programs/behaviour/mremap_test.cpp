#include <sys/resource.h>

#include <fstream>

#include "support/paged.h"

namespace behaviour {
namespace {

PAGED_SUITE(Mremap);

Bytes remap(Bytes from, size_t size, int flags, void* to = nullptr) {
  void* start = mremap(from.data(), from.size(), size, flags, to);
  must(reinterpret_cast<long>(start));
  return bytes_at(start, size);
}

// A figure of /proc/self/status.
size_t status_bytes(const std::string& key) {
  std::ifstream status("/proc/self/status");
  for (std::string word; status >> word && word != key;) continue;
  size_t kib = 0;
  status >> kib;
  return kib << 10;
}

// The errno of a call that maps memory, or zero.
int error_under_limit(int resource, size_t bytes, const std::function<void*()>& call) {
  rlimit before{};
  must(getrlimit(resource, &before));
  const rlimit lowered{.rlim_cur = bytes, .rlim_max = before.rlim_max};
  must(setrlimit(resource, &lowered));
  const int error = call() == MAP_FAILED ? errno : 0;
  must(setrlimit(resource, &before));
  return error;
}

void* move_over(Bytes from, Bytes to) {
  return mremap(from.data(), from.size(), to.size(), MREMAP_MAYMOVE | MREMAP_FIXED, to.data());
}

TEST_P(Mremap, GrowsByMoving) {
  const Bytes block = placed_block(1);
  const Bytes head = pages(block, 0, 200);
  EXPECT_FAILS(mremap(head.data(), head.size(), 9 * kMiB, 0), ENOMEM);
  const Bytes grown = remap(head, 9 * kMiB, MREMAP_MAYMOVE);
  EXPECT_TRUE(read_faults(head));
  EXPECT_HOLDS(pages(grown, 200, 56), kZeros);
  expect_paged(grown.first(head.size()), 1, head.data());
  expect_paged(grown.last(kMiB), kZeros);
  EXPECT_HOLDS(pages(block, 200, 56), 1);
}

// Far memory's addresses alone exceed this limit, so no local mapping can be made.
TEST_P(Mremap, MovesUnderALimitOnAddresses) {
  const Bytes head = pages(placed_block(1), 0, 200);
  rlimit before{};
  must(getrlimit(RLIMIT_AS, &before));
  const rlimit lowered{.rlim_cur = rlim_t{64} << 30, .rlim_max = before.rlim_max};
  must(setrlimit(RLIMIT_AS, &lowered));
  void* const moved = mremap(head.data(), head.size(), 9 * kMiB, MREMAP_MAYMOVE);
  must(setrlimit(RLIMIT_AS, &before));
  ASSERT_NE(moved, MAP_FAILED);
  expect_paged(bytes_at(moved, head.size()), 1, head.data());
}

TEST_P(Mremap, ShrinksAndGrowsInPlace) {
  const Bytes block = placed_block(1);
  const Bytes head = remap(block, 100 * kPage, 0);
  ASSERT_EQ(head.data(), block.data());
  EXPECT_TRUE(read_faults(pages(block, 100)));
  ASSERT_EQ(remap(head, block.size(), 0).data(), block.data());
  EXPECT_HOLDS(head, 1);
  expect_paged(pages(block, 100, 156), kZeros);
}

TEST_P(Mremap, FixedReplacesTheTarget) {
  const Bytes target = placed_block(2);
  const Bytes source = pages(placed_block(1), 3, 100);
  const Bytes moved = remap(source, 120 * kPage, MREMAP_MAYMOVE | MREMAP_FIXED, pages(target, 50).data());
  ASSERT_EQ(moved.data(), pages(target, 50).data());
  EXPECT_HOLDS(pages(target, 0, 50), 2);
  EXPECT_HOLDS(pages(moved, 100, 20), kZeros);
  EXPECT_HOLDS(pages(target, 170, 86), 2);
  expect_paged(pages(moved, 0, 100), 1, source.data());
}

TEST_P(Mremap, OverlappingTargetFails) {
  const Bytes block = placed_block(1);
  EXPECT_FAILS(mremap(block.data(), 8 * kPage, 8 * kPage, MREMAP_MAYMOVE | MREMAP_FIXED, &block[kPage]),
               EINVAL);
  EXPECT_HOLDS(block, 1);
}

TEST_P(Mremap, DontUnmapLeavesZeros) {
  const Bytes block = placed_block(1);
  const Bytes moved = remap(block, block.size(), MREMAP_MAYMOVE | MREMAP_DONTUNMAP);
  EXPECT_HOLDS(block, kZeros);
  expect_paged(moved, 1, block.data());
}

TEST_P(Mremap, KeepsProtection) {
  for (const int protection : {PROT_READ, PROT_NONE}) {
    const Bytes block = pages(placed_block(1), 0, 200);
    protect(block, protection);
    const Bytes moved = remap(block, 2 * kMiB, MREMAP_MAYMOVE);
    EXPECT_TRUE(write_faults(moved));
    EXPECT_EQ(read_faults(moved), protection == PROT_NONE);
    protect(moved, PROT_READ);
    EXPECT_HOLDS(moved.first(block.size()), 1, block.data());
  }
}

TEST_P(Mremap, MovesOutOfFarMemory) {
  const Bytes local = map(kBlockPages * kPage, PROT_NONE, MAP_32BIT);
  const Bytes block = placed_block(1);
  remap(block, block.size(), MREMAP_MAYMOVE | MREMAP_FIXED, local.data());
  press();
  EXPECT_HOLDS(local, 1, block.data());
}

TEST_P(Mremap, MovesIntoFarMemory) {
  const Bytes local = map(kBlockPages * kPage, kReadWrite, MAP_32BIT);
  fill(pages(local, 0, 100), 2);
  const Bytes block = placed_block(1);
  remap(local, local.size(), MREMAP_MAYMOVE | MREMAP_FIXED, block.data());
  press();
  EXPECT_HOLDS(pages(block, 0, 100), 2, local.data());
  EXPECT_HOLDS(pages(block, 100, 156), kZeros);
}

TEST_P(Mremap, KeepsUntouchedAndSharedPagesAmongOthers) {
  Bytes block = placed_block(1);
  const void* origin = block.data();
  advise(pages(block, 40, 30), MADV_DONTNEED);
  for (int round = 0; round < 4; ++round) {
    if (round == 2) {
      EXPECT_TRUE(succeeds(start_child([] {})));
    }
    const Bytes moved = remap(block, block.size(), MREMAP_MAYMOVE | MREMAP_DONTUNMAP);
    EXPECT_HOLDS(std::exchange(block, moved), kZeros);
  }
  EXPECT_HOLDS(pages(block, 40, 30), kZeros);
  expect_paged(pages(block, 0, 40), 1, origin);
  advise(block, MADV_DONTNEED);
  expect_paged(block, kZeros);
}

// Whether Linux itself keeps the destination of a refused call depends on its version.

TEST(RefusedMremap, OfALocalMappingKeepsTheDestination) {
  if (!runs_far()) return;
  const Bytes target = map_filled(2 * kMiB, 2);
  const Bytes local = map(kMiB, kReadWrite, MAP_32BIT);
  fill(local, 1);
  EXPECT_EQ(error_under_limit(RLIMIT_AS, status_bytes("VmSize:"), [&] { return move_over(local, target); }),
            ENOMEM);
  protect(pages(local, 1), PROT_READ);
  EXPECT_FAILS(move_over(local, target), EFAULT);
  EXPECT_HOLDS(local, 1);
  unmap(local);
  EXPECT_FAILS(move_over(local, target.first(kMiB)), EFAULT);
  expect_paged(target, 2);
}

TEST(RefusedMremap, UnderALimitOnDataKeepsTheDestination) {
  if (!runs_far()) return;
  const Bytes source = map_filled(kMiB, 1);
  const Bytes target = map_filled(16 * kMiB, 2);
  protect(target, PROT_READ);
  const size_t limit = status_bytes("VmData:") + (8 * kMiB);
  EXPECT_EQ(error_under_limit(RLIMIT_DATA, limit, [&] { return move_over(source, target); }), ENOMEM);
  EXPECT_HOLDS(target, 2);
  expect_paged(source, 1);
}

TEST(RefusedMremap, UnderALimitOnLocksKeepsTheLockAndTheDestination) {
  if (!runs_far()) return;
  constexpr uid_t kNobody = 65534;
  if (geteuid() == 0) must(setuid(kNobody));  // Root has no such limit.
  const Bytes source = map_filled(4 * kPage, 1);
  const Bytes target = map_filled(16 * kPage, 2);
  must(mlock(source.data(), source.size()));
  const auto map_locked = [&] {
    return mmap(target.data(), target.size(), kReadWrite, kAnonymous | MAP_FIXED | MAP_LOCKED, -1, 0);
  };
  ASSERT_EQ(error_under_limit(RLIMIT_MEMLOCK, 8 * kPage, [&] { return move_over(source, target); }), EAGAIN);
  ASSERT_EQ(error_under_limit(RLIMIT_MEMLOCK, 8 * kPage, map_locked), EAGAIN);
  EXPECT_EQ(status_bytes("VmLck:"), source.size());
  EXPECT_HOLDS(source, 1);
  EXPECT_HOLDS(target, 2);
}

TEST(LockedMremap, GrowsLockedOrFails) {
  const Bytes block = map_filled(kMiB, 1);
  must(mlock(block.data(), block.size()));
  const bool grown = mremap(block.data(), block.size(), 7 * kMiB, MREMAP_MAYMOVE) != MAP_FAILED;
  EXPECT_EQ(status_bytes("VmLck:"), grown ? 7 * kMiB : kMiB);
}

TEST(LockedMremap, TakesTheLockAlong) {
  for (const int protection : {kReadWrite, PROT_READ, PROT_NONE}) {
    const Bytes block = map_filled(kMiB, 1);
    must(mlock(block.data(), block.size()));
    protect(block, protection);
    const Bytes moved = remap(block, block.size(), MREMAP_MAYMOVE | MREMAP_DONTUNMAP);
    EXPECT_EQ(madvise(block.data(), block.size(), MADV_DONTNEED), 0);
    EXPECT_FAILS(madvise(moved.data(), moved.size(), MADV_DONTNEED), EINVAL);
    protect(moved, kReadWrite);
    EXPECT_HOLDS(moved, 1, block.data());
    unmap(moved);
  }
}

TEST(MixedMremap, DoesNotGrowWhatLinuxKeepsInTwoMappings) {
  for (const int advice : {MADV_NORMAL, MADV_DONTFORK, MADV_WIPEONFORK}) {
    const Bytes block = map_filled(2 * kPage, 1);
    must(advice == MADV_NORMAL ? mlock(&block[kPage], kPage) : madvise(&block[kPage], kPage, advice));
    EXPECT_FAILS(mremap(block.data(), block.size(), kMiB, MREMAP_MAYMOVE), EFAULT);
  }
}

TEST(LargeMremap, MovesMoreThanTheQuota) {
  const Bytes block = map_filled(kBeyondQuota + kPage, 1).first(kBeyondQuota);
  const Bytes moved = remap(block, 2 * kBeyondQuota, MREMAP_MAYMOVE);
  EXPECT_HOLDS(moved.first(kBeyondQuota), 1, block.data());
}

}  // namespace
}  // namespace behaviour
