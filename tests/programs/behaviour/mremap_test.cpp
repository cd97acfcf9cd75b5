#include <sys/resource.h>
#include <sys/shm.h>
#include <sys/syscall.h>

#include <atomic>
#include <fstream>
#include <functional>
#include <mutex>
#include <thread>

#include "support/inline_call.h"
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

void* move_over(Bytes from, Bytes to, int flags = 0) {
  return mremap(from.data(), from.size(), to.size(), MREMAP_MAYMOVE | MREMAP_FIXED | flags, to.data());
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

// Linux moves several mappings in one call since 6.17.

TEST(MixedMremap, MovesEachMappingWithItsAttributes) {
  if (!runs_far()) return;
  const Bytes source = map_filled(5 * kPage, 1);
  const Bytes target = map_filled(source.size(), 2);
  must(mlock(&source[kPage], kPage));
  advise(pages(source, 2), MADV_WIPEONFORK);
  protect(pages(source, 3), PROT_READ);
  ASSERT_EQ(move_over(source, target), target.data());
  EXPECT_HOLDS(target, 1, source.data());
  for (size_t page = 0; page < page_count(source); ++page) {
    EXPECT_TRUE(read_faults(pages(source, page)));
    EXPECT_EQ(write_faults(pages(target, page)), page == 3);
  }
  EXPECT_EQ(status_bytes("VmLck:"), kPage);
  EXPECT_FAILS(madvise(&target[kPage], kPage, MADV_DONTNEED), EINVAL);
  EXPECT_TRUE(succeeds(start_child([&] {
    EXPECT_HOLDS(pages(target, 0, 2), 1, source.data());
    EXPECT_HOLDS(pages(target, 2), kZeros);
  })));
}

TEST(MixedMremap, MovesALocalRangeWithAGuardWhereLinuxDoes) {
  const auto moves_to = [](Bytes target) {
    const Bytes local = map(target.size(), kReadWrite, MAP_STACK);
    fill(local, 1);
    protect(pages(local, 1), PROT_NONE);
    if (move_over(local, target, MREMAP_DONTUNMAP) == MAP_FAILED) return false;
    protect(target, kReadWrite);
    EXPECT_HOLDS(target, 1, local.data());
    EXPECT_HOLDS(pages(local, 2), kZeros);
    return true;
  };
  EXPECT_EQ(moves_to(map_filled(3 * kPage, 2)), moves_to(map(3 * kPage, kReadWrite, MAP_STACK)));
}

TEST(LocalMremap, MovesAMappingWhoseAddressIsLessThanItsLength) {
  const Bytes local = bytes_at(reinterpret_cast<void*>(8 * kMiB), 16 * kMiB);
  ASSERT_EQ(mmap(local.data(), local.size(), kReadWrite, kAnonymous | MAP_FIXED_NOREPLACE, -1, 0),
            local.data());
  fill(local, 1);
  const Bytes target = map(local.size());
  ASSERT_EQ(move_over(local, target, MREMAP_DONTUNMAP), target.data());
  EXPECT_HOLDS(target, 1, local.data());
  EXPECT_HOLDS(local, kZeros);
}

TEST(RefusedMremap, OfALocalRangeWithAGapKeepsBothRanges) {
  if (!runs_far()) return;
  const Bytes target = map_filled(3 * kPage, 2);
  const Bytes local = map(4 * kPage, kReadWrite, MAP_32BIT);
  fill(local, 1);
  unmap(pages(local, 1));
  EXPECT_FAILS(move_over(local.first(target.size()), target), EFAULT);
  EXPECT_FAILS(move_over(local, target), EFAULT);
  ASSERT_FALSE(HasFailure());  // A touch under the gap might never end.
  EXPECT_HOLDS(pages(local, 2, 2), 1);
  expect_paged(target, 2);
}

// Takes every mapping that the process may have. Unmapping one of its first pages gives one back.
Bytes use_up_mappings(Bytes contents) {
  constexpr size_t kMostMappings = size_t{1} << 16;
  void* const start = mmap(nullptr, kMostMappings * kPage, PROT_NONE, MAP_PRIVATE, file_holding(contents), 0);
  must(reinterpret_cast<long>(start));
  const Bytes file = bytes_at(start, kMostMappings * kPage);
  for (size_t page = 1; page < kMostMappings; page += 2) {
    if (mprotect(pages(file, page).data(), kPage, PROT_READ) != 0) break;
  }
  return file;
}

// Gives mappings back one by one until the move succeeds.
void expect_refusals_at_the_limit_to_change_nothing(Bytes source, Bytes target) {
  fill(source, 1);
  const Bytes file = use_up_mappings(source);
  bool kept = true;
  for (size_t page = 0; kept && move_over(source, target) == MAP_FAILED; ++page) {
    kept = msync(target.data(), kPage, MS_ASYNC) == 0 && mismatch(target, 2).empty() &&
           mismatch(source, 1).empty();
    unmap(pages(file, page));
  }
  unmap(file);
  ASSERT_TRUE(kept) << "a refused move has changed its source or its destination";
  EXPECT_HOLDS(target, 1, source.data());
}

TEST(RefusedMremap, AtTheLimitOnMappingsKeepsTheDestination) {
  if (!runs_far()) return;
  const Bytes block = map_filled(3 * kPage, 2);
  must(mlock(block.data(), block.size()));  // Giving up its middle then takes two more mappings.
  expect_refusals_at_the_limit_to_change_nothing(map(kPage, kReadWrite, MAP_32BIT), pages(block, 1));
}

TEST(RefusedMremap, OfFarPagesAtThatLimitKeepsTheDestination) {
  if (!runs_far()) return;
  const Bytes block = map_filled(3 * kPage, 2);
  protect(block, PROT_READ);
  expect_refusals_at_the_limit_to_change_nothing(pages(map_filled(3 * kPage, 1), 1), pages(block, 1));
}

enum class Sources : uint8_t { far, of_every_kind };

// The rival takes mappings with `take`.
void expect_moves_beside_a_rival_to_lose_nothing(Sources sources, const std::function<void*()>& take) {
  if (!runs_far()) return;
  constexpr size_t kMoves = 1000;
  const Bytes local = map(3 * kPage, kReadWrite, MAP_32BIT);
  const Bytes far = map(3 * kPage);
  const Bytes block = map(3 * kPage);
  const Bytes target = pages(block, 1);
  std::mutex turn;
  std::atomic<bool> racing = false;
  const std::jthread rival([&](const std::stop_token& stop) {
    for (std::array<void*, 32> taken{}; !stop.stop_requested(); std::this_thread::yield()) {
      if (!racing) continue;
      const std::lock_guard lock(turn);
      if (!racing) continue;
      for (void*& page : taken) page = take();
      for (void* page : taken) munmap(page, kPage);
    }
  });
  const Bytes file = use_up_mappings(pages(far, 0));
  unmap(pages(file, 0, 20));
  bool kept = true;
  for (size_t round = 0; kept && round < kMoves; ++round) {
    const size_t kind = sources == Sources::far ? 1 : round % 4;
    const Bytes source = pages(kind % 2 == 0 ? local : far, 1);
    for (const Bytes whole : {local, far, block}) map_over(whole);
    if (kind == 3)
      must(reinterpret_cast<long>(
          mmap(far.data(), far.size(), kReadWrite, MAP_SHARED | MAP_ANONYMOUS | MAP_FIXED, -1, 0)));
    fill(source, 1);
    fill(block, 2);
    protect(block, PROT_READ);
    racing = true;
    const bool moved = move_over(source, target) != MAP_FAILED;
    racing = false;
    const std::lock_guard lock(turn);
    kept = msync(target.data(), kPage, MS_ASYNC) == 0 &&
           (moved ? mismatch(target, 1, source.data()) : mismatch(target, 2) + mismatch(source, 1)).empty();
  }
  unmap(file);
  EXPECT_TRUE(kept) << "a move has lost its source or its destination";
}

TEST(RefusedMremap, AtThatLimitBesideAThreadThatMapsKeepsTheDestination) {
  expect_moves_beside_a_rival_to_lose_nothing(Sources::of_every_kind, [] {
    return mmap(nullptr, kPage, kReadWrite, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  });
}

TEST(RefusedMremap, AtThatLimitBesideShmatKeepsTheDestination) {
  const auto segment = static_cast<int>(must(shmget(IPC_PRIVATE, kPage, 0600)));
  must(reinterpret_cast<long>(shmat(segment, nullptr, 0)));
  shmctl(segment, IPC_RMID, nullptr);
  expect_moves_beside_a_rival_to_lose_nothing(Sources::of_every_kind,
                                              [&] { return shmat(segment, nullptr, 0); });
}

TEST(RefusedMremap, AtThatLimitBesideInlineCallsKeepsTheDestination) {
  expect_moves_beside_a_rival_to_lose_nothing(Sources::far, [] {
    return reinterpret_cast<void*>(
        inline_call(SYS_mmap, 0, kPage, kReadWrite, MAP_SHARED | MAP_ANONYMOUS, -1));
  });
}

TEST(RefusedMmap, AtThatLimitKeepsWhatWasThere) {
  const Bytes target = pages(map_filled(3 * kPage, 2), 1);
  if (!runs_far()) return;
  const Bytes file = use_up_mappings(target);
  void* const result = mmap(target.data(), kPage, PROT_READ, kAnonymous | MAP_FIXED, -1, 0);
  unmap(file);
  ASSERT_EQ(result, MAP_FAILED);
  ASSERT_FALSE(read_faults(target));
  EXPECT_HOLDS(target, 2);
}

TEST(RefusedMremap, ThatWouldLeaveSeveralMappingsBehindKeepsTheDestination) {
  if (!runs_far()) return;
  const Bytes target = map_filled(3 * kPage, 2);
  const Bytes local = map(target.size(), kReadWrite, MAP_32BIT);
  fill(local, 1);
  protect(pages(local, 1), PROT_READ);
  const auto move = [&] { return move_over(local, target, MREMAP_DONTUNMAP); };
  EXPECT_EQ(error_under_limit(RLIMIT_AS, status_bytes("VmSize:") - kMiB, move), ENOMEM);
  ASSERT_EQ(msync(target.data(), target.size(), MS_ASYNC), 0) << "the destination is unmapped";
  EXPECT_HOLDS(local, 1);
  expect_paged(target, 2);
}

// As a loader does: into addresses that it has reserved.
Bytes file_mapped_into_reservation(Version version) {
  const Bytes block = map_filled(4 * kMiB, version);
  must(reinterpret_cast<long>(
      mmap(block.data(), block.size(), PROT_READ, MAP_PRIVATE | MAP_FIXED, file_holding(block), 0)));
  return block;
}

TEST(FileInAReservation, GrowsInPlaceOrLeavesThePagesAboveUsable) {
  const Bytes file = file_mapped_into_reservation(1);
  const Bytes above = file.subspan(kMiB);
  const auto grow = [&] { return mremap(file.data(), kMiB, file.size(), 0); };
  unmap(above);
  ASSERT_EQ(grow(), file.data());
  EXPECT_HOLDS(file, 1);
  unmap(above);
  protect(pages(file, 1), PROT_NONE);
  EXPECT_FAILS(grow(), EFAULT);
  map_over(above);
  fill(above, 2);
  expect_paged(above, 2);
}

TEST(FileUnderALimit, OutlivesARefusedMmap) {
  if (!runs_far()) return;
  const Bytes file = file_mapped_into_reservation(1);
  const auto error_of = [&](int resource, size_t limit, int protection) {
    return error_under_limit(resource, limit, [&] {
      return mmap(file.data(), file.size(), protection, kAnonymous | MAP_FIXED, -1, 0);
    });
  };
  EXPECT_EQ(error_of(RLIMIT_DATA, status_bytes("VmData:") + kMiB, kReadWrite), ENOMEM);
  EXPECT_EQ(error_of(RLIMIT_AS, status_bytes("VmSize:") + kMiB, PROT_READ), ENOMEM);
  EXPECT_EQ(error_of(RLIMIT_AS, 8192 * kMiB, PROT_NONE), ENOMEM);
  EXPECT_HOLDS(file, 1);
}

TEST(FileUnderALimit, CanBeUnmapped) {
  const Bytes file = file_mapped_into_reservation(1);
  map_over(pages(file, 1));
  const auto unmap_all = [&] { return munmap(file.data(), file.size()) == 0 ? nullptr : MAP_FAILED; };
  ASSERT_EQ(error_under_limit(RLIMIT_AS, 8192 * kMiB, unmap_all), 0);
  for (const size_t page : {0, 1, 2}) EXPECT_FAILS(msync(pages(file, page).data(), kPage, MS_ASYNC), ENOMEM);
  EXPECT_TRUE(succeeds(start_child([&] { EXPECT_FAILS(msync(file.data(), kPage, MS_ASYNC), ENOMEM); })));
  map_over(file);
  expect_paged(file, kZeros);
}

TEST(LargeMremap, MovesMoreThanTheQuota) {
  const Bytes block = map_filled(kBeyondQuota + kPage, 1).first(kBeyondQuota);
  const Bytes moved = remap(block, 2 * kBeyondQuota, MREMAP_MAYMOVE);
  EXPECT_HOLDS(moved.first(kBeyondQuota), 1, block.data());
}

}  // namespace
}  // namespace behaviour
