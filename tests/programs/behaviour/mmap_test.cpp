// mmap and munmap.
#include <unistd.h>

#include <vector>

#include "base/linux.h"
#include "support/paged.h"

namespace behaviour {
namespace {

PAGED_SUITE(Mmap);

TEST(NewMapping, IsZeroAndPagedWithAnyFlag) {
  for (const int flags : {0, MAP_POPULATE, MAP_NORESERVE}) {
    SCOPED_TRACE(flags);
    expect_paged(map(kMiB, kReadWrite, flags), kZeros);
  }
}

TEST(NewMapping, MayBePopulatedBeyondTheQuota) {
  const Bytes block = map(kBeyondQuota, kReadWrite, MAP_POPULATE);
  if (runs_far()) {
    EXPECT_LE(resident_pages(block) * kPage, quota_bytes());
  }
  EXPECT_HOLDS(block, kZeros);
}

TEST(NewMapping, ReadOnlyIsZero) {
  const Bytes block = map(kMiB, PROT_READ);
  EXPECT_HOLDS(block, kZeros);
  EXPECT_TRUE(write_faults(block));
}

TEST(NewMapping, BadArgumentsFail) {
  std::byte* block = map(kMiB).data();
  EXPECT_FAILS(mmap(nullptr, 0, kReadWrite, kAnonymous, -1, 0), EINVAL);
  EXPECT_FAILS(mmap(nullptr, SIZE_MAX, kReadWrite, kAnonymous, -1, 0), ENOMEM);
  EXPECT_FAILS(mmap(nullptr, size_t{1} << 60, kReadWrite, kAnonymous, -1, 0), ENOMEM);
  EXPECT_FAILS(mmap(block + 1, kPage, kReadWrite, kAnonymous | MAP_FIXED, -1, 0), EINVAL);
  EXPECT_FAILS(munmap(block + 1, kPage), EINVAL);
  EXPECT_FAILS(munmap(block, 0), EINVAL);
  EXPECT_FAILS(mprotect(block + 1, kPage, PROT_READ), EINVAL);
  EXPECT_FAILS(madvise(block + 1, kPage, MADV_DONTNEED), EINVAL);
  EXPECT_FAILS(mremap(block + 1, kPage, kMiB, MREMAP_MAYMOVE), EINVAL);
  EXPECT_FAILS(mremap(block, kPage, 0, MREMAP_MAYMOVE), EINVAL);
}

TEST(NewMapping, ChurnLeavesNoMappingsBehind) {
  const size_t before = mapping_count();
  std::vector<Bytes> blocks(2000);
  for (Bytes& block : blocks) block = map_filled(2 * kPage, 1);
  for (size_t i = 0; i < blocks.size(); i += 2) unmap(blocks[i]);
  for (size_t i = 1; i < blocks.size(); i += 2) {
    ASSERT_HOLDS(blocks[i], 1);
    unmap(blocks[i]);
  }
  EXPECT_LE(mapping_count(), before + 16);
}

TEST(NewMapping, EveryOneOfManyHolesFaultsAndCanBeFilled) {
  constexpr size_t kHoles = 6000;
  const Bytes block = map_filled(2 * kHoles * kPage, 1);
  for (size_t hole = 0; hole < kHoles; ++hole) unmap(pages(block, 2 * hole));
  const bool has_guard_marks = madvise(nullptr, 0, farfence::kernel::kMadvGuardInstall) == 0;
  EXPECT_TRUE(!runs_far() || !has_guard_marks || mapping_count() < 9000);
  const auto check_holes = [&] {
    for (size_t hole = 0; hole < kHoles; hole += 7) {
      ASSERT_HOLDS(pages(block, 2 * hole + 1), 1);
      ASSERT_TRUE(read_faults(pages(block, 2 * hole))) << "hole " << hole;
    }
  };
  check_holes();
  EXPECT_TRUE(succeeds(start_child(check_holes)));
  const Bytes last = block.last(kMiB);
  for (size_t page = 0; page < page_count(last); page += 2) map_over(pages(last, page));
  for (size_t page = 0; page < page_count(last); ++page)
    ASSERT_HOLDS(pages(last, page), page % 2 == 0 ? kZeros : 1);
  fill(last, 2);
  expect_paged(last, 2);
}

// As a JVM manages its heap. The donors hold far less than the reservation.
TEST_P(Mmap, HugeReservationIsCommittedPieceByPiece) {
  constexpr size_t kStride = size_t{25} << 30;
  const Bytes reservation = map(4 * kStride, PROT_NONE, MAP_NORESERVE);
  for (size_t offset = kStride - kMiB; offset < reservation.size(); offset += kStride) {
    const Bytes piece = reservation.subspan(offset, kMiB);
    EXPECT_TRUE(read_faults(piece));
    protect(piece, kReadWrite);
    ASSERT_HOLDS(piece, kZeros);
    fill(piece, 1);
    place(piece);
    map_over(piece, PROT_NONE);
    EXPECT_TRUE(read_faults(piece));
    map_over(piece);
    ASSERT_HOLDS(piece, kZeros);
  }
  expect_paged(reservation.last(kMiB), kZeros);
  unmap(reservation);
}

TEST_P(Mmap, FixedReplacesOnlyItsRange) {
  const Bytes block = placed_block(1);
  map_over(pages(block, 10, 200));
  EXPECT_HOLDS(pages(block, 0, 10), 1);
  EXPECT_HOLDS(pages(block, 210, 46), 1);
  expect_paged(pages(block, 10, 200), kZeros);
}

TEST_P(Mmap, FailedFixedChangesNothing) {
  const Bytes block = placed_block(1);
  EXPECT_FAILS(mmap(block.data(), kMiB, kReadWrite, kAnonymous | MAP_FIXED_NOREPLACE, -1, 0), EEXIST);
  EXPECT_FAILS(mmap(block.data(), kMiB, kReadWrite, MAP_PRIVATE | MAP_FIXED, -1, 0), EBADF);
  expect_paged(block, 1);
}

TEST_P(Mmap, HintNeverReplaces) {
  const Bytes block = placed_block(1);
  EXPECT_NE(mmap(block.data(), kMiB, kReadWrite, kAnonymous, -1, 0), block.data());
  EXPECT_HOLDS(block, 1);
}

TEST_P(Mmap, FileGoesOverFarMemoryAndBack) {
  const Bytes contents = map_filled(100 * kPage, 2);
  const int file = file_holding(contents);
  for (const int sharing : {MAP_PRIVATE, MAP_SHARED}) {
    const Bytes block = placed_block(1);
    const Bytes middle = pages(block, 50, 100);
    ASSERT_EQ(mmap(middle.data(), middle.size(), kReadWrite, sharing | MAP_FIXED, file, 0), middle.data());
    EXPECT_HOLDS(middle, 2, contents.data());
    fill(middle, 3);
    press();
    EXPECT_HOLDS(middle, 3);
    map_over(middle);
    expect_paged(middle, kZeros);
    EXPECT_HOLDS(pages(block, 150, 106), 1);
  }
}

TEST_P(Mmap, SharedMappingOverFarMemoryIsShared) {
  const Bytes block = placed_block(1);
  ASSERT_EQ(mmap(block.data(), kMiB, kReadWrite, MAP_SHARED | MAP_ANONYMOUS | MAP_FIXED, -1, 0),
            block.data());
  EXPECT_HOLDS(block, kZeros);
  EXPECT_TRUE(succeeds(start_child([&] { fill(block, 2); })));
  EXPECT_HOLDS(block, 2);
}

TEST_P(Mmap, PartialUnmapLeavesAHole) {
  const Bytes block = placed_block(1);
  const Bytes hole = pages(block, 20, 7);
  ASSERT_EQ(munmap(hole.data(), hole.size() - 1), 0);
  EXPECT_TRUE(read_faults(hole));
  EXPECT_TRUE(read_faults(pages(hole, 6)));
  EXPECT_FAILS(mprotect(hole.data(), hole.size(), PROT_READ), ENOMEM);
  EXPECT_FAILS(madvise(hole.data(), hole.size(), MADV_DONTNEED), ENOMEM);
  EXPECT_FAILS(mremap(hole.data(), hole.size(), kMiB, MREMAP_MAYMOVE), EFAULT);
  EXPECT_EQ(munmap(hole.data(), hole.size()), 0);
  ASSERT_EQ(mmap(hole.data(), hole.size(), kReadWrite, kAnonymous | MAP_FIXED_NOREPLACE, -1, 0), hole.data());
  EXPECT_HOLDS(pages(block, 0, 20), 1);
  EXPECT_HOLDS(pages(block, 27, 229), 1);
  expect_paged(hole, kZeros);
}

TEST_P(Mmap, BreakRegrowsAsZeros) {
  constexpr intptr_t kBytes = kBlockPages * kPage;
  sbrk(-reinterpret_cast<intptr_t>(sbrk(0)) & (kPage - 1));
  const Bytes block = bytes_at(sbrk(kBytes), kBytes);
  fill(block, 1);
  place(block);
  ASSERT_EQ(sbrk(-kBytes), block.data() + kBytes);
  ASSERT_EQ(sbrk(kBytes), block.data());
  expect_paged(block, kZeros);
}

TEST(Break, ThatGrowsLargeInStepsAndShrinksComesBackAsZeros) {
  constexpr intptr_t kStep = kMiB;
  constexpr intptr_t kBytes = kBeyondQuota;
  free(malloc(kStep / 16));  // So that malloc has no need to move it meanwhile.
  sbrk(-reinterpret_cast<intptr_t>(sbrk(0)) & (kPage - 1));
  const Bytes heap = bytes_at(sbrk(0), kBytes);
  for (int round = 0; round < 2; ++round) {
    for (intptr_t offset = 0; offset < kBytes; offset += kStep) {
      const Bytes step = heap.subspan(offset, kStep);
      ASSERT_EQ(sbrk(kStep), step.data());
      ASSERT_HOLDS(step, kZeros);
      fill(step, 1);
    }
    EXPECT_HOLDS(heap, 1);
    sbrk(-kBytes);
    EXPECT_TRUE(read_faults(heap));
    EXPECT_TRUE(read_faults(bytes_at(heap.data() + kBytes, kPage)));
  }
}

// Whether every access in the 16 MiB from `end` on raises SIGSEGV.
bool nothing_follows(std::byte* end) {
  for (size_t offset = 0; offset < 16 * kMiB; offset = (2 * offset) + kPage) {
    if (!read_faults(bytes_at(end + offset, kPage))) return false;
  }
  return true;
}

TEST(Break, ThatKeepsGrowingEndsWhereItSays) {
  free(malloc(kMiB / 16));
  sbrk(-reinterpret_cast<intptr_t>(sbrk(0)) & (kPage - 1));
  const Bytes heap = bytes_at(sbrk(0), kBeyondQuota);
  for (size_t offset = 0; offset < heap.size(); offset += kMiB) {
    fill(bytes_at(sbrk(kMiB), kMiB), 1);
    ASSERT_TRUE(nothing_follows(heap.data() + offset + kMiB)) << "after " << offset;
  }
  evict(bytes_at(heap.data() + heap.size(), 4 * kMiB));  // Whatever was filled ahead.
  const Bytes more = bytes_at(sbrk(4 * kMiB), 4 * kMiB);
  expect_paged(more, kZeros);
  EXPECT_HOLDS(heap, 1);
}

TEST(ThreadHeap, ThatKeepsGrowingEndsAfterItsLastBlock) {
  in_threads(1, [](unsigned) {
    constexpr size_t kBlockBytes = 16 * kPage;
    std::array<Bytes, kBeyondQuota / kBlockBytes> blocks;
    for (Bytes& block : blocks) {
      block = bytes_at(malloc(kBlockBytes), kBlockBytes);
      fill(block, 1);
    }
    EXPECT_TRUE(nothing_follows(blocks.back().data() + kBlockBytes + (2 * kPage)));
    for (const Bytes block : blocks) ASSERT_HOLDS(block, 1);
  });
}

// Blocks of this size, one after another, make a thread's heap grow by a page or two for each.
constexpr size_t kSmallBlockBytes = 6000;

std::vector<Bytes> grow_heap(size_t bytes, Version version) {
  std::vector<Bytes> blocks(bytes / kSmallBlockBytes);
  for (Bytes& block : blocks) fill(block = bytes_at(malloc(kSmallBlockBytes), kSmallBlockBytes), version);
  return blocks;
}

void check_blocks(const std::vector<Bytes>& blocks, Version version) {
  for (const Bytes block : blocks) ASSERT_HOLDS(block, version);
}

Bytes page_after(Bytes block, size_t gap_pages) {
  std::byte* const end = block.data() + block.size();
  return bytes_at(end - (reinterpret_cast<uintptr_t>(end) % kPage) + (gap_pages * kPage), kPage);
}

TEST(ThreadHeap, SeveralGrowThroughEvictionAndFork) {
  const Pressure pressure;
  in_threads(4, [](unsigned) {
    const std::vector<Bytes> first = grow_heap(3 * kMiB, 1);
    const auto grow_more = [&] {
      const std::vector<Bytes> second = grow_heap(3 * kMiB, 2);
      press();
      check_blocks(first, 1);
      check_blocks(second, 2);
    };
    const pid_t child = start_child(grow_more);
    grow_more();
    EXPECT_TRUE(succeeds(child));
  });
}

TEST(ThreadHeap, NewPagesCanBeDiscardedAndProtected) {
  in_threads(1, [](unsigned) {
    const Bytes page = page_after(grow_heap(3 * kMiB, 1).back(), -3);
    std::array<std::byte, kPage> saved{};  // It holds malloc's own books too.
    std::ranges::copy(page, saved.begin());
    advise(page, MADV_DONTNEED);
    EXPECT_HOLDS(page, kZeros);
    std::ranges::copy(saved, page.begin());
    protect(page, PROT_NONE);
    EXPECT_TRUE(read_faults(page));
    protect(page, kReadWrite);
    evict(page);
    EXPECT_TRUE(std::ranges::equal(page, saved));
  });
}

TEST(ThreadHeap, PagesBeyondItsEndCanBeOpenedByHand) {
  in_threads(1, [](unsigned) {
    const Bytes page = page_after(grow_heap(3 * kMiB, 1).back(), 64);
    ASSERT_TRUE(read_faults(page));
    protect(page, kReadWrite);
    expect_paged(page, kZeros);
  });
}

TEST_P(Mmap, ReusedAddressesAreZero) {
  unmap(placed_block(1));
  expect_paged(map(kBlockPages * kPage), kZeros);
}

}  // namespace
}  // namespace behaviour
