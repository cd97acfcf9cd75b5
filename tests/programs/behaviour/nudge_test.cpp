// Under `run --wait spin` a signal may interrupt any page fault of a thread that misses often.
#include <poll.h>
#include <sys/time.h>
#include <ucontext.h>

#include <algorithm>
#include <csignal>
#include <random>

#include "support/paged.h"

namespace behaviour {
namespace {

constexpr int kMisses = 3000;

class Nudged : public testing::Test {
 protected:
  void miss(int times = 1) {
    for (int time = 0; time < times; ++time) ASSERT_HOLDS(any_page(), 1);
  }
  Bytes any_page() { return pages(block_, random_() % page_count(block_)); }

 private:
  Bytes block_ = map_filled(kBeyondQuota, 1);
  std::minstd_rand random_;
};

TEST_F(Nudged, NothingIsWrittenBelowACoroutinesStack) {
  static std::array<std::byte, 16 * kPage> stack;
  static std::array<const volatile std::byte*, kMisses> targets;
  static int changed;
  constexpr size_t kUsed = 512;
  miss(kMisses);
  std::ranges::generate(targets, [&] { return any_page().data(); });
  stack.fill(std::byte{7});
  ucontext_t caller{};
  ucontext_t coroutine{};
  getcontext(&coroutine);
  coroutine.uc_stack = {.ss_sp = stack.end() - kUsed, .ss_size = kUsed};
  coroutine.uc_link = &caller;
  const auto touch_targets = [] {
    for (const volatile std::byte* target : targets) static_cast<void>(std::byte{*target});
    for (size_t at = 0; at < stack.size() - kUsed; ++at) changed += stack[at] != std::byte{7} ? 1 : 0;
  };
  makecontext(&coroutine, touch_targets, 0);
  swapcontext(&caller, &coroutine);
  EXPECT_EQ(changed, 0);
}

// A collector that stops threads by a signal takes the handler's stack for the thread's.
TEST_F(Nudged, AHandlerRunsOnItsThreadsOwnStack) {
  static std::atomic<int> calls;
  static std::atomic<int> misplaced;
  signal(SIGALRM, [](int) {
    stack_t stack{};
    sigaltstack(nullptr, &stack);
    misplaced += (stack.ss_flags & SS_ONSTACK) != 0 ? 1 : 0;
    ++calls;
  });
  const itimerval often{{0, 300}, {0, 300}};
  setitimer(ITIMER_REAL, &often, nullptr);
  for (int misses = 0; misses < kMisses || calls < 100; ++misses) miss();
  EXPECT_EQ(misplaced, 0);
}

TEST_F(Nudged, TheProgramsOwnSignalStackMayHaveNoRoom) {
  static std::array<std::byte, 2048> tiny;
  miss(kMisses);
  const stack_t stack{.ss_sp = tiny.data(), .ss_size = tiny.size()};
  ASSERT_EQ(sigaltstack(&stack, nullptr), 0);
  miss(kMisses);
}

TEST_F(Nudged, NoCallIsInterrupted) {
  for (int round = 0; round < kMisses; ++round) {
    miss();
    const timespec moment{0, 1000};
    ASSERT_EQ(ppoll(nullptr, 0, &moment, nullptr), 0);
  }
}

// The kernel has to retry the first fault in a new mapping, and gives up whenever a signal is pending.
TEST_F(Nudged, LocalFaultsEnd) {
  const int file = file_holding(map_filled(kPage, 2));
  for (int round = 0; round < 300; ++round) {
    miss(10);
    const Bytes copy = bytes_at(mmap(nullptr, kPage, kReadWrite, MAP_PRIVATE, file, 0), kPage);
    fill(copy, 3);
    ASSERT_HOLDS(copy, 3);
    unmap(copy);
  }
}

TEST_F(Nudged, AForbiddenAccessStillRaisesItsSignal) {
  const Bytes forbidden = map(kPage, PROT_NONE);
  for (int round = 0; round < 300; ++round) {
    miss(10);
    ASSERT_TRUE(write_faults(forbidden));
  }
}

TEST_F(Nudged, ThreadsLeaveNoStackBehind) {
  in_threads(1, [&](unsigned) { miss(); });
  const size_t before = mapping_count();
  for (int round = 0; round < 50; ++round) in_threads(1, [&](unsigned) { miss(100); });
  EXPECT_LE(mapping_count(), before + 4);
}

TEST_F(Nudged, ParentAndChildBothGoOn) {
  miss(kMisses);
  const pid_t child = start_child([&] { miss(kMisses); });
  miss(kMisses);
  EXPECT_TRUE(succeeds(child));
}

}  // namespace
}  // namespace behaviour
