#include "client/traps/spare_stacks.h"

#include <csignal>
#include <new>

#include "client/os/pages.h"
#include "client/traps/discarded_signals.h"

asm(R"(
  .text
  .globl farfence_call_on_stack
  .hidden farfence_call_on_stack
  .type farfence_call_on_stack, @function
farfence_call_on_stack:
  .cfi_startproc
  push %rbp
  .cfi_def_cfa_offset 16
  .cfi_offset rbp, -16
  mov %rsp, %rbp
  .cfi_def_cfa_register rbp
  mov %rdx, %rsp
  call *%rsi
  leave
  .cfi_def_cfa rsp, 8
  ret
  .cfi_endproc
  .size farfence_call_on_stack, . - farfence_call_on_stack
)");

namespace farfence::client {
namespace {

// It lies at the top of its stack, which is never unmapped.
struct alignas(16) Spare {
  // The signal stack that it stands in for, or null. No two handlers use that at once, so one that finds it
  // here takes over from a handler that never returned: it jumped away, or was a child of vfork's exec.
  std::atomic<void*> user;
  Spare* next;
};

constexpr size_t kUsableBytes = kSignalStackBytes - sizeof(Spare);

constinit std::atomic<Spare*> spares = nullptr;

Spare* add_spare(void* user) {
  const long address = map_signal_stack();
  if (address < 0) return nullptr;
  auto* spare = new (reinterpret_cast<void*>(address + kUsableBytes)) Spare{user, spares};
  while (!spares.compare_exchange_weak(spare->next, spare)) {
  }
  return spare;
}

Spare* take_spare(void* user) {
  for (void* const present : {user, static_cast<void*>(nullptr)}) {
    for (Spare* spare = spares; spare != nullptr; spare = spare->next) {
      if (void* expected = present; spare->user.compare_exchange_strong(expected, user)) return spare;
    }
  }
  return add_spare(user);
}

size_t room_below(const ucontext_t& context) {
  return reinterpret_cast<uintptr_t>(&context) - reinterpret_cast<uintptr_t>(context.uc_stack.ss_sp);
}

struct Job {
  void (*work)(void*);
  void* argument;
  Spare* spare;
};

// The kernel puts the program's signal stack back when the handler returns.
void do_on_spare(void* erased) {
  const Job& job = *static_cast<Job*>(erased);
  const stack_t stack{.ss_sp = reinterpret_cast<std::byte*>(job.spare) - kUsableBytes,
                      .ss_size = kUsableBytes};
  sys(SYS_sigaltstack, &stack, nullptr);
  job.work(job.argument);
  change_signal_mask(SIG_BLOCK, ~discarded_signals());
}

}  // namespace

long map_signal_stack() {
  const long address = map_own(kSignalStackBytes, kReadWrite, kAnonymous | MAP_STACK);
  if (address >= 0) sys(SYS_mprotect, address, kPageBytes, PROT_NONE);
  return address;
}

void map_first_spare_stack() { add_spare(nullptr); }

bool is_on_signal_stack(const ucontext_t& context) { return room_below(context) < context.uc_stack.ss_size; }

void run_with_room(const ucontext_t& context, void (*work)(void*), void* argument) {
  const bool cramped = is_on_signal_stack(context) && room_below(context) < kSignalStackBytes / 2;
  Job job{work, argument, cramped ? take_spare(context.uc_stack.ss_sp) : nullptr};
  if (job.spare == nullptr) return work(argument);
  farfence_call_on_stack(&job, do_on_spare, job.spare);
  job.spare->user = nullptr;
}

}  // namespace farfence::client
