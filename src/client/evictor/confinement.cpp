#include "client/evictor/confinement.h"

#include <linux/io_uring.h>

#include "client/evictor/assistants.h"
#include "client/os/seccomp.h"

namespace farfence::client {
namespace {

constinit bool confined = false;
constinit bool can_open_nothing = false;

constinit std::array<sock_filter, BPF_MAXINSNS> offered_code{};
constinit uint16_t offered_length = 0;

void allow_evictors_calls(SeccompProgram& filter) {
  for (const int number : {SYS_futex, SYS_ioctl, SYS_write, SYS_madvise, SYS_process_madvise, SYS_sched_yield,
                           SYS_pread64, SYS_exit_group})
    filter.add(number, SECCOMP_RET_ALLOW, {});
  for (const int number :
       {SYS_poll, SYS_lseek, SYS_getdents64, SYS_readlinkat, SYS_mbind, SYS_getrusage})  // held/
    filter.add(number, SECCOMP_RET_ALLOW, {});
  for (const int number : {SYS_io_setup, SYS_io_submit, SYS_io_destroy})
    filter.add(number, SECCOMP_RET_ALLOW, {});
  filter.add(SYS_io_uring_register, SECCOMP_RET_ALLOW, {equals(lower_half(1), IORING_REGISTER_FILES_UPDATE)});
  for (const int number : {SYS_getpid, SYS_gettid, SYS_getresuid, SYS_getresgid, SYS_capget, SYS_capset,
                           SYS_setgroups, SYS_setresgid, SYS_setresuid})
    filter.add(number, SECCOMP_RET_ALLOW, {});
  for (const int option : {PR_GET_DUMPABLE, PR_SET_DUMPABLE, PR_SET_KEEPCAPS, PR_SET_MM, PR_SET_NAME})
    filter.add(SYS_prctl, SECCOMP_RET_ALLOW, {equals(lower_half(0), option)});
  for (const int number : {SYS_pidfd_getfd, SYS_statx})
    filter.add(number, SECCOMP_RET_ALLOW, {});  // kill_notice.h
  for (const int number : {SYS_rt_tgsigqueueinfo, SYS_kill})
    filter.add(number, SECCOMP_RET_ALLOW, {equals(lower_half(0), sys(SYS_getpid))});
  filter.add(SYS_rt_sigaction, SECCOMP_RET_ALLOW, {equals(lower_half(0), SIGBUS)});
  // For assistants.
  filter.add(SYS_clone, SECCOMP_RET_ALLOW, {equals(lower_half(0), Assistants::kCloneFlags, ~CLONE_UNTRACED)});
  filter.add(SYS_mprotect, SECCOMP_RET_ALLOW, {equals(lower_half(2), kReadWrite)});
  // For the end of its handshake. It cannot make another socket.
  for (const int number : {SYS_recvmsg, SYS_close, SYS_munmap, SYS_exit})
    filter.add(number, SECCOMP_RET_ALLOW, {});
}

// Each kind of right is numbered from zero, and the kernel refuses those that it does not know. Any other
// error says nothing about a right.
long make_strictest_rules() {
  struct Rights {
    uint64_t files = 0;
    uint64_t ports = 0;
    uint64_t scopes = 0;
  } rights;
  const auto make_rules = [&] { return sys(SYS_landlock_create_ruleset, &rights, sizeof rights, 0); };
  constexpr uint64_t kAbstractSockets = 1;  // The next is for signals, which the thread must send.
  for (const auto& [kind, wanted] : {std::pair{&rights.files, UINT64_MAX},
                                     {&rights.ports, UINT64_MAX},
                                     {&rights.scopes, kAbstractSockets}}) {
    for (uint64_t right = 1; (right & wanted) != 0; right <<= 1) {
      *kind |= right;
      const long rules = make_rules();
      if (rules == -EINVAL || rules == -E2BIG) {
        *kind &= ~right;
        break;
      }
      if (rules < 0) return rules;
      sys(SYS_close, rules);
    }
  }
  return make_rules();
}

}  // namespace

MaybeFailure confine_this_thread() {
  if (sys(SYS_getuid) > 0 && sys(SYS_geteuid) > 0) return std::nullopt;
  SeccompProgram filter(failing_with(EPERM));
  allow_evictors_calls(filter);
  const long result = filter.install(failing_with(EPERM), 0);
  confined = result == 0;
  can_open_nothing |= confined;
  return failure_if_negative("confine the evictor thread", result);
}

// The program's thread gets this one too. It is never the stricter, and of equal verdicts the later counts.
bool offer_filter(const sock_fprog* programs) {
  SeccompProgram exceptions(SECCOMP_RET_ALLOW);
  allow_evictors_calls(exceptions);
  // For that thread, until it has installed its own.
  for (const int number : {SYS_rt_sigprocmask, SYS_rt_sigaction, SYS_rt_sigreturn, SYS_seccomp})
    exceptions.add(number, SECCOMP_RET_ALLOW, {});
  exceptions.add(SYS_prctl, SECCOMP_RET_ALLOW, {equals(lower_half(0), PR_SET_SECCOMP)});
  exceptions.leave_other_architectures_to_what_follows();
  if (!is_readable_whole(programs) || exceptions.rules().size() + programs->len > offered_code.size())
    return false;

  offered_length = 0;
  for (const sock_filter& instruction : exceptions.rules()) offered_code[offered_length++] = instruction;
  for (const sock_filter& instruction : std::span(programs->filter, programs->len)) {
    if (!is_readable(&instruction)) return false;
    sock_filter& copy = offered_code[offered_length++] = instruction;
    if (copy.code == (BPF_RET | BPF_K) && raises_sigsys(copy.k)) copy.k = failing_with(EPERM);
  }
  return true;
}

// The kernel refuses if the other thread has a filter that this one lacks.
void take_offered_filter() {
  const sock_fprog filter{offered_length, offered_code.data()};
  confined = sys(SYS_seccomp, SECCOMP_SET_MODE_FILTER,
                 SECCOMP_FILTER_FLAG_TSYNC | SECCOMP_FILTER_FLAG_SPEC_ALLOW, &filter) == 0;
}

bool is_confined() { return confined; }

void forget_confinement() { confined = can_open_nothing = false; }

long give_up_files_and_ports() {
  if (can_open_nothing) return 0;
  const long rules = make_strictest_rules();
  if (rules == -ENOSYS || rules == -EOPNOTSUPP) return 0;  // This kernel has no Landlock.
  if (rules < 0) return rules;
  long result = sys(SYS_landlock_restrict_self, rules, 0);
  // Only if it must, since the library's filter copies that flag to the program's threads.
  if (result == -EPERM && sys(SYS_prctl, PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0)
    result = sys(SYS_landlock_restrict_self, rules, 0);
  sys(SYS_close, rules);
  can_open_nothing = result == 0;
  return result == -E2BIG ? 0 : result;  // It has inherited as many layers of rules as a thread can have.
}

}  // namespace farfence::client
