#include "client/preload/served_calls.h"

#include <linux/close_range.h>
#include <linux/seccomp.h>
#include <sched.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <mutex>

#include "client/evictor/last_thread.h"
#include "client/memory/long_call.h"
#include "client/preload/diverted_calls.h"
#include "client/preload/exec.h"
#include "client/preload/fork.h"
#include "client/preload/futex_words.h"
#include "client/preload/identity_calls.h"
#include "client/preload/nudges.h"
#include "client/preload/robust_mutexes.h"
#include "client/preload/roll_calls.h"
#include "client/preload/splices.h"
#include "client/preload/thread_exit.h"
#include "client/traps/rings.h"
#include "client/traps/trapped_calls.h"

namespace farfence::client {
namespace {

// Without a filter, the call only asks whether the kernel knows the flag.
bool filters_all_threads(const Arguments& of_seccomp) {
  return static_cast<int>(of_seccomp[0]) == SECCOMP_SET_MODE_FILTER &&
         (of_seccomp[1] & SECCOMP_FILTER_FLAG_TSYNC) != 0 && of_seccomp[2] != 0;
}

bool may_touch_arena(const Arena& arena, uintptr_t address, size_t bytes) {
  return address < arena.address_of(kArenaPages) &&
         (address >= arena.address_of(0) || bytes > arena.address_of(0) - address);
}

// A thread that waits in a page fault cannot look for signals. A child that shares the memory must not die
// with the mutex, though.
void stay_killable(const Attachment& attachment) {
  if (attachment.is_own_process()) attachment.host.mutex.stay_killable();
}

bool may_wait_for_pages(const SystemCall& call) {
  const uint64_t advice = call.arguments[2];
  if (call.number == SYS_madvise) return advice == MADV_POPULATE_READ || advice == MADV_POPULATE_WRITE;
  return call.number == SYS_mlock || call.number == SYS_mlock2 || call.number == SYS_mincore;
}

bool may_write_back(const SystemCall& call) {
  if (call.number == SYS_madvise) return call.arguments[2] == MADV_PAGEOUT;
  return (call.number == SYS_mprotect || call.number == SYS_pkey_mprotect) &&
         (call.arguments[2] & PROT_WRITE) == 0;
}

// See Arena::take_back.
bool has_foreign_pages(const Arena& arena, uintptr_t address, size_t bytes) {
  const std::optional<PageRange> pages = arena.pages_at(address, bytes);
  return pages &&
         arena.regions().any_of(*pages, [](const Region& region) { return region.usage.is_foreign(); });
}

std::unique_lock<Mutex> lock_for_range(const Attachment& attachment, const SystemCall& call) {
  const Arena& arena = attachment.arena;
  if (call.number == SYS_mincore)
    return arena.mutex().lock_or_borrow([] { return false; });  // It may write to a held page.
  const std::optional<PageRange> pages = arena.pages_at(call.arguments[0], call.arguments[1]);
  const bool writes_back = may_write_back(call) && pages && pages->count > kExtentPages &&
                           !attachment.host.evictor.channel().unprotected.all(false, *pages);
  return writes_back || may_wait_for_pages(call)
             ? LongCall::lock_to_fetch(arena, call.arguments[0], call.arguments[1])
             : LongCall::lock_beside(arena, call.arguments[0], call.arguments[1]);
}

// These two leave the mutex alone for local memory, where a call may block for long on a file.

long handle_mmap(Attachment& attachment, const SystemCall& call) {
  const auto [address, bytes, third, fourth, fifth, offset] = call.arguments;
  const auto protection = static_cast<int>(third);
  const auto flags = static_cast<int>(fourth);
  const auto fd = static_cast<int>(fifth);
  if (!may_touch_arena(attachment.arena, address, bytes) &&
      !attachment.calls.would_place_far(protection, flags)) {
    return SpareMappings::call_beside(attachment.host.mutex, SYS_mmap, call.arguments);
  }
  const auto lock = (flags & MAP_LOCKED) == 0 ? LongCall::lock_beside(attachment.arena, address, bytes)
                                              : attachment.host.mutex.lock_or_borrow([] { return false; });
  if ((flags & MAP_LOCKED) != 0 || has_foreign_pages(attachment.arena, address, bytes))
    stay_killable(attachment);
  return attachment.calls.mmap(address, bytes, protection, flags, fd, offset);
}

long handle_range_call(Attachment& attachment, const SystemCall& call) {
  const auto [address, bytes, third, fourth, fifth, sixth] = call.arguments;
  if (!may_touch_arena(attachment.arena, address, bytes)) {
    return SpareMappings::call_beside(attachment.host.mutex, call.number, {address, bytes, third, fourth});
  }
  // Allocators repeat this on free blocks, and taking the mutex costs two system calls.
  if (call.number == SYS_madvise && third == MADV_DONTNEED &&
      attachment.arena.is_plainly_empty(address, bytes))
    return 0;
  const Arena& arena = attachment.arena;
  const auto lock = lock_for_range(attachment, call);
  const auto pages = arena.pages_at(page_start(address), bytes + (address % kPageBytes));
  const LongCall whole(arena, {pages.value_or(PageRange{0, kArenaPages})});
  if (may_wait_for_pages(call)) stay_killable(attachment);
  MemoryCalls& calls = attachment.calls;
  const auto option = static_cast<int>(third);
  switch (call.number) {
    case SYS_munmap:
      return calls.munmap(address, bytes);
    case SYS_pkey_mprotect:
      if (static_cast<int>(fourth) > 0) return -EINVAL;  // The kernel would not move such pages.
      [[fallthrough]];
    case SYS_mprotect:
      return calls.mprotect(address, bytes, option);
    case SYS_madvise:
      return calls.madvise(address, bytes, option);
    case SYS_mlock:
      return calls.mlock(address, bytes, 0);
    case SYS_mlock2:
      return calls.mlock(address, bytes, option);
    case SYS_munlock:
      return calls.munlock(address, bytes);
    case SYS_msync:
      return calls.msync(address, bytes, option);
    default:
      return calls.mincore(address, bytes, third);
  }
}

bool unshares_descriptors(const SystemCall& call) {
  return call.number == SYS_unshare ? (call.arguments[0] & CLONE_FILES) != 0
                                    : (call.arguments[2] & CLOSE_RANGE_UNSHARE) != 0;
}

void handle_exit(Attachment& attachment, const SystemCall& call) {
  const auto status = static_cast<int>(call.arguments[0]);
  if (note_thread_exit(attachment.process_id, status)) attachment.host.evictor.ring();
  withdraw_thread_from_nudges(attachment);
  prepare_thread_exit(attachment.arena, status);
}

void handle_robust_operation() {
  if (const Attachment* attachment = current_attachment()) follow_robust_operation(attachment->arena);
}

std::optional<long> handle_call_on_memory(Attachment& attachment, const SystemCall& call) {
  const Arguments& arguments = call.arguments;
  switch (call.number) {
    case SYS_set_tid_address:
      return handle_set_tid_address(attachment.arena, arguments[0]);
    case SYS_exit:
      handle_exit(attachment, call);
      return std::nullopt;
    case SYS_set_robust_list:
      offer_thread_for_nudges(attachment);  // libc begins each new thread, and child of fork, with this call.
      return handle_set_robust_list(attachment.arena, call);
    case SYS_sigaltstack:
      return exchange_signal_stack(attachment, reinterpret_cast<const stack_t*>(arguments[0]),
                                   reinterpret_cast<stack_t*>(arguments[1]));
    case SYS_setuid:
    case SYS_setreuid:
    case SYS_setresuid:
    case SYS_setgid:
    case SYS_setregid:
    case SYS_setresgid:
    case SYS_capset:
      return handle_identity_call(call);
    case SYS_futex:
      return handle_futex(attachment.arena, call);
    case SYS_vmsplice:
      return handle_vmsplice(attachment, arguments);
    case SYS_mmap:
      return handle_mmap(attachment, call);
    case SYS_shmat:
      return SpareMappings::call_beside(attachment.host.mutex, SYS_shmat, arguments);
    case SYS_mremap: {
      const auto [from, bytes, to_bytes, flags, to, sixth] = arguments;
      const auto lock = LongCall::lock_to_fetch(attachment.arena, from, bytes,
                                                (flags & MREMAP_FIXED) != 0 ? to : 0, to_bytes);
      stay_killable(attachment);
      return attachment.calls.mremap(from, bytes, to_bytes, static_cast<int>(flags), to);
    }
    case SYS_munlockall: {
      const std::lock_guard lock(attachment.host.mutex);
      return attachment.calls.munlockall();
    }
    case SYS_munmap:
    case SYS_mprotect:
    case SYS_pkey_mprotect:
    case SYS_madvise:
    case SYS_mlock:
    case SYS_mlock2:
    case SYS_munlock:
    case SYS_mincore:
    case SYS_msync:
      return handle_range_call(attachment, call);
    default:
      return std::nullopt;
  }
}

std::optional<long> handle_signal_to_thread(uint64_t thread, uint64_t signal) {
  if (!is_roll_call_of_own_thread(static_cast<int>(thread), static_cast<int>(signal))) return std::nullopt;
  return -ESRCH;
}

// The first thread stands for the process.
std::optional<long> have_evictor_follow_landlock() {
  Attachment* const attachment = current_attachment();
  if (attachment == nullptr || sys(SYS_gettid) != attachment->process_id) return std::nullopt;
  const std::lock_guard lock(attachment->host.mutex);
  const long result = attachment->host.evictor.follow_landlock();
  if (result == 0) return std::nullopt;
  complain({"refusing Landlock rules, since farfence's thread could take none: ", cause_of(result)});
  return result;
}

}  // namespace

MaybeFailure divert_calls(const Attachment& attachment, CallHandler handler, std::string_view site_list) {
  if (auto failure = detour_libc(kDivertedCalls, handler, handle_robust_operation, site_list)) return failure;
  serve_trapped_calls(attachment, handler);
  return std::nullopt;
}

std::optional<long> handle_system_call(Attachment& attachment, SystemCall& call) {
  const Arguments& arguments = call.arguments;
  const bool attached = current_attachment() != nullptr;
  switch (call.number) {
    case SYS_clone:
      if (attached && (arguments[0] & CLONE_VM) != 0) keep_childs_tid_word(attachment.arena, call);
      [[fallthrough]];
    case SYS_fork:
      return handle_fork(attachment, call);
    case SYS_clone3:
      return -ENOSYS;  // As the filter would have it. Callers fall back on clone.
    case SYS_execve:
    case SYS_execveat: {
      if (!is_exec_readable(call)) return -EFAULT;
      const PagesForExec resident(attachment);
      const SigsysForExec inherited;
      return handle_exec(call);
    }
    case SYS_unshare:
    case SYS_close_range:
      // The filter traps these unless they are marked.
      if (!unshares_descriptors(call)) return std::nullopt;
      return own_system_call(call.number, arguments);
    case SYS_io_uring_setup:
      return set_up_ring(arguments[0], reinterpret_cast<io_uring_params*>(arguments[1]));
    case SYS_pidfd_getfd:
      return take_descriptor(arguments);
    case SYS_seccomp:
      if (attached && filters_all_threads(arguments)) attachment.host.evictor.expect_filter();
      if ((arguments[1] & SECCOMP_FILTER_FLAG_NEW_LISTENER) != 0 && arguments[2] != 0) note_own_supervisor();
      [[fallthrough]];
    case SYS_prctl:
      if (static_cast<int>(arguments[0]) ==
          (call.number == SYS_prctl ? PR_SET_SECCOMP : SECCOMP_SET_MODE_FILTER)) {
        prepare_for_programs_filter(reinterpret_cast<const sock_fprog*>(arguments[2]));
        if (attached) end_nudges_if_fatal(attachment);
      }
      return std::nullopt;
    case SYS_landlock_restrict_self:
      return have_evictor_follow_landlock();
    case SYS_rt_sigaction:
      return handle_sigaction(attachment, call);
    case SYS_rt_sigprocmask:
      return handle_sigprocmask(call);
    case SYS_tkill:
      return handle_signal_to_thread(arguments[0], arguments[1]);
    case SYS_tgkill:
    case SYS_rt_tgsigqueueinfo:
      return handle_signal_to_thread(arguments[1], arguments[2]);
    case SYS_getdents64:
      return list_after_roll_call(static_cast<int>(arguments[0]), reinterpret_cast<void*>(arguments[1]),
                                  arguments[2]);
    default:
      return attached ? handle_call_on_memory(attachment, call) : std::nullopt;
  }
}

}  // namespace farfence::client
