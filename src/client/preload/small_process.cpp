#include "client/preload/small_process.h"

#include <link.h>
#include <linux/seccomp.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/stat.h>

#include "base/linux.h"
#include "client/memory/window.h"
#include "client/os/byte_pairs.h"
#include "client/os/libc_names.h"
#include "client/os/newer_glibc.h"
#include "client/os/pages.h"
#include "client/traps/call_filter.h"

namespace farfence::client {
namespace {

// To search more would take longer than to attach.
constexpr size_t kMostBytesSearched = 4 << 20;

// These change their root or user only to start another program.
constexpr auto kLaunchers = std::to_array<std::string_view>(
    {"chroot", "nsenter", "runuser", "setpriv", "start-stop-daemon", "su", "sudo", "unshare"});

bool may_have_call(const LoadedCode& segment) {
  const auto is_no_call = [&](uintptr_t site) {
    return segment.is_in_other_instruction(reinterpret_cast<uint8_t*>(site - 2));
  };
  return segment.code.size() > kMostBytesSearched || !are_readable(segment.code) ||
         !for_each_call_site(segment.code, reinterpret_cast<uintptr_t>(segment.code.data()), is_no_call);
}

// The file stands for the loaded library, so its code and its table of functions must lie as they will in
// memory.
bool may_have_call(Code file, uint64_t code_offset) {
  const auto& header = *reinterpret_cast<const ElfW(Ehdr)*>(file.data());
  const auto has = [&](uint64_t offset, uint64_t bytes) {
    return offset <= file.size() && bytes <= file.size() - offset;
  };
  if (!is_readable_whole(&header) || !has(header.e_phoff, header.e_phnum * sizeof(ElfW(Phdr)))) return true;
  const dl_phdr_info object{.dlpi_addr = reinterpret_cast<uintptr_t>(file.data()),
                            .dlpi_phdr = reinterpret_cast<const ElfW(Phdr)*>(file.data() + header.e_phoff),
                            .dlpi_phnum = header.e_phnum};
  std::optional<uintptr_t> code;
  for (const ElfW(Phdr) & segment : std::span(object.dlpi_phdr, object.dlpi_phnum)) {
    const bool is_code = segment.p_type == PT_LOAD && (segment.p_flags & PF_X) != 0;
    if (!is_code && segment.p_type != PT_GNU_EH_FRAME) continue;
    if (segment.p_vaddr != segment.p_offset || !has(segment.p_offset, segment.p_memsz)) return true;
    if (is_code && page_start(segment.p_offset) == code_offset) code = object.dlpi_addr + segment.p_vaddr;
  }
  return !code || may_have_call(LoadedCode::in_object(object, *code));
}

// Those of libc and the loader are diverted, and the vDSO's only tell the time.
bool are_calls_known(Code code) {
  const auto holds = [&](uintptr_t address) {
    return address - reinterpret_cast<uintptr_t>(code.data()) < code.size();
  };
  return is_in_libc(reinterpret_cast<uintptr_t>(code.data())) || holds(_r_debug.r_brk) ||
         holds(auxiliary_value(AT_SYSINFO_EHDR)) || holds(reinterpret_cast<uintptr_t>(&are_calls_known));
}

// An older libc says so in each thread's header.
bool has_made_threads() {
  constexpr size_t kMultipleThreadsOffset = 0x18;
  if (libc_has(&__libc_single_threaded)) return __libc_single_threaded == 0;
  return static_cast<const std::byte*>(__builtin_thread_pointer())[kMultipleThreadsOffset] != std::byte{0};
}

bool is_launcher() { return std::ranges::count(kLaunchers, program_name()) != 0; }

bool names_other_user(std::span<const uint64_t> ids) {
  return std::ranges::any_of(ids, [](uint32_t id) { return id != UINT32_MAX && id != sys(SYS_geteuid); });
}

}  // namespace

// A library that has started before this one may have made a thread. An ancestor's filter of libfarfence
// would refuse calls on the break.
bool may_start_small() {
  if (has_made_threads() || (has_library_filter() && !has_run_filter())) return false;
  const auto search = [](dl_phdr_info* object, size_t, void*) {
    for (const ElfW(Phdr) & segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
      if (segment.p_type != PT_LOAD || (segment.p_flags & PF_X) == 0) continue;
      const LoadedCode loaded = LoadedCode::in_object(*object, object->dlpi_addr + segment.p_vaddr);
      if (segment.p_flags != (PF_R | PF_X) || (!are_calls_known(loaded.code) && may_have_call(loaded)))
        return 1;
    }
    return 0;
  };
  return for_each_object(search, nullptr) == 0;
}

// The loader has yet to map the later segments, so this looks at the file.
bool may_make_unseen_calls(const SystemCall& call) {
  const auto [hint, bytes, protection, flags, fd, offset] = call.arguments;
  if ((protection & PROT_EXEC) == 0) return false;
  struct stat status{};
  if (protection != (PROT_READ | PROT_EXEC) || sys(SYS_fstat, fd, &status) < 0) return true;
  const long file = sys_mmap(0, status.st_size, PROT_READ, MAP_PRIVATE, static_cast<int>(fd));
  if (file < 0) return true;
  const bool found = may_have_call(Code(reinterpret_cast<uint8_t*>(file), status.st_size), offset);
  sys(SYS_munmap, file, status.st_size);
  return found;
}

bool must_attach_before(const SystemCall& call) {
  const Arguments& arguments = call.arguments;
  const auto option = static_cast<int>(arguments[0]);
  switch (call.number) {
    case SYS_clone:
      return (arguments[0] & (CLONE_VM | CLONE_VFORK)) == CLONE_VM;
    case SYS_mmap:
      if (arguments[0] < kWindowAddress + kWindowBytes && arguments[0] + arguments[1] > kWindowAddress)
        return true;
      [[fallthrough]];
    case SYS_mprotect:
    case SYS_pkey_mprotect:
      return (arguments[2] & PROT_EXEC) != 0 && !is_from_loader(call);
    case SYS_prctl:
      return option == PR_SET_SECCOMP || option == PR_SET_SYSCALL_USER_DISPATCH ||
             option == kernel::kPrSetMemoryMerge;
    case SYS_seccomp:
      return option == SECCOMP_SET_MODE_STRICT || option == SECCOMP_SET_MODE_FILTER;
    case SYS_mremap:
    case SYS_mlockall:
    case SYS_io_uring_setup:
    case SYS_io_uring_register:
    case SYS_pidfd_getfd:
    case SYS_landlock_restrict_self:
      return true;
    case SYS_chroot:
    case SYS_pivot_root:
      return !is_launcher();
    case SYS_setuid:
      return names_other_user(std::span(arguments).first(1)) && !is_launcher();
    case SYS_setreuid:
      return names_other_user(std::span(arguments).first(2)) && !is_launcher();
    case SYS_setresuid:
      return names_other_user(std::span(arguments).first(3)) && !is_launcher();
    default:
      return false;
  }
}

}  // namespace farfence::client
