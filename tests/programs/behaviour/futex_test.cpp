// The futex operations that write to their word, and the mutexes that are made of them.
#include <linux/futex.h>
#include <pthread.h>
#include <sys/syscall.h>

#include <atomic>
#include <csignal>
#include <fstream>

#include "support/inline_call.h"
#include "support/paged.h"

namespace behaviour {
namespace {

PAGED_SUITE(WritingFutex);

using Word = std::atomic<uint32_t>;

Word& word_in(Bytes block, size_t page) { return *reinterpret_cast<Word*>(pages(block, page).data()); }

long futex(Word& word, int operation, uint32_t value = 0, Word* other = nullptr, uint32_t last = 0) {
  return syscall(SYS_futex, &word, operation | FUTEX_PRIVATE_FLAG, value, nullptr, other, last);
}

pthread_mutex_t* inheriting_mutex_at(Bytes place) {
  auto* mutex = reinterpret_cast<pthread_mutex_t*>(place.data());
  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_setprotocol(&attributes, PTHREAD_PRIO_INHERIT);
  pthread_mutex_init(mutex, &attributes);
  return mutex;
}

void await_sleep_in_futex(const std::atomic<pid_t>& thread) {
  for (long number = 0; number != SYS_futex; std::this_thread::yield())
    std::ifstream("/proc/self/task/" + std::to_string(thread) + "/syscall") >> number;
}

TEST_P(WritingFutex, WakeOpChangesItsSecondWord) {
  const Bytes block = map_filled(kMiB, kZeros);
  word_in(block, 200) = 5;
  place(block);
  Word first = 0;
  EXPECT_EQ(
      futex(first, FUTEX_WAKE_OP, 1, &word_in(block, 200), FUTEX_OP(FUTEX_OP_ADD, 2, FUTEX_OP_CMP_EQ, 0)), 0);
  evict(block);
  EXPECT_EQ(word_in(block, 200), 7);
}

TEST_P(WritingFutex, EachWayToLockNamesTheOwner) {
  for (const int operation : {FUTEX_LOCK_PI, FUTEX_LOCK_PI2, FUTEX_TRYLOCK_PI}) {
    const Bytes block = map_filled(kMiB, kZeros);
    Word& word = word_in(block, 200);
    place(block);
    EXPECT_EQ(futex(word, operation), 0);
    place(block);
    EXPECT_EQ(word, gettid());
    EXPECT_EQ(futex(word, FUTEX_UNLOCK_PI), 0);
    EXPECT_EQ(word, 0);
  }
}

TEST_P(WritingFutex, RequeueHandsOverTheLock) {
  const Bytes block = map_filled(kMiB, kZeros);
  Word& lock = word_in(block, 200);
  Word condition = 0;
  std::atomic<pid_t> waiter = 0;
  std::jthread thread([&] {
    waiter = gettid();
    EXPECT_EQ(futex(condition, FUTEX_WAIT_REQUEUE_PI, 0, &lock), 0);
    EXPECT_EQ(lock & FUTEX_TID_MASK, waiter);
  });
  await_sleep_in_futex(waiter);
  place(block, 1);
  while (must(futex(condition, FUTEX_CMP_REQUEUE_PI, 1, &lock)) == 0) std::this_thread::yield();
}

TEST_P(WritingFutex, AMutexsWaiterOutlastsASignal) {
  const Bytes block = map_filled(kMiB, kZeros);
  pthread_mutex_t* mutex = inheriting_mutex_at(pages(block, 200));
  static std::atomic<bool> handled = false;
  signal(SIGUSR1, [](int) { handled = true; });
  pthread_mutex_lock(mutex);
  std::atomic<pid_t> waiter = 0;
  std::jthread thread([&] {
    waiter = gettid();
    EXPECT_EQ(pthread_mutex_lock(mutex), 0);
    EXPECT_EQ(pthread_mutex_unlock(mutex), 0);
  });
  await_sleep_in_futex(waiter);
  place(block, 1);
  pthread_kill(thread.native_handle(), SIGUSR1);
  while (!handled) std::this_thread::yield();
  await_sleep_in_futex(waiter);
  EXPECT_EQ(pthread_mutex_unlock(mutex), 0);
  thread.join();
  evict(block);  // Nothing is kept afterwards.
}

TEST(WritingFutexes, OfLibcNeedNoSignal) {
  pthread_mutex_t* mutex = inheriting_mutex_at(map(kPage));
  const uint64_t all = ~uint64_t{0};
  pthread_mutex_lock(mutex);
  std::atomic<pid_t> waiter = 0;
  std::jthread thread([&] {
    inline_call(SYS_rt_sigprocmask, SIG_BLOCK, &all, nullptr, sizeof all);
    waiter = gettid();
    EXPECT_EQ(pthread_mutex_lock(mutex), 0);
    EXPECT_EQ(pthread_mutex_unlock(mutex), 0);
  });
  await_sleep_in_futex(waiter);
  inline_call(SYS_rt_sigprocmask, SIG_BLOCK, &all, nullptr, sizeof all);
  EXPECT_EQ(pthread_mutex_unlock(mutex), 0);
}

TEST(WritingFutexes, FailOnAPageThatMayNotBeWritten) {
  const Bytes page = map(kPage);
  protect(page, PROT_READ);
  EXPECT_FAILS(futex(word_in(page, 0), FUTEX_LOCK_PI), EFAULT);
}

TEST(WritingFutexes, LoseNoIncrementUnderPressure) {
  constexpr size_t kThreads = 4;
  constexpr size_t kIncrements = 20'000;
  const Bytes block = map(2 * kPage);
  pthread_mutex_t* mutex = inheriting_mutex_at(block);
  auto& count = *reinterpret_cast<size_t*>(pages(block, 1).data());
  const Pressure pressure;
  in_threads(kThreads, [&](unsigned) {
    for (size_t i = 0; i < kIncrements; ++i) {
      ASSERT_EQ(pthread_mutex_lock(mutex), 0);
      ++count;
      ASSERT_EQ(pthread_mutex_unlock(mutex), 0);
    }
  });
  EXPECT_EQ(count, kThreads * kIncrements);
}

}  // namespace
}  // namespace behaviour
