#include "client/preload/identity_calls.h"

#include <dlfcn.h>
#include <unistd.h>

#include <mutex>

#include "client/attachment.h"

namespace farfence::client {
namespace {

constinit CallWatcher before_change_of_user = nullptr;

template <auto kReplacement>
constinit decltype(kReplacement) next = nullptr;

template <auto kReplacement>
void find_next(const char* name) {
  next<kReplacement> = reinterpret_cast<decltype(kReplacement)>(dlsym(RTLD_NEXT, name));
}

void have_evictor_follow() {
  Attachment* attachment = current_attachment();
  if (attachment == nullptr || !attachment->is_own_process()) return;
  const std::lock_guard lock(attachment->host.mutex);
  attachment->host.evictor.follow(Identity::of_this_thread());
}

template <auto kReplacement, typename... Ids>
int change_ids(Ids... ids) {
  const int result = next<kReplacement>(ids...);
  if (result == 0) have_evictor_follow();
  return result;
}

template <auto kReplacement, typename... Ids>
int change_user(Ids... ids) {
  SystemCall call{.number = SYS_setresuid, .arguments = {UINT32_MAX, UINT32_MAX, UINT32_MAX}};
  std::ranges::copy(std::array{ids...}, call.arguments.begin());
  before_change_of_user(call);
  return change_ids<kReplacement>(ids...);
}

}  // namespace

void find_identity_functions(CallWatcher before) {
  before_change_of_user = before;
  find_next<&setuid>("setuid");
  find_next<&seteuid>("seteuid");
  find_next<&setreuid>("setreuid");
  find_next<&setresuid>("setresuid");
  find_next<&setgid>("setgid");
  find_next<&setegid>("setegid");
  find_next<&setregid>("setregid");
  find_next<&setresgid>("setresgid");
}

// The first thread stands for the process, as it does in /proc.
long handle_identity_call(const SystemCall& call) {
  const long result = own_system_call(call.number, call.arguments);
  if (result == 0 && sys(SYS_gettid) == sys(SYS_getpid)) have_evictor_follow();
  return result;
}

}  // namespace farfence::client

using farfence::client::change_ids;
using farfence::client::change_user;

extern "C" {

[[gnu::visibility("default")]] int setuid(uid_t user) noexcept { return change_user<&setuid>(user); }

[[gnu::visibility("default")]] int seteuid(uid_t user) noexcept { return change_user<&seteuid>(user); }

[[gnu::visibility("default")]] int setreuid(uid_t real, uid_t effective) noexcept {
  return change_user<&setreuid>(real, effective);
}

[[gnu::visibility("default")]] int setresuid(uid_t real, uid_t effective, uid_t saved) noexcept {
  return change_user<&setresuid>(real, effective, saved);
}

[[gnu::visibility("default")]] int setgid(gid_t group) noexcept { return change_ids<&setgid>(group); }

[[gnu::visibility("default")]] int setegid(gid_t group) noexcept { return change_ids<&setegid>(group); }

[[gnu::visibility("default")]] int setregid(gid_t real, gid_t effective) noexcept {
  return change_ids<&setregid>(real, effective);
}

[[gnu::visibility("default")]] int setresgid(gid_t real, gid_t effective, gid_t saved) noexcept {
  return change_ids<&setresgid>(real, effective, saved);
}
}
