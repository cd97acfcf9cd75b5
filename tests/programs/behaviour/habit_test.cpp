// What allocators and runtimes do again and again, and farfence serves without a trip or without a frame.
#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <barrier>
#include <vector>

#include "support/paged.h"

namespace behaviour {
namespace {

Bytes map_and_read(size_t size) {
  const Bytes block = map(size);
  EXPECT_HOLDS(block, kZeros);
  return block;
}

// From then on, mappings of that size are filled beforehand.
void make_habit_of_mapping(size_t size) {
  for (Version version = 1; version < 100; ++version) unmap(map_filled(size, version));
}

TEST(UnwrittenMemory, IsPagedOnceItIsWritten) {
  const Bytes block = map_and_read(kBeyondQuota);
  fill(block, 1);
  expect_paged(block, 1);
}

TEST(UnwrittenMemory, KeepsWritesThatRaceWithReads) {
  constexpr unsigned kThreads = 4;
  constexpr size_t kPages = 512;
  constexpr size_t kBlocks = 150;
  const Bytes all = map(kBlocks * kPages * kPage);
  // Some writes come while the daemon maps the zeros.
  const auto page_of = [&](size_t block, size_t thread, size_t turn) {
    return pages(all, (block * kPages) + (turn * 64) + thread);
  };
  std::barrier together(kThreads);
  in_threads(kThreads, [&](unsigned thread) {
    for (size_t block = 0; block < kBlocks; ++block) {
      together.arrive_and_wait();
      if (thread == 0) touch(pages(all, (block * kPages) + 30));
      for (size_t turn = 0; thread != 0 && turn < 8; ++turn) {
        while (turn == 0 && runs_far() && resident_pages(pages(all, (block * kPages) + 30)) == 0) continue;
        fill(page_of(block, thread, turn), 1);
      }
    }
  });
  press();
  for (size_t page = 0; page < page_count(all); ++page) {
    const bool is_written = page % 64 != 0 && page % 64 < kThreads;
    ASSERT_HOLDS(pages(all, page), is_written ? 1 : kZeros);
  }
}

TEST(UnwrittenMemory, IsPrivateToEachSideOfAFork) {
  const Bytes block = map_and_read(4 * kMiB);
  fill(pages(block, 0, 40), 1);  // The pages after these are then made writable ahead of need.
  const pid_t child = start_child([&] {
    EXPECT_HOLDS(block.subspan(40 * kPage), kZeros);
    fill(block, 2);
    expect_paged(block, 2);
  });
  fill(pages(block, 512, 512), 3);
  EXPECT_TRUE(succeeds(child));
  evict(pages(block, 0, 41));
  EXPECT_HOLDS(pages(block, 0, 40), 1);
  EXPECT_HOLDS(pages(block, 40, 472), kZeros);
  expect_paged(pages(block, 512, 512), 3);
}

TEST(UnwrittenMemory, MovesBesideAChildAndCanBeMovedOnto) {
  const Bytes from = map_and_read(4 * kMiB);
  const Bytes to = map_and_read(4 * kMiB);
  fill(pages(from, 0, 40), 1);
  std::array<int, 2> ends{};
  must(pipe(ends.data()));
  const pid_t child = start_child([&] {
    char byte = 0;
    EXPECT_EQ(read(ends[0], &byte, 1), 1);
  });
  ASSERT_EQ(mremap(from.data(), from.size(), to.size(), MREMAP_MAYMOVE | MREMAP_FIXED, to.data()), to.data());
  must(write(ends[1], "x", 1));
  EXPECT_TRUE(succeeds(child));
  EXPECT_HOLDS(to.subspan(40 * kPage), kZeros);
  expect_paged(pages(to, 0, 40), 1, from.data());
}

TEST(UnwrittenMemory, TakesWritesAfterItWasReadOnly) {
  const Bytes block = map(4 * kMiB, PROT_READ);
  EXPECT_HOLDS(block, kZeros);
  EXPECT_TRUE(write_faults(block));
  protect(block, kReadWrite);
  must(pread(file_holding(map_filled(kPage, 1)), block.data(), 8, 0));
  EXPECT_NE(mismatch(pages(block, 0), kZeros), "");
  fill(block, 2);
  expect_paged(block, 2);
}

TEST(BriefMappings, StartAsZerosAndEndInaccessible) {
  const Pressure pressure;
  for (Version version = 1; version < 2000; ++version) {
    const Bytes block = map((1 + (version % 7)) * 2 * kPage);
    ASSERT_HOLDS(block, kZeros);
    fill(block, version);
    ASSERT_HOLDS(block, version);
    unmap(block);
    if (version % 100 == 0) {
      ASSERT_TRUE(read_faults(block));
    }
  }
}

TEST(BriefMappings, ArePagedIfOneLasts) {
  make_habit_of_mapping(8 * kPage);
  std::vector<Bytes> blocks;
  for (Version version = 1; version <= 2; ++version) blocks.push_back(map_filled(8 * kPage, version));
  EXPECT_TRUE(succeeds(start_child([&] {
    make_habit_of_mapping(8 * kPage);
    expect_paged(map(8 * kPage), kZeros);
  })));
  for (Version version = 1; version <= 2; ++version) expect_paged(blocks[version - 1], version);
}

TEST(BriefMappings, LeaveTheAddressesBesideThemFree) {
  make_habit_of_mapping(8 * kPage);
  const Bytes last = map(8 * kPage);
  const Bytes below = bytes_at(last.data() - kPage, kPage);
  if (mmap(below.data(), kPage, kReadWrite, kAnonymous | MAP_FIXED_NOREPLACE, -1, 0) != below.data()) {
    ASSERT_TRUE(!runs_far() || !read_faults(below)) << "it is neither free nor mapped";
    return;
  }
  fill(below, 1);
  make_habit_of_mapping(8 * kPage);
  expect_paged(below, 1);
}

TEST(BriefMappings, LeaveAPipeItsSplicedPage) {
  make_habit_of_mapping(kPage);
  std::array<int, 2> ends{};
  must(pipe(ends.data()));
  const Bytes copy = map(2 * kPage).first(kPage);
  const Bytes lent = map_filled(kPage, 1000);
  const iovec whole{lent.data(), kPage};
  must(vmsplice(ends[1], &whole, 1, 0));
  unmap(lent);
  make_habit_of_mapping(kPage);
  must(read(ends[0], copy.data(), kPage));
  EXPECT_HOLDS(copy, 1000, lent.data());
}

TEST(LazyFrees, KeepEveryLaterWrite) {
  const Bytes block = map(kMiB);
  for (Version version = 1; version <= 5; ++version) {
    advise(block, MADV_FREE);
    fill(block, version);
  }
  expect_paged(block, 5);
}

TEST(SealedTable, LeavesOnBothSidesOfAFork) {
  for (const int protection : {PROT_READ, PROT_NONE}) {
    const Bytes table = map_filled(kMiB, 1);
    protect(table, protection);
    const auto check = [&] {
      evict(table);
      protect(table, PROT_READ);
      EXPECT_HOLDS(table, 1);
    };
    EXPECT_TRUE(succeeds(start_child(check)));
    check();
  }
}

}  // namespace
}  // namespace behaviour
