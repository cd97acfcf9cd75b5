#pragma once

#include <array>

namespace behaviour {

// A system call that libc takes no part in. Returns a negative errno on failure.
template <typename... Args>
long inline_call(long number, Args... args) {
  const std::array<long, 5> words{(long)args...};
  asm volatile("mov %4, %%r10; mov %5, %%r8; xor %%r9d, %%r9d; syscall"
               : "+a"(number)
               : "D"(words[0]), "S"(words[1]), "d"(words[2]), "r"(words[3]), "r"(words[4])
               : "rcx", "r8", "r9", "r10", "r11", "memory");
  return number;
}

}  // namespace behaviour
