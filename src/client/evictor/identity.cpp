#include "client/evictor/identity.h"

#include <linux/capability.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/stat.h>

#include "client/os/kernel_files.h"

namespace farfence::client {
namespace {

constexpr uint64_t kTicksBetweenLooks = 100'000 * kTicksPerMicrosecond;

// The thread needs no capability but these, by which to follow a later change.
constexpr uint32_t kToChangeIds = CAP_TO_MASK(CAP_SETUID) | CAP_TO_MASK(CAP_SETGID);

constexpr uint64_t kUnknownGroups = 1;  // As a digest.

using Capabilities = std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3>;

// Zero names the calling thread.
std::optional<Capabilities> capabilities_of(long thread) {
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, static_cast<int>(thread)};
  Capabilities sets{};
  return sys(SYS_capget, &header, sets.data()) == 0 ? std::optional(sets) : std::nullopt;
}

// If a filter hides them, the thread may have any, and can count on none.
Capabilities own_capabilities() {
  return capabilities_of(0).value_or(Capabilities{{{.permitted = ~0U}, {.permitted = ~0U}}});
}

uint64_t permitted_in(const Capabilities& sets) {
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

struct Status {
  bool operator==(const Status&) const = default;

  Identity identity;
  uint64_t groups_digest = 0;
};

// Since Linux 6.13. It does not tell the supplementary groups.
std::optional<Status> ask_pidfd(long pidfd) {
  struct PidfdInfo {
    uint64_t wanted = 1 << 1;  // PIDFD_INFO_CREDS
    uint64_t cgroup = 0;
    std::array<uint32_t, 3> process_ids{};
    std::array<uint32_t, 9> ids{};  // Users and groups in turn.
  } info;
  if (sys(SYS_ioctl, pidfd, _IOWR(0xff, 11, PidfdInfo), &info) < 0) return std::nullopt;
  const std::optional<Capabilities> sets = capabilities_of(sys(SYS_getpid));
  if (!sets) return std::nullopt;
  const auto& ids = info.ids;
  return Status{{{ids[0], ids[2], ids[4]}, {ids[1], ids[3], ids[5]}, permitted_in(*sets)}, kUnknownGroups};
}

// Nothing once the thread has ended, as libc then no longer changes it.
std::optional<Status> read_status(long file) {
  Text text(file);
  Status status;
  if (!text.skip_past("\nState:\t")) return ask_pidfd(file);
  if (text.next() == 'Z' || !read_ids(text, "\nUid:", status.identity.users) ||
      !read_ids(text, "\nGid:", status.identity.groups) || !text.skip_past("\nGroups:"))
    return std::nullopt;
  constexpr uint64_t kPrime = 0x100000001b3;
  while (const std::optional<uint64_t> group = text.number())
    status.groups_digest = (status.groups_digest + *group + 1) * kPrime;
  if (!text.skip_past("\nCapPrm:\t")) return std::nullopt;
  uint64_t& permitted = status.identity.permitted_capabilities;
  for (char digit = text.next(); digit >= '0'; digit = text.next())
    permitted = (permitted << 4) | (is_digit(digit) ? digit - '0' : digit - 'a' + 10);
  return status;
}

bool can_change(const Identity& identity) {
  const auto differ = [](const std::array<uint32_t, 3>& ids) { return ids[0] != ids[1] || ids[0] != ids[2]; };
  return identity.permitted_capabilities != 0 || differ(identity.users) || differ(identity.groups);
}

void take_ids(const Identity& own, const Identity& programs) {
  // A change of ids forbids core dumps of the whole process, which the program may have allowed again.
  const bool dumpable = sys(SYS_prctl, PR_GET_DUMPABLE) == 1;
  if (own.groups != programs.groups)
    sys(SYS_setresgid, programs.groups[0], programs.groups[1], programs.groups[2]);
  if (own.users != programs.users) {
    sys(SYS_prctl, PR_SET_KEEPCAPS, (programs.permitted_capabilities & kToChangeIds) != 0 ? 1 : 0);
    sys(SYS_setresuid, programs.users[0], programs.users[1], programs.users[2]);
  }
  if (dumpable) sys(SYS_prctl, PR_SET_DUMPABLE, 1);
}

}  // namespace

std::optional<Identity> Identity::of_this_thread() {
  const std::optional<Capabilities> sets = capabilities_of(0);
  Identity identity;
  if (!sets || sys(SYS_getresuid, identity.users.data(), &identity.users[1], &identity.users[2]) < 0 ||
      sys(SYS_getresgid, identity.groups.data(), &identity.groups[1], &identity.groups[2]) < 0)
    return std::nullopt;
  identity.permitted_capabilities = permitted_in(*sets);
  return identity;
}

bool IdentityFollower::open() {
  const long own_file = open_in(AT_FDCWD, "/proc/thread-self/status");
  const std::optional<Status> own = read_status(own_file);
  sys(SYS_close, own_file);
  followed_ = own ? own->identity : Identity::of_this_thread().value_or(Identity{});
  own_groups_ = own ? own->groups_digest : kUnknownGroups;
  next_look_ = __rdtsc() + kTicksBetweenLooks;
  first_threads_status_ = threads_ = -1;
  if (!can_change(followed_)) return true;
  first_threads_status_ = open_in(AT_FDCWD, "/proc/self/status");
  if (first_threads_status_ < 0) first_threads_status_ = sys(SYS_pidfd_open, sys(SYS_getpid), 0);
  threads_ = open_in(AT_FDCWD, "/proc/self/task");
  return threads_ >= 0 || read_status(first_threads_status_);
}

void IdentityFollower::follow(const Identity& programs) {
  const Identity own = Identity::of_this_thread().value_or(followed_);
  followed_ = programs;
  const bool changes_ids = own.users != programs.users || own.groups != programs.groups;
  const std::optional<Status> first = read_status(first_threads_status_);
  const bool drops_groups =
      own_groups_ != 0 && (changes_ids || (first && first->groups_digest != own_groups_));

  const auto needed = static_cast<uint32_t>(own.permitted_capabilities & kToChangeIds);
  const bool raises = (changes_ids || drops_groups) && (needed & ~own_capabilities()[0].effective) != 0;
  if (raises) set_capabilities(needed, needed);
  if (drops_groups) {
    sys(SYS_setgroups, 0, nullptr);
    own_groups_ = 0;
  }
  if (changes_ids) take_ids(own, programs);
  const uint64_t left = permitted_in(own_capabilities());
  if (raises || (left & ~programs.permitted_capabilities) != 0)
    set_capabilities(0, left & programs.permitted_capabilities & kToChangeIds);
}

// The thread may not open another's status. But one that can no longer choose its user has settled on its
// effective ids, which own its directory.
std::optional<Identity> IdentityFollower::find_unprivileged_thread(std::span<const Word> assistants) const {
  std::optional<Identity> found;
  any_entry(threads_, [&](const char* name) {
    const auto thread = static_cast<long>(number_from([at = name]() mutable { return *at++; }).value_or(0));
    if (std::ranges::any_of(assistants, [&](uint32_t assistant) { return assistant == thread; }))
      return false;
    const std::optional<Capabilities> sets = capabilities_of(thread);
    struct statx directory{};
    if (!sets || ((*sets)[0].permitted & CAP_TO_MASK(CAP_SETUID)) != 0 || thread == sys(SYS_getpid) ||
        thread == sys(SYS_gettid) || sys(SYS_statx, threads_, name, 0, STATX_UID | STATX_GID, &directory) < 0)
      return false;
    found = followed_;  // Root also owns the directory of a thread that is just ending.
    found->permitted_capabilities = permitted_in(*sets);
    if (directory.stx_uid != 0 && directory.stx_uid != followed_.users[1])
      found->users.fill(directory.stx_uid);
    if (directory.stx_gid != 0 && directory.stx_gid != followed_.groups[1])
      found->groups.fill(directory.stx_gid);
    return true;
  });
  return found;
}

std::optional<Identity> IdentityFollower::look(std::span<const Word> assistants) {
  if (first_threads_status_ < 0 || __rdtsc() < next_look_) return std::nullopt;
  next_look_ = __rdtsc() + kTicksBetweenLooks;
  const std::optional<Status> first = read_status(first_threads_status_);
  if (!first) {
    const std::optional<Identity> other = find_unprivileged_thread(assistants);
    return other != followed_ ? other : std::nullopt;
  }
  const bool same = first->identity == followed_ && (own_groups_ == 0 || first->groups_digest == own_groups_);
  // Even one reading may join the ids from before a change to the capabilities from after it.
  if (same || read_status(first_threads_status_) != first) return std::nullopt;
  return first->identity;
}

}  // namespace farfence::client
