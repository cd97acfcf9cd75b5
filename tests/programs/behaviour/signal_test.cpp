// The program's signal stacks, handlers and masks, beside the SIGSYS that serves its inline calls.
#include <sys/syscall.h>
#include <sys/time.h>

#include <atomic>
#include <csetjmp>
#include <csignal>

#include "support/inline_call.h"
#include "support/paged.h"

namespace behaviour {
namespace {

void discard_inline(Bytes bytes) {
  ASSERT_EQ(inline_call(SYS_madvise, bytes.data(), bytes.size(), MADV_DONTNEED), 0);
}

void handle_with_all_blocked(int number, void (*handler)(int)) {
  struct sigaction action{};
  action.sa_handler = handler;
  sigfillset(&action.sa_mask);
  must(sigaction(number, &action, nullptr));
}

bool is_sigsys_blocked() {
  sigset_t mask;
  must(sigprocmask(SIG_BLOCK, nullptr, &mask));
  return sigismember(&mask, SIGSYS) == 1;
}

std::atomic<int> calls;

void count_call(int /*number*/) { ++calls; }

// Of the size that is usual for reporting a stack's overflow, with data below it.
class CrampedSignalStack : public testing::Test {
 protected:
  static constexpr size_t kStackBytes = 8192;

  static void use_much_stack(int number) {
    std::array<volatile char, 2 * kStackBytes> scratch;
    for (volatile char& byte : scratch) byte = static_cast<char>(number);
    ++calls;
  }

  void SetUp() override { must(sigaltstack(&stack_, nullptr)); }

  void TearDown() override {
    EXPECT_HOLDS(block_.first(block_.size() - kStackBytes), 1);
    stack_t present{};
    must(sigaltstack(nullptr, &present));
    EXPECT_EQ(present.ss_sp, stack_.ss_sp);
  }

  static void tick_during(const std::function<void()>& call) {
    signal(SIGALRM, use_much_stack);
    const itimerval often{{0, 1000}, {0, 1000}};
    must(setitimer(ITIMER_REAL, &often, nullptr));
    while (calls < 200) call();
    signal(SIGALRM, SIG_IGN);
  }

 private:
  Bytes block_ = map_filled(8 * kStackBytes, 1);
  stack_t stack_{.ss_sp = block_.last(kStackBytes).data(), .ss_size = kStackBytes};
};

TEST_F(CrampedSignalStack, GetsNoHandlerDuringAnInlineMemoryCall) {
  const Bytes page = map(kPage);
  tick_during([&] {
    fill(page, 2);
    discard_inline(page);
  });
}

TEST_F(CrampedSignalStack, GetsNoHandlerDuringAnInlineExec) {
  tick_during([] { EXPECT_EQ(inline_call(SYS_execve, "/etc/passwd", environ, environ), -EACCES); });
}

TEST_F(CrampedSignalStack, GetsNoSigsysHandlerThatDidNotAskForIt) {
  signal(SIGSYS, use_much_stack);
  raise(SIGSYS);
  EXPECT_EQ(calls, 1);
}

TEST_F(CrampedSignalStack, LetsChildrenOfVforkLeaveNothingBehind) {
  const auto start_program = [] {
    alignas(16) std::array<std::byte, 64 << 10> stack{};
    const auto child = [](void*) {
      const std::array<const char*, 2> argv{"true", nullptr};
      return static_cast<int>(inline_call(SYS_execve, "/bin/true", argv.data(), environ));
    };
    EXPECT_TRUE(succeeds(clone(child, stack.end(), CLONE_VM | CLONE_VFORK | SIGCHLD, nullptr)));
  };
  start_program();
  const size_t before = mapping_count();
  for (int round = 0; round < 10; ++round) start_program();
  EXPECT_EQ(mapping_count(), before);
}

TEST(HandlersMask, StopsNoInlineCall) {
  static const Bytes page = map_filled(kPage, 1);
  for (const int number : {SIGUSR1, SIGSYS}) {
    fill(page, 1);
    handle_with_all_blocked(number, [](int) { discard_inline(page); });
    raise(number);
    EXPECT_HOLDS(page, kZeros);
  }
}

TEST(HandlersMask, HoldsBackTheProgramsOwnSigsysUntilItReturns) {
  signal(SIGSYS, count_call);
  handle_with_all_blocked(SIGUSR1, [](int) {
    EXPECT_TRUE(is_sigsys_blocked());
    raise(SIGSYS);
    EXPECT_EQ(calls, 0);
  });
  raise(SIGUSR1);
  EXPECT_EQ(calls, 1);
}

TEST(HandlersMask, EndsWithItThoughItWasSavedAndRestored) {
  handle_with_all_blocked(SIGUSR1, [](int) {
    sigset_t mask;
    must(sigprocmask(SIG_BLOCK, nullptr, &mask));
    must(sigprocmask(SIG_SETMASK, &mask, nullptr));
  });
  raise(SIGUSR1);
  EXPECT_FALSE(is_sigsys_blocked());
}

TEST(HandlersMask, EndsWithItThoughItWasWidened) {
  signal(SIGUSR1, [](int) {
    sigset_t all;
    sigfillset(&all);
    must(sigprocmask(SIG_BLOCK, &all, nullptr));
  });
  raise(SIGUSR1);
  EXPECT_FALSE(is_sigsys_blocked());
}

TEST(HandlersMask, EndsWithAJump) {
  static sigjmp_buf back;
  handle_with_all_blocked(SIGUSR1, [](int) { siglongjmp(back, 1); });
  if (sigsetjmp(back, 1) == 0) raise(SIGUSR1);
  EXPECT_FALSE(is_sigsys_blocked());
}

TEST(HandlersMask, IsReportedAsItWasGiven) {
  handle_with_all_blocked(SIGUSR1, count_call);
  struct sigaction action{};
  must(sigaction(SIGUSR1, nullptr, &action));
  EXPECT_EQ(action.sa_handler, &count_call);
  EXPECT_TRUE(sigismember(&action.sa_mask, SIGSYS));
}

}  // namespace
}  // namespace behaviour
