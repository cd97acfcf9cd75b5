#include "client/traps/call_filter.h"

#include <link.h>
#include <sys/shm.h>
#include <unistd.h>

#include "base/geometry.h"
#include "base/linux.h"
#include "client/fork.h"
#include "client/memory/window.h"
#include "client/os/seccomp.h"

namespace farfence::client {
namespace {

constexpr uint32_t kTrap = SECCOMP_RET_TRAP | kTrapTag;

constexpr uint32_t upper(uint64_t value) { return value >> 32; }
constexpr Test in_window(int argument) {
  return equals(upper_half(argument), upper(kWindowAddress), upper(~(kWindowBytes - 1)));
}
constexpr Test has_flag(int argument, uint32_t flag) { return equals(lower_half(argument), flag, flag); }
constexpr Test unmarked(int argument = 5) { return differs(upper_half(argument), kOwnCallMark); }

// A rule for each call on a range of addresses: its first two arguments, for which `first` and `second` hold.
void trap_range_calls(SeccompProgram& filter, Test first, Test second = {}) {
  filter.add(SYS_mmap, kTrap, {first, second, has_flag(3, MAP_FIXED), unmarked(4)});
  for (const int number : {SYS_munmap, SYS_mprotect, SYS_pkey_mprotect, SYS_madvise, SYS_mremap, SYS_mlock,
                           SYS_mlock2, SYS_munlock, SYS_mincore, SYS_msync}) {
    filter.add(number, kTrap, {first, second, unmarked()});
  }
}

void guard_window(SeccompProgram& filter) {
  trap_range_calls(filter, in_window(0));
  filter.add(SYS_mremap, kTrap, {in_window(4), has_flag(3, MREMAP_FIXED), unmarked()});
  // These have no far form, and programs expect that they may fail.
  filter.add(SYS_shmat, failing_with(EINVAL), {in_window(1), has_flag(2, SHM_REMAP)});
  filter.add(kernel::kSysMseal, failing_with(EINVAL), {in_window(0)});
  // Its ranges are out of the filter's sight. The advice that is let through changes no contents.
  const uint32_t advice = lower_half(3);
  filter.add(SYS_process_madvise, failing_with(EINVAL),
             {differs(advice, MADV_COLD), differs(advice, MADV_PAGEOUT), differs(advice, MADV_WILLNEED),
              unmarked()});
}

ProgramFilter::Code code_of(const dl_phdr_info& object) {
  ProgramFilter::Code code;
  for (const ElfW(Phdr) & segment : std::span(object.dlpi_phdr, object.dlpi_phnum)) {
    if (segment.p_type != PT_LOAD || (segment.p_flags & PF_X) == 0) continue;
    if (code.first == 0) code.first = object.dlpi_addr + segment.p_vaddr;
    code.last = object.dlpi_addr + segment.p_vaddr + segment.p_memsz;
  }
  return code;
}

// The filter compares halves of addresses, so this takes a rule for each upper half.
void trap_rings_made_by(SeccompProgram& filter, ProgramFilter::Code code) {
  constexpr uint32_t kLower = offsetof(seccomp_data, instruction_pointer);
  for (uintptr_t first = code.first; first != 0 && first <= code.last; first = (first | UINT32_MAX) + 1) {
    const uintptr_t last = std::min(code.last, first | UINT32_MAX);
    filter.add(
        SYS_io_uring_setup, kTrap,
        {equals(kLower + 4, upper(first)), at_least(kLower, first), at_most(kLower, last), unmarked()});
  }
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
  // A range that reaches an arena from below the window is at least this long.
  trap_range_calls(filter, at_most(upper_half(0), upper(kWindowAddress)),
                   at_least(upper_half(1), upper(kWindowMarginBytes)));
  for (const int number : {SYS_fork, SYS_execve, SYS_execveat, SYS_io_uring_setup})
    filter.add(number, kTrap, {unmarked()});
  filter.add(SYS_clone, kTrap, {equals(lower_half(0), 0, kDeclinedCloneFlags), unmarked()});
  filter.add(SYS_mlockall, failing_with(ENOMEM), {});
  // Go's children reset every handler before they exec, while a trap would kill them. This one stays.
  for (const uint32_t action_half : {lower_half(1), upper_half(1)}) {
    filter.add(SYS_rt_sigaction, failing_with(0),
               {equals(lower_half(0), SIGSYS), differs(action_half, 0), unmarked()});
  }
  return install_for_process(filter);
}

// Only code at a random address counts, where another program will not have its own.
ProgramFilter::ProgramFilter() {
  constexpr size_t kSyscallBytes = 32;
  const auto entry = reinterpret_cast<uintptr_t>(&syscall);
  ring_makers_[0] = {entry, entry + kSyscallBytes};
  const auto look_at = [](dl_phdr_info* object, size_t, void* self) {
    auto& makers = static_cast<ProgramFilter*>(self)->ring_makers_;
    if (object->dlpi_name[0] == '\0' && object->dlpi_addr != 0) makers[1] = code_of(*object);
    if (std::strstr(object->dlpi_name, "/liburing") != nullptr) makers[2] = code_of(*object);
    return 0;
  };
  dl_iterate_phdr(look_at, this);
}

MaybeFailure ProgramFilter::install() const {
  SeccompProgram filter(SECCOMP_RET_ALLOW);
  guard_window(filter);
  for (const Code code : ring_makers_) trap_rings_made_by(filter, code);
  filter.add(SYS_io_uring_setup, failing_with(EPERM), {unmarked()});  // As where io_uring is switched off.
  return install_for_process(filter);
}

}  // namespace farfence::client
