#include "client/traps/call_filter.h"

#include <link.h>
#include <linux/close_range.h>
#include <linux/tls.h>
#include <sched.h>
#include <sys/ptrace.h>
#include <sys/shm.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cstring>
#include <span>

#include "base/geometry.h"
#include "base/linux.h"
#include "client/memory/window.h"
#include "client/os/seccomp.h"
#include "client/traps/futexes.h"
#include "client/traps/go_runtime.h"

namespace farfence::client {
namespace {

constexpr uint32_t kTrap = SECCOMP_RET_TRAP | kTrapTag;
constexpr uint32_t kCaller = offsetof(seccomp_data, instruction_pointer);  // Its lower half.

constexpr uint32_t upper(uint64_t value) { return value >> 32; }
constexpr Test in_window(int argument) {
  return equals(upper_half(argument), upper(kWindowAddress), upper(~(kWindowBytes - 1)));
}
constexpr Test has_flag(int argument, uint32_t flag) { return equals(lower_half(argument), flag, flag); }
constexpr Test unmarked(int argument = 5) { return differs(upper_half(argument), kOwnCallMark); }

// A rule for each call on a range of addresses, its first two arguments, for which `first` and `second` hold.
void trap_range_calls(SeccompProgram& filter, Test first, Test second = {}) {
  for (const int number : {SYS_munmap, SYS_mprotect, SYS_pkey_mprotect, SYS_madvise, SYS_mremap, SYS_mlock,
                           SYS_mlock2, SYS_munlock, SYS_mincore, SYS_msync}) {
    filter.add(number, kTrap, {first, second, unmarked()});
  }
}

// A sanitizer in a program with no handler maps across the window, and gives this advice, which every arena
// has taken already. Such a mapping fails at an arena's fence.
void guard_window_from_below(SeccompProgram& filter) {
  for (const int advice : {MADV_NOHUGEPAGE, MADV_DONTDUMP})
    filter.add(SYS_madvise, SECCOMP_RET_ALLOW, {equals(lower_half(2), advice)});
  trap_range_calls(filter, at_most(upper_half(0), upper(kWindowAddress)),
                   sum_at_least(upper_half(0), upper_half(1), upper(kWindowAddress)));
}

// It comes first, as programs make this call most.
void guard_futexes(SeccompProgram& filter) {
  for (const auto [command, argument] : kWritingFutexOperations)
    filter.add(SYS_futex, kTrap,
               {equals(lower_half(1), command, kFutexCommandBits), in_window(argument), unmarked()});
  filter.add(SYS_futex, SECCOMP_RET_ALLOW, {});
}

void guard_window(SeccompProgram& filter) {
  guard_futexes(filter);
  trap_range_calls(filter, in_window(0));
  guard_window_from_below(filter);
  filter.add(SYS_mmap, kTrap, {in_window(0), has_flag(3, MAP_FIXED), unmarked(4)});
  filter.add(SYS_mremap, kTrap, {in_window(4), has_flag(3, MREMAP_FIXED), unmarked()});
  for (const int number : {SYS_set_robust_list, SYS_set_tid_address})
    filter.add(number, kTrap, {in_window(0), unmarked()});
  // Its word must be kept first, and a trap cannot resume on the child's stack.
  filter.add(SYS_clone, failing_with(EINVAL),
             {has_flag(0, CLONE_VM | CLONE_CHILD_CLEARTID), in_window(3), unmarked(0)});
  // These have no far form, and programs expect that they may fail.
  filter.add(SYS_shmat, failing_with(EINVAL), {in_window(1), has_flag(2, SHM_REMAP)});
  filter.add(kernel::kSysMseal, failing_with(EINVAL), {in_window(0), unmarked()});
  // The kernel would decrypt into pages that it has not pinned. TLS libraries then do it themselves.
  filter.add(SYS_setsockopt, failing_with(ENOPROTOOPT),
             {equals(lower_half(1), SOL_TLS), equals(lower_half(2), TLS_RX)});
  // So would this device's reads, into a guest's memory.
  filter.add(SYS_ioctl, failing_with(EOPNOTSUPP), {equals(lower_half(1), kernel::kVhostScsiSetEndpoint)});
  // Its ranges are out of the filter's sight. The advice that is let through changes no contents.
  const uint32_t advice = lower_half(3);
  filter.add(SYS_process_madvise, failing_with(EINVAL),
             {differs(advice, MADV_COLD), differs(advice, MADV_PAGEOUT), differs(advice, MADV_WILLNEED),
              unmarked()});
}

// After these rules, what is left of rt_sigaction is a program's change to the action of SIGSYS.
void single_out_sigsys_changes(SeccompProgram& filter) {
  for (const Test other : {differs(lower_half(0), SIGSYS), is_null(1), equals(upper_half(5), kOwnCallMark)})
    filter.add(SYS_rt_sigaction, SECCOMP_RET_ALLOW, {other});
}

template <typename Visit>
void for_each_code_segment(const dl_phdr_info& object, Visit visit) {
  for (const ElfW(Phdr) & segment : std::span(object.dlpi_phdr, object.dlpi_phnum)) {
    const uintptr_t first = object.dlpi_addr + segment.p_vaddr;
    if (segment.p_type == PT_LOAD && (segment.p_flags & PF_X) != 0)
      visit(Addresses{first, first + segment.p_memsz});
  }
}

Addresses code_of(const dl_phdr_info& object) {
  Addresses code;
  for_each_code_segment(
      object, [&](Addresses part) { code = {code.first != 0 ? code.first : part.first, part.last}; });
  return code;
}

// For calls whose address at `offset` is in the range. The filter compares halves of addresses, so this takes
// up to three rules.
void add_for_range(SeccompProgram& filter, uint32_t offset, Addresses range, int number, uint32_t action,
                   Test test = {}, Test other = {}) {
  if (range.first == 0 || range.first > range.last) return;
  const uint32_t low = upper(range.first);
  const uint32_t high = upper(range.last);
  const Test from = at_least(offset, range.first);
  const Test to = at_most(offset, range.last);
  filter.add(number, action, {equals(offset + 4, low), from, low == high ? to : Test{}, test, other});
  if (low < high) filter.add(number, action, {equals(offset + 4, high), to, test, other});
  if (low + 1 < high)
    filter.add(number, action, {at_least(offset + 4, low + 1), at_most(offset + 4, high - 1), test, other});
}

// `add` takes a call, an action and up to two tests.
template <typename Add>
void guard_forks(Add add) {
  add(SYS_fork, kTrap, unmarked());
  add(SYS_clone, kTrap, equals(lower_half(0), 0, CLONE_VM), unmarked());
  add(SYS_clone3, failing_with(ENOSYS));  // Its flags are out of sight. Callers fall back on clone.
}

MaybeFailure install_for_process(SeccompProgram& filter) {
  const long result = filter.install(SECCOMP_RET_ALLOW, SECCOMP_FILTER_FLAG_TSYNC);
  if (result < 0) return kernel_failure("install a seccomp filter", result);
  if (result == 0) return std::nullopt;
  return Failure{FARFENCE_ERROR_SYSTEM,
                 Message({"cannot install a seccomp filter: some thread has one that the others lack"})};
}

}  // namespace

MaybeFailure filter_run() {
  SeccompProgram filter(SECCOMP_RET_ALLOW);
  guard_window(filter);
  for (const int number : {SYS_execve, SYS_execveat, SYS_io_uring_setup, SYS_pidfd_getfd})
    filter.add(number, kTrap, {unmarked()});
  guard_forks([&](int number, uint32_t action, auto... tests) { filter.add(number, action, {tests...}); });
  // A tracer would see the trap, so the usual place of libc is spared. Executables lie below it.
  constexpr uintptr_t kBelowLibraries = uintptr_t{0x68} << 40;
  filter.add(
      SYS_ptrace, kTrap,
      {equals(lower_half(0), PTRACE_TRACEME), at_most(kCaller + 4, upper(kBelowLibraries)), unmarked()});
  // Unless handle_fork has made it safe. The leak sanitizer's child, which is untraced, dies with its parent.
  filter.add(
      SYS_clone, failing_with(EINVAL),
      {equals(lower_half(0), CLONE_VM, CLONE_VM | CLONE_THREAD | CLONE_VFORK | CLONE_UNTRACED), unmarked(0)});
  // The evictor must know of every table of descriptors.
  filter.add(SYS_clone, failing_with(EINVAL),
             {equals(lower_half(0), CLONE_THREAD, CLONE_THREAD | CLONE_FILES), unmarked(0)});
  filter.add(SYS_unshare, kTrap, {has_flag(0, CLONE_FILES), unmarked()});
  filter.add(SYS_close_range, kTrap, {has_flag(2, CLOSE_RANGE_UNSHARE), unmarked()});
  filter.add(SYS_mlockall, failing_with(ENOMEM), {});
  // It would hand the library's own calls to the program's emulator.
  filter.add(
      SYS_prctl, failing_with(EINVAL),
      {equals(lower_half(0), PR_SET_SYSCALL_USER_DISPATCH), differs(lower_half(1), PR_SYS_DISPATCH_OFF)});
  single_out_sigsys_changes(filter);
  filter.add(SYS_rt_sigaction, kTrap, {});
  return install_for_process(filter);
}

// Only code at a random address counts, where another program will not have its own.
ProgramFilter::ProgramFilter() : heap_(place_of_own_heap()), other_stacks_(places_of_other_stacks()) {
  constexpr size_t kSyscallBytes = 32;
  const auto entry = reinterpret_cast<uintptr_t>(&syscall);
  libc_syscall_ = {entry, entry + kSyscallBytes};
  const auto look_at = [](dl_phdr_info* object, size_t, void* self) {
    auto& filter = *static_cast<ProgramFilter*>(self);
    if (object->dlpi_name[0] == '\0' && object->dlpi_addr != 0) filter.executable_ = code_of(*object);
    if (object->dlpi_name[0] == '\0' && object->dlpi_addr == 0)
      for_each_code_segment(*object, [&](Addresses code) { filter.find_fixed_calls(code); });
    if (std::strstr(object->dlpi_name, "/liburing") != nullptr) filter.liburing_ = code_of(*object);
    return 0;
  };
  dl_iterate_phdr(look_at, this);
}

// Go's own is left out, since it has been diverted here, and is needed where the program starts itself.
void ProgramFilter::find_fixed_calls(Addresses code) {
  const auto* end = reinterpret_cast<const uint8_t*>(code.last);
  for (const auto* at = reinterpret_cast<const uint8_t*>(code.first); at + 1 < end;) {
    at = static_cast<const uint8_t*>(std::memchr(at + 1, 0x05, end - at - 1));  // `syscall` is 0f 05.
    if (at == nullptr) return;
    const auto after = reinterpret_cast<uintptr_t>(at + 1);
    if (at[-1] != 0x0f || is_go_sigaction(after, code)) continue;
    if (fixed_call_count_ == fixed_calls_.size() || after > UINT32_MAX) {
      rest_of_fixed_code_ = {rest_of_fixed_code_.first != 0 ? rest_of_fixed_code_.first : after, code.last};
      return;
    }
    fixed_calls_[fixed_call_count_++] = after;
  }
}

// A change by this process is served or refused. One that reached the kernel would hide later traps.
void ProgramFilter::guard_sigsys(SeccompProgram& filter) const {
  const auto for_each = [&](uint32_t offset, std::span<const Addresses> places, uint32_t action) {
    for (const Addresses range : places) add_for_range(filter, offset, range, SYS_rt_sigaction, action);
  };
  const uint32_t action_address = lower_half(1);
  single_out_sigsys_changes(filter);
  for_each(kCaller, std::array{libc_syscall_, executable_, code_for_go()}, kTrap);
  for_each(action_address, other_stacks_, SECCOMP_RET_ALLOW);
  const std::array<Addresses, 2> libraries = reserve_places_of_other_libraries();
  for (const uint32_t offset : {kCaller, action_address}) for_each(offset, libraries, SECCOMP_RET_ALLOW);

  filter.add_for_values(SYS_rt_sigaction, kTrap, equals(kCaller + 4, 0), kCaller,
                        std::span(fixed_calls_).first(fixed_call_count_));
  for_each(kCaller, {&rest_of_fixed_code_, 1}, kTrap);
  // Our heap may come to hold code. Go's, where its children keep the action, lies between these two.
  for (const Test outside :
       {equals(upper_half(1), 0), at_least(upper_half(1), upper(kPlacesOfExecutables[1].first))})
    add_for_range(filter, kCaller, heap_, SYS_rt_sigaction, failing_with(EINVAL), outside);
  // Go does not spawn unless this succeeds. It may not take effect, since we can have generated code there.
  for (const Addresses code : kPlacesOfExecutables)
    add_for_range(filter, kCaller, code, SYS_rt_sigaction, failing_with(0), is_null(2));

  // libuv does not spawn unless `signal` succeeds. Another program's libc has that call at the same place in
  // a page as ours, and its two actions side by side.
  constexpr uint32_t kLibcActionBytes = 160;
  const Test as_libc = equals(kCaller, after_libc_sigaction_ % kPageBytes, kPageBytes - 1);
  filter.add(SYS_rt_sigaction, failing_with(0),
             {as_libc, exceeds_by(lower_half(2), lower_half(1), kLibcActionBytes),
              at_most(upper_half(1), upper(other_stacks_[0].first) - 1)});
  if (libraries[0].first == 0 && libraries[1].first == 0)
    filter.add(SYS_rt_sigaction, failing_with(0), {as_libc});
  filter.add(SYS_rt_sigaction, failing_with(EINVAL), {});
}

MaybeFailure ProgramFilter::install() const {
  SeccompProgram filter(SECCOMP_RET_ALLOW);
  guard_window(filter);
  filter.add(SYS_io_uring_enter, SECCOMP_RET_ALLOW, {equals(lower_half(1), 0)});  // It submits nothing.
  for (const Addresses code : {libc_syscall_, executable_, liburing_}) {
    add_for_range(filter, kCaller, code, SYS_io_uring_setup, kTrap, unmarked());
    add_for_range(filter, kCaller, code, SYS_io_uring_enter, kTrap, unmarked(3));
  }
  for (const Addresses code : {libc_syscall_, executable_})
    guard_forks([&](auto... rule) { add_for_range(filter, kCaller, code, rule...); });
  // As where io_uring is switched off.
  filter.add(SYS_io_uring_setup, failing_with(EPERM), {unmarked()});
  filter.add(SYS_io_uring_enter, failing_with(EPERM), {unmarked(3)});
  guard_sigsys(filter);
  return install_for_process(filter);
}

}  // namespace farfence::client
