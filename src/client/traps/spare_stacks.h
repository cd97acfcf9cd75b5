// The kernel puts the frame of a SIGSYS on the thread's signal stack, which the program may have made just
// large enough for a handler of its own. So whatever that signal leads to runs on a spare stack.
#pragma once

#include <ucontext.h>

#include <cstddef>

extern "C" void farfence_call_on_stack(void* argument, void (*function)(void*), void* top);

namespace farfence::client {

inline constexpr size_t kSignalStackBytes = 1 << 20;

template <typename Work>
void run_on_stack(void* top, Work& work) {
  farfence_call_on_stack(&work, [](void* erased) { (*static_cast<Work*>(erased))(); }, top);
}

// With a guard page at its bottom. Returns the address, or a negative errno.
long map_signal_stack();

// Once. A stack that was mapped during a trap could take a hole that the trapped call is about to fill.
void map_first_spare_stack();

// Whether the kernel has put this frame on a signal stack.
bool is_on_signal_stack(const ucontext_t& context);

// From a handler, which no other can enter. If it must change stacks, the spare one is the thread's signal
// stack until the handler returns, so that `work` may let signals in.
void run_with_room(const ucontext_t& context, void (*work)(void*), void* argument);

template <typename Work>
void run_with_room(const ucontext_t& context, Work work) {
  run_with_room(context, [](void* erased) { (*static_cast<Work*>(erased))(); }, &work);
}

}  // namespace farfence::client
