#pragma once

#include <cstdint>

namespace farfence::client {

// For a thread-local that a trap uses. Go without cgo points %fs at data of its own, so such threads share a
// substitute for each type.
template <typename Value>
Value& of_this_thread(Value& variable) {
  static constinit Value substitute{};
  uintptr_t self = 0;  // glibc's thread descriptor has its own address twice.
  uintptr_t again = 0;
  asm volatile("mov %%fs:0, %0; mov %%fs:16, %1" : "=r"(self), "=r"(again));
  Value* chosen = self != 0 && self == again ? &variable : &substitute;
  asm volatile("" : "+r"(chosen));  // So that the variable is not read ahead of the choice.
  return *chosen;
}

}  // namespace farfence::client
