// The malloc family and new. These cases also run beside jemalloc, mimalloc and tcmalloc.
#include <malloc.h>

#include <algorithm>
#include <cstdlib>
#include <cstring>
#include <random>
#include <vector>

#include "support/paged.h"

namespace behaviour {
namespace {

PAGED_SUITE(Malloc);

// The ends of a block share their pages with other blocks, which may be in use.
Bytes inner_pages(Bytes block) { return block.subspan(kPage, block.size() - 2 * kPage); }

struct Allocator {
  const char* name;
  size_t alignment;
  void* (*allocate)(size_t);
  void (*release)(void*) = free;
};

void* allocate_posix_aligned(size_t size) {
  void* block = nullptr;
  return posix_memalign(&block, 256, size) == 0 ? block : nullptr;
}

constexpr std::align_val_t kNewAlignment{512};

const std::vector<Allocator> kAllocators = {
    {"malloc", 16, malloc}, {"calloc", 16, [](size_t size) { return calloc(size, 1); }},
    {"realloc", 16, [](size_t size) { return realloc(nullptr, size); }},
    {"reallocarray", 16, [](size_t size) { return reallocarray(nullptr, size, 1); }},
    {"posix_memalign", 256, allocate_posix_aligned},
    {"aligned_alloc", 64, [](size_t size) { return aligned_alloc(64, size); }},
    {"memalign", 2 * kMiB, [](size_t size) { return memalign(2 * kMiB, size); }}, {"valloc", kPage, valloc},
    {"new", 16, [](size_t size) { return operator new(size); }, operator delete },
     {
         "nothrow new[]",
         16,
         [](size_t size) { return operator new[](size, std::nothrow); },
         operator delete[] },
         {"aligned new", 512, [](size_t size) { return operator new(size, kNewAlignment); },
          [](void* block) { operator delete(block, kNewAlignment); }},
    };

void check_allocator(const Allocator& allocator, size_t size) {
  SCOPED_TRACE(allocator.name + (" of " + std::to_string(size)));
  void* block = allocator.allocate(size);
  ASSERT_NE(block, nullptr);
  EXPECT_EQ(reinterpret_cast<uintptr_t>(block) % allocator.alignment, 0);
  EXPECT_GE(malloc_usable_size(block), size);
  EXPECT_EQ(is_far(block), runs_far());
  fill(bytes_at(block, size), 1);
  EXPECT_HOLDS(bytes_at(block, size), 1);
  allocator.release(block);
}

TEST(Heap, EveryCallGivesFarMemoryOnEveryThread) {
  const auto check_all = [](unsigned) {
    for (const Allocator& allocator : kAllocators) {
      for (const size_t size : {size_t{64}, size_t{5120}, kMiB}) check_allocator(allocator, size);
    }
  };
  check_all(0);
  in_threads(2, check_all);
}

TEST(Heap, BlocksMadeInsideLibcAreFar) {
  char* copy = strdup("text");
  EXPECT_EQ(is_far(copy), runs_far());
  free(copy);
}

TEST(GlibcHeap, PvallocRoundsUpToPages) {
  check_allocator({"pvalloc", kPage, [](size_t size) { return pvalloc(size - 100); }}, 3 * kPage);
}

TEST(GlibcHeap, ImpossibleRequestsFail) {
  const volatile size_t huge = size_t{1} << 60;
  const std::vector<std::function<void*()>> requests = {
      [&] { return malloc(huge); },
      [&] { return malloc(huge * 16 - 1); },
      [&] { return calloc(huge, 32); },
      [&] { return reallocarray(nullptr, huge, 32); },
      [&] { return aligned_alloc(kPage, huge); },
  };
  for (const auto& request : requests) {
    errno = 0;
    EXPECT_EQ(request(), nullptr);
    EXPECT_EQ(errno, ENOMEM);
  }
  void* block = nullptr;
  EXPECT_EQ(posix_memalign(&block, 24, 64), EINVAL);
  EXPECT_EQ(posix_memalign(&block, 64, huge), ENOMEM);
  EXPECT_THROW(operator delete(operator new(huge)), std::bad_alloc);
}

TEST(GlibcHeap, FreeKeepsErrno) {
  void* volatile block = malloc(kBeyondQuota);
  errno = EDOM;
  free(block);
  EXPECT_EQ(errno, EDOM);
}

TEST(Heap, FreeingAlternateBlocksAddsFewMappings) {
  std::vector<void*> blocks(200'000);
  for (size_t i = 0; i < blocks.size(); ++i) blocks[i] = malloc(i % 1000 < 2 ? 256 * 1024 : 128);
  for (size_t i = 0; i < blocks.size(); i += 2) free(blocks[i]);
  EXPECT_LT(mapping_count(), 500);
}

TEST_P(Malloc, ReallocKeepsContents) {
  Bytes block = bytes_at(malloc(kMiB), kMiB);
  Version version = 0;
  for (const size_t size : {40 * kMiB, 2 * kMiB, 100 * kPage, 3 * kPage}) {
    const Bytes kept = block.first(std::min({size, block.size(), kMiB}));
    fill(kept, ++version);
    place(inner_pages(kept));
    block = bytes_at(realloc(block.data(), size), size);
    ASSERT_HOLDS(block.first(kept.size()), version, kept.data());
  }
}

TEST_P(Malloc, CallocIsZeroAfterReuse) {
  for (const size_t size : {16 * kPage, kMiB, 5 * kMiB}) {
    for (Version version = 1; version <= 2; ++version) {
      const Bytes block = bytes_at(calloc(size, 1), size);
      ASSERT_HOLDS(block, kZeros);
      const Bytes used = block.last(std::min(size, kMiB));
      fill(used, version);
      place(inner_pages(used));
      free(block.data());
    }
  }
}

TEST(Heap, TrimmingHarmsNoBlockAndLeavesCallocItsZeros) {
  malloc_trim(0);  // Beside another allocator this starts glibc's, which two threads must not do at once.
  const Pressure pressure;
  in_threads(3, [](unsigned thread) {
    std::minstd_rand random(thread + 1);
    std::array<Bytes, 32> blocks;
    for (int step = 0; step < 1500; ++step) {
      const size_t index = random() % blocks.size();
      Bytes& block = blocks.at(index);
      ASSERT_HOLDS(block, index + 1);
      fill(block, blocks.size() + 1);  // So that its pages are dirty.
      free(block.data());
      if (step % 4 == 0) malloc_trim(0);
      const size_t size = 8 * (1 + random() % 8192);
      block = bytes_at(calloc(size, 1), size);
      ASSERT_HOLDS(block, kZeros);
      fill(block, index + 1);
    }
  });
}

TEST(GlibcHeap, TrimmingLowersTheBreak) {
  std::array<void*, 256> blocks{};
  const auto* const before = static_cast<std::byte*>(sbrk(0));
  for (void*& block : blocks) block = malloc(16 * kPage);
  for (void* block : blocks) free(block);
  malloc_trim(0);
  EXPECT_LE(static_cast<std::byte*>(sbrk(0)) - before, static_cast<ptrdiff_t>(2 * kMiB));
}

TEST(Heap, SmallBlocksPassBetweenThreads) {
  constexpr unsigned kThreads = 4;
  std::vector<std::vector<Bytes>> blocks(kThreads);
  in_threads(kThreads, [&](unsigned thread) {
    for (size_t total = 0, size = 8; total < kBeyondQuota / kThreads; total += size, size = size % 2000 + 8) {
      fill(blocks[thread].emplace_back(bytes_at(malloc(size), size)), thread + 1);
    }
  });
  in_threads(kThreads, [&](unsigned thread) {
    const unsigned maker = (thread + 1) % kThreads;
    for (const Bytes block : blocks[maker]) {
      ASSERT_HOLDS(block, maker + 1);
      free(block.data());
    }
  });
}

}  // namespace
}  // namespace behaviour
