#include "client/preload/sandbox.h"

#include <linux/seccomp.h>
#include <sys/prctl.h>

#include <mutex>

#include "client/evictor/confinement.h"
#include "client/preload/served_calls.h"
#include "client/traps/programs_filter.h"

namespace farfence::client {
namespace {

// Only the first can be shared, and it may forbid the calls by which the evictor is asked.
constinit std::atomic<bool> has_installed_one = false;
// A filter for all threads brings its caller's earlier ones with it.
constinit std::atomic<long> thread_without_mbind = 0;

const sock_fprog* filter_of(const SystemCall& call) {
  return reinterpret_cast<const sock_fprog*>(call.arguments[2]);
}

bool has_flag(const SystemCall& call, uint64_t flag) {
  return call.number == SYS_seccomp && (call.arguments[1] & flag) != 0;
}

// The kernel checks the flags and the caller's right before it reads an instruction.
bool is_permitted(SystemCall call) {
  const sock_fprog unreadable{1, reinterpret_cast<sock_filter*>(alignof(sock_filter))};
  call.arguments[2] = reinterpret_cast<uintptr_t>(&unreadable);
  return raw_system_call(call.number, call.arguments) == -EFAULT;
}

// Returns whether the caller is the program's only thread, and the evictor is shut in.
bool bring_evictor_inside(HostLink& host, const SystemCall& call) {
  const std::lock_guard lock(host.mutex);
  const bool is_offered = !has_flag(call, SECCOMP_FILTER_FLAG_NEW_LISTENER) && is_permitted(call) &&
                          offer_filter(filter_of(call));
  return host.evictor.enter_sandbox(is_offered, /*may_call_seccomp=*/call.number == SYS_seccomp);
}

}  // namespace

// Without a filter, the call only asks what the kernel knows.
bool installs_filter(const SystemCall& call) {
  const auto option = static_cast<int>(call.arguments[0]);
  if (call.arguments[2] == 0) return false;
  if (call.number == SYS_seccomp) return option == SECCOMP_SET_MODE_FILTER;
  return call.number == SYS_prctl && option == PR_SET_SECCOMP && call.arguments[1] == SECCOMP_MODE_FILTER;
}

std::optional<long> install_programs_filter(Attachment& attachment, SystemCall call) {
  const bool forbids_mbind = always_forbids(filter_of(call), SYS_mbind);
  const bool is_for_all = has_flag(call, SECCOMP_FILTER_FLAG_TSYNC);
  const long thread = forbids_mbind || is_for_all ? sys(SYS_gettid) : 0;
  if (current_attachment() != nullptr) {
    const bool is_inside =
        !has_installed_one && attachment.is_own_process() && bring_evictor_inside(attachment.host, call);
    if (is_for_all && is_inside) {
      call.arguments[1] &= ~SECCOMP_FILTER_FLAG_TSYNC;
    } else if (is_for_all && (forbids_mbind || thread == thread_without_mbind)) {
      complain(
          {"refusing a seccomp filter for all threads, since farfence's would lose mbind, which paging "
           "needs"});
      return -EPERM;
    }
  }
  handle_system_call(attachment, call);  // It only prepares.
  await_present_looks();
  const long result = raw_system_call(call.number, call.arguments);
  if (result >= 0) has_installed_one = true;
  if (result >= 0 && forbids_mbind) thread_without_mbind = thread;
  return result;
}

}  // namespace farfence::client
