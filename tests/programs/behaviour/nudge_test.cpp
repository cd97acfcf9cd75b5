// Under `run --wait spin` a signal may interrupt any page fault of a thread that misses often.
#include <poll.h>
#include <semaphore.h>
#include <sys/resource.h>
#include <sys/time.h>
#include <ucontext.h>

#include <algorithm>
#include <csignal>
#include <latch>
#include <random>
#include <thread>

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

// It handles no signal, so Linux never touches that memory. Nor would it if threads shared the stack.
TEST_F(Nudged, NothingIsWrittenToTheProgramsOwnSignalStack) {
  const Bytes reused = map_filled(64 * kPage, 2);
  const stack_t stack{.ss_sp = reused.data(), .ss_size = reused.size()};
  miss(kMisses);
  ASSERT_EQ(sigaltstack(&stack, nullptr), 0);
  miss(kMisses);
  EXPECT_HOLDS(reused, 2);
}

TEST_F(Nudged, ThreadsMayShareASignalStack) {
  const Bytes shared = map_filled(64 * kPage, 2);
  const Bytes table = map_filled(kBeyondQuota, 1);
  in_threads(2, [&](unsigned index) {
    const stack_t stack{.ss_sp = shared.data(), .ss_size = shared.size()};
    ASSERT_EQ(sigaltstack(&stack, nullptr), 0);
    std::minstd_rand random(index + 1);
    for (int time = 0; time < kMisses; ++time) ASSERT_HOLDS(pages(table, random() % page_count(table)), 1);
  });
  EXPECT_HOLDS(shared, 2);
}

// As the address sanitizer does. Another thread may be given those addresses before this one has ended.
TEST_F(Nudged, AThreadMayFreeTheSignalStackThatItFinds) {
  Bytes successor;
  in_threads(1, [&](unsigned) {
    constexpr stack_t kNone{.ss_flags = SS_DISABLE};
    stack_t found{};
    ASSERT_EQ(sigaltstack(&kNone, &found), 0);
    if (found.ss_sp != nullptr) must(munmap(found.ss_sp, found.ss_size));
    successor = bytes_at(mmap(found.ss_sp, kPage, kReadWrite, kAnonymous | MAP_STACK, -1, 0), kPage);
  });
  EXPECT_FALSE(read_faults(successor));
}

TEST_F(Nudged, AHandlerThatBlocksEverySignalFindsNoneWaiting) {
  static Bytes target;
  static int found;
  struct sigaction action{};
  sigfillset(&action.sa_mask);
  action.sa_handler = [](int) {
    touch(target);
    sigset_t waiting;
    sigpending(&waiting);
    found += sigismember(&waiting, SIGSYS);
  };
  must(sigaction(SIGUSR1, &action, nullptr));
  for (int round = 0; round < kMisses; ++round) {
    miss();
    target = any_page();
    raise(SIGUSR1);
  }
  EXPECT_EQ(found, 0);
}

TEST_F(Nudged, TheQueueOfSignalsMayBeFull) {
  constexpr rlimit kNoRoom{};
  must(setrlimit(RLIMIT_SIGPENDING, &kNoRoom));
  miss(2 * kMisses);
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
  for (int round = 0; round < 50; ++round) {
    in_threads(1, [&](unsigned) {
      static std::array<std::byte, 16 * kPage> programs_own;
      const stack_t stack{.ss_sp = programs_own.data(), .ss_size = programs_own.size()};
      miss(100);
      if (round % 2 == 0) must(sigaltstack(&stack, nullptr));
    });
  }
  EXPECT_LE(mapping_count(), before + 4);
}

// As in a server with a thread for each connection. More are idle than one table has slots for, and more miss
// than the daemon polls.
TEST_F(Nudged, ManyThreadsTakeTurns) {
  constexpr int kIdle = 1100;
  constexpr unsigned kBusy = 48;
  std::latch started(kIdle);
  std::latch finished(1);
  std::vector<std::jthread> idle;
  for (int count = 0; count < kIdle; ++count) {
    idle.emplace_back([&] {
      started.count_down();
      finished.wait();
    });
  }
  started.wait();
  std::vector<Bytes> targets(kBusy * 200);
  std::ranges::generate(targets, [&] { return any_page(); });
  // An atomic's wait would yield first, which on a loaded machine costs each turn milliseconds.
  std::array<sem_t, kBusy> turns{};
  for (sem_t& turn : turns) must(sem_init(&turn, 0, &turn == turns.data() ? 1 : 0));
  in_threads(kBusy, [&](unsigned index) {
    for (size_t next = index; next < targets.size(); next += kBusy) {
      must(sem_wait(&turns[index]));
      EXPECT_HOLDS(targets[next], 1);
      must(sem_post(&turns[(index + 1) % kBusy]));
    }
  });
  finished.count_down();
}

// The other thread keeps taking this one's core. Under `--wait move` the daemon moves it, if a core is idle.
TEST_F(Nudged, TheAffinityNeverSeemsToChange) {
  cpu_set_t allowed{};
  must(sched_getaffinity(0, sizeof allowed, &allowed));
  std::atomic<int> core = sched_getcpu();
  const std::jthread rival([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      cpu_set_t same{};
      CPU_SET(core, &same);
      sched_setaffinity(0, sizeof same, &same);
      std::this_thread::sleep_for(std::chrono::microseconds(100));
      const auto end = std::chrono::steady_clock::now() + std::chrono::microseconds(300);
      while (std::chrono::steady_clock::now() < end) {
      }
    }
  });
  for (int round = 0; round < kMisses; ++round) {
    touch(any_page());
    cpu_set_t present{};
    must(sched_getaffinity(0, sizeof present, &present));
    ASSERT_TRUE(CPU_EQUAL(&present, &allowed));
    core = sched_getcpu();
  }
}

TEST_F(Nudged, ParentAndChildBothGoOn) {
  miss(kMisses);
  const pid_t child = start_child([&] { miss(kMisses); });
  miss(kMisses);
  EXPECT_TRUE(succeeds(child));
}

}  // namespace
}  // namespace behaviour
