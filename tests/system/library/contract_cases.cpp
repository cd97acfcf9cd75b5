// What a program may do with far memory: little with the library alone, and all under `farfence run`.
#include <fcntl.h>
#include <liburing.h>
#include <linux/mempolicy.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/shm.h>

#include <csignal>
#include <cstring>
#include <thread>
#include <vector>

#include "cases.h"
#include "client/os/kernel.h"
#include "support/inline_call.h"

namespace farfence {
namespace {

using behaviour::inline_call;

constexpr farfence_options kWithoutDaemon{.socket_path = "no-such.sock"};

class Alone : public Attached {};
class InARun : public Attached {};

int signal_that_ends(const std::function<bool()>& body) {
  const int status = status_of(start_child([&] {
    constexpr rlimit kNone{};
    setrlimit(RLIMIT_CORE, &kNone);
    return body();
  }));
  return WIFSIGNALED(status) ? WTERMSIG(status) : 0;
}

TEST_F(Alone, SigsysIsTheProgramsOwn) {
  client::SignalAction action;
  ASSERT_EQ(client::sys(SYS_rt_sigaction, SIGSYS, nullptr, &action, sizeof action.mask), 0);
  EXPECT_EQ(action.handler, client::SignalAction::kDefault);
}

// No move spans two mappings, so the evictor has to discard these pages, and the kernel reports each piece.
TEST_F(Alone, TheEvictorsOwnDiscardsAreNoBreach) {
  const Region region = filled_region(1);
  constexpr size_t kPiece = 16 * kPage;
  for (size_t offset = 0; offset < region.size(); offset += 2 * kPiece)
    ASSERT_EQ(inline_call(SYS_mbind, region.data() + offset, kPiece, MPOL_LOCAL), 0);
  for (int pass = 0; pass < 2; ++pass) EXPECT_TRUE(holds(words(region), 1));
  region.discard(0, region.size());
  EXPECT_TRUE(holds(words(region), 0));
}

// So many that they get guard marks, or on Linux 6.12 poison, in place of mappings.
TEST_F(Alone, FortyThousandHolesCanBeFilledAgain) {
  constexpr size_t kHoles = 40'000;
  void* block = nullptr;
  ASSERT_EQ(farfence_allocate(2 * kHoles * kPage, &block), FARFENCE_OK);
  for (size_t hole = 0; hole < kHoles; ++hole)
    ASSERT_EQ(farfence_free(static_cast<char*>(block) + (((2 * hole) + 1) * kPage), kPage), FARFENCE_OK);
  for (size_t hole = 0; hole < kHoles; ++hole) {
    void* page = nullptr;
    ASSERT_EQ(farfence_allocate(kPage, &page), FARFENCE_OK);
    if (hole % 64 != 0) continue;
    ASSERT_EQ(*static_cast<volatile char*>(page), 0);
  }
}

TEST_F(Alone, OtherMemoryCallsFailAndChangeNothing) {
  const Region region = filled_region(1);
  std::byte* const start = region.data();
  EXPECT_EQ(madvise(start, kLimit, MADV_DONTNEED), -1);
  EXPECT_EQ(inline_call(SYS_madvise, start, kLimit, MADV_DOFORK), -EPERM);
  EXPECT_EQ(inline_call(SYS_munmap, start, kLimit), -EPERM);
  EXPECT_EQ(inline_call(SYS_mprotect, start, kLimit, PROT_READ), -EPERM);
  EXPECT_EQ(inline_call(SYS_mlock, start, kPage), -EPERM);
  EXPECT_EQ(inline_call(SYS_mremap, start, kLimit, 2 * kLimit, MREMAP_MAYMOVE), -EPERM);
  EXPECT_EQ(inline_call(SYS_mmap, start, kLimit, PROT_READ, behaviour::kAnonymous | MAP_FIXED, -1), -EPERM);
  EXPECT_TRUE(holds(words(region), 1));
}

TEST_F(Alone, NothingAccessibleIsMappedOverItFromBelow) {
  constexpr size_t kReach = size_t{1} << 40;
  const Region region = filled_region(1);
  const std::byte* start = region.data() + region.size() - kReach;
  EXPECT_EQ(inline_call(SYS_mmap, start, kReach, PROT_READ, client::kAnonymous | MAP_FIXED, -1), -EPERM);
  const long local = client::sys_mmap(0, kPage, PROT_NONE, client::kAnonymous);
  EXPECT_EQ(inline_call(SYS_mremap, local, kPage, kReach, MREMAP_MAYMOVE | MREMAP_FIXED, start), -EPERM);
  const int segment = shmget(IPC_PRIVATE, kReach, SHM_NORESERVE | 0600);
  ASSERT_GE(segment, 0);
  EXPECT_EQ(inline_call(SYS_shmat, segment, start, SHM_REMAP), -EINVAL);
  shmctl(segment, IPC_RMID, nullptr);
  EXPECT_TRUE(holds(words(region), 1));
}

// The mapping is one that the thread sanitizer makes as it starts.
TEST_F(Alone, AnInaccessibleMappingFromBelowSucceedsButNoPageOpensAfterIt) {
  const auto cover = [] {
    constexpr long kStart = 0x62L << 40;
    return inline_call(SYS_mmap, kStart, 0x19L << 40, PROT_NONE, client::kAnonymous | MAP_FIXED, -1) ==
           kStart;
  };
  EXPECT_EQ(status_of(start_child(cover)), 0);
  for (const bool anew : {true, false}) {
    const int signal = signal_that_ends([&] {
      void* block = nullptr;
      if (farfence_attach(nullptr) != FARFENCE_OK || farfence_reserve(kPage, &block) != FARFENCE_OK ||
          !cover())
        return false;
      return (anew ? farfence_allocate(kPage, &block) : farfence_commit(block, kPage)) == FARFENCE_OK;
    });
    EXPECT_EQ(signal, SIGKILL);
  }
}

TEST_F(Alone, NoThreadStartsOnAFarStack) {
  const Region stack = Region::allocate(kMiB);
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstack(&attributes, stack.data(), stack.size());
  pthread_t thread{};
  EXPECT_EQ(pthread_create(&thread, &attributes, [](void* value) { return value; }, nullptr), EINVAL);
}

TEST_F(Alone, WaitingForAFarPriorityInheritingMutexAborts) {
  const auto contend = [] {
    attach();
    const Region region = Region::allocate(kPage);
    pthread_mutexattr_t attributes;
    pthread_mutexattr_init(&attributes);
    pthread_mutexattr_setprotocol(&attributes, PTHREAD_PRIO_INHERIT);
    pthread_mutex_init(region.data<pthread_mutex_t>(), &attributes);
    pthread_mutex_lock(region.data<pthread_mutex_t>());
    std::thread(pthread_mutex_lock, region.data<pthread_mutex_t>()).join();
    return true;
  };
  EXPECT_EQ(signal_that_ends(contend), SIGABRT);
}

TEST(AloneAfterARing, ItReadsIntoFarMemory) {
  io_uring ring{};
  ASSERT_EQ(io_uring_queue_init(4, &ring, 0), 0);
  attach({.limit_bytes = kLimit});
  const Region region = filled_region(1);
  io_uring_prep_read(io_uring_get_sqe(&ring), open("/dev/zero", O_RDONLY), region.data(), kPage, 0);
  io_uring_cqe* completion = nullptr;
  ASSERT_EQ(io_uring_submit(&ring), 1);
  ASSERT_EQ(io_uring_wait_cqe(&ring, &completion), 0);
  EXPECT_EQ(completion->res, kPage);
  EXPECT_TRUE(holds(words(region, kPage), 1));
  EXPECT_TRUE(holds(words(region, 0, kPage), 0));
}

TEST_F(Alone, AChildHasNoFarMemoryAndIsNotAttached) {
  const Region region = filled_region(1);
  for (const size_t offset : {size_t{0}, kBeyondLimit - kPage})
    EXPECT_EQ(signal_that_ends([&] { return holds(words(region, offset, kPage), 0); }), SIGSEGV);
  const auto child = static_cast<pid_t>(inline_call(SYS_fork));
  if (child == 0) {
    const void* address = region.data();
    _exit(farfence_fetch(&address, 1) != 0 || !touch_raises_sigsegv(address) ||
          farfence_free(region.data(), kPage) != FARFENCE_ERROR_NOT_ATTACHED);
  }
  EXPECT_EQ(status_of(child), 0);
  EXPECT_TRUE(holds(words(region), 1));
}

bool attaches_without(std::vector<std::byte*> inherited, int generations) {
  if (farfence_attach(&kWithoutDaemon) == FARFENCE_OK) return false;
  attach({.limit_bytes = kLimit});
  const Region rest = Region::reserve(50 * kGiB);
  const Region own = filled_region(2);
  const auto is_gone = [](std::byte* address) {
    const void* hinted = address;
    farfence_fetch(&hinted, 1);
    return farfence_commit(address, kPage) == FARFENCE_ERROR_INVALID &&
           farfence_free(address, kPage) == FARFENCE_ERROR_INVALID && touch_raises_sigsegv(address);
  };
  if (!std::ranges::all_of(inherited, is_gone)) return false;
  inherited.push_back(own.data());
  const auto go_on = [&] { return generations == 1 || attaches_without(inherited, generations - 1); };
  return status_of(start_child(go_on)) == 0 && holds(words(own), 2);
}

TEST_F(Alone, ChildrenThatAttachAgainNeverReuseTheirAncestorsAddresses) {
  const Region region = filled_region(1);
  const Region last = Region::allocate(kPage);
  EXPECT_EQ(status_of(start_child([&] { return attaches_without({region.data(), last.data()}, 3); })), 0);
  EXPECT_TRUE(holds(words(region), 1));
}

TEST_F(Alone, NorDoesAHintedReadGiveThemZeros) {
  const Region region = Region::allocate(kPage);
  const auto read_inherited = [&] {
    attach({.limit_bytes = kLimit});
    const Region own = filled_region(1);
    if (!holds(words(own), 1)) return false;  // The daemon is awake after this.
    char byte = 0;
    farfence_read(&byte, region.data(), 1);
    return byte == 0;
  };
  EXPECT_EQ(signal_that_ends(read_inherited), SIGSEGV);
}

TEST_F(Alone, ProgramsStartWithFarArguments) {
  const Region region = filled_region(1);
  char* const command = std::strcpy(region.data<char>(), "exit 7");
  fill(words(region, kPage), 2);
  EXPECT_EQ(std::system(command), W_EXITCODE(7, 0));
  fill(words(region, kPage), 3);
  const std::array<const char*, 4> argv{"sh", "-c", command, nullptr};
  pid_t child = 0;
  ASSERT_EQ(posix_spawn(&child, "/bin/sh", nullptr, nullptr, const_cast<char* const*>(argv.data()), environ),
            0);
  EXPECT_EQ(status_of(child), W_EXITCODE(7, 0));
}

TEST_F(InARun, TheHeapIsLocalAndTheProgramsOptionsCount) {
  const std::vector<char> small(1);
  const std::vector<char> large(kBeyondLimit);
  EXPECT_FALSE(behaviour::is_far(small.data()) || behaviour::is_far(large.data()));
  EXPECT_TRUE(behaviour::is_far(filled_region(1).data()));
  EXPECT_LE(statistics().quota_bytes, kLimit);
}

TEST(InARunBeforeAttaching, ChildrenAttachByThemselves) {
  const auto attaches = [] {
    attach({.limit_bytes = kLimit});
    const Region region = filled_region(1);
    return status_of(start_child([&] { return holds(words(region), 1); })) == 0;
  };
  EXPECT_EQ(status_of(start_child(attaches)), 0);
  EXPECT_NE(farfence_attach(&kWithoutDaemon), FARFENCE_OK);
  EXPECT_EQ(status_of(start_child(attaches)), 0);
  EXPECT_THROW(statistics(), Error);
}

TEST_F(InARun, DiscardingByEitherCallGivesZeros) {
  const Region region = filled_region(1);
  region.discard(kPage, kLimit);
  ASSERT_EQ(madvise(region.data() + kPage + kLimit, kLimit, MADV_DONTNEED), 0);
  EXPECT_TRUE(holds(words(region, 0, kPage), 1));
  EXPECT_TRUE(holds(words(region, kPage, 2 * kLimit), 0));
  EXPECT_TRUE(holds(words(region, kPage + (2 * kLimit)), 1));
}

TEST_F(InARun, EachSideOfAForkHasItsOwnMemory) {
  const Region region = filled_region(1);
  const pid_t child = start_child([&] {
    const bool inherited = holds(words(region), 1);
    fill(words(region), 2);
    return inherited && holds(words(filled_region(4)), 4) && holds(words(region), 2);
  });
  fill(words(region), 3);
  EXPECT_EQ(status_of(child), 0);
  EXPECT_TRUE(holds(words(region), 3));
}

TEST_F(InARun, AForkThatCannotBeBackedFails) {
  const Region region = filled_region(1);
  std::vector<void*> ballast(1);
  while (farfence_allocate(kBeyondLimit, &ballast.back()) == FARFENCE_OK) ballast.emplace_back();
  EXPECT_EQ(start_child([] { return true; }), -1);
  EXPECT_EQ(errno, ENOMEM);
  for (void* block : ballast) farfence_free(block, kBeyondLimit);
  EXPECT_TRUE(holds(words(region), 1));
}

// As when an inline fork falls in the moment for which another thread's fork has made far memory heritable.
TEST_F(InARun, AChildThatTheDaemonDidNotExpectIsKilled) {
  const Region region = filled_region(1);
  ASSERT_EQ(client::sys(SYS_madvise, region.data(), region.size(), MADV_DOFORK), 0);
  const auto child = static_cast<pid_t>(client::sys(SYS_clone, SIGCHLD, 0, 0, 0, 0));
  if (child == 0) _exit(holds(words(region), 1) ? 0 : 1);
  const int status = status_of(child);
  EXPECT_TRUE(WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL) << status;
  EXPECT_TRUE(holds(words(region), 1));
}

TEST_F(InARun, ThreadsOnFarStacksAreJoinedAndTheStacksFreedAtOnce) {
  const Region ballast = filled_region(1);
  const std::jthread pressure([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) fill(words(ballast), 1);
  });
  for (int i = 0; i < 200; ++i) {
    const Region stack = Region::allocate(kMiB);
    pthread_attr_t attributes;
    pthread_attr_init(&attributes);
    pthread_attr_setstack(&attributes, stack.data(), stack.size());
    pthread_t thread{};
    ASSERT_EQ(pthread_create(&thread, &attributes, [](void* value) { return value; }, &i), 0);
    void* result = nullptr;
    ASSERT_EQ(pthread_join(thread, &result), 0);
    ASSERT_EQ(result, &i);
  }
}

}  // namespace
}  // namespace farfence
