#include "client/evictor/identity.h"

#include <linux/capability.h>
#include <sys/prctl.h>

#include "client/os/kernel_files.h"

namespace farfence::client {
namespace {

constexpr uint64_t kTicksBetweenLooks = 100'000 * kTicksPerMicrosecond;

// The thread needs no capability but these, by which to follow a later change.
constexpr uint32_t kToChangeIds = CAP_TO_MASK(CAP_SETUID) | CAP_TO_MASK(CAP_SETGID);

using Capabilities = std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3>;

// Zero names the calling thread.
uint64_t permitted_capabilities_of(long thread) {
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, static_cast<int>(thread)};
  Capabilities sets{};
  sys(SYS_capget, &header, sets.data());
  return sets[0].permitted | (uint64_t{sets[1].permitted} << 32);
}

void set_capabilities(uint32_t effective, uint32_t permitted) {
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, 0};
  const Capabilities sets{{{.effective = effective, .permitted = permitted}}};
  sys(SYS_capset, &header, sets.data());
}

bool read_ids(Text& status, const char* label, std::array<uint32_t, 3>& ids) {
  return status.skip_past(label) && std::ranges::all_of(ids, [&](uint32_t& id) {
           const std::optional<uint64_t> number = status.number();
           id = static_cast<uint32_t>(number.value_or(0));
           return number.has_value();
         });
}

// Nothing once that thread has ended, as libc then no longer changes it.
std::optional<Identity> of_first_thread(long status_file) {
  Text status(status_file);
  Identity identity;
  if (!status.skip_past("\nState:\t") || status.next() == 'Z' ||
      !read_ids(status, "\nUid:", identity.users) || !read_ids(status, "\nGid:", identity.groups))
    return std::nullopt;
  identity.permitted_capabilities = permitted_capabilities_of(sys(SYS_getpid));
  return identity;
}

bool can_change(const Identity& identity) {
  const auto differ = [](const std::array<uint32_t, 3>& ids) { return ids[0] != ids[1] || ids[0] != ids[2]; };
  return identity.permitted_capabilities != 0 || differ(identity.users) || differ(identity.groups);
}

}  // namespace

Identity Identity::of_this_thread() {
  Identity identity{.permitted_capabilities = permitted_capabilities_of(0)};
  sys(SYS_getresuid, identity.users.data(), &identity.users[1], &identity.users[2]);
  sys(SYS_getresgid, identity.groups.data(), &identity.groups[1], &identity.groups[2]);
  return identity;
}

void IdentityFollower::open() {
  followed_ = Identity::of_this_thread();
  first_threads_status_ = can_change(followed_) ? open_in(AT_FDCWD, "/proc/self/status") : -1;
  next_look_ = __rdtsc() + kTicksBetweenLooks;
}

void IdentityFollower::follow(const Identity& programs) {
  if (programs == followed_) return;
  followed_ = programs;
  // A change of ids forbids core dumps of the whole process, which the program may have allowed again.
  const bool dumpable = sys(SYS_prctl, PR_GET_DUMPABLE) == 1;
  const auto own = static_cast<uint32_t>(permitted_capabilities_of(0) & kToChangeIds);
  set_capabilities(own, own);
  sys(SYS_prctl, PR_SET_KEEPCAPS, 1);
  sys(SYS_setgroups, 0, nullptr);
  sys(SYS_setresgid, programs.groups[0], programs.groups[1], programs.groups[2]);
  sys(SYS_setresuid, programs.users[0], programs.users[1], programs.users[2]);
  set_capabilities(0, permitted_capabilities_of(0) & programs.permitted_capabilities);
  if (dumpable) sys(SYS_prctl, PR_SET_DUMPABLE, 1);
}

void IdentityFollower::look() {
  if (first_threads_status_ < 0 || __rdtsc() < next_look_) return;
  next_look_ = __rdtsc() + kTicksBetweenLooks;
  if (const std::optional<Identity> programs = of_first_thread(first_threads_status_)) follow(*programs);
}

}  // namespace farfence::client
