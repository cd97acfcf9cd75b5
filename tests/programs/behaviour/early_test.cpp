// Each case begins in a small process, which attaches on the way. So this program has no inline call.
#include <dlfcn.h>
#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/io_uring.h>
#include <linux/seccomp.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/shm.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>

#include <algorithm>
#include <atomic>
#include <csetjmp>
#include <thread>

#include "base/linux.h"
#include "base/proc_files.h"
#include "support/memory.h"
#include "support/pattern.h"

namespace behaviour {
namespace {

constexpr size_t kLarge = 48 * kMiB;
constexpr uid_t kNobody = 65534;

bool is_attached() {
  return std::ranges::any_of(std::filesystem::directory_iterator("/proc/self/task"), [](const auto& thread) {
    return farfence::word_in(thread.path() / "comm") == "farfence-evict";
  });
}

// The run's filter fails this call, which Linux would refuse for its descriptor.
bool has_filter() { return syscall(SYS_process_madvise, -1, 0, 0, MADV_DONTNEED, 0) < 0 && errno == EINVAL; }

void expect_far(Bytes memory) {
  fill(memory, 9);
  EXPECT_LT(resident_pages(memory) * kPage, memory.size() / 2);
  EXPECT_EQ(mismatch(memory, 9), "");
}

int status_of(pid_t child) {
  int status = -1;
  waitpid(child, &status, 0);
  return status;
}

Bytes map_shared(size_t bytes) {
  return bytes_at(mmap(nullptr, bytes, PROT_NONE, MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0), bytes);
}

Bytes make_hole(size_t bytes) {
  const Bytes hole = map_shared(bytes);
  unmap(hole);
  return hole;
}

bool is_vacant(Bytes range) {
  const int flags = MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE | MAP_FIXED_NOREPLACE;
  return mmap(range.data(), range.size(), PROT_NONE, flags, -1, 0) != MAP_FAILED &&
         munmap(range.data(), range.size()) == 0;
}

bool is_locked(Bytes range) { return msync(range.data(), range.size(), MS_INVALIDATE) < 0 && errno == EBUSY; }

// For the file's first page. It is unmapped afterwards.
bool stays_shared_as_it_grows(void* page, int file) {
  static uint64_t written = 0;
  const Bytes grown = bytes_at(mremap(page, kPage, 2 * kPage, MREMAP_MAYMOVE), 2 * kPage);
  *reinterpret_cast<uint64_t*>(grown.data()) = ++written;
  unmap(grown);
  uint64_t saved = 0;
  return pread(file, &saved, sizeof saved, 0) > 0 && saved == written;
}

void forbid(uint32_t number) {
  auto rules = std::to_array<sock_filter>(
      {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, number, 0, 1),
       BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)});
  const sock_fprog filter{rules.size(), rules.data()};
  must(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter));
}

class Small : public testing::Test {
  void SetUp() override { ASSERT_FALSE(is_attached() || has_filter()); }
  void TearDown() override { EXPECT_TRUE(is_attached() && has_filter()); }
};

TEST_F(Small, BreakGoesOnWhereItWasAndShrinksAgain) {
  sbrk(static_cast<intptr_t>(-reinterpret_cast<uintptr_t>(sbrk(0)) % kPage));
  const Bytes early = bytes_at(sbrk(kMiB), kMiB);
  fill(early, 1);
  ASSERT_EQ(sbrk(kLarge), early.data() + kMiB);
  expect_far({early.data() + kMiB, kLarge});
  const pid_t child = fork();
  if (child == 0) {
    if (!mismatch(early, 1).empty()) _exit(1);
    fill(early, 2);
    _exit(0);
  }
  EXPECT_EQ(status_of(child), 0);
  EXPECT_EQ(mismatch(early, 1), "");

  ASSERT_EQ(brk(early.data()), 0);
  ASSERT_EQ(sbrk(kLarge), early.data());
  EXPECT_EQ(std::ranges::count(early, std::byte{0}), kMiB);
  expect_far({early.data(), kLarge});
}

TEST_F(Small, ManySmallMappingsAreBounded) {
  size_t mapped = 0;
  for (; !is_attached() && mapped < kLarge; mapped += kMiB) map(kMiB);
  EXPECT_LE(mapped, 9 * kMiB);
}

TEST_F(Small, AttachesBeforeOneBlockThatPassesTheBound) { map(9 * kMiB); }

TEST_F(Small, WhatItFreesDoesNotCount) {
  for (int round = 0; round < 100; ++round) munmap(map(kMiB).data(), kMiB);
  EXPECT_FALSE(is_attached());
  expect_far(map(kLarge));
}

TEST_F(Small, AMappingThatGrowsLaterBecomesFar) {
  const Bytes early = map(kMiB);
  std::ranges::fill(early, std::byte{7});
  std::thread([] {}).join();
  const Bytes grown = bytes_at(mremap(early.data(), kMiB, kLarge, MREMAP_MAYMOVE), kLarge);
  EXPECT_EQ(std::ranges::count(grown.first(kMiB), std::byte{7}), kMiB);
  EXPECT_EQ(std::ranges::count(grown, std::byte{0}), kLarge - kMiB);
  EXPECT_EQ(msync(early.data(), kPage, MS_ASYNC), -1);
  expect_far(grown);
}

TEST_F(Small, SoItDoesUnderAFilterThatKillsForMbind) {
  const Bytes early = map(kMiB);
  forbid(SYS_mbind);
  expect_far(bytes_at(mremap(early.data(), kMiB, kLarge, MREMAP_MAYMOVE), kLarge));
}

TEST_F(Small, SoDoesWhatIsLeftOfOne) {
  const Bytes early = map(3 * kMiB);
  ASSERT_EQ(mremap(early.data(), 3 * kMiB, 2 * kMiB, 0), early.data());
  unmap(early.first(kMiB));
  expect_far(bytes_at(mremap(&early[kMiB], kMiB, kLarge, MREMAP_MAYMOVE), kLarge));
}

TEST_F(Small, APinnedMappingGrowsOnlyOnceItIsLetGo) {
  const Bytes early = map_filled(kMiB, 1);
  io_uring_params parameters{};
  const long ring = must(syscall(SYS_io_uring_setup, 1, &parameters));
  const iovec pinned{early.data(), kPage};
  must(syscall(SYS_io_uring_register, ring, IORING_REGISTER_BUFFERS, &pinned, 1));
  ASSERT_EQ(mremap(early.data(), kMiB, kLarge, MREMAP_MAYMOVE), MAP_FAILED);
  EXPECT_EQ(errno, EBUSY);
  must(syscall(SYS_io_uring_register, ring, IORING_UNREGISTER_BUFFERS, nullptr, 0));
  const Bytes grown = bytes_at(mremap(early.data(), kMiB, kLarge, MREMAP_MAYMOVE), kLarge);
  EXPECT_EQ(mismatch(grown.first(kMiB), 1, early.data()), "");
  expect_far(grown);
}

TEST_F(Small, AMappingThatAChildSharesGrowsInBoth) {
  const Bytes early = map_filled(kMiB, 1);
  const pid_t child = fork();
  if (child != 0) {
    EXPECT_EQ(status_of(child), 0);
  }
  EXPECT_EQ(mismatch(bytes_at(mremap(early.data(), kMiB, kLarge, MREMAP_MAYMOVE), kMiB), 1, early.data()),
            "");
  if (child == 0) _exit(HasFailure() ? 1 : 0);
}

TEST_F(Small, AMappingThatGrowsKeepsAnotherThreadsLastWrite) {
  static sigjmp_buf unmapped;
  std::ignore = signal(SIGSEGV, [](int) { siglongjmp(unmapped, 1); });
  const Bytes early = map(4 * kMiB);
  std::atomic<uint64_t> written = 0;
  std::thread writer([&] {
    if (sigsetjmp(unmapped, 1) != 0) return;
    for (;; ++written) *reinterpret_cast<volatile uint64_t*>(early.data()) = written + 1;
  });
  while (written == 0) std::this_thread::yield();
  const void* grown = mremap(early.data(), early.size(), kLarge, MREMAP_MAYMOVE);
  writer.join();
  EXPECT_EQ(*static_cast<const uint64_t*>(grown), written);
}

TEST_F(Small, AMappingThatGrowsKeepsItsAdvice) {
  const Bytes early = map(kMiB);
  madvise(early.data(), kMiB, MADV_WIPEONFORK);
  auto* grown = static_cast<volatile char*>(mremap(early.data(), kMiB, 2 * kMiB, MREMAP_MAYMOVE));
  *grown = 1;
  const pid_t child = fork();
  if (child == 0) _exit(*grown);
  EXPECT_EQ(status_of(child), 0);
}

TEST_F(Small, ALockedMappingGrowsWithinTheLimitOnLocks) {
  const rlimit limit{8 * kPage, 8 * kPage};
  must(setrlimit(RLIMIT_MEMLOCK, &limit));
  const Bytes early = map(4 * kPage);
  must(mlock(early.data(), early.size()));
  std::ignore = setuid(kNobody);
  ASSERT_EQ(mremap(early.data(), early.size(), 9 * kPage, MREMAP_MAYMOVE), MAP_FAILED);
  EXPECT_TRUE(is_locked(early));
  void* const grown = mremap(early.data(), early.size(), 8 * kPage, MREMAP_MAYMOVE);
  ASSERT_NE(grown, MAP_FAILED);
  EXPECT_TRUE(is_locked(bytes_at(grown, 8 * kPage).first(kPage)));
}

TEST_F(Small, OneThatIsBeyondThatLimitAlreadyStaysLocked) {
  const Bytes early = map(4 * kPage);
  must(mlock(early.data(), early.size()));
  const rlimit limit{kPage, kPage};
  must(setrlimit(RLIMIT_MEMLOCK, &limit));
  std::ignore = setuid(kNobody);
  ASSERT_EQ(mremap(early.data(), early.size(), 8 * kPage, MREMAP_MAYMOVE), MAP_FAILED);
  EXPECT_TRUE(is_locked(early));
}

TEST_F(Small, AFileStaysSharedWhereThreadsUnmappedPiecesAtOnce) {
  constexpr size_t kPieces = 1024;
  const std::array<Bytes, 2> pools{map(kPieces * kPage), map(kPieces * kPage)};
  const int file = memfd_create("file", 0);
  must(ftruncate(file, 2 * kPage));
  for (const Bytes pool : pools) {
    std::atomic<size_t> next = 0;
    std::atomic<int> ready = 0;
    const auto release = [&] {
      for (++ready; ready < 3;) std::this_thread::yield();
      for (size_t piece = next++; piece < kPieces; piece = next++) unmap(pool.subspan(piece * kPage, kPage));
    };
    std::ignore = std::array{std::jthread(release), std::jthread(release), std::jthread(release)};
    for (size_t piece = 0; piece < kPieces; ++piece) {
      void* const place = mmap(&pool[piece * kPage], kPage, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
      ASSERT_TRUE(stays_shared_as_it_grows(place, file));
    }
  }
}

TEST_F(Small, SoDoesASegmentThatHasReplacedAnEarlyMapping) {
  const int segment = static_cast<int>(must(shmget(IPC_PRIVATE, 2 * kPage, 0600)));
  const void* const elsewhere = shmat(segment, nullptr, 0);
  shmctl(segment, IPC_RMID, nullptr);
  const Bytes place = map(2 * kPage);
  ASSERT_EQ(shmat(segment, place.data(), SHM_REMAP), place.data());
  *static_cast<volatile char*>(mremap(place.data(), kPage, 2 * kPage, MREMAP_MAYMOVE)) = 7;
  EXPECT_EQ(*static_cast<const volatile char*>(elsewhere), 7);
}

TEST_F(Small, AFixedMappingThatMakesItAttachReplacesNothingOfTheLibrarys) {
  const Bytes hole = make_hole(24 * kMiB);
  ASSERT_EQ(
      mmap(hole.data(), hole.size(), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0),
      hole.data());
  expect_far(map(kLarge));
  EXPECT_EQ(std::ranges::count(hole, std::byte{0}), hole.size());
}

TEST_F(Small, ItsHolesStayEmptyAsItAttachesAndForks) {
  std::array<Bytes, 256> holes;  // The pages take every small gap that the loader has left.
  for (Bytes& hole : holes) hole = map_shared(&hole == &holes.back() ? 1024 * kMiB : kPage);
  for (const Bytes hole : holes) unmap(hole);
  expect_far(map(kLarge));
  EXPECT_TRUE(std::ranges::all_of(holes, is_vacant));
  const pid_t child = fork();
  if (child == 0) _exit(std::ranges::all_of(holes, is_vacant) ? 0 : 1);
  EXPECT_EQ(status_of(child), 0);
}

// Without io_uring, a child of fork makes a ring of its own before its first changed page leaves.
TEST_F(Small, ItsHolesStayEmptyAsItsChildPages) {
  map(kLarge);
  ASSERT_TRUE(is_attached());
  const pid_t child = fork();
  if (child == 0) {
    const Bytes memory = map(32 * kMiB);
    std::array<Bytes, 256> holes;
    for (Bytes& hole : holes) hole = map_shared(kPage);
    for (const Bytes hole : holes) unmap(hole);
    fill(memory, 1);
    EXPECT_TRUE(std::ranges::all_of(holes, is_vacant));
    EXPECT_EQ(mismatch(memory, 1), "");
    _exit(HasFailure() ? 1 : 0);
  }
  EXPECT_EQ(status_of(child), 0);
}

TEST_F(Small, FarMemoryMovesIntoAHole) {
  const Bytes far = map_filled(kLarge, 1);
  const Bytes hole = make_hole(kLarge);
  ASSERT_EQ(mremap(far.data(), kLarge, kLarge, MREMAP_MAYMOVE | MREMAP_FIXED, hole.data()), hole.data());
  EXPECT_EQ(mismatch(hole, 1, far.data()), "");
}

TEST_F(Small, ItsChildAttachesByItself) {
  const pid_t child = fork();
  if (child == 0) {
    expect_far(map(kLarge));
    _exit(HasFailure() ? 1 : 0);
  }
  EXPECT_EQ(status_of(child), 0);
  EXPECT_FALSE(is_attached());
  map(kLarge);
}

TEST_F(Small, AttachesInAHandlerWithEverySignalBlocked) {
  static Bytes memory;
  struct sigaction action{};
  action.sa_handler = [](int) { memory = map(kLarge); };
  sigfillset(&action.sa_mask);
  sigaction(SIGUSR1, &action, nullptr);
  ASSERT_EQ(raise(SIGUSR1), 0);
  expect_far(memory);
}

TEST_F(Small, AttachesInAHandlerWhileTheBreakMoves) {
  static volatile sig_atomic_t has_run = 0;
  std::ignore = signal(SIGALRM, [](int) { has_run = map(16 * kMiB).empty() ? 0 : 1; });
  for (int round = 0; round < 12; ++round) {
    const pid_t child = fork();
    if (child == 0) {
      ualarm(1000, 0);
      for (int later = 0; later < 3; later += has_run) {
        *(static_cast<volatile char*>(sbrk(4 * kPage)) + (2 * kPage)) = 1;
        sbrk(-4 * static_cast<intptr_t>(kPage));
      }
      _exit(0);
    }
    EXPECT_EQ(status_of(child), 0);
  }
  map(kLarge);
}

TEST_F(Small, AHeapThatHintsAtTheEndOfItsLastChunkBecomesFar) {
  Bytes chunk = map(kMiB / 8);
  for (size_t total = 0; total < 16 * kMiB; total += chunk.size())
    chunk = bytes_at(mmap(chunk.data() + chunk.size(), chunk.size(), kReadWrite, kAnonymous, -1, 0),
                     chunk.size());
  EXPECT_TRUE(is_far(chunk.data()));
}

TEST_F(Small, AttachesByItselfAfterAChildOfVforkHasLoadedALibrary) {
  static std::array<std::byte, kMiB> stack;
  const auto load = [](void*) -> int { _exit(dlopen("liburing.so.2", RTLD_NOW) != nullptr ? 0 : 1); };
  alarm(30);
  EXPECT_EQ(status_of(clone(load, stack.end(), CLONE_VM | CLONE_VFORK | SIGCHLD, nullptr)), 0);
  map(kPage);
  EXPECT_TRUE(is_attached());
  expect_far(map(kLarge));
}

TEST_F(Small, AttachesBeforeAThread) {
  std::thread([] { EXPECT_TRUE(is_attached()); }).join();
}

TEST_F(Small, AttachesBeforeARing) {
  io_uring_params parameters{};
  syscall(SYS_io_uring_setup, 1, &parameters);
}

TEST_F(Small, AttachesBeforeItsOwnFilter) {
  sock_filter allow = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW);
  const sock_fprog filter{1, &allow};
  EXPECT_EQ(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter), 0);
}

TEST_F(Small, CommitsAReservationUnderAFilterThatKillsForMadvise) {
  forbid(SYS_madvise);
  const Bytes reserved = map(kMiB, PROT_NONE);
  map_over(reserved);
  EXPECT_FALSE(write_faults(reserved));
}

TEST_F(Small, AttachesBeforeACallThroughLibcsHandle) {
  io_uring_params parameters{};
  void* const function = dlsym(dlopen("libc.so.6", RTLD_NOW), "syscall");
  reinterpret_cast<decltype(&syscall)>(function)(SYS_io_uring_setup, 1, &parameters);
}

TEST_F(Small, AttachesBeforeItMakesCode) { mprotect(map(kPage).data(), kPage, PROT_READ | PROT_EXEC); }

TEST_F(Small, AttachesBeforeItChangesItsRoot) { std::ignore = chroot("/"); }

TEST_F(Small, AttachesBeforeItChangesItsUser) {
  EXPECT_EQ(setuid(getuid()), 0);
  EXPECT_FALSE(is_attached());
  std::ignore = setuid(getuid() + 1);
}

TEST_F(Small, CannotLockAllItsFutureMemory) { EXPECT_EQ(mlockall(MCL_FUTURE), -1); }

TEST_F(Small, IsNeverOfferedWhatFarMemoryLacks) {
  const Bytes early = map(kPage);
  const auto expect_refusals = [&] {
    EXPECT_EQ(pkey_alloc(0, 0), -1);
    EXPECT_EQ(errno, ENOSPC);
    EXPECT_EQ(syscall(SYS_pkey_alloc, 0, 0), -1);
    for (const Bytes tried : {Bytes(), early}) {
      EXPECT_EQ(madvise(tried.data(), tried.size(), farfence::kernel::kMadvGuardInstall), -1);
      EXPECT_EQ(syscall(farfence::kernel::kSysMseal, tried.data(), tried.size(), 0), -1);
    }
  };
  expect_refusals();
  EXPECT_FALSE(is_attached());
  map(kLarge);
  expect_refusals();
}

TEST_F(Small, AttachesBeforeALibraryWithInlineCalls) {
  ASSERT_NE(dlopen("libacl.so.1", RTLD_NOW), nullptr);
  EXPECT_FALSE(is_attached());
  ASSERT_NE(dlopen("liburing.so.2", RTLD_NOW), nullptr);
}

}  // namespace
}  // namespace behaviour
