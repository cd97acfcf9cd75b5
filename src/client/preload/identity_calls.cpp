#include "client/preload/identity_calls.h"

#include <unistd.h>

#include <mutex>

#include "client/attachment.h"

namespace farfence::client {
namespace {

constinit CallWatcher before_change_of_user = nullptr;

void have_evictor_follow() {
  Attachment* attachment = current_attachment();
  if (attachment == nullptr || !attachment->is_own_process()) return;
  const std::lock_guard lock(attachment->host.mutex);
  attachment->host.evictor.follow(Identity::of_this_thread());
}

enum class Kind : uint8_t { user, group };
enum class Form : uint8_t { plain, effective, real_and_effective, all_three };

// One of libc's eight functions.
template <Kind kKind, Form kForm, typename... Ids>
struct IdChange {
  static Replacement named(std::string_view name) { return {name, make, &original}; }

  static int make(Ids... ids) {
    if (kKind == Kind::user) {
      SystemCall call{.number = SYS_setresuid, .arguments = {UINT32_MAX, UINT32_MAX, UINT32_MAX}};
      std::ranges::copy(std::array{ids...}, call.arguments.begin());
      before_change_of_user(call);
    }
    const int result = original(ids...);
    if (result == 0) have_evictor_follow();
    return result;
  }

  static inline constinit std::add_pointer_t<int(Ids...)> original = nullptr;
};

}  // namespace

MaybeFailure replace_identity_functions(CallWatcher before, bool& missed_any) {
  using enum Kind;
  using enum Form;
  before_change_of_user = before;
  const std::array replacements{IdChange<user, plain, uid_t>::named("setuid"),
                                IdChange<user, effective, uid_t>::named("seteuid"),
                                IdChange<user, real_and_effective, uid_t, uid_t>::named("setreuid"),
                                IdChange<user, all_three, uid_t, uid_t, uid_t>::named("setresuid"),
                                IdChange<group, plain, gid_t>::named("setgid"),
                                IdChange<group, effective, gid_t>::named("setegid"),
                                IdChange<group, real_and_effective, gid_t, gid_t>::named("setregid"),
                                IdChange<group, all_three, gid_t, gid_t, gid_t>::named("setresgid")};
  return replace_in_libc(replacements, missed_any);
}

// The first thread stands for the process, as it does in /proc.
long handle_identity_call(const SystemCall& call) {
  const long result = own_system_call(call.number, call.arguments);
  if (result == 0 && sys(SYS_gettid) == sys(SYS_getpid)) have_evictor_follow();
  return result;
}

}  // namespace farfence::client
