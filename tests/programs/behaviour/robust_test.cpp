// Robust mutexes are released however their owner dies, whatever far memory its list of them passes through.
#include <linux/futex.h>
#include <pthread.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <random>

#include "support/inline_call.h"
#include "support/paged.h"

namespace behaviour {
namespace {

using namespace std::chrono_literals;

// Not by mmap, which may stand for the library's allocator.
Bytes shared_page(void* address = nullptr) {
  const int flags = MAP_SHARED | MAP_ANONYMOUS | (address != nullptr ? MAP_FIXED : 0);
  return bytes_at(reinterpret_cast<void*>(must(syscall(SYS_mmap, address, kPage, kReadWrite, flags, -1, 0))),
                  kPage);
}

timespec in(std::chrono::nanoseconds delay, clockid_t clock = CLOCK_REALTIME) {
  timespec now{};
  clock_gettime(clock, &now);
  delay += std::chrono::nanoseconds(now.tv_nsec);
  return {now.tv_sec + (delay / 1s), (delay % 1s).count()};
}

// Waits for the owner to die, and leaves the mutex free again.
int recover(pthread_mutex_t* mutex, std::chrono::seconds patience = 5s) {
  const timespec deadline = in(patience);
  const int result = pthread_mutex_timedlock(mutex, &deadline);
  if (result == EOWNERDEAD) pthread_mutex_consistent(mutex);
  if (result == EOWNERDEAD || result == 0) pthread_mutex_unlock(mutex);
  return result;
}

// A child is seen to have come so far.
class Cue {
 public:
  void give() const { *given_ = true; }
  void await() const {
    while (!given_->exchange(false)) std::this_thread::sleep_for(100us);
  }

 private:
  std::atomic<bool>* given_ = new (shared_page().data()) std::atomic<bool>(false);
};

void end(pid_t child) {
  kill(child, SIGKILL);
  must(waitpid(child, nullptr, 0));
}

void on_stack(Bytes stack, std::function<void()> body) {
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstack(&attributes, stack.data(), stack.size());
  const auto run = [](void* function) -> void* {
    (*static_cast<decltype(body)*>(function))();
    return nullptr;
  };
  pthread_t thread{};
  ASSERT_EQ(pthread_create(&thread, &attributes, run, &body), 0);
  EXPECT_EQ(pthread_join(thread, nullptr), 0);
}

// One on each page.
std::vector<pthread_mutex_t*> mutexes_in(Bytes block) {
  std::vector<pthread_mutex_t*> mutexes(page_count(block));
  for (size_t page = 0; page < mutexes.size(); ++page) mutexes[page] = robust_mutex_at(pages(block, page));
  return mutexes;
}

void lock_all(std::span<pthread_mutex_t* const> mutexes) {
  for (pthread_mutex_t* mutex : mutexes) ASSERT_EQ(pthread_mutex_lock(mutex), 0);
}

void run_true() { execl("/bin/true", "true", nullptr); }

struct Death {
  const char* name;
  void (*bring_about)();
  bool by_another_thread = false;
};

constexpr std::array<Death, 8> kDeaths{{{"exit", [] { _exit(0); }},
                                        {"exec", run_true},
                                        {"abort", abort},
                                        {"the thread's exit", [] { syscall(SYS_exit, 0); }},
                                        {"the thread's inline exit", [] { inline_call(SYS_exit, 0); }},
                                        {"SIGKILL", [] { kill(getpid(), SIGKILL); }, true},
                                        {"another thread's exit", [] { _exit(0); }, true},
                                        {"another thread's exec", run_true, true}}};

PAGED_SUITE(Robust);

class OwnersDeath : public Paged {
 protected:
  // A child's first thread locks a shared mutex and does `then`. It sleeps while `block` is placed, and dies.
  void expect_release(Bytes block, const std::function<void()>& then) {
    const Cue dying;
    for (const Death& death : kDeaths) {
      pthread_mutex_t* shared = robust_mutex_at(shared_page());
      const pid_t child = start_child([&] {
        prctl(PR_SET_DUMPABLE, 0);
        pthread_mutex_lock(shared);
        then();
        std::array<int, 2> placed{};
        must(pipe(placed.data()));
        const std::jthread other([this, block, death, dying, placed] {
          place(block, 2);
          dying.give();
          if (death.by_another_thread) death.bring_about();
          close(placed[1]);
        });
        char nothing = 0;
        must(read(placed[0], &nothing, 1));
        death.bring_about();
      });
      dying.await();
      EXPECT_EQ(recover(shared), EOWNERDEAD) << death.name;
      end(child);
    }
  }
};
INSTANTIATE_TEST_SUITE_P(, OwnersDeath, kEveryState, state_name);

TEST_P(OwnersDeath, ReleasesASharedMutexBehindAFarOne) {
  const Bytes block = map_apart(kMiB);
  expect_release(block, [&] { pthread_mutex_lock(robust_mutex_at(pages(block, 200))); });
}

TEST_P(OwnersDeath, ReleasesASharedMutexBehindOneThatSpansTwoFarPages) {
  const Bytes block = map_apart(kMiB);
  expect_release(block, [&] { pthread_mutex_lock(robust_mutex_at(block.subspan((200 * kPage) - 16))); });
}

TEST_P(OwnersDeath, ReleasesASharedMutexOfAThreadWhoseStackIsFar) {
  const Bytes stack = map_apart(kMiB);
  on_stack(stack, [&] { expect_release(stack, [] {}); });
}

TEST_P(OwnersDeath, ReleasesASharedMutexOnTheProgramsOwnListWhoseHeadIsFar) {
  const Bytes block = map_apart(kMiB);
  expect_release(block, [&] {
    robust_list_head* libcs = nullptr;
    size_t bytes = 0;
    must(syscall(SYS_get_robust_list, 0, &libcs, &bytes));
    auto* head = new (pages(block, 200).data()) robust_list_head(*libcs);
    head->list.next->next = &head->list;
    EXPECT_EQ(inline_call(SYS_set_robust_list, head, bytes), 0);
  });
}

// Linux looks at the last 2,048 only.
TEST_P(OwnersDeath, ReleasesASharedMutexBehindVeryManyFarOnes) {
  const Bytes block = map_apart(2000 * kPage);
  expect_release(pages(block, 1700, 300), [&] { lock_all(mutexes_in(block)); });
}

TEST_P(Robust, MutexIsReleasedHoweverItWasLocked) {
  const auto wait = [](pthread_mutex_t* mutex) {
    pthread_cond_t never = PTHREAD_COND_INITIALIZER;
    const timespec deadline = in(1ms);
    pthread_mutex_lock(mutex);
    EXPECT_EQ(pthread_cond_timedwait(&never, mutex, &deadline), ETIMEDOUT);
    return 0;
  };
  const auto by_clock = [](pthread_mutex_t* mutex) {
    const timespec deadline = in(1s, CLOCK_MONOTONIC);
    return pthread_mutex_clocklock(mutex, CLOCK_MONOTONIC, &deadline);
  };
  const auto again = [](pthread_mutex_t* mutex) {
    return pthread_mutex_lock(mutex) | pthread_mutex_trylock(mutex) | pthread_mutex_unlock(mutex);
  };
  using Lock = int (*)(pthread_mutex_t*);
  const std::array<Lock, 5> locks{pthread_mutex_lock, pthread_mutex_trylock, wait, by_clock, again};
  const Bytes block = map_apart(kMiB);
  std::vector<pthread_mutex_t*> mutexes;
  in_threads(1, [&](unsigned) {
    for (const int protocol : {PTHREAD_PRIO_NONE, PTHREAD_PRIO_INHERIT}) {
      for (const Lock lock : locks) {
        mutexes.push_back(robust_mutex_at(pages(block, mutexes.size()), PTHREAD_MUTEX_RECURSIVE, protocol));
        EXPECT_EQ(lock(mutexes.back()), 0);
      }
    }
    place(block, mutexes.size());
    inline_call(SYS_exit, 0);
  });
  for (pthread_mutex_t* mutex : mutexes) EXPECT_EQ(pthread_mutex_trylock(mutex), EOWNERDEAD);
}

TEST_P(Robust, SharedMutexAtAFarAddressIsReleasedAfterVeryManyFarOnes) {
  const Bytes block = map_apart(2000 * kPage);
  pthread_mutex_t* shared = robust_mutex_at(shared_page(map_apart(kPage).data()));
  const Cue dying;
  const pid_t child = start_child([&] {
    lock_all(mutexes_in(block));
    pthread_mutex_lock(shared);
    place(pages(block, 1700, 300), 2);
    dying.give();
  });
  dying.await();
  EXPECT_EQ(recover(shared), EOWNERDEAD);
  end(child);
}

TEST_P(Robust, FailedExecChangesNothing) {
  const Bytes block = map_apart(kMiB);
  const Bytes stack = map_apart(kMiB);
  pthread_mutex_t* far = robust_mutex_at(pages(block, 200));
  pthread_mutex_t* shared = robust_mutex_at(shared_page());
  on_stack(stack, [&] {
    lock_all(std::array{shared, far});
    place(block, 1);
    EXPECT_FAILS(execl("/no/such/program", "program", nullptr), ENOENT);
    in_threads(1, [&](unsigned) { EXPECT_EQ(pthread_mutex_trylock(far), EBUSY); });
    in_threads(1, [&](unsigned) { EXPECT_EQ(pthread_mutex_trylock(shared), EBUSY); });
  });
  EXPECT_EQ(recover(far), EOWNERDEAD);
  EXPECT_EQ(recover(shared), EOWNERDEAD);
  evict(block);
  evict(stack);
}

TEST(RobustPages, LeaveOnceTheirMutexesAreUnlockedInAnyOrder) {
  const Bytes block = map_apart(kBeyondQuota);
  std::vector<pthread_mutex_t*> mutexes = mutexes_in(block);
  lock_all(mutexes);
  std::ranges::shuffle(mutexes, std::mt19937(1));
  for (pthread_mutex_t* mutex : mutexes) ASSERT_EQ(pthread_mutex_unlock(mutex), 0);
  evict(block);
}

TEST(RobustPages, LeaveOnceTheOwnerOfVeryManyHasEnded) {
  const Bytes block = map_apart(2000 * kPage);
  const std::vector<pthread_mutex_t*> mutexes = mutexes_in(block);
  for (int round = 0; round < 2; ++round) {
    in_threads(1, [&](unsigned) {
      lock_all(mutexes);
      press();
    });
    evict(block);
    for (pthread_mutex_t* mutex : mutexes) ASSERT_EQ(recover(mutex), EOWNERDEAD);
  }
}

TEST(RobustPages, LeaveAfterAttemptsThatFailed) {
  const Bytes block = map_apart(kMiB);
  pthread_mutex_t* mutex = robust_mutex_at(pages(block, 200), PTHREAD_MUTEX_ERRORCHECK);
  pthread_mutex_lock(mutex);
  EXPECT_EQ(pthread_mutex_lock(mutex), EDEADLK);
  in_threads(4, [&](unsigned) {
    EXPECT_EQ(pthread_mutex_trylock(mutex), EBUSY);
    EXPECT_EQ(pthread_mutex_unlock(mutex), EPERM);
    for (int attempt = 0; attempt < 2; ++attempt) EXPECT_EQ(recover(mutex, 0s), ETIMEDOUT);
  });
  pthread_mutex_unlock(mutex);
  evict(block);
}

TEST(RobustPages, LeaveOnceTheyHoldNoHeadOfTheProgramsOwnList) {
  const Bytes block = map_apart(kMiB);
  const auto set_list = [&](size_t page, size_t bytes) {
    auto* head = new (pages(block, page).data()) robust_list_head{};
    head->list.next = &head->list;
    return syscall(SYS_set_robust_list, head, bytes);
  };
  in_threads(1, [&](unsigned) {
    EXPECT_EQ(set_list(1, sizeof(robust_list_head)), 0);
    EXPECT_EQ(set_list(2, sizeof(robust_list_head)), 0);
    EXPECT_FAILS(set_list(3, 1), EINVAL);
  });
  evict(block);
}

TEST(RobustPages, LeaveAChildWhichOwnsNoneOfItsParentsMutexes) {
  const Bytes block = map_apart(1000 * kPage);
  lock_all(mutexes_in(block));
  pthread_mutex_t* shared = robust_mutex_at(shared_page());
  EXPECT_TRUE(succeeds(start_child([&] {
    evict(block);
    pthread_mutex_lock(shared);
    lock_all(mutexes_in(block));
    press();
  })));
  EXPECT_EQ(recover(shared), EOWNERDEAD);
}

TEST(RobustRace, ContendedMutexesLoseNoIncrement) {
  constexpr size_t kThreads = 4;
  constexpr size_t kIncrements = 20'000;
  const Bytes block = map_apart(64 * kPage);
  const std::vector<pthread_mutex_t*> mutexes = mutexes_in(block);
  const auto count_of = [](pthread_mutex_t* mutex) { return reinterpret_cast<size_t*>(mutex + 1); };
  const Pressure pressure;
  in_threads(kThreads, [&](unsigned) {
    for (size_t i = 0; i < kIncrements * mutexes.size(); ++i) {
      pthread_mutex_t* mutex = mutexes[i % mutexes.size()];
      pthread_mutex_lock(mutex);
      ++*count_of(mutex);
      pthread_mutex_unlock(mutex);
    }
  });
  for (pthread_mutex_t* mutex : mutexes) EXPECT_EQ(*count_of(mutex), kThreads * kIncrements);
  evict(block);
}

// The kernel's last step, for a mutex that is being locked or unlocked, comes after the whole list.
TEST(RobustRace, OwnerIsKilledInTheMiddleOfLocking) {
  const Bytes block = map_apart(1000 * kPage);
  const Cue looping;
  for (int round = 0; round < 8; ++round) {
    pthread_mutex_t* shared = robust_mutex_at(shared_page());
    const pid_t child = start_child([&] {
      lock_all(mutexes_in(block));
      evict(pages(block, 900, 100));
      press();
      for (looping.give(); pthread_mutex_lock(shared) == 0;) pthread_mutex_unlock(shared);
    });
    looping.await();
    end(child);
    ASSERT_NE(recover(shared, 0s), ETIMEDOUT);
  }
}

}  // namespace
}  // namespace behaviour
