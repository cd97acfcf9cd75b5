#include "client/thread_exit.h"

#include <sys/prctl.h>
#include <sys/rseq.h>

#include <csignal>

namespace farfence::client {
namespace {

void mark_owner_dead(Word& mutex, uint32_t owner, bool inherits_priority) {
  uint32_t value = mutex;
  do {
    if ((value & FUTEX_TID_MASK) != owner) return;
  } while (!mutex.compare_exchange_weak(value, (value & FUTEX_WAITERS) | FUTEX_OWNER_DIED));
  // The kernel hands the other kind on by itself.
  if ((value & FUTEX_WAITERS) != 0 && !inherits_priority) wake(mutex, 1);
}

// Like the kernel, it stops at a bad pointer.
void give_up_robust_mutexes() {
  robust_list_head* head = nullptr;
  size_t head_bytes = 0;
  if (sys(SYS_get_robust_list, 0, &head, &head_bytes) < 0 || !is_readable(head)) return;
  const auto self = static_cast<uint32_t>(sys(SYS_gettid));
  auto link = reinterpret_cast<uintptr_t>(head->list.next);  // Its low bit tells the kind of mutex.
  for (int count = 0; count < ROBUST_LIST_LIMIT; ++count) {
    const bool inherits_priority = (link & 1) != 0;
    auto* entry = reinterpret_cast<robust_list*>(link & ~uintptr_t{1});
    if (entry == &head->list || !is_readable(entry)) break;
    link = reinterpret_cast<uintptr_t>(entry->next);
    auto* mutex = reinterpret_cast<Word*>(reinterpret_cast<std::byte*>(entry) + head->futex_offset);
    // The aligned 8 bytes around it are in its page.
    const auto address = reinterpret_cast<uintptr_t>(mutex);
    if (address % sizeof(Word) != 0 || !is_readable(reinterpret_cast<void*>(address & ~uintptr_t{7}))) break;
    mark_owner_dead(*mutex, self, inherits_priority);
  }
  sys(SYS_set_robust_list, nullptr, sizeof *head);
}

// The joiner may free the stack as soon as the word is clear, so nothing may write there afterwards: not this
// code, a signal, or the kernel's restartable sequences.
[[noreturn]] void clear_and_exit(uintptr_t word, int status) {
  change_signal_mask(SIG_SETMASK, ~uint64_t{0});
  sys(SYS_rseq, static_cast<std::byte*>(__builtin_thread_pointer()) + __rseq_offset, sizeof(rseq),
      RSEQ_FLAG_UNREGISTER, RSEQ_SIG);
  sys(SYS_set_tid_address, nullptr);
  asm volatile("movl $0, (%%rdi); syscall; mov %%ebx, %%edi; mov %[exit], %%eax; syscall"
               :
               : "a"(SYS_futex), "D"(word), "S"(FUTEX_WAKE), "d"(1), "b"(status), [exit] "i"(SYS_exit)
               : "memory");
  __builtin_unreachable();
}

}  // namespace

void prepare_thread_exit(const Arena& arena, int status) {
  give_up_robust_mutexes();
  uintptr_t word = 0;  // It is far if the program gave the thread a far stack.
  sys(SYS_prctl, PR_GET_TID_ADDRESS, &word, 0, 0, 0);
  if (arena.page_of(word) < kArenaPages) clear_and_exit(word, status);
}

}  // namespace farfence::client
