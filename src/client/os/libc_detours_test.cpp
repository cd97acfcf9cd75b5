#include "client/os/libc_detours.h"

#include <gtest/gtest.h>
#include <pthread.h>
#include <unistd.h>

namespace farfence::client {
namespace {

constexpr int kServedPriority = 12345;

// Serves one argument of sched_get_priority_max, and lets the kernel answer the others.
std::optional<long> handler(SystemCall& call) {
  if (__builtin_cpu_supports("avx")) asm volatile("vzeroupper");  // As libc's string functions do.
  if (is_from_loader(call)) return std::nullopt;
  if (call.number != SYS_sched_get_priority_max) return -EPROTO;
  if (static_cast<int>(call.arguments[0]) != -7) return std::nullopt;
  return kServedPriority;
}

thread_local std::string pending_history;  // '+' for a mutex, '-' for none.

void note_pending() {
  const auto* thread = static_cast<const std::byte*>(__builtin_thread_pointer());
  pending_history += *reinterpret_cast<void* const*>(thread + kPendingMutexOffset) != nullptr ? '+' : '-';
}

std::string history_of_locking(int robustness) {
  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_setrobust(&attributes, robustness);
  pthread_mutex_t mutex;
  pthread_mutex_init(&mutex, &attributes);
  EXPECT_EQ(pthread_mutex_lock(&mutex), 0);
  EXPECT_EQ(pthread_mutex_trylock(&mutex), EBUSY);
  EXPECT_EQ(pthread_mutex_unlock(&mutex), 0);
  return std::exchange(pending_history, "");
}

// That function of libc's is a bare system call.
bool served_call_keeps_upper_halves() {
  int signs = 0;
  asm volatile(
      "vcmptrueps %%ymm7, %%ymm7, %%ymm7; mov $-7, %%edi;"
      "sub $128, %%rsp; call sched_get_priority_max@plt; add $128, %%rsp; vmovmskps %%ymm7, %%eax"
      : "=a"(signs)
      :
      : "rcx", "rdi", "r11", "xmm7", "memory");
  return signs == 0xff;
}

TEST(LibcDetours, ServeOrDeclineAndChangeNothingUnlessAllAreFound) {
  constexpr int kNoSuchCall = 9999;
  ASSERT_TRUE(detour_libc(std::array{SYS_sched_get_priority_max, kNoSuchCall}, handler, note_pending));
  EXPECT_EQ(sched_get_priority_max(-7), -1);

  ASSERT_FALSE(
      detour_libc(std::array{SYS_sched_get_priority_max, SYS_sched_get_priority_min}, handler, note_pending));
  EXPECT_EQ(sched_get_priority_max(-7), kServedPriority);
  EXPECT_TRUE(!__builtin_cpu_supports("avx") || served_call_keeps_upper_halves());
  EXPECT_EQ(sched_get_priority_max(SCHED_FIFO), 99);
  EXPECT_EQ(sched_get_priority_min(SCHED_FIFO), -1);
  EXPECT_EQ(errno, EPROTO);
  EXPECT_EQ(history_of_locking(PTHREAD_MUTEX_STALLED), "");
  EXPECT_EQ(history_of_locking(PTHREAD_MUTEX_ROBUST), "+-+-+-");
}

}  // namespace
}  // namespace farfence::client
