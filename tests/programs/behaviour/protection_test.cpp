// mprotect and mlock: the kernel will not move a page that is read-only, executable or locked.
#include <sys/uio.h>

#include <array>
#include <cstring>

#include "support/paged.h"

namespace behaviour {
namespace {

PAGED_SUITE(Mprotect);
PAGED_SUITE(Mlock);

TEST_P(Mprotect, UnwritablePagesStillLeaveAndReturn) {
  for (const int protection : {PROT_READ, PROT_NONE, PROT_READ | PROT_EXEC}) {
    SCOPED_TRACE(protection);
    const Bytes block = placed_block(1);
    protect(block, protection);
    EXPECT_TRUE(write_faults(pages(block, 100)));
    EXPECT_EQ(read_faults(pages(block, 200)), protection == PROT_NONE);
    evict(block);
    protect(block, PROT_READ);
    EXPECT_HOLDS(block, 1);
  }
}

TEST_P(Mprotect, WritesAreSeenOnceAccessReturns) {
  const Bytes block = placed_block(1);
  protect(pages(block, 30, 100), PROT_READ);
  EXPECT_HOLDS(block, 1);
  protect(block, kReadWrite);
  fill(block, 2);
  evict(block);
  EXPECT_HOLDS(block, 2);
}

TEST_P(Mprotect, FlagForAtomicsChangesNothing) {
  constexpr int kProtSem = 0x8;
  const Bytes block = placed_block(1);
  protect(block, PROT_READ | kProtSem);
  EXPECT_TRUE(write_faults(block));
  protect(block, kReadWrite | kProtSem);
  expect_paged(block, 1);
}

TEST_P(Mprotect, GeneratedCodeRuns) {
  const Bytes block = placed_block(1);
  protect(block, kReadWrite | PROT_EXEC);
  for (uint8_t value = 1; value <= 2; ++value) {
    const std::array<uint8_t, 6> return_value = {0xb8, value, 0, 0, 0, 0xc3};
    memcpy(block.data(), return_value.data(), return_value.size());
    press();
    EXPECT_EQ(reinterpret_cast<int (*)()>(block.data())(), value);
  }
  EXPECT_HOLDS(block.subspan(kPage), 1);
}

TEST(WriteOnlyMapping, IsPaged) {
  const Bytes mapped = map(kMiB, PROT_WRITE);
  const Bytes changed = map(kMiB);
  protect(changed, PROT_WRITE);
  for (const Bytes block : {mapped, changed}) {
    fill(block, 1);
    expect_paged(block, 1);
  }
}

TEST_P(Mprotect, CodeLeavesOnceItIsNotWritable) {
  for (const int protection : {PROT_READ | PROT_EXEC, PROT_NONE}) {
    const Bytes block = placed_block(1);
    protect(block, kReadWrite | PROT_EXEC);
    fill(block, 2);
    protect(block, protection);
    evict(block);
    protect(block, kReadWrite);
    expect_paged(block, 2);
  }
}

TEST_P(Mlock, PagesLeaveOnceUnlockedThoughNotWritable) {
  for (const int protection : {PROT_READ, PROT_NONE}) {
    const Bytes block = placed_block(1);
    must(mlock(block.data(), block.size()));
    fill(block, 2);
    protect(block, protection);
    press();
    EXPECT_EQ(resident_pages(block), kBlockPages);
    must(munlock(block.data(), block.size()));
    evict(block);
    EXPECT_EQ(read_faults(block), protection == PROT_NONE);
    protect(block, kReadWrite);
    expect_paged(block, 2);
  }
}

TEST(WritableCode, KeepsItsAdviceAboutForks) {
  for (const int advice : {MADV_WIPEONFORK, MADV_DONTFORK}) {
    const Bytes code = map(kMiB, PROT_NONE);
    advise(code, advice);
    protect(code, kReadWrite | PROT_EXEC);
    fill(code, 1);
    EXPECT_TRUE(succeeds(start_child(
        [&] { EXPECT_TRUE(advice == MADV_DONTFORK ? read_faults(code) : mismatch(code, kZeros).empty()); })));
  }
}

TEST(WritableCode, BeyondTheQuotaWorksOrStopsLoudly) {
  const Bytes block = map_filled(kBeyondQuota, 1);
  protect(block, kReadWrite | PROT_EXEC);
  fill(block, 2);
  EXPECT_HOLDS(block, 2);
}

TEST_P(Mprotect, AlternatePagesDiffer) {
  const Bytes block = placed_block(1);
  for (size_t page = 0; page < kBlockPages; page += 2) protect(pages(block, page), PROT_READ);
  for (size_t page = 1; page < kBlockPages; page += 2) fill(pages(block, page), 2);
  evict(block);
  for (size_t page = 0; page < kBlockPages; ++page) ASSERT_HOLDS(pages(block, page), 1 + page % 2);
}

// Pages whose protection is expected to be brief stay dirty, and so cannot leave until it ends.
TEST_P(Mprotect, FewPagesAreStrandedWhenTogglingStops) {
  const Bytes block = placed_block(1);
  const Bytes toggled = map_filled(kPage, 2);
  for (size_t page = 0; page < kBlockPages; page += 2) {
    protect(toggled, PROT_NONE);
    protect(toggled, kReadWrite);
    protect(pages(block, page, 2), PROT_READ);
  }
  evict_all_but(block, 16);
  EXPECT_HOLDS(block, 1);
  protect(block, kReadWrite);
  expect_paged(block, 1);
  expect_paged(toggled, 2);
}

TEST(ConcurrentMprotect, LosesNoWrite) {
  const Pressure pressure;
  const Bytes block = map(16 * kPage);
  std::array<Version, 16> written{};
  std::jthread flipper([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      protect(block, PROT_READ);
      protect(block, kReadWrite);
    }
  });
  // The kernel makes the writes, so that one which meets protection fails instead of raising a signal.
  const Bytes source = map(kPage);
  for (Version version = 1; version <= 2000; ++version) {
    const size_t page = version % written.size();
    iovec to{pages(block, page).data(), kPage};
    iovec from{source.data(), kPage};
    fill(source, version);
    if (process_vm_writev(getpid(), &from, 1, &to, 1, 0) > 0) written.at(page) = version;
  }
  flipper = {};
  evict(block);
  for (size_t page = 0; page < written.size(); ++page) {
    EXPECT_HOLDS(pages(block, page), written.at(page), source.data());
  }
}

TEST_P(Mlock, LockedPagesStayWhileTheirNeighboursLeave) {
  const Bytes block = placed_block(1);
  const Bytes locked = pages(block, 100, 50);
  ASSERT_EQ(mlock(locked.data(), locked.size()), 0);
  evict(pages(block, 0, 100));
  evict(pages(block, 150, 106));
  EXPECT_EQ(resident_pages(locked), 50);
  EXPECT_FAILS(madvise(locked.data(), locked.size(), MADV_DONTNEED), EINVAL);
  ASSERT_EQ(munlock(locked.data(), locked.size()), 0);
  expect_paged(block, 1);
}

TEST_P(Mlock, OnFaultKeepsWhatIsTouched) {
  const Bytes block = placed_block(1);
  ASSERT_EQ(mlock2(block.data(), block.size(), MLOCK_ONFAULT), 0);
  EXPECT_HOLDS(block, 1);
  press();
  EXPECT_EQ(resident_pages(block), kBlockPages);
}

TEST_P(Mlock, EndsWithTheMapping) {
  const Bytes block = placed_block(1);
  ASSERT_EQ(mlock(block.data(), block.size()), 0);
  map_over(block);
  expect_paged(block, kZeros);
}

TEST(LockedMapping, StaysResident) {
  const Bytes block = map(kMiB, kReadWrite, MAP_LOCKED);
  fill(block, 1);
  press();
  EXPECT_EQ(resident_pages(block), page_count(block));
  EXPECT_HOLDS(block, 1);
}

TEST(LockedMapping, BeyondTheQuotaWorksOrFails) {
  const Bytes block = map_filled(kBeyondQuota, 1);
  if (mlock(block.data(), block.size()) == 0) {
    EXPECT_EQ(resident_pages(block), page_count(block));
  }
  EXPECT_HOLDS(block, 1);
}

TEST_P(Mlock, AllWorksOrFailsOrStopsLoudly) {
  const Bytes block = placed_block(1);
  if (mlockall(MCL_CURRENT | MCL_FUTURE) == 0) {
    EXPECT_EQ(resident_pages(block), kBlockPages);
    ASSERT_EQ(munlockall(), 0);
  }
  expect_paged(block, 1);
}

}  // namespace
}  // namespace behaviour
