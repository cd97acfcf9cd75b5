#include <fcntl.h>
#include <linux/mman.h>

#include <array>

#include "support/paged.h"

namespace behaviour {
namespace {

PAGED_SUITE(Madvise);

TEST_P(Madvise, DontNeedGivesZeros) {
  const Bytes block = placed_block(1);
  advise(pages(block, 5, 200), MADV_DONTNEED);
  EXPECT_HOLDS(pages(block, 0, 5), 1);
  EXPECT_HOLDS(pages(block, 205, 51), 1);
  expect_paged(pages(block, 5, 200), kZeros);
}

TEST_P(Madvise, DontNeedOfSinglePagesLastsThroughForkAndEviction) {
  const Bytes block = placed_block(1);
  for (size_t index = 0; index < kBlockPages; index += 2) advise(pages(block, index), MADV_DONTNEED);
  const auto check = [&] {
    for (size_t index = 0; index < kBlockPages; ++index) ASSERT_HOLDS(pages(block, index), index % 2);
  };
  EXPECT_TRUE(succeeds(start_child(check)));
  evict(block);
  check();
}

TEST_P(Madvise, DontNeedInAChildEmptiesOnlyItsOwnPages) {
  const Bytes block = placed_block(1);
  EXPECT_TRUE(succeeds(start_child([&] {
    for (size_t index = 0; index < kBlockPages; ++index) advise(pages(block, index), MADV_DONTNEED);
    expect_paged(block, kZeros);
  })));
  EXPECT_HOLDS(block, 1);
}

TEST_P(Madvise, DontNeedRightAfterAFirstWriteBesideOtherThreads) {
  constexpr unsigned kThreads = 4;
  const Bytes block = placed_block(1);
  in_threads(kThreads, [&](unsigned thread) {
    for (Version version = 2; version < 500; ++version) {
      const Bytes page = pages(block, (version * kThreads + thread) % 64);
      fill(page, version);
      ASSERT_HOLDS(page, version);
      advise(page, MADV_DONTNEED);
      if (version % 3 == 0) advise(page, MADV_DONTNEED);
      if (version % 5 < 2) continue;
      ASSERT_HOLDS(page, kZeros);
    }
  });
  expect_paged(pages(block, 0, 64), kZeros);
}

TEST_P(Madvise, DontNeedLeavesAPipeItsSplicedPage) {
  const Bytes page = pages(placed_block(1), 7);
  std::array<int, 2> ends{};
  must(pipe(ends.data()));
  const iovec gift{page.data(), kPage};
  must(vmsplice(ends[1], &gift, 1, 0));
  advise(page, MADV_DONTNEED);
  const Bytes received = map(kPage);
  must(read(ends[0], received.data(), kPage));
  EXPECT_HOLDS(received, 1, page.data());
}

TEST_P(Madvise, DontNeedWorksOnInaccessiblePages) {
  const Bytes block = placed_block(1);
  protect(block, PROT_NONE);
  advise(block, MADV_DONTNEED);
  protect(block, kReadWrite);
  EXPECT_HOLDS(block, kZeros);
}

TEST_P(Madvise, DontNeedLockedGivesZeros) {
  const Bytes block = placed_block(1);
  must(mlock(block.data(), 50 * kPage));
  advise(block, MADV_DONTNEED_LOCKED);
  EXPECT_HOLDS(block, kZeros);
}

TEST_P(Madvise, DontNeedActsOnBothSidesOfAHole) {
  const Bytes block = placed_block(1);
  unmap(pages(block, 100));
  EXPECT_FAILS(madvise(block.data(), block.size(), MADV_DONTNEED), ENOMEM);
  EXPECT_HOLDS(pages(block, 0, 100), kZeros);
  EXPECT_HOLDS(pages(block, 101, 155), kZeros);
}

TEST_P(Madvise, FreeKeepsLaterWrites) {
  const Bytes block = placed_block(1);
  advise(block, MADV_FREE);
  fill(pages(block, 0, 128), 2);
  evict(block);
  EXPECT_HOLDS(pages(block, 0, 128), 2);
  for (size_t index = 128; index < kBlockPages; ++index) {
    const Bytes page = pages(block, index);
    ASSERT_TRUE(mismatch(page, 1).empty() || mismatch(page, kZeros).empty()) << index;
  }
}

TEST_P(Madvise, HintsChangeNothing) {
  const Bytes block = placed_block(1);
  for (const int advice : {MADV_COLD, MADV_PAGEOUT, MADV_SEQUENTIAL, MADV_RANDOM, MADV_WILLNEED,
                           MADV_DONTDUMP, MADV_POPULATE_READ, MADV_POPULATE_WRITE}) {
    EXPECT_EQ(madvise(block.data(), block.size(), advice), 0) << advice;
  }
  expect_paged(block, 1);
}

TEST_P(Madvise, HugePagesHideNoEvictedPage) {
  const Bytes block = map(4 * kMiB);
  advise(block, MADV_HUGEPAGE);
  fill(block, 1);
  place(block);
  touch(pages(block, 512));
  madvise(block.data(), block.size(), MADV_COLLAPSE);  // Linux may refuse.
  expect_paged(block, 1);
}

TEST_P(Madvise, WipeOnForkGivesTheChildZeros) {
  const Bytes block = placed_block(1);
  advise(block, MADV_WIPEONFORK);
  EXPECT_TRUE(succeeds(start_child([&] { EXPECT_HOLDS(block, kZeros); })));
  advise(block, MADV_KEEPONFORK);
  EXPECT_TRUE(succeeds(start_child([&] { EXPECT_HOLDS(block, 1); })));
}

TEST_P(Madvise, DontForkGivesTheChildAHole) {
  const Bytes block = placed_block(1);
  advise(block, MADV_DONTFORK);
  EXPECT_TRUE(succeeds(start_child([&] {
    EXPECT_TRUE(read_faults(block));
    map_over(block);
    expect_paged(block, kZeros);
  })));
  EXPECT_HOLDS(block, 1);
}

}  // namespace
}  // namespace behaviour
