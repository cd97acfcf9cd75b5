// Mapping calls that go round libc's wrappers.
#include <aio.h>
#include <dlfcn.h>
#include <linux/io_uring.h>
#include <linux/sched.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>

#include "support/inline_call.h"
#include "support/paged.h"

namespace behaviour {
namespace {

using Caller = long (*)(long number, const void* address, long, long, long, long);

long through_syscall(long number, const void* address, long second, long third, long fourth, long fifth) {
  return syscall(number, address, second, third, fourth, fifth, 0);
}

// It leaves the sixth argument's register as it finds it, as compilers do.
long inline_instruction(long number, const void* address, long second, long third, long fourth, long fifth) {
  if (number == SYS_mmap) return inline_call(number, address, second, third, fourth, fifth);
  asm volatile("mov %4, %%r10; mov %5, %%r8; syscall"
               : "+a"(number)
               : "D"(address), "S"(second), "d"(third), "r"(fourth), "r"(fifth)
               : "rcx", "r8", "r9", "r10", "r11", "memory");
  return number;
}

constexpr long kBytes = kBlockPages * kPage;

void check_discard(Caller call, Bytes block) {
  ASSERT_EQ(call(SYS_madvise, block.data(), kBytes, MADV_DONTNEED, 0, 0), 0);
  expect_paged(block, kZeros);
}

void check_unmap(Caller call, Bytes block) {
  ASSERT_EQ(call(SYS_munmap, block.data(), kBytes, 0, 0, 0), 0);
  EXPECT_TRUE(read_faults(block));
  expect_paged(map(kBytes), kZeros);
}

void check_fixed(Caller call, Bytes block) {
  ASSERT_GT(call(SYS_mmap, block.data(), kBytes, kReadWrite, kAnonymous | MAP_FIXED, -1), 0);
  expect_paged(block, kZeros);
}

void check_remap(Caller call, Bytes block) {
  const long moved = call(SYS_mremap, block.data(), kBytes / 2, 2 * kBytes, MREMAP_MAYMOVE, 0);
  ASSERT_GT(moved, 0);
  expect_paged(bytes_at(reinterpret_cast<void*>(moved), kBytes / 2), 1, block.data());
}

void check_protect(Caller call, Bytes block) {
  ASSERT_EQ(call(SYS_mprotect, block.data(), kBytes, PROT_READ, 0, 0), 0);
  evict(block);
  EXPECT_TRUE(write_faults(block));
  EXPECT_HOLDS(block, 1);
}

PAGED_SUITE(Syscall);
TEST_P(Syscall, Discards) { check_discard(through_syscall, placed_block(1)); }
TEST_P(Syscall, Unmaps) { check_unmap(through_syscall, placed_block(1)); }
TEST_P(Syscall, MapsOver) { check_fixed(through_syscall, placed_block(1)); }
TEST_P(Syscall, Remaps) { check_remap(through_syscall, placed_block(1)); }
TEST_P(Syscall, Protects) { check_protect(through_syscall, placed_block(1)); }

PAGED_SUITE(InlineCall);
TEST_P(InlineCall, Discards) { check_discard(inline_instruction, placed_block(1)); }
TEST_P(InlineCall, Unmaps) { check_unmap(inline_instruction, placed_block(1)); }
TEST_P(InlineCall, MapsOver) { check_fixed(inline_instruction, placed_block(1)); }
TEST_P(InlineCall, Remaps) { check_remap(inline_instruction, placed_block(1)); }
TEST_P(InlineCall, Protects) { check_protect(inline_instruction, placed_block(1)); }

TEST_P(InlineCall, DiscardsStraightAfterAnotherCall) {
  const Bytes block = placed_block(1);
  const long length = kBytes;
  map(kPage);
  ASSERT_EQ(inline_instruction(SYS_madvise, block.data(), length, MADV_DONTNEED, 0, 0), 0);
  expect_paged(block, kZeros);
}

TEST_P(InlineCall, WipesOnFork) {
  const Bytes block = placed_block(1);
  ASSERT_EQ(inline_call(SYS_madvise, block.data(), kBytes, MADV_WIPEONFORK), 0);
  EXPECT_TRUE(succeeds(start_child([&] { EXPECT_HOLDS(block, kZeros); })));
}

TEST(BlockedSignals, StopNoInlineCallOnThisThreadOrANewOne) {
  sigset_t signals;
  sigfillset(&signals);
  must(sigprocmask(SIG_BLOCK, &signals, nullptr));
  const auto check = [](unsigned = 0) {
    check_discard(inline_instruction, map_filled(kBytes, 1));
    sigset_t blocked;
    must(sigprocmask(SIG_BLOCK, nullptr, &blocked));
    EXPECT_TRUE(sigismember(&blocked, SIGSYS));
  };
  check();
  in_threads(1, check);
}

volatile sig_atomic_t sigsys_count = 0;

TEST(BlockedSignals, AreNoneOnceAttached) {
  sigset_t blocked;
  must(sigprocmask(SIG_BLOCK, nullptr, &blocked));
  EXPECT_FALSE(sigismember(&blocked, SIGSYS));
}

// libc blocks every signal while it starts its helper, by calls whose number is kept in a register.
TEST(BlockedSignals, AreNoneAfterAsynchronousIo) {
  char byte = 0;
  aiocb request{.aio_fildes = file_holding(map_filled(kPage, 1)), .aio_buf = &byte, .aio_nbytes = 1};
  request.aio_sigevent.sigev_notify = SIGEV_NONE;
  const aiocb* const pending = &request;
  must(aio_read(&request));
  must(aio_suspend(&pending, 1, nullptr));
  sigset_t blocked;
  must(sigprocmask(SIG_BLOCK, nullptr, &blocked));
  EXPECT_FALSE(sigismember(&blocked, SIGSYS));
}

TEST(BlockedSignals, HoldBackTheProgramsOwnSigsys) {
  signal(SIGSYS, [](int) { sigsys_count = sigsys_count + 1; });
  sigset_t none;
  sigemptyset(&none);
  sigset_t sigsys = none;
  sigaddset(&sigsys, SIGSYS);
  must(sigprocmask(SIG_BLOCK, &sigsys, nullptr));
  must(kill(getpid(), SIGSYS));
  EXPECT_EQ(sigwaitinfo(&sigsys, nullptr), SIGSYS);
  raise(SIGSYS);
  EXPECT_EQ(sigsys_count, 0);
  sigsuspend(&none);
  EXPECT_EQ(sigsys_count, 1);
  raise(SIGSYS);
  must(sigprocmask(SIG_UNBLOCK, &sigsys, nullptr));
  EXPECT_EQ(sigsys_count, 2);
}

struct KernelAction {
  void (*handler)(int) = nullptr;
  uint64_t flags = 0;
  void (*restorer)() = nullptr;
  uint64_t mask = 0;
};

// Has the flags and restorer that libc would give it.
KernelAction counting_action() {
  signal(SIGUSR1, [](int) { sigsys_count = sigsys_count + 1; });
  KernelAction action;
  must(inline_call(SYS_rt_sigaction, SIGUSR1, nullptr, &action, sizeof action.mask));
  return action;
}

TEST(OwnSigsysHandler, SetInlineGetsItsSignalAndStopsNoInlineCall) {
  const Bytes block = map_filled(kBytes, 1);
  const KernelAction action = counting_action();
  ASSERT_EQ(inline_call(SYS_rt_sigaction, SIGSYS, &action, nullptr, sizeof action.mask), 0);
  check_discard(inline_instruction, block);
  EXPECT_EQ(sigsys_count, 0);
  raise(SIGSYS);
  EXPECT_EQ(sigsys_count, 1);
}

TEST(OwnSigsysHandler, SetInlineFromTheHeapOrFarMemoryGetsItsSignal) {
  const Bytes block = map_filled(kBytes, 1);
  const auto in_heap = std::make_unique<KernelAction>(counting_action());
  int expected = 0;
  for (const KernelAction* action : {in_heap.get(), new (map(kPage).data()) KernelAction(*in_heap)}) {
    signal(SIGSYS, SIG_IGN);
    ASSERT_EQ(inline_call(SYS_rt_sigaction, SIGSYS, action, nullptr, sizeof action->mask), 0);
    raise(SIGSYS);
    EXPECT_EQ(sigsys_count, ++expected);
  }
  check_discard(inline_instruction, block);
}

TEST(OwnSigsysHandler, SetThroughSyscallReportsTheOldOne) {
  const Bytes block = map_filled(kBytes, 1);
  const KernelAction action = counting_action();
  KernelAction old = action;
  ASSERT_EQ(syscall(SYS_rt_sigaction, SIGSYS, &action, &old, sizeof action.mask), 0);
  EXPECT_EQ(old.handler, SIG_DFL);
  check_discard(inline_instruction, block);
  raise(SIGSYS);
  EXPECT_EQ(sigsys_count, 1);
}

TEST(OwnSigsysHandler, IsNotSetThroughBadArguments) {
  const Bytes nowhere = map(kPage, PROT_NONE);
  KernelAction action = counting_action();
  constexpr size_t kMaskBytes = sizeof action.mask;
  EXPECT_FAILS(syscall(SYS_rt_sigaction, SIGSYS, nowhere.data(), &action, kMaskBytes), EFAULT);
  EXPECT_FAILS(syscall(SYS_rt_sigaction, SIGSYS, &action, nullptr, 1), EINVAL);
  EXPECT_FAILS(syscall(SYS_rt_sigaction, SIGSYS, &action, &action, 1), EINVAL);
  ASSERT_EQ(syscall(SYS_rt_sigaction, SIGSYS, &action, &action, kMaskBytes), 0);
  EXPECT_EQ(action.handler, SIG_DFL);
  raise(SIGSYS);
  EXPECT_EQ(sigsys_count, 1);
  EXPECT_FAILS(syscall(SYS_rt_sigaction, SIGSYS, &action, nowhere.data(), kMaskBytes), EFAULT);
}

using GeneratedCall = long (*)(long, const void*, void*, size_t);

// A function that makes the call, at each offset in a page.
std::vector<GeneratedCall> generate_calls(uint8_t number, bool in_heap = false) {
  // mov $number, %eax; mov %rcx, %r10; syscall; ret
  const std::array<uint8_t, 11> function{0xb8, number, 0, 0, 0, 0x49, 0x89, 0xca, 0x0f, 0x05, 0xc3};
  const size_t bytes = kPage * function.size();
  void* const room =
      in_heap
          ? std::aligned_alloc(kPage, bytes)
          : reinterpret_cast<void*>(must(inline_call(SYS_mmap, nullptr, bytes, kReadWrite, kAnonymous, -1)));
  must(mprotect(room, bytes, kReadWrite | PROT_EXEC));
  const Bytes code = bytes_at(room, bytes);
  std::vector<GeneratedCall> calls;
  for (size_t offset = 0; offset < code.size(); offset += function.size())
    calls.push_back(
        reinterpret_cast<GeneratedCall>(std::memcpy(&code[offset], function.data(), function.size())));
  return calls;
}

TEST(OwnSigsysHandler, SetFromGeneratedCodeGetsItsSignalAndStopsNoInlineCall) {
  const auto check = [](bool in_heap) {
    const Bytes block = map_filled(kBytes, 1);
    const KernelAction action = counting_action();
    for (const GeneratedCall set_action : generate_calls(SYS_rt_sigaction, in_heap)) {
      KernelAction old{.handler = SIG_ERR};
      for (KernelAction* place_for_old : {&old, static_cast<KernelAction*>(nullptr)}) {
        signal(SIGSYS, SIG_IGN);
        const int before = sigsys_count;
        ASSERT_EQ(set_action(SIGSYS, &action, place_for_old, sizeof action.mask), 0);
        raise(SIGSYS);
        ASSERT_EQ(sigsys_count - before, 1);
        ASSERT_EQ(old.handler, SIG_IGN);
      }
    }
    check_discard(inline_instruction, block);
  };
  for (const bool in_heap : {false, true}) {
    check(in_heap);
    in_threads(1, [&](unsigned) { check(in_heap); });
  }
}

TEST(OwnSigsysHandler, SetByASecondCopyOfLibcGetsItsSignalAndStopsNoInlineCall) {
  const Bytes block = map_filled(kBytes, 1);
  const auto set_handler =
      reinterpret_cast<decltype(&signal)>(dlsym(dlmopen(LM_ID_NEWLM, "libc.so.6", RTLD_NOW), "signal"));
  signal(SIGSYS, SIG_IGN);
  ASSERT_NE(set_handler(SIGSYS, counting_action().handler), SIG_ERR);
  check_discard(inline_instruction, block);
  raise(SIGSYS);
  EXPECT_EQ(sigsys_count, 1);
}

TEST(OwnSigsysHandler, IsNotPutInPlaceByAChildThatSharesMemory) {
  const Bytes block = map_filled(kBytes, 1);
  alignas(16) std::array<std::byte, 64 << 10> stack{};
  const auto child = [](void*) { return signal(SIGSYS, [](int) {}), 0; };
  ASSERT_TRUE(succeeds(clone(child, stack.end(), CLONE_VM | CLONE_VFORK | CLONE_SIGHAND | SIGCHLD, nullptr)));
  check_discard(inline_instruction, block);
}

// As Go's children do when several start at once.
TEST(OwnSigsysHandler, ResetByAChildThatSharesMemoryStopsNoInlineExec) {
  map(kPage);
  alignas(16) std::array<std::byte, 64 << 10> stack{};
  const auto child = [](void*) {
    signal(SIGSYS, SIG_DFL);
    const std::array<const char*, 2> argv{"true", nullptr};
    return static_cast<int>(inline_call(SYS_execve, "/bin/true", argv.data(), environ));
  };
  EXPECT_TRUE(succeeds(clone(child, stack.end(), CLONE_VM | CLONE_VFORK | SIGCHLD, nullptr)));
}

TEST(OwnSigsysHandler, ThatIgnoresIsInheritedAndSurvivesAFailedExec) {
  const Bytes block = map_filled(kBytes, 1);
  signal(SIGSYS, SIG_IGN);
  constexpr const char* kCommand = "kill -SYS $$";
  EXPECT_EQ(std::system(kCommand), 0);
  EXPECT_TRUE(succeeds(start_child([] { must(execl("/bin/sh", "sh", "-c", kCommand, nullptr)); })));
  EXPECT_FAILS(execl("/nowhere", "nowhere", nullptr), ENOENT);
  check_discard(inline_instruction, block);
}

TEST(TracedChild, OfVforkFirstStopsAtItsExec) {
  const std::array<int (*)(void*), 2> bodies{
      [](void*) {
        const std::array<const char*, 2> argv{"true", nullptr};
        inline_call(SYS_ptrace, PTRACE_TRACEME);
        return static_cast<int>(inline_call(SYS_execve, "/bin/true", argv.data(), environ));
      },
      [](void*) { return ptrace(PTRACE_TRACEME, 0, 0, 0) < 0 ? 1 : execl("/bin/true", "true", nullptr); }};
  alignas(16) std::array<std::byte, 64 << 10> stack{};
  for (const auto body : bodies) {
    const pid_t child = clone(body, stack.end(), CLONE_VM | CLONE_VFORK | SIGCHLD, nullptr);
    int status = 0;
    must(waitpid(child, &status, 0));
    ASSERT_EQ(status, W_STOPCODE(SIGTRAP));
    must(ptrace(PTRACE_DETACH, child, 0, 0));
    EXPECT_TRUE(succeeds(child));
  }
}

TEST(TracedChild, MayAskAgainWithoutStopping) {
  EXPECT_TRUE(succeeds(start_child([] {
    must(ptrace(PTRACE_TRACEME, 0, 0, 0));
    EXPECT_FAILS(ptrace(PTRACE_TRACEME, 0, 0, 0), EPERM);
  })));
}

TEST(SmallSignalStack, IsNotOverrunByInlineCalls) {
  constexpr size_t kClassicSize = 8192;
  const Bytes block = map_filled(4 * kClassicSize, 1);
  const stack_t stack{.ss_sp = block.last(kClassicSize).data(), .ss_size = kClassicSize};
  must(sigaltstack(&stack, nullptr));
  io_uring_params parameters{};
  EXPECT_GE(inline_call(SYS_io_uring_setup, 8, &parameters), 0);
  EXPECT_EQ(inline_call(SYS_execve, "/etc/passwd", environ, environ), -EACCES);
  check_remap(inline_instruction, map_filled(kBytes, 1));
  EXPECT_HOLDS(block.first(3 * kClassicSize), 1);
}

TEST(BadPointer, FailsTheCall) {
  const void* nowhere = map(kPage, PROT_NONE).data();
  EXPECT_FAILS(syscall(SYS_rt_sigprocmask, SIG_BLOCK, nowhere, nullptr, 8), EFAULT);
  EXPECT_FAILS(syscall(SYS_io_uring_setup, 8, nowhere), EFAULT);
}

TEST(UserDispatch, IsRefused) {
  static const char selector = SYSCALL_DISPATCH_FILTER_ALLOW;
  EXPECT_FAILS(prctl(PR_SET_SYSCALL_USER_DISPATCH, PR_SYS_DISPATCH_ON, 0, 0, &selector),
               runs_far() ? EINVAL : 0);
}

// Natively a range of this length would hold the program itself.
constexpr long kReach = 1L << 40;

TEST(LongRange, CannotBeMappedOverFarMemory) {
  const Bytes block = map_filled(kBytes, 1);
  if (!runs_far()) return;
  evict(block);
  const std::byte* start = block.data() + kBytes - kReach;
  constexpr int kFlags = kAnonymous | MAP_NORESERVE;
  EXPECT_LT(inline_call(SYS_mmap, start, kReach, PROT_READ, kFlags | MAP_FIXED, -1), 0);
  const long local = must(inline_call(SYS_mmap, nullptr, kPage, PROT_READ, kFlags, -1));
  EXPECT_LT(inline_call(SYS_mremap, local, kPage, kReach, MREMAP_MAYMOVE | MREMAP_FIXED, start), 0);
  expect_paged(block, 1);
}

TEST(LongRange, IsSeenFromFarBelow) {
  const Bytes block = map_filled(kBytes, 1);
  if (!runs_far()) return;
  evict(block);
  EXPECT_EQ(inline_call(SYS_madvise, block.data() + kBytes - kReach, kReach, MADV_WIPEONFORK), -ENOMEM);
  const pid_t child = fork();
  if (child == 0) _exit(std::ranges::count(block, std::byte{0}) == kBytes ? 0 : 1);
  EXPECT_TRUE(succeeds(child));
}

TEST_P(Syscall, ProcessMadviseDiscardsOrFails) {
  const Bytes block = placed_block(1);
  const iovec range{block.data(), block.size()};
  const long self = must(syscall(SYS_pidfd_open, getpid(), 0));
  const bool discarded = syscall(SYS_process_madvise, self, &range, 1, MADV_DONTNEED, 0) == kBytes;
  EXPECT_HOLDS(block, discarded ? kZeros : 1);
}

TEST_P(Syscall, PosixMadviseNeverDiscards) {
  const Bytes block = placed_block(1);
  EXPECT_EQ(posix_madvise(block.data(), block.size(), POSIX_MADV_DONTNEED), 0);
  EXPECT_HOLDS(block, 1);
}

void check_fork(pid_t (*fork_call)(), Bytes block) {
  const pid_t child = start_child([&] { EXPECT_HOLDS(block, 1); }, fork_call);
  EXPECT_TRUE(succeeds(child));
  expect_paged(block, 1);
}

TEST_P(Syscall, ForksWithoutHandlers) { check_fork(_Fork, placed_block(1)); }

TEST_P(Syscall, Clones) {
  check_fork([] { return static_cast<pid_t>(syscall(SYS_clone, SIGCHLD, 0, 0, 0, 0)); }, placed_block(1));
}

TEST_P(InlineCall, Forks) {
  check_fork([] { return static_cast<pid_t>(inline_instruction(SYS_fork, nullptr, 0, 0, 0, 0)); },
             placed_block(1));
}

// A fork that is not served must not slip in while another lets children inherit far memory.
void check_fork_beside_others(long (*fork_call)()) {
  const Bytes block = map_filled(kBytes, 1);
  evict(block);
  const std::jthread others([](const std::stop_token& stop) {
    while (!stop.stop_requested()) EXPECT_TRUE(succeeds(start_child([] {})));
  });
  for (int round = 0; round < 100; ++round) {
    const long child = fork_call();
    if (child == 0) inline_call(SYS_exit_group, std::ranges::count(block, std::byte{0}) == kBytes);
    if (child == -ENOSYS || child == -EINVAL) return;
    ASSERT_TRUE(succeeds(static_cast<pid_t>(must(child))));
  }
}

TEST(UnusualFork, ByAnInlineCallHasItsSnapshot) {
  check_fork_beside_others([] { return inline_call(SYS_fork); });
}

TEST(UnusualFork, FromGeneratedCodeHasItsSnapshot) {
  const Bytes block = map_filled(kBytes, 1);
  evict(block);
  const GeneratedCall fork_call = generate_calls(SYS_fork).front();
  const std::jthread others([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) EXPECT_TRUE(succeeds(start_child([&] { EXPECT_HOLDS(block, 1); })));
  });
  for (int round = 0; round < 300; ++round) {
    const long child = must(fork_call(0, nullptr, nullptr, 0));
    if (child == 0) inline_call(SYS_exit_group, std::ranges::count(block, std::byte{0}) == kBytes);
    ASSERT_TRUE(succeeds(static_cast<pid_t>(child)));
  }
}

TEST(UnusualFork, ThatSharesMemoryIsPaged) {
  Bytes block = map_filled(kMiB, 1);
  evict(block);
  alignas(16) std::array<std::byte, 64 << 10> stack{};
  const auto refill = [](void* bytes) {
    fill(*static_cast<Bytes*>(bytes), 2);
    return 0;
  };
  EXPECT_TRUE(succeeds(clone(refill, stack.end(), CLONE_VM | SIGCHLD, &block)));
  expect_paged(block, 2);
}

TEST(UnusualFork, ByClone3HasItsSnapshotOrFails) {
  check_fork_beside_others([] {
    const clone_args arguments{.exit_signal = SIGCHLD};
    return inline_call(SYS_clone3, &arguments, sizeof arguments);
  });
}

TEST(UnusualFork, ThatSuspendsItsParentHasItsSnapshotOrFails) {
  check_fork_beside_others([] { return inline_call(SYS_clone, CLONE_VFORK | SIGCHLD); });
}

}  // namespace
}  // namespace behaviour
