// Linux discards an ignored signal, unless the thread that it is for blocks it. Then it interrupts another.
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <atomic>
#include <csignal>
#include <random>

#include "support/inline_call.h"
#include "support/paged.h"

namespace behaviour {
namespace {

constexpr int kRounds = 300;

void map_and_unmap() { must(munmap(map_filled(kPage, 1).data(), kPage)); }

void map_and_unmap_inline() { EXPECT_EQ(inline_call(SYS_munmap, map_filled(kPage, 1).data(), kPage), 0); }

std::function<void()> missing_pages() {
  constexpr int kUntilNudged = 10'000;
  auto miss = [block = map_filled(kBeyondQuota, 1), random = std::minstd_rand()]() mutable {
    ASSERT_HOLDS(pages(block, random() % page_count(block)), 1);
  };
  for (int misses = 0; misses < kUntilNudged; ++misses) miss();
  return miss;
}

// A signal to the process is for its first thread, which does the work.
void work_during_rounds(const std::function<void()>& work, const std::function<void()>& round) {
  std::atomic<int> rounds = 0;
  work();
  const std::jthread other([&] {
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, nullptr);
    for (; rounds < kRounds; ++rounds) round();
  });
  while (rounds < kRounds) work();
}

int interruptions_beside(const std::function<void()>& work, int ignored = SIGHUP) {
  signal(ignored, SIG_IGN);
  const int poller = epoll_create1(0);
  const int finished = eventfd(0, 0);
  epoll_event event{.events = EPOLLIN};
  must(epoll_ctl(poller, EPOLL_CTL_ADD, finished, &event));
  std::atomic<int> interruptions = 0;
  std::jthread waiter([&] {
    while (epoll_wait(poller, &event, 1, -1) < 0) ++interruptions;
  });
  std::atomic<bool> threads_started = false;  // pthread_create blocks every signal.
  int calls = 0;
  work_during_rounds(
      [&] {
        threads_started = ++calls > 1;
        work();
      },
      [&] {
        do usleep(200);
        while (!threads_started);
        for (const int number : {SIGCHLD, SIGURG, SIGWINCH, ignored}) kill(getpid(), number);
      });
  must(eventfd_write(finished, 1));
  waiter.join();
  return interruptions;
}

TEST(DiscardedSignal, InterruptsNobodyDuringAMemoryCall) {
  EXPECT_EQ(interruptions_beside(map_and_unmap), 0);
}

TEST(DiscardedSignal, InterruptsNobodyDuringAnInlineCall) {
  EXPECT_EQ(interruptions_beside(map_and_unmap_inline), 0);
}

TEST(DiscardedSignal, InterruptsNobodyDuringAPageFault) {
  EXPECT_EQ(interruptions_beside(missing_pages()), 0);
}

TEST(RealTimeSignal, InterruptsNobodyIfItIsIgnored) {
  EXPECT_EQ(interruptions_beside(map_and_unmap, SIGRTMIN), 0) << "an ignored signal interrupted a call";
}

TEST(OwnFilter, LeavesIgnoredSignalsHarmless) {
  sock_filter allow = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW);
  const sock_fprog filter{1, &allow};
  must(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0));
  must(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter));
  EXPECT_EQ(interruptions_beside(map_and_unmap), 0) << "an ignored signal interrupted a call";
}

// Code that chains handlers calls the old one if it has SA_SIGINFO.
TEST(OneShotHandler, LeavesTheFlagsThatItWasSetWith) {
  for (const int details : {0, SA_SIGINFO}) {
    struct sigaction action{};
    action.sa_handler = [](int /*number*/) {};
    action.sa_flags = static_cast<int>(SA_RESETHAND) | details;
    must(sigaction(SIGUSR1, &action, nullptr));
    must(raise(SIGUSR1));
    must(sigaction(SIGUSR1, nullptr, &action));
    EXPECT_EQ(action.sa_handler, SIG_DFL);
    EXPECT_EQ(action.sa_flags & SA_SIGINFO, details);
  }
}

std::atomic<int> handled;

void handle_with_a_memory_call(int /*number*/) {
  static const Bytes block = map_filled(kPage, 1);
  EXPECT_EQ(inline_call(SYS_mprotect, block.data(), kPage, PROT_READ), 0);
  ++handled;
}

void expect_new_handlers_to_wait_for(const std::function<void()>& work) {
  handle_with_a_memory_call(0);
  work_during_rounds(work, [] {
    handled = 0;
    usleep(200);
    struct sigaction once{};
    once.sa_handler = handle_with_a_memory_call;
    once.sa_flags = SA_RESETHAND;
    must(sigaction(SIGURG, &once, nullptr));
    kill(getpid(), SIGURG);
    while (handled == 0) usleep(50);
    EXPECT_EQ(handled, 1);
    EXPECT_EQ(signal(SIGURG, SIG_DFL), SIG_DFL);
  });
}

TEST(DiscardedSignal, ANewHandlerWaitsForAMemoryCall) { expect_new_handlers_to_wait_for(map_and_unmap); }

TEST(DiscardedSignal, ANewHandlerWaitsForAnInlineCall) {
  expect_new_handlers_to_wait_for(map_and_unmap_inline);
}

TEST(DiscardedSignal, ANewHandlerWaitsForAPageFault) { expect_new_handlers_to_wait_for(missing_pages()); }

void handle_by_inline_call(int number, void (*handler)(int)) {
  signal(SIGUSR1, handler);
  std::array<uintptr_t, 4> action{};  // The kernel's, which begins with the handler.
  ASSERT_EQ(inline_call(SYS_rt_sigaction, SIGUSR1, 0, &action, 8), 0);
  action[0] = reinterpret_cast<uintptr_t>(handler);
  ASSERT_EQ(inline_call(SYS_rt_sigaction, number, &action, 0, 8), 0);
}

TEST(DiscardedSignal, AHandlerThatWasSetInlineWaitsForAMemoryCall) {
  handle_with_a_memory_call(0);
  handle_by_inline_call(SIGURG, handle_with_a_memory_call);
  for (const auto work : {map_and_unmap, map_and_unmap_inline}) {
    work_during_rounds(work, [] {
      handled = 0;
      kill(getpid(), SIGURG);
      while (handled == 0) usleep(50);
    });
  }
}

TEST(DiscardedSignal, InterruptsNobodyBesideAnInlineHandler) {
  signal(SIGPIPE, SIG_IGN);
  handle_by_inline_call(SIGPIPE, [](int /*number*/) {});
  EXPECT_EQ(interruptions_beside(map_and_unmap), 0);
}

std::atomic<bool> ran_inside_a_call;

void note_mask(int /*number*/) {
  sigset_t mask;
  pthread_sigmask(SIG_BLOCK, nullptr, &mask);
  ran_inside_a_call = sigismember(&mask, SIGUSR2) == 1;
  ++handled;
}

// Each process has one chance to show it.
TEST(FirstInlineHandler, WaitsForACallThatIsUnderWay) {
  for (int child = 0; child < 20; ++child) {
    ASSERT_TRUE(succeeds(start_child([] {
      const std::jthread other([] {
        usleep(2000);
        handle_by_inline_call(SIGURG, note_mask);
        tgkill(getpid(), getpid(), SIGURG);
      });
      while (handled == 0) map_and_unmap();
      EXPECT_FALSE(ran_inside_a_call) << "the handler ran inside a call";
    })));
  }
}

}  // namespace
}  // namespace behaviour
