// System calls without libc. This code runs inside malloc, before libc has started, in a half-made child of
// fork and on a thread that libc does not know of, so it may not allocate, or touch errno or any other
// thread-local. Every call returns what the kernel does: a negative errno on failure.
#pragma once

#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <x86intrin.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <climits>
#include <cstdint>
#include <ctime>

namespace farfence::client {

// The filter in traps/ lets a call on far memory through only if it bears this mark in bits that the kernel
// ignores: the upper half of mmap's descriptor, and of every other call's sixth argument.
inline constexpr uint32_t kOwnCallMark = 0x66617266;

using Arguments = std::array<uint64_t, 6>;

// The mark exists only within these instructions. Left in a register, it would pass to the program's next
// call.
template <uint32_t kFifthMark = 0, uint32_t kSixthMark = 0>
long raw_system_call(long number, const Arguments& arguments) {
  register uint64_t r10 asm("r10") = 0;
  register uint64_t r8 asm("r8") = 0;
  register uint64_t r9 asm("r9") = 0;
  const auto [first, second, third, fourth, fifth, sixth] = arguments;
  r10 = fourth;
  r8 = fifth;
  r9 = sixth;
  asm volatile(
      "mov %[fifth_mark], %%ecx; shl $32, %%rcx; or %%rcx, %%r8;"
      "mov %[sixth_mark], %%ecx; shl $32, %%rcx; or %%rcx, %%r9;"
      "syscall; xor %%r8d, %%r8d; xor %%r9d, %%r9d"
      : "+a"(number), "+r"(r8), "+r"(r9)
      : "D"(first), "S"(second), "d"(third),
        "r"(r10), [fifth_mark] "i"(kFifthMark), [sixth_mark] "i"(kSixthMark)
      : "rcx", "r11", "memory");
  return number;
}

// For an argument of which the kernel reads only the lower half.
constexpr uint64_t with_mark(uint64_t argument) {
  return static_cast<uint32_t>(argument) | (uint64_t{kOwnCallMark} << 32);
}

// For mmap, or any call whose sixth argument, if it has one, fits the lower half.
inline long own_system_call(long number, Arguments arguments) {
  if (number != SYS_mmap) {
    arguments[5] &= UINT32_MAX;
    return raw_system_call<0, kOwnCallMark>(number, arguments);
  }
  arguments[4] &= UINT32_MAX;
  return raw_system_call<kOwnCallMark, 0>(number, arguments);
}

template <typename... Args>
  requires(sizeof...(Args) <= 5)
long sys(long number, Args... args) {
  return own_system_call(number, {(uint64_t)args...});
}

inline long sys_mmap(uintptr_t address, size_t bytes, int protection, int flags, int fd = -1,
                     uint64_t offset = 0) {
  return own_system_call(SYS_mmap, {address, bytes, static_cast<uint32_t>(protection),
                                    static_cast<uint32_t>(flags), static_cast<uint32_t>(fd), offset});
}

constexpr uint64_t signal_bit(int signal) { return uint64_t{1} << (signal - 1); }

// Returns the mask as it was.
inline uint64_t change_signal_mask(int how, uint64_t signals) {
  uint64_t before = 0;
  sys(SYS_rt_sigprocmask, how, &signals, &before, sizeof signals);
  return before;
}

// Whether the kernel can read 8 bytes there. It copies a signal mask before it checks what to do with it.
inline bool is_readable(const void* address) {
  return address != nullptr && sys(SYS_rt_sigprocmask, -1, address, nullptr, sizeof(uint64_t)) != -EFAULT;
}

// For a struct of less than a page.
template <typename Struct>
bool is_readable_whole(const Struct* address) {
  return is_readable(address) && is_readable(reinterpret_cast<const uint64_t*>(address + 1) - 1);
}

inline constexpr int kReadWrite = PROT_READ | PROT_WRITE;
inline constexpr int kAnonymous = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;

// The kernel's struct sigaction, which differs from libc's.
struct SignalAction {
  static constexpr uintptr_t kDefault = 0;
  static constexpr uintptr_t kIgnore = 1;

  uintptr_t handler = kDefault;
  uint64_t flags = 0;
  uintptr_t restorer = 0;
  uint64_t mask = 0;
};

// ---- Waiting. The futexes are shared ones, since the daemon and a child of fork are among the wakers.

using Word = std::atomic<uint32_t>;

inline constexpr timespec kPatience{.tv_sec = 0, .tv_nsec = 100'000'000};

// Returns false if the timeout passed.
inline bool sleep_while(const Word& word, uint32_t value, const timespec* timeout = nullptr) {
  return sys(SYS_futex, &word, FUTEX_WAIT, value, timeout) != -ETIMEDOUT;
}

inline void wake(Word& word, int sleepers = INT_MAX) { sys(SYS_futex, &word, FUTEX_WAKE, sleepers); }

inline void publish(Word& word, uint32_t value) {
  word.store(value, std::memory_order_release);
  wake(word);
}

// The time-stamp counter's rate differs between machines, but this is near enough to bound a spin.
inline constexpr uint64_t kTicksPerMicrosecond = 3000;

class SpinBudget {
 public:
  explicit SpinBudget(uint64_t microseconds) : end_(__rdtsc() + (microseconds * kTicksPerMicrosecond)) {}

  // Returns whether any of the budget is left.
  [[nodiscard]] bool pause() const {
    _mm_pause();
    return __rdtsc() < end_;
  }

 private:
  uint64_t end_;
};

// Spins ahead of a sleep, but only while the CPU is idle. On a busy one a sleeper runs as soon as it is
// woken, whereas a spinner waits for its turn.
class IdleSpinner {
 public:
  void spin_while(const Word& word, uint32_t value, uint64_t microseconds) {
    for (const SpinBudget spin(microseconds); word == value && spin.pause();) {
      const uint64_t before = __rdtsc();
      if (before < resting_until_) return;
      sys(SYS_sched_yield);
      const uint64_t lost = __rdtsc() - before;
      if (lost > kDisplacedTicks) resting_until_ = before + (std::min(lost, kLongestLossTicks) * kRestFactor);
    }
  }

 private:
  static constexpr uint64_t kDisplacedTicks = 100 * kTicksPerMicrosecond;
  static constexpr uint64_t kLongestLossTicks = 20'000 * kTicksPerMicrosecond;  // Longer is a stop signal.
  static constexpr uint64_t kRestFactor = 200;  // So finding the CPU busy costs half a percent of the time.

  uint64_t resting_until_ = 0;
};

}  // namespace farfence::client
