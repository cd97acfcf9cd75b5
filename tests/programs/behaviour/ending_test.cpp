// The ways in which threads and processes end, other than exit_group.
#include <linux/filter.h>
#include <linux/futex.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <atomic>

#include "support/inline_call.h"
#include "support/paged.h"

namespace behaviour {
namespace {

PAGED_SUITE(Ending);

// As a shell reports it.
int status_of(long child) {
  int status = 0;
  must(waitpid(static_cast<pid_t>(must(child)), &status, 0));
  return WIFSIGNALED(status) ? 128 + WTERMSIG(status) : WEXITSTATUS(status);
}

TEST(LastThread, EndsAChildOfCloneByReturning) {
  const auto body = [](void*) {
    press();
    return 7;
  };
  const Bytes stack = map(kMiB);
  EXPECT_EQ(status_of(clone(body, stack.data() + stack.size(), SIGCHLD, nullptr)), 7);
}

TEST(LastThread, EndsTheProcessByAnyCall) {
  EXPECT_EQ(status_of(start_child([] { syscall(SYS_exit, 7); })), 7);
  EXPECT_EQ(status_of(start_child([] { inline_call(SYS_exit, 8); })), 8);
}

TEST(LastThread, EndsAProcessThatMayHaveFewDescriptors) {
  for (rlim_t most = 12; most >= 6; --most) {
    const rlimit limit{most, most};
    must(setrlimit(RLIMIT_NOFILE, &limit));
    EXPECT_EQ(status_of(start_child([] { syscall(SYS_exit, 7); })), 7) << most;
  }
}

TEST(LastThread, MayOutliveTheFirst) {
  const auto body = [] {
    std::thread([] {
      std::this_thread::sleep_for(std::chrono::milliseconds(300));
      press();
      syscall(SYS_exit, 5);
    }).detach();
    syscall(SYS_exit, 7);
  };
  EXPECT_EQ(status_of(start_child(body)), 5);
}

TEST(LastThread, EndsTheProcessWhenItsFilterKillsIt) {
  const auto body = [] {
    sock_filter kill = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_THREAD);
    const sock_fprog program{1, &kill};
    prctl(PR_SET_DUMPABLE, 0);
    must(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0));
    must(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program));
  };
  EXPECT_EQ(status_of(start_child(body)), 128 + SIGSYS);
}

TEST_P(Ending, OfAChildThatSharesMemoryClearsItsWordAndKeepsItsStatus) {
  auto* word = reinterpret_cast<pid_t*>(pages(placed_block(1), 200).data());
  const Bytes stack = map(kMiB);
  constexpr int kFlags = CLONE_VM | CLONE_CHILD_CLEARTID | SIGCHLD;
  const auto body = [](void*) { return 7; };
  EXPECT_EQ(status_of(clone(body, stack.data() + stack.size(), kFlags, nullptr, nullptr, nullptr, word)), 7);
  EXPECT_EQ(*word, 0);
}

TEST_P(Ending, UnseenClearsItsWord) {
  static std::atomic<int> stage = 0;
  const auto body = [](void* own_word) {
    if (own_word != nullptr) inline_call(SYS_set_tid_address, own_word);
    for (stage = 1; stage == 1;) inline_call(SYS_sched_yield);
    return static_cast<int>(inline_call(SYS_exit, 7));
  };
  for (const bool sets_it_later : {false, true}) {
    const Bytes block = map_filled(kMiB, 1);
    auto* word = reinterpret_cast<pid_t*>(pages(block, 200).data());
    const Bytes stack = map(kMiB, kReadWrite, MAP_STACK);
    const int flags = CLONE_VM | SIGCHLD | (sets_it_later ? 0 : CLONE_CHILD_CLEARTID);
    const pid_t child = clone(body, stack.data() + stack.size(), flags, sets_it_later ? word : nullptr,
                              nullptr, nullptr, word);
    while (child > 0 && stage != 1) std::this_thread::yield();
    place(block, 1);
    stage = 2;
    EXPECT_EQ(status_of(child), 7);
    EXPECT_EQ(*word, 0);
  }
}

TEST(InlineThread, WithAFarWordIsRefused) {
  if (!runs_far()) return;
  constexpr int kFlags = CLONE_VM | CLONE_SIGHAND | CLONE_THREAD | CLONE_CHILD_CLEARTID;
  EXPECT_EQ(inline_call(SYS_clone, kFlags, 0, 0, map(kPage).data()), -EINVAL);
}

TEST_P(Ending, UnseenOnAFarStackWakesTheJoiner) {
  static std::atomic<bool> may_end = false;
  const auto body = [](void*) {
    while (!may_end) inline_call(SYS_sched_yield);
    return reinterpret_cast<void*>(inline_call(SYS_exit, 0));
  };
  const Bytes stack = map_filled(kMiB, kZeros);
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstack(&attributes, stack.data(), stack.size());
  pthread_t thread{};
  ASSERT_EQ(pthread_create(&thread, &attributes, body, nullptr), 0);
  place(stack, 3);
  may_end = true;
  std::this_thread::sleep_for(std::chrono::milliseconds(50));  // Joining would bring the word back.
  EXPECT_EQ(pthread_join(thread, nullptr), 0);
}

TEST(DamagedRobustList, EndsOnlyItsThread) {
  auto* nowhere = reinterpret_cast<robust_list*>(map(kPage, PROT_NONE).data());
  robust_list entry{nowhere};
  std::array<robust_list_head, 3> heads{
      {{.list = {nullptr}}, {.list = {nowhere}}, {.list = {&entry}, .futex_offset = 1L << 50}}};
  for (void* head : std::array<void*, 4>{nowhere, heads.data(), &heads[1], &heads[2]}) {
    in_threads(1, [&](unsigned) { EXPECT_EQ(syscall(SYS_set_robust_list, head, sizeof heads[0]), 0); });
  }
}

TEST_P(Ending, ByExecWithARobustMutexHeld) {
  EXPECT_TRUE(succeeds(start_child([&] {
    const Bytes block = map_filled(kMiB, kZeros);
    pthread_mutex_t* mutex = robust_mutex_at(pages(block, 200));
    pthread_mutex_lock(mutex);
    place(block, 1);
    must(execl("/bin/true", "true", nullptr));
  })));
}

}  // namespace
}  // namespace behaviour
