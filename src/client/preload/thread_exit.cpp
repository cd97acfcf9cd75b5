#include "client/preload/thread_exit.h"

#include <sched.h>
#include <sys/prctl.h>

#include <algorithm>
#include <csignal>

#include "client/os/newer_glibc.h"

namespace farfence::client {
namespace {

// As when the program gives a thread a far stack. Other programs are spared a prctl, which they may forbid.
constinit std::atomic<bool> any_word_was_far = false;

// Zero may stand for a local one.
uintptr_t tid_word() {
  uintptr_t word = 0;
  if (any_word_was_far) sys(SYS_prctl, PR_GET_TID_ADDRESS, &word, 0, 0, 0);
  return word;
}

// The joiner may free the stack as soon as the word is clear, so nothing may write there afterwards: not this
// code, a signal, or the kernel's restartable sequences.
[[noreturn]] void clear_and_exit(uintptr_t word, int status) {
  change_signal_mask(SIG_SETMASK, ~uint64_t{0});
  // The kernel wants the length that libc registered. The headers' struct may be longer.
  constexpr unsigned kLeastRseqBytes = 32;
  if (libc_has(&__rseq_offset)) {
    sys(SYS_rseq, static_cast<std::byte*>(__builtin_thread_pointer()) + __rseq_offset,
        std::max(__rseq_size, kLeastRseqBytes), RSEQ_FLAG_UNREGISTER, RSEQ_SIG);
  }
  sys(SYS_set_tid_address, nullptr);
  asm volatile("movl $0, (%%rdi); syscall; mov %%ebx, %%edi; mov %[exit], %%eax; syscall"
               :
               : "a"(SYS_futex), "D"(word), "S"(FUTEX_WAKE), "d"(1), "b"(status), [exit] "i"(SYS_exit)
               : "memory");
  __builtin_unreachable();
}

}  // namespace

void keep_childs_tid_word(const Arena& arena, SystemCall& call) {
  auto& [flags, stack, parents_word, word, thread_pointer, unused] = call.arguments;
  if ((flags & CLONE_CHILD_CLEARTID) == 0 || !arena.holds(word)) return;
  any_word_was_far = true;
  if ((flags & CLONE_SETTLS) == 0 || !is_libcs_tid_word(word, thread_pointer)) bring_in_to_stay(arena, word);
  flags = with_mark(flags);
}

long handle_set_tid_address(const Arena& arena, uintptr_t word) {
  const uintptr_t before = tid_word();
  if (arena.holds(word)) any_word_was_far = true;
  bring_in_to_stay(arena, word);
  const long self = sys(SYS_set_tid_address, word);
  let_go(arena, before);
  return self;
}

void prepare_thread_exit(const Arena& arena, int status) {
  give_up_robust_mutexes(arena);
  const uintptr_t word = tid_word();
  if (!arena.holds(word)) return;
  let_go(arena, word);
  clear_and_exit(word, status);
}

// A child that shares the memory kills no evictor, and could not let the pages go afterwards.
PagesForExec::PagesForExec(const Attachment& attachment)
    : arena_(attachment.arena), needed_(current_attachment() != nullptr && attachment.is_own_process()) {
  visit_all(bring_in_to_stay);
}

PagesForExec::~PagesForExec() { visit_all(let_go); }

void PagesForExec::visit_all(AddressVisitor visit) const {
  if (needed_) for_each_robust_word(arena_, visit);
}

}  // namespace farfence::client
