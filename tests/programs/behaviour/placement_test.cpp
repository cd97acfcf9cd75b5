// The addresses that language runtimes ask for.
#include <dlfcn.h>
#include <sys/auxv.h>
#include <unistd.h>

#include <vector>

#include "support/paged.h"

namespace behaviour {
namespace {

constexpr size_t kGiB = 1024 * kMiB;

void* at(uintptr_t address) { return reinterpret_cast<void*>(address); }

// As LuaJIT does, whether it is the executable or a library.
TEST(Placement, HintNearCodeIsTaken) {
  for (const uintptr_t code : {getauxval(AT_PHDR), reinterpret_cast<uintptr_t>(&getpid)}) {
    void* hint = at((code - kGiB) / kMiB * kMiB);
    EXPECT_EQ(mmap(hint, 16 * kPage, kReadWrite, kAnonymous, -1, 0), hint);
  }
}

// As V8 does for each piece of its heap.
TEST(Placement, HintElsewhereIsFar) {
  const Bytes block = bytes_at(mmap(at(1000 * kGiB), kMiB, kReadWrite, kAnonymous, -1, 0), kMiB);
  fill(block, 1);
  expect_paged(block, 1);
}

TEST(Placement, LowAddressIsRefusedOnlyToJava) {
  const auto is_granted = [](uintptr_t address) {
    return mmap(at(address), kGiB, PROT_NONE, kAnonymous | MAP_NORESERVE | MAP_FIXED_NOREPLACE, -1, 0) ==
           at(address);
  };
  EXPECT_TRUE(is_granted(2 * kGiB));
  ASSERT_NE(dlopen(STAND_IN_JVM, RTLD_NOW), nullptr);
  EXPECT_EQ(is_granted(3 * kGiB), !runs_far());
  EXPECT_TRUE(is_granted(4096 * kGiB));  // ZGC's.
}

// The sizes are .NET's on a large machine, and InnoDB's.
TEST(Placement, VastReservationIsFarAtItsBottom) {
  const Bytes earlier = map_filled(kMiB, 1);
  for (const size_t size : {255 * kGiB, 8192 * kGiB}) {
    const Bytes reserved = map(size, PROT_NONE);
    const Bytes later = map(10 * kGiB, PROT_NONE);
    for (const Bytes part : {reserved.first(kMiB), reserved.subspan(128 * kGiB, kMiB), reserved.last(kMiB)}) {
      EXPECT_TRUE(read_faults(part));
      map_over(part);
      fill(part, 2);
    }
    advise(reserved, MADV_DODUMP);
    EXPECT_TRUE(succeeds(start_child([&] {
      EXPECT_HOLDS(reserved.first(kMiB), 2);
      EXPECT_HOLDS(reserved.last(kMiB), 2);
    })));
    expect_paged(reserved.first(kMiB), 2);
    expect_paged(reserved.subspan(128 * kGiB, kMiB), 2);
    unmap(reserved);
    EXPECT_TRUE(read_faults(reserved.last(kMiB)));
    unmap(later);
  }
  EXPECT_HOLDS(earlier, 1);
}

TEST(Placement, TwoReservationsOfTheLargestProcessFit) {
  map_filled(kMiB, 1);
  for (const Bytes reserved : {map(120 * kGiB, PROT_NONE), map(120 * kGiB, PROT_NONE)}) {
    map_over(reserved.last(kMiB));
    fill(reserved.last(kMiB), 2);
    expect_paged(reserved.last(kMiB), 2);
  }
}

TEST(Placement, BreakGrowsBesideALargeReservation) {
  map(63 * kGiB, PROT_NONE);
  EXPECT_EQ(brk(static_cast<std::byte*>(sbrk(0)) + kGiB + (128 * kMiB)), 0);
}

TEST(Placement, MallocGoesOnWhereTheBreakCannot) {
  constexpr size_t kBlockBytes = 16 * kPage;
  void* wall = at((reinterpret_cast<uintptr_t>(sbrk(0)) + (2 * kMiB)) / kPage * kPage);
  ASSERT_EQ(mmap(wall, kPage, PROT_NONE, kAnonymous | MAP_FIXED_NOREPLACE, -1, 0), wall);
  std::vector<Bytes> blocks(kBeyondQuota / kBlockBytes);
  for (Bytes& block : blocks) fill(block = bytes_at(aligned_alloc(kPage, kBlockBytes), kBlockBytes), 1);
  for (const Bytes block : blocks) ASSERT_HOLDS(block, 1);
  EXPECT_EQ(is_far(blocks.back().data()), runs_far());
}

}  // namespace
}  // namespace behaviour
