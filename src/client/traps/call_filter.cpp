#include "client/traps/call_filter.h"

#include <linux/close_range.h>
#include <linux/tls.h>
#include <sched.h>
#include <sys/ptrace.h>
#include <sys/shm.h>
#include <sys/socket.h>

#include "base/linux.h"
#include "client/memory/window.h"
#include "client/os/seccomp.h"
#include "client/traps/futexes.h"

namespace farfence::client {
namespace {

constexpr uint32_t kTrap = SECCOMP_RET_TRAP | kTrapTag;
constexpr uint32_t kCaller = offsetof(seccomp_data, instruction_pointer);  // Its lower half.
constexpr uint32_t kCallersUpperHalf = kCaller + 4;

constexpr uint32_t upper(uint64_t value) { return value >> 32; }
constexpr uint32_t kLegacyLayoutBits = upper(~(kLegacyLayoutBytes - 1));
constexpr Test kFromFirst4GiB = equals(kCallersUpperHalf, 0);
constexpr Test kFromLowCode = at_most(kCaller, kLowCodeEnd - 1);  // If that holds too.
constexpr Test kFromLegacyLayout = equals(kCallersUpperHalf, upper(kLegacyLayoutAddress), kLegacyLayoutBits);
constexpr Test in_window(int argument) {
  return equals(upper_half(argument), upper(kWindowAddress), upper(~(kWindowBytes - 1)));
}
constexpr Test not_above_window(int argument) { return at_most(upper_half(argument), upper(kWindowAddress)); }
constexpr Test reaches_window(int address, int length) {
  return sum_at_least(upper_half(address), upper_half(length), upper(kWindowAddress));
}
constexpr Test has_flag(int argument, uint32_t flag) { return equals(lower_half(argument), flag, flag); }
constexpr Test unmarked(int argument = 5) { return differs(upper_half(argument), kOwnCallMark); }

// A filter shows itself by failing a call that does nothing: to discard no bytes, at an impossible address.
enum class Probe : uint32_t { run = 0xfa120001, library, legacy_layout, site, count, equal_ids };
constexpr int kProbesAnswer = EALREADY;
constexpr int kCountsOrigin = 1000;  // Above every real error. The latest filter's answer is the one given.

constexpr Test asks(Probe probe) { return equals(upper_half(0), static_cast<uint32_t>(probe)); }

void answer(SeccompProgram& filter, Probe probe) {
  filter.add(SYS_madvise, failing_with(kProbesAnswer), {asks(probe)});
}

void answer_count(SeccompProgram& filter) {
  filter.add(SYS_madvise, failing_with(kCountsOrigin + static_cast<int>(count_own_filters()) + 1),
             {asks(Probe::count)});
}

long error_for(Probe probe, uint32_t detail = 0) {
  return -sys(SYS_madvise, (static_cast<uint64_t>(probe) << 32) | detail, 0, MADV_DONTNEED);
}

// A rule for each call on a range of addresses, its first two arguments, for which `first` and `second` hold.
void guard_range_calls(SeccompProgram& filter, uint32_t action, Test first, Test second = {}) {
  for (const int number : {SYS_munmap, SYS_mprotect, SYS_pkey_mprotect, SYS_madvise, SYS_mremap, SYS_mlock,
                           SYS_mlock2, SYS_munlock, SYS_mincore, SYS_msync}) {
    filter.add(number, action, {first, second, unmarked()});
  }
}

// A sanitizer in a program with no handler maps across the window, and gives this advice, which every arena
// has taken already.
void guard_window_from_below(SeccompProgram& filter, uint32_t action) {
  for (const int advice : {MADV_NOHUGEPAGE, MADV_DONTDUMP})
    filter.add(SYS_madvise, SECCOMP_RET_ALLOW, {equals(lower_half(2), advice)});
  guard_range_calls(filter, action, not_above_window(0), reaches_window(0, 1));
  // Never a trap, since a sanitizer starts before the handler.
  filter.add(SYS_mmap, failing_with(EPERM),
             {has_flag(3, MAP_FIXED), not_above_window(0), reaches_window(0, 1), unmarked(4)});
  filter.add(SYS_mremap, action,
             {has_flag(3, MREMAP_FIXED), not_above_window(4), reaches_window(4, 2), unmarked()});
  // A filter cannot read a segment's size. Executables and their break lie further down than this.
  constexpr uintptr_t kLargestSegment = uintptr_t{16} << 40;
  filter.add(SYS_shmat, failing_with(EINVAL),
             {has_flag(2, SHM_REMAP), not_above_window(1),
              at_least(upper_half(1), upper(kWindowAddress - kLargestSegment))});
}

// These rules come first, since futex is the call that programs make most.
void guard_futexes(SeccompProgram& filter, uint32_t action) {
  for (const auto [command, argument] : kWritingFutexOperations)
    filter.add(SYS_futex, action,
               {equals(lower_half(1), command, kFutexCommandBits), in_window(argument), unmarked()});
  filter.add(SYS_futex, SECCOMP_RET_ALLOW, {});
}

// `action` is for the calls that a run can serve.
void guard_window(SeccompProgram& filter, uint32_t action) {
  guard_range_calls(filter, action, in_window(0));
  guard_window_from_below(filter, action);
  filter.add(SYS_mmap, action, {in_window(0), has_flag(3, MAP_FIXED), unmarked(4)});
  filter.add(SYS_mremap, action, {in_window(4), has_flag(3, MREMAP_FIXED), unmarked()});
  for (const int number : {SYS_set_robust_list, SYS_set_tid_address})
    filter.add(number, action, {in_window(0), unmarked()});
  // A far tid word must first be made to stay, but a trapped call cannot resume on the child's stack.
  filter.add(SYS_clone, failing_with(EINVAL),
             {has_flag(0, CLONE_VM | CLONE_CHILD_CLEARTID), in_window(3), unmarked(0)});
  // A filter cannot read this call's flags. Callers fall back on clone.
  filter.add(SYS_clone3, failing_with(ENOSYS), {});
  // These have no far form, and programs expect that they may fail.
  filter.add(SYS_shmat, failing_with(EINVAL), {in_window(1), has_flag(2, SHM_REMAP)});
  filter.add(kernel::kSysMseal, failing_with(EINVAL), {in_window(0), unmarked()});
  // Merging would undo MADV_UNMERGEABLE. A kernel without same-page merging gives this error too.
  filter.add(SYS_prctl, failing_with(EINVAL),
             {equals(lower_half(0), kernel::kPrSetMemoryMerge), is_not_null(1)});
  // The kernel would decrypt into pages that it has not pinned. TLS libraries then do it themselves.
  filter.add(SYS_setsockopt, failing_with(ENOPROTOOPT),
             {equals(lower_half(1), SOL_TLS), equals(lower_half(2), TLS_RX)});
  // vhost-scsi would likewise read into a guest's memory without pinning it.
  filter.add(SYS_ioctl, failing_with(EOPNOTSUPP), {equals(lower_half(1), kernel::kVhostScsiSetEndpoint)});
  // A filter cannot read this call's ranges, so only advice that changes no contents is let through.
  const uint32_t advice = lower_half(3);
  filter.add(SYS_process_madvise, failing_with(EINVAL),
             {differs(advice, MADV_COLD), differs(advice, MADV_PAGEOUT), differs(advice, MADV_WILLNEED),
              unmarked()});
}

// Linux skips a filter for each call that it allows by its number alone, so this comes before any look at the
// caller.
void allow_all_but_process_calls(SeccompProgram& filter) {
  filter.allow_unless_among(offsetof(seccomp_data, nr), kProcessCalls);
}

// A paged program can come by such code, or inherit its descriptors. A further filter's trap outranks these
// errors.
void restrict_unguarded_code(SeccompProgram& filter, Test from, Test and_from = {}) {
  for (const int number : {SYS_io_uring_setup, SYS_pidfd_getfd})
    filter.add(number, failing_with(ENOSYS), {from, and_from, unmarked()});
  // Go's runtime aborts on an error here, but does not ask for the old action.
  const Test of_sigsys = equals(lower_half(0), SIGSYS);
  filter.add(SYS_rt_sigaction, failing_with(0),
             {of_sigsys, is_not_null(1), is_null(2), from, and_from, unmarked()});
  filter.add(SYS_rt_sigaction, failing_with(EINVAL), {of_sigsys, is_not_null(1), from, and_from, unmarked()});
}

void guard_process_calls(SeccompProgram& filter) {
  for (const int number :
       {SYS_fork, SYS_execve, SYS_execveat, SYS_io_uring_setup, SYS_pidfd_getfd, SYS_vmsplice})
    filter.add(number, kTrap, {unmarked()});
  filter.add(SYS_clone, kTrap, {equals(lower_half(0), 0, CLONE_VM), unmarked()});
  // A tracer would see the trap, so only calls from below the libraries, where executables lie, are trapped.
  constexpr uintptr_t kBelowLibraries = uintptr_t{0x68} << 40;
  filter.add(SYS_ptrace, kTrap,
             {equals(lower_half(0), PTRACE_TRACEME), at_most(kCallersUpperHalf, upper(kBelowLibraries)),
              unmarked()});
  // A child may share memory only by way of handle_fork. The leak sanitizer's, which is untraced, is exempt
  // because it dies with its parent.
  filter.add(
      SYS_clone, failing_with(EINVAL),
      {equals(lower_half(0), CLONE_VM, CLONE_VM | CLONE_THREAD | CLONE_VFORK | CLONE_UNTRACED), unmarked(0)});
  // The evictor of 0.6.0, which may share this filter, must know of every table of descriptors.
  filter.add(SYS_clone, failing_with(EINVAL),
             {equals(lower_half(0), CLONE_THREAD, CLONE_THREAD | CLONE_FILES), unmarked(0)});
  filter.add(SYS_unshare, kTrap, {has_flag(0, CLONE_FILES), unmarked()});
  filter.add(SYS_close_range, kTrap, {has_flag(2, CLOSE_RANGE_UNSHARE), unmarked()});
  filter.add(SYS_mlockall, failing_with(ENOMEM), {});
  // Syscall user dispatch would hand the library's own calls to the program's emulator.
  filter.add(
      SYS_prctl, failing_with(EINVAL),
      {equals(lower_half(0), PR_SET_SYSCALL_USER_DISPATCH), differs(lower_half(1), PR_SYS_DISPATCH_OFF)});
  // Of this call, only a program's change to the action of SIGSYS is trapped.
  for (const Test other : {differs(lower_half(0), SIGSYS), is_null(1), equals(upper_half(5), kOwnCallMark)})
    filter.add(SYS_rt_sigaction, SECCOMP_RET_ALLOW, {other});
  filter.add(SYS_rt_sigaction, kTrap, {});
}

MaybeFailure install_for_process(SeccompProgram& filter) {
  const long result = filter.install(SECCOMP_RET_ALLOW, SECCOMP_FILTER_FLAG_TSYNC);
  if (result <= 0) return failure_if_negative("install a seccomp filter", result);
  return Failure{FARFENCE_ERROR_SYSTEM,
                 Message({"cannot install a seccomp filter: some thread has one that the others lack"})};
}

}  // namespace

bool has_run_filter() { return error_for(Probe::run) == kProbesAnswer; }
bool has_library_filter() { return error_for(Probe::library) == kProbesAnswer; }
bool is_site_guarded(uint32_t site) { return error_for(Probe::site, site) == kProbesAnswer; }
bool is_legacy_layout_guarded() { return error_for(Probe::legacy_layout) == kProbesAnswer; }
uint32_t count_own_filters() { return std::max(error_for(Probe::count) - kCountsOrigin, 0L); }

MaybeFailure filter_run() {
  if (has_run_filter()) return std::nullopt;
  SeccompProgram filter(SECCOMP_RET_ALLOW);
  guard_futexes(filter, kTrap);
  answer_count(filter);
  answer(filter, Probe::run);
  guard_window(filter, kTrap);
  filter.add(SYS_brk, kTrap, {in_window(0), unmarked()});
  restrict_unguarded_code(filter, kFromFirst4GiB, kFromLowCode);
  restrict_unguarded_code(filter, kFromLegacyLayout);
  allow_all_but_process_calls(filter);
  filter.add_for_any_call(SECCOMP_RET_ALLOW, {kFromFirst4GiB, kFromLowCode});
  filter.add_for_any_call(SECCOMP_RET_ALLOW, {kFromLegacyLayout});
  guard_process_calls(filter);
  return install_for_process(filter);
}

MaybeFailure guard_sites(std::span<const uint32_t> sites) {
  SeccompProgram filter(SECCOMP_RET_ALLOW);
  answer_count(filter);
  filter.add_for_values(SYS_madvise, failing_with(kProbesAnswer), asks(Probe::site), lower_half(0), sites);
  allow_all_but_process_calls(filter);
  filter.allow_unless(kFromFirst4GiB);
  filter.allow_unless_among(kCaller, sites);
  guard_process_calls(filter);
  return install_for_process(filter);
}

MaybeFailure guard_all_low_code() {
  if (is_site_guarded(0)) return std::nullopt;
  SeccompProgram filter(SECCOMP_RET_ALLOW);
  answer_count(filter);
  answer(filter, Probe::site);
  allow_all_but_process_calls(filter);
  filter.allow_unless(kFromFirst4GiB);
  guard_process_calls(filter);
  return install_for_process(filter);
}

MaybeFailure guard_legacy_layout() {
  if (is_legacy_layout_guarded()) return std::nullopt;
  SeccompProgram filter(SECCOMP_RET_ALLOW);
  answer_count(filter);
  answer(filter, Probe::legacy_layout);
  allow_all_but_process_calls(filter);
  filter.allow_unless(kFromLegacyLayout);
  guard_process_calls(filter);
  return install_for_process(filter);
}

MaybeFailure keep_static_programs_ids_equal() {
  if (error_for(Probe::equal_ids) == kProbesAnswer) return std::nullopt;
  SeccompProgram filter(SECCOMP_RET_ALLOW);
  answer_count(filter);
  answer(filter, Probe::equal_ids);
  const uint32_t real = lower_half(0);
  const uint32_t effective = lower_half(1);
  const auto refuse_from = [&](Test from, Test and_from) {
    for (const auto& [number, question] : {std::pair{SYS_setreuid, SYS_getuid},
                                           {SYS_setresuid, SYS_getuid},
                                           {SYS_setregid, SYS_getgid},
                                           {SYS_setresgid, SYS_getgid}}) {
      filter.add(number, failing_with(EPERM),
                 {from, and_from, differs(effective, UINT32_MAX), differs(effective, sys(question)),
                  are_unequal(effective, real)});
    }
  };
  refuse_from(kFromFirst4GiB, kFromLowCode);
  refuse_from(kFromLegacyLayout, {});
  return failure_if_negative("install a seccomp filter", filter.install(SECCOMP_RET_ALLOW, 0));
}

MaybeFailure filter_library() {
  SeccompProgram filter(SECCOMP_RET_ALLOW);
  // glibc aborts on this error. After most others it would go on as if it held the mutex.
  guard_futexes(filter, failing_with(EFAULT));
  for (const int question : {SYS_mincore, SYS_msync}) filter.add(question, SECCOMP_RET_ALLOW, {});
  answer_count(filter);
  answer(filter, Probe::library);
  // The thread and memory sanitizers shut off the addresses that they do not use. See stop_if_mapped_over.
  filter.add(SYS_mmap, SECCOMP_RET_ALLOW,
             {equals(lower_half(2), PROT_NONE), at_most(upper_half(0), upper(kWindowAddress) - 1)});
  guard_window(filter, failing_with(EPERM));
  return install_for_process(filter);
}

}  // namespace farfence::client
