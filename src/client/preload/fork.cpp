#include "client/preload/fork.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <mutex>
#include <new>

namespace farfence::client {
namespace {

// Shared between parent and child.
struct Birth {
  enum State : uint32_t { under_way, adopted, failed };

  Word state = under_way;
  bool door_closed = false;  // A daemon that is starting or stopping serves calls, but admits nobody.
  Message reason = Message({"the child died before it had joined the host daemon"});
};

void close_far_memory(Arena& arena) {
  if (const long result = arena.set_inherited(false); result < 0)
    stop_program({"cannot keep far memory from children: ", cause_of(result)});
}

void adopt_or_exit(Attachment& attachment, uint64_t ticket, Birth& birth) {
  attachment.invitation.hello.purpose = channel::Purpose::adopt;
  attachment.invitation.hello.ticket = ticket;
  if (const MaybeFailure failure =
          attachment.host.evictor.start(attachment.invitation, attachment.arena.address_of(0))) {
    birth.reason = failure->reason;
    birth.door_closed = failure->error == FARFENCE_ERROR_UNREACHABLE &&
                        sys(SYS_access, attachment.invitation.socket.sun_path, F_OK) == 0;
    publish(birth.state, Birth::failed);
    sys(SYS_exit_group, EXIT_FAILURE);
  }
  publish(birth.state, Birth::adopted);
  attachment.arena.settle_in_child();
}

bool has_ended(long child) {
  siginfo_t status{};
  return sys(SYS_waitid, P_PID, child, &status, WEXITED | WNOHANG | WNOWAIT | __WALL, nullptr) == -ECHILD ||
         status.si_pid != 0;
}

void await_adoption(HostLink& host, long child, const Birth& birth) {
  while (birth.state == Birth::under_way) {
    if (sleep_while(birth.state, Birth::under_way, &kPatience)) continue;
    if (has_ended(child)) return;
    host.mutex.admit_unhandled_signals();
  }
}

// The kernel may have merged a real child's signal with this one's, so a child with news gets another.
void reap_unseen(long child) {
  while (sys(SYS_wait4, child, nullptr, __WALL, nullptr) == -EINTR) {
  }
  constexpr uint64_t kSigchld = signal_bit(SIGCHLD);
  constexpr timespec kNoWait{};
  siginfo_t pending{};
  if (sys(SYS_rt_sigtimedwait, &kSigchld, &pending, &kNoWait, sizeof kSigchld) != SIGCHLD) return;
  if (pending.si_pid == child) {
    SignalAction action;
    sys(SYS_rt_sigaction, SIGCHLD, nullptr, &action, sizeof action.mask);
    const int news = (action.flags & SA_NOCLDSTOP) != 0 ? WEXITED : WEXITED | WSTOPPED | WCONTINUED;
    if (sys(SYS_waitid, P_ALL, 0, &pending, news | WNOHANG | WNOWAIT, nullptr) < 0 || pending.si_pid == 0)
      return;
  }
  // This goes to the whole process, but only a thread that names itself may keep the signal's origin.
  sys(SYS_rt_sigqueueinfo, sys(SYS_gettid), SIGCHLD, &pending);
}

// No other error proves that a child could not reach it.
bool is_out_of_reach(const char* socket, Birth& birth) {
  struct stat unused{};
  const long result = sys(SYS_newfstatat, AT_FDCWD, socket, &unused, 0);
  if (result != -ENOENT && result != -ENOTDIR && result != -EACCES) return false;
  birth.reason = Message({"cannot reach the host daemon at ", socket, ": ", cause_of(result)});
  return true;
}

// Returns nothing if no child has adopted the snapshot. The program never learns the pid of one that failed.
std::optional<long> fork_once(Attachment& attachment, const Arguments& arguments, Birth& birth) {
  HostLink& host = attachment.host;
  if (host.call(channel::Call::fork_begin) != FARFENCE_OK) return -ENOMEM;
  const uint64_t ticket = host.evictor.channel().mailbox.value;
  if (is_out_of_reach(attachment.invitation.socket.sun_path, birth)) {
    host.call(channel::Call::fork_end);
    return std::nullopt;
  }

  const long opened = attachment.arena.set_inherited(true);
  const long child = opened < 0 ? opened : own_system_call(SYS_clone, arguments);
  close_far_memory(attachment.arena);
  if (child == 0) {
    adopt_or_exit(attachment, ticket, birth);
    return 0;
  }
  if (child > 0) await_adoption(host, child, birth);
  host.call(channel::Call::fork_end);
  if (child < 0 || birth.state == Birth::adopted) return child;
  reap_unseen(child);
  if ((arguments[0] & CLONE_PIDFD) != 0) sys(SYS_close, *reinterpret_cast<const int*>(arguments[2]));
  return std::nullopt;
}

long fork_persistently(Attachment& attachment, const Arguments& arguments, Birth& birth) {
  constexpr int kAttemptsWithOneDaemon = 4;  // It calls off a fork that takes too long.
  for (int failures = 0; failures < kAttemptsWithOneDaemon;) {
    const uint64_t incarnation = attachment.host.evictor.channel().daemon_incarnation;
    if (const std::optional<long> child = fork_once(attachment, arguments, *new (&birth) Birth))
      return *child;
    if (birth.door_closed) {
      sys(SYS_nanosleep, &kPatience, nullptr);
      attachment.host.mutex.admit_unhandled_signals();
      continue;
    }
    failures = attachment.host.evictor.channel().daemon_incarnation == incarnation ? failures + 1 : 0;
  }
  complain({"cannot fork: ", birth.reason.view()});
  return -ENOMEM;
}

long fork_with_snapshot(Attachment& attachment, const Arguments& arguments) {
  const long shared = sys_mmap(0, sizeof(Birth), kReadWrite, MAP_SHARED | MAP_ANONYMOUS);
  if (shared < 0) return shared;
  std::atomic<uint32_t>& edges = attachment.host.evictor.channel().mailbox.fork_edges;
  ++edges;
  const long child = fork_persistently(attachment, arguments, *reinterpret_cast<Birth*>(shared));
  if (child != 0) ++edges;
  sys(SYS_munmap, shared, sizeof(Birth));
  return child;
}

}  // namespace

bool await_repairs(Attachment& attachment) {
  constexpr timespec kBetweenLooks{.tv_nsec = 2'000'000};
  if (current_attachment() == nullptr || !attachment.is_own_process()) return true;
  for (auto look = channel::Call::fork_look;; look = channel::Call::fork_look_again) {
    std::unique_lock lock(attachment.host.mutex);
    if (attachment.host.call(look) != FARFENCE_OK) return false;
    if (attachment.host.evictor.channel().mailbox.value == 0) return true;
    lock.unlock();
    sys(SYS_nanosleep, &kBetweenLooks, nullptr);
  }
}

std::optional<long> handle_fork(Attachment& attachment, SystemCall& call) {
  Arguments arguments = call.number == SYS_fork ? Arguments{SIGCHLD} : call.arguments;
  if ((arguments[0] & CLONE_VM) != 0) {
    // A child with descriptors of its own may read into far memory from them, unless it is one of vfork.
    if ((arguments[0] & (CLONE_FILES | CLONE_VFORK)) == 0)
      attachment.host.evictor.expect_unlisted_descriptors();
    call.arguments[0] = with_mark(arguments[0]);
    return std::nullopt;
  }
  // Such a child could not be awaited, or could not run this code.
  if ((arguments[0] & (CLONE_VFORK | CLONE_PARENT | CLONE_SETTLS)) != 0) return -EINVAL;
  if (!await_repairs(attachment)) return -ENOMEM;
  const uintptr_t childs_stack = std::exchange(arguments[1], 0);

  const std::lock_guard lock(attachment.host.mutex);
  if (attachment.is_own_process()) attachment.host.mutex.stay_killable();  // clone waits for the daemon.
  const long child = current_attachment() != nullptr ? fork_with_snapshot(attachment, arguments)
                                                     : own_system_call(SYS_clone, arguments);
  if (child != 0) return child;
  attachment.process_id = sys(SYS_getpid);
  new (&farfence_process_6.attaching) Mutex;  // Another thread may have held it.
  if (childs_stack != 0) call.stack = childs_stack;
  return 0;
}

}  // namespace farfence::client
