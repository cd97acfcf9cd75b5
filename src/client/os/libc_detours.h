// Diverts chosen system calls of the C library, at the instruction that makes them.
//
// Replacing symbols would miss the calls that libc makes to itself: malloc's mmap and brk, daemon's fork,
// posix_spawn's execve. It would miss those through libc's handle, and hide a library's own use of the name.
// A detour sees them all, with the kernel's own arguments and results.
#pragma once

#include <cstring>
#include <optional>
#include <span>

#include "client/os/failure.h"
#include "client/os/kernel.h"
#include "client/os/libc_sites.h"

namespace farfence::client {

// The registers at a `syscall` instruction, in the order that the detour saves them.
struct SystemCall {
  long number;
  Arguments arguments;
  uintptr_t instruction;  // Zero if the call came by another way than a detour.
  uintptr_t stack;        // A handler may change it, as clone does for its child.
};

// Returns the call's result, or nothing to let libc make the call itself.
using CallHandler = std::optional<long> (*)(SystemCall&);
using StoreHandler = void (*)();

// Who called the function that makes this call, or zero. These three are only for functions without a stack
// frame.
uintptr_t caller_of(const SystemCall& call);
// Whether an instruction of this loaded object named that function. These two err towards false.
bool is_called_by_name(const SystemCall& call, std::span<const uint8_t> object);
bool is_for_libc_itself(const SystemCall& call);
bool is_in_libc(uintptr_t instruction);
// Of the dynamic loader's calls, mmap is diverted.
bool is_from_loader(const SystemCall& call);

// Once for a process, while it has one thread. Fails, changing nothing, unless libc makes each of these
// calls, and every place where it does can be diverted. The handler also sees futex calls for priority
// inheritance, and may see others. `after_pending` follows each of libc's stores to the word at
// kPendingMutexOffset, which other kinds of mutex never come to.
MaybeFailure detour_libc(std::span<const int> numbers, CallHandler handler, StoreHandler after_pending,
                         std::string_view site_list = {});

// A function that is to run in place of one of libc's, whoever calls that.
struct Replacement {
  // `original` will be given a way to call libc's.
  template <typename Function>
  Replacement(std::string_view its_name, Function* own, std::type_identity_t<Function>** original = nullptr)
      : name(its_name), function(reinterpret_cast<void*>(own)), libcs(static_cast<void*>(original)) {}

  void set_original(void* address) const {
    if (libcs != nullptr) std::memcpy(libcs, static_cast<const void*>(&address), sizeof address);
  }

  std::string_view name;
  void* function;
  void* libcs;
};

// Likewise once. A function that libc lacks is passed over. One is left alone if a debugger has a breakpoint
// at its entry, and `missed_any` is set.
MaybeFailure replace_in_libc(std::span<const Replacement> replacements, bool& missed_any);

}  // namespace farfence::client
