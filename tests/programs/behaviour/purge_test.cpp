// Discards that come from an allocator. A few of their pages are zeroed where they are.
#include <fcntl.h>
#include <malloc.h>
#include <pthread.h>

#include <array>
#include <chrono>
#include <random>

#include "support/allocator.h"
#include "support/paged.h"

namespace behaviour {
namespace {

PAGED_SUITE(Purge);

constexpr size_t kChunkPages = 8;

void purge_in_chunks(Bytes bytes) {
  for (size_t first = 0; first < page_count(bytes); first += kChunkPages)
    must(purge(pages(bytes, first, kChunkPages)));
}

// The library learns a moment after the program that its pages are there.
Bytes settled(Bytes bytes) {
  std::this_thread::sleep_for(std::chrono::milliseconds(100));
  return bytes;
}

TEST_P(Purge, GivesZerosThatLastThroughEviction) {
  const Bytes block = placed_block(1);
  for (Version version = 2; version < 5; ++version) {
    must(purge(pages(block, 5, 20)));
    EXPECT_HOLDS(pages(block, 5, 20), kZeros);
    fill(pages(block, 5, 20), version);
  }
  must(purge(pages(block, 5, 20).first(19 * kPage + 1)));
  EXPECT_HOLDS(pages(block, 0, 5), 1);
  EXPECT_HOLDS(pages(block, 25, 231), 1);
  expect_paged(pages(block, 5, 20), kZeros);
}

TEST_P(Purge, EmptiesEveryRunBetweenEmptyPages) {
  const Bytes chunk = pages(placed_block(1), 0, 16);
  fill(chunk, 2);
  for (const size_t page : {0, 5, 6, 11}) advise(pages(chunk, page), MADV_DONTNEED);
  touch(map_apart(kPage));  // The fault makes the daemon take note of them.
  must(purge(chunk));
  expect_paged(chunk, kZeros);
}

TEST_P(Purge, OnOneSideOfAForkLeavesTheOtherAlone) {
  const Bytes block = placed_block(1);
  const auto purge_one = [&](size_t own) {
    must(purge(pages(block, own * kChunkPages, kChunkPages)));
    expect_paged(pages(block, own * kChunkPages, kChunkPages), kZeros);
    EXPECT_HOLDS(pages(block, (1 - own) * kChunkPages, kChunkPages), 1);
  };
  const pid_t child = start_child([&] { purge_one(0); });
  purge_one(1);
  EXPECT_TRUE(succeeds(child));
}

TEST_P(Purge, WorksOnUnwritablePagesAndFailsOnLockedOnes) {
  const Bytes block = placed_block(1);
  const Bytes chunk = pages(block, 0, kChunkPages);
  for (const int protection : {PROT_READ, PROT_NONE, PROT_READ}) {  // From the second on, they stay dirty.
    fill(chunk, 2);
    protect(chunk, protection);
    must(purge(chunk));
    protect(chunk, kReadWrite);
    EXPECT_HOLDS(chunk, kZeros);
  }
  fill(chunk, 3);
  must(mlock(chunk.data(), chunk.size()));
  EXPECT_EQ(purge(chunk), -EINVAL);
  EXPECT_HOLDS(chunk, 3);
}

static_assert(kPage == 4096 && MADV_DONTNEED == 4);
// Ends in a jump, as a compiler may arrange, so madvise returns straight to whoever called this.
[[gnu::naked]] void* discard_page(void* /*page*/) { asm("mov $4096, %esi; mov $4, %edx; jmp madvise@PLT"); }

void expect_pipe_keeps_page(const std::function<void(void*)>& discard) {
  const Bytes page = settled(map_filled(kPage, 1));
  std::array<int, 2> ends{};
  must(pipe(ends.data()));
  const iovec gift{page.data(), kPage};
  must(vmsplice(ends[1], &gift, 1, 0));
  discard(page.data());
  EXPECT_HOLDS(page, kZeros);
  const Bytes received = map(kPage);
  must(read(ends[0], received.data(), kPage));
  EXPECT_HOLDS(received, 1, page.data());
}

TEST(Callback, OfLibcThatDiscardsLeavesAPipeItsSplicedPage) {
  expect_pipe_keeps_page([](void* page) {
    pthread_t thread{};
    ASSERT_EQ(pthread_create(&thread, nullptr, discard_page, page), 0);
    pthread_join(thread, nullptr);
  });
}

TEST(Callback, OfAnAllocatorThatDiscardsLeavesAPipeItsSplicedPage) {
  expect_pipe_keeps_page([](void* page) { EXPECT_TRUE(call_hook(discard_page, page)); });
}

TEST(Reuse, OfTrimmedBlocksFindsTheirPagesStillThere) {
  size_t rounds_spared = 0;
  for (int round = 0; round < 4; ++round) {
    // The guard keeps the block from the top of the heap.
    const auto [lower, guard] =
        std::minmax({aligned_alloc(kPage, kChunkPages * kPage), aligned_alloc(kPage, kChunkPages * kPage)});
    const Bytes block = bytes_at(lower, kChunkPages * kPage);
    fill(block, 1);
    settled(block);
    free(block.data());
    malloc_trim(0);
    rounds_spared += resident_pages(pages(block, kChunkPages / 2));
    free(guard);
  }
  EXPECT_EQ(rounds_spared != 0, runs_far());
}

TEST(Reuse, FindsItsPagesStillThereWhileMostFramesGoBack) {
  size_t rounds_spared = 0;  // An eviction may spoil any one.
  for (int round = 0; round < 16; ++round) {
    const Bytes block = settled(map_filled(kMiB / 4, 1));
    purge_in_chunks(block);
    if (round >= 8 && resident_pages(block) >= page_count(block) / 2) ++rounds_spared;
    fill(block, 2);  // Pages that are in use again leave the allowance to others.
  }
  EXPECT_EQ(rounds_spared != 0, runs_far());
  const Bytes rest = settled(map_filled(2 * kMiB, 1));
  purge_in_chunks(rest);
  EXPECT_LE(resident_pages(rest), quota_bytes() / kPage / 8);
}

TEST(Reuse, OutlastsTheMappingsOfEarlierPurges) {
  for (int round = 0; round < 4; ++round) {
    const Bytes block = settled(map_filled(kMiB, 1));
    purge_in_chunks(block);
    EXPECT_HOLDS(block, kZeros);
    const Bytes other = map_filled(kMiB, 1);
    protect(pages(block, 0), PROT_NONE);  // From the second round on, it stays resident.
    purge_in_chunks(other);
    protect(pages(block, 0), kReadWrite);
    unmap(block);
    fill(other, 2);
    EXPECT_HOLDS(other, 2);
  }
}

TEST(Reuse, FromSeveralThreadsDuringEviction) {
  const Pressure pressure;
  in_threads(4, [](unsigned thread) {
    std::minstd_rand random(thread + 1);
    const Bytes block = map(64 * kPage);
    std::array<Version, 64> versions{};
    for (Version version = 1; version < 3000; ++version) {
      const size_t first = random() % (versions.size() - kChunkPages);
      const size_t count = 1 + random() % kChunkPages;
      for (size_t page = first; page < first + count; ++page)
        ASSERT_HOLDS(pages(block, page), versions.at(page));
      const bool write = random() % 2 == 0;
      write ? fill(pages(block, first, count), version) : void(must(purge(pages(block, first, count))));
      std::fill_n(&versions.at(first), count, write ? version : kZeros);
    }
    unmap(block);
  });
}

}  // namespace
}  // namespace behaviour
