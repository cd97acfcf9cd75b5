// Threads that meet in far memory: locks, stacks, and faults that race with each other and with discards.
#include <linux/futex.h>
#include <pthread.h>
#include <sys/syscall.h>

#include <atomic>
#include <barrier>
#include <mutex>
#include <random>

#include "support/paged.h"

namespace behaviour {
namespace {

PAGED_SUITE(Threads);

TEST_P(Threads, FutexWaitComparesTheRealValue) {
  const auto* word = reinterpret_cast<uint32_t*>(pages(placed_block(1), 200).data());
  const auto value = static_cast<uint32_t>(reinterpret_cast<uintptr_t>(word));
  const timespec instant{0, 1000};
  EXPECT_FAILS(syscall(SYS_futex, word, FUTEX_WAIT_PRIVATE, 0, &instant), EAGAIN);
  EXPECT_FAILS(syscall(SYS_futex, word, FUTEX_WAIT, value, &instant), ETIMEDOUT);
}

TEST_P(Threads, FutexWaiterIsWokenAfterItsPageHasMoved) {
  for (const int scope : {0, FUTEX_PRIVATE_FLAG}) {
    const Bytes block = map_filled(kMiB, kZeros);
    const std::jthread waiter(
        [&] { EXPECT_EQ(syscall(SYS_futex, block.data(), FUTEX_WAIT | scope, 0, 0), 0); });
    place(block);
    while (must(syscall(SYS_futex, block.data(), FUTEX_WAKE | scope, 1)) == 0) std::this_thread::yield();
  }
}

TEST_P(Threads, RobustMutexReportsItsOwnersDeath) {
  const Bytes block = map_filled(kMiB, kZeros);
  pthread_mutex_t* mutex = robust_mutex_at(pages(block, 200));
  in_threads(1, [&](unsigned) {
    pthread_mutex_lock(mutex);
    place(block, 1);
  });
  EXPECT_EQ(pthread_mutex_trylock(mutex), EOWNERDEAD);
}

TEST(Race, MutexesAndAtomicsLoseNoIncrement) {
  struct alignas(kPage) Counter {
    std::mutex mutex;
    size_t locked = 0;
    std::atomic<size_t> atomic;
  };
  constexpr size_t kThreads = 4;
  constexpr size_t kIncrements = 500'000;
  std::vector<Counter> counters(64);
  const Pressure pressure;
  in_threads(kThreads, [&](unsigned) {
    for (size_t i = 0; i < kIncrements; ++i) {
      Counter& counter = counters[i % counters.size()];
      ++counter.atomic;
      const std::scoped_lock lock(counter.mutex);
      ++counter.locked;
    }
  });
  size_t total = 0;
  for (const Counter& counter : counters) {
    EXPECT_EQ(counter.locked, counter.atomic);
    total += counter.locked;
  }
  EXPECT_EQ(total, kThreads * kIncrements);
}

void* work_on_far_stack(void*) {
  alignas(8) std::array<std::byte, 64 * kPage> local{};
  fill(local, 1);
  const Bytes block = map_filled(kMiB, 2);
  press();
  EXPECT_TRUE(succeeds(start_child([&] { EXPECT_HOLDS(local, 1); })));
  unmap(block);
  EXPECT_HOLDS(local, 1);
  return nullptr;
}

TEST_P(Threads, StackMayBeFar) {
  const Bytes stack = placed_block(1);
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstack(&attributes, stack.data(), stack.size());
  pthread_t thread{};
  ASSERT_EQ(pthread_create(&thread, &attributes, work_on_far_stack, nullptr), 0);
  EXPECT_EQ(pthread_join(thread, nullptr), 0);
}

TEST_P(Threads, ManyFaultOnTheSamePages) {
  constexpr unsigned kThreads = 64;
  const Bytes block = placed_block(1);
  for (size_t page = 0; page < kBlockPages; page += 7) touch(pages(block, page));
  std::barrier start(kThreads);
  in_threads(kThreads, [&](unsigned thread) {
    start.arrive_and_wait();
    for (size_t page = 0; page < kBlockPages; ++page) {
      const Bytes own = pages(block, page).subspan(thread * kPage / kThreads, kPage / kThreads);
      ASSERT_HOLDS(own, 1);
      fill(own, 2);
    }
  });
  evict(block);
  EXPECT_HOLDS(block, 2);
}

TEST(Race, DiscardOvertakesAFetch) {
  const Bytes block = map_filled(kBlockPages * kPage, 1);
  evict(block);
  std::barrier step(2);
  in_threads(2, [&](unsigned thread) {
    for (size_t i = 0; i < kBlockPages; ++i) {
      const Bytes page = pages(block, i * 37 % kBlockPages);
      step.arrive_and_wait();
      thread == 0 ? touch(page) : advise(page, MADV_DONTNEED);
    }
  });
  expect_paged(block, kZeros);
}

TEST(Race, FaultsFinishWhileAnotherThreadDiscards) {
  const Bytes block = map_filled(kBeyondQuota, 1);
  const Bytes scratch = map(8 * kPage);
  const std::jthread discarder([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      fill(scratch, 2);
      advise(scratch, MADV_DONTNEED);
      ASSERT_HOLDS(scratch, kZeros);
    }
  });
  in_threads(4, [&](unsigned thread) {
    std::mt19937 random(thread);
    for (int i = 0; i < 1000; ++i) ASSERT_HOLDS(pages(block, random() % page_count(block)), 1);
  });
}

// Covers zero, fetched and read-ahead pages, each first read and only then written.
TEST(Race, WritesAfterReadsAreSeen) {
  const Bytes block = map(kBeyondQuota);
  for (Version version = 0; version < 3; ++version) {
    const size_t stride = version == 1 ? 1237 : 1;
    for (size_t i = 0; i < page_count(block); ++i) {
      const Bytes page = pages(block, i * stride % page_count(block));
      ASSERT_HOLDS(page, version);
      fill(page, version + 1);
    }
  }
  EXPECT_HOLDS(block, 3);
}

}  // namespace
}  // namespace behaviour
