#include "client/preload/fork.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <charconv>
#include <mutex>
#include <new>

#include "client/evictor/staying_pages.h"
#include "client/os/kernel_files.h"
#include "client/os/pages.h"
#include "client/preload/cold_ranges.h"
#include "client/preload/inheritance.h"
#include "client/preload/withheld_ranges.h"
#include "client/traps/spare_stacks.h"

namespace farfence::client {
namespace {

// Shared between parent and child.
struct Birth {
  enum State : uint32_t { under_way, needs_snapshot, adopted, hopeless };

  Word state = under_way;
  uint64_t ticket = 0;
  bool may_lack_copies = false;
  Message trouble;  // The child's latest.
};

constexpr int kAttemptsWithOneDaemon = 4;

// Between fork_through_libc and the system call that libc makes for it.
enum class Attempt : uint8_t { must_wait, may_give_up, gave_up };
[[gnu::tls_model("initial-exec")]] constinit thread_local Attempt fork_attempt = Attempt::must_wait;
[[gnu::tls_model("initial-exec")]] constinit thread_local uint64_t callers_unblocked = 0;

constinit std::atomic<bool> has_own_supervisor = false;

void close_far_memory(Arena& arena) {
  if (const long result = arena.set_inherited(false); result < 0)
    stop_program({"cannot keep far memory from children: ", cause_of(result)});
}

// ---- The child.

// The first process of a new PID namespace has a parent only in /proc.
void await_snapshot(Birth& birth, long parent) {
  const auto parent_in_proc = [] { return own_status_number("\nPPid:"); };
  const long present = sys(SYS_getppid);
  const auto first_seen = present == 0 ? parent_in_proc() : std::nullopt;
  publish(birth.state, Birth::needs_snapshot);
  while (birth.state == Birth::needs_snapshot) {
    if (sleep_while(birth.state, Birth::needs_snapshot, &kPatience)) continue;
    if (present == 0 ? parent_in_proc() != first_seen : sys(SYS_getppid) != parent)
      birth.state = Birth::hopeless;
  }
}

[[noreturn]] void end_child() {
  sys(SYS_kill, sys(SYS_getpid), SIGKILL);
  __builtin_trap();  // The first process of a PID namespace is spared its own signals.
}

void adopt_or_end(Attachment& attachment, Birth& birth, long parent) {
  Invitation& invitation = attachment.invitation;
  invitation.hello.purpose = channel::Purpose::adopt;
  for (bool first = true;; first = false) {
    invitation.hello.ticket = birth.ticket;
    MaybeFailure failure = first ? std::nullopt : inherit_again(attachment);
    if (!failure) failure = attachment.host.evictor.start(invitation, attachment.arena.address_of(0));
    if (!failure) break;
    birth.trouble = failure->reason;
    await_snapshot(birth, parent);
    if (birth.state == Birth::hopeless) end_child();
  }
  publish(birth.state, Birth::adopted);
  attachment.host.call(channel::Call::fork_end);  // The answer comes once its pages have been entered.
  if (birth.may_lack_copies && attachment.host.call(channel::Call::await_copies) != FARFENCE_OK) {
    complain(
        {"a child of fork is killed: a donor failed during the fork, and its copies cannot be replaced"});
    end_child();
  }
  attachment.arena.settle_in_child();
}

// ---- The parent.

long give_up() {
  fork_attempt = Attempt::gave_up;
  return -EAGAIN;
}

bool has_ended(long child) {
  siginfo_t status{};
  return sys(SYS_waitid, P_PID, child, &status, WEXITED | WNOHANG | WNOWAIT | __WALL, nullptr) == -ECHILD ||
         status.si_pid != 0;
}

bool is_stopped(long child) {
  siginfo_t status{};
  sys(SYS_waitid, P_PID, child, &status, WSTOPPED | WNOHANG | WNOWAIT | __WALL, nullptr);
  return status.si_pid != 0;
}

// The child's first calls may wait for a supervisor too. The hold is by then only for the daemon's death.
void end_hold_if_child_is_known(HostLink& host, const Birth& birth) {
  channel::Channel& channel = host.evictor.channel();
  if (!channel.holds.awaited || host.call(channel::Call::fork_confirm) != FARFENCE_OK ||
      channel.mailbox.value != ~birth.ticket)
    return;
  channel.holds.forking = false;
  Hold::wake_waiters(host.evictor);
}

// Returns whether the child needs another snapshot.
//
// If the job was stopped and continued while clone waited for the daemon, Linux has given the child only the
// first signal. A stop that is still meant would have reached the parent by its second look.
bool await_attempt(HostLink& host, long child, const Birth& birth) {
  constexpr int kLooksInASecond = 10;
  for (int looks = 0, looks_stopped = 0; birth.state == Birth::under_way;) {
    if (sleep_while(birth.state, Birth::under_way, &kPatience)) continue;
    if (has_ended(child)) return false;
    looks_stopped = is_stopped(child) ? looks_stopped + 1 : 0;
    if (looks_stopped > 1) sys(SYS_kill, child, SIGCONT);
    if (has_own_supervisor && ++looks >= kLooksInASecond) end_hold_if_child_is_known(host, birth);
    host.mutex.admit_unhandled_signals();
  }
  return birth.state == Birth::needs_snapshot;
}

// Other threads' writes wait meanwhile, so a long repair is left to the child.
farfence_error ask_for_later_snapshot(HostLink& host, Birth& birth) {
  const channel::Mailbox& mailbox = host.evictor.channel().mailbox;
  farfence_error error = host.call(channel::Call::fork_try);
  birth.may_lack_copies = false;
  if (error != FARFENCE_OK || mailbox.value != 0) return error;
  error = host.call(channel::Call::fork_resume);
  birth.may_lack_copies = error == FARFENCE_OK;
  return error;
}

void await_adoption(HostLink& host, long child, Birth& birth) {
  const channel::Channel& channel = host.evictor.channel();
  uint64_t daemon = channel.daemon_incarnation;
  int attempts = 1;
  const auto renew_snapshot = [&] {
    constexpr int kMostWaitsForRoom = 100;  // The last snapshot's is about to be freed.
    farfence_error error = ask_for_later_snapshot(host, birth);
    for (int waits = 0; error == FARFENCE_ERROR_CAPACITY && waits < kMostWaitsForRoom; ++waits) {
      sys(SYS_nanosleep, &kPatience, nullptr);
      error = ask_for_later_snapshot(host, birth);
    }
    const uint64_t present = channel.daemon_incarnation;
    attempts = std::exchange(daemon, present) == present ? attempts + 1 : 1;
    return error == FARFENCE_OK && channel.holds.forking && attempts <= kAttemptsWithOneDaemon;
  };
  while (await_attempt(host, child, birth)) {
    const bool renewed = renew_snapshot();
    birth.ticket = channel.mailbox.value;
    publish(birth.state, renewed ? Birth::under_way : Birth::hopeless);
  }
}

// What would doom a child, as far as the parent can know.
std::optional<Message> why_not_fork(const char* socket, StripeSet stripes) {
  const rlim_t needed = 5 + std::popcount(stripes);  // By its evictor.
  if (rlimit files{}; sys(SYS_prlimit64, 0, RLIMIT_NOFILE, nullptr, &files) == 0 && files.rlim_cur < needed) {
    std::array<char, 4> digits{};
    std::to_chars(digits.begin(), digits.end() - 1, needed);
    return Message({"a child needs ", digits.data(), " descriptors, and RLIMIT_NOFILE allows fewer"});
  }
  return why_socket_is_hidden(socket);
}

// Makes dirty whatever this thread, or the kernel for it, may touch under the hold or in an unserved child.
void dirty_own_words(const Arena& arena, const Arguments& arguments) {
  [[gnu::tls_model("initial-exec")]] static constinit thread_local char among_own_variables = 0;
  const auto dirty = [&](uintptr_t first, uintptr_t end) {
    for (uintptr_t page = page_start(first); page < end && arena.holds(page); page += kPageBytes)
      sys(SYS_madvise, page, kPageBytes, MADV_POPULATE_WRITE);
  };
  const auto dirty_around = [&](const void* address) {
    constexpr uintptr_t kReach = 3 << 10;  // Beyond libc's struct pthread, and its rseq area.
    dirty(reinterpret_cast<uintptr_t>(address) - kReach, reinterpret_cast<uintptr_t>(address));
    dirty(reinterpret_cast<uintptr_t>(address), reinterpret_cast<uintptr_t>(address) + kReach);
  };
  dirty_around(__builtin_thread_pointer());
  dirty_around(&errno);
  dirty_around(&among_own_variables);
  if ((arguments[0] & (CLONE_PARENT_SETTID | CLONE_PIDFD)) != 0)
    dirty(arguments[2], arguments[2] + sizeof(int));
  if ((arguments[0] & CLONE_CHILD_SETTID) != 0) dirty(arguments[3], arguments[3] + sizeof(int));
}

void end_fork(HostLink& host) {
  host.evictor.channel().holds.forking = false;
  Hold::wake_waiters(host.evictor);
  const StayingList staying(host.evictor.channel().staying_at_fork);
  host.call(channel::Call::fork_end);
}

// Steps 1 and 2. Returns the ticket, which is zero if `begin` has given up.
std::optional<uint64_t> freeze(Attachment& attachment, const Arguments& arguments, channel::Call begin) {
  HostLink& host = attachment.host;
  channel::Channel& channel = host.evictor.channel();
  for (;; end_fork(host)) {
    if (channel.commits_on_touch)
      dirty_own_words(attachment.arena, arguments);  // So that they have room by the snapshot.
    if (host.call(begin) != FARFENCE_OK) return std::nullopt;
    const uint64_t ticket = channel.mailbox.value;
    if (ticket == 0) return ticket;
    // A daemon that starts removes the socket for a moment, but has then lost the snapshot too.
    const std::optional<Message> obstacle =
        why_not_fork(attachment.invitation.socket.sun_path, host.evictor.userfaults().stripes());
    dirty_own_words(attachment.arena, arguments);
    channel.holds.forking = true;
    if (host.call(channel::Call::fork_confirm) != FARFENCE_OK || channel.mailbox.value != ticket) continue;
    if (!obstacle) return ticket;
    end_fork(host);
    complain({"cannot fork: ", obstacle->view()});
    return std::nullopt;
  }
}

// Step 3.
long clone_with_arena(Attachment& attachment, const Arguments& arguments) {
  channel::Channel& channel = attachment.host.evictor.channel();
  if (has_own_supervisor) {
    channel.holds.fork_yields = true;
    Hold::wake_waiters(attachment.host.evictor);
  }
  const ColdRanges cold(attachment.arena, channel);
  const WithheldRanges withheld(attachment.arena, channel);
  const long opened = withheld.is_refused() ? -ENOMEM : attachment.arena.set_inherited(true);
  const long child = opened < 0 ? opened : own_system_call(SYS_clone, arguments);
  if (child != 0) channel.holds.fork_yields = false;
  close_far_memory(attachment.arena);
  return child;
}

// On a local stack, and so with its own copy of the arguments.
[[gnu::noinline]] long fork_once(Attachment& attachment, Arguments arguments, channel::Call begin,
                                 Birth& birth) {
  const std::optional<uint64_t> ticket = freeze(attachment, arguments, begin);
  if (!ticket) return -ENOMEM;
  if (*ticket == 0) return give_up();
  birth.ticket = *ticket;
  const long parent = sys(SYS_getpid);
  const long child = clone_with_arena(attachment, arguments);
  if (child == 0) {
    WithheldRanges::forbid_copies(attachment);
    adopt_or_end(attachment, birth, parent);
    return 0;
  }
  if (child > 0) await_adoption(attachment.host, child, birth);
  end_fork(attachment.host);
  if (birth.state != Birth::adopted && !birth.trouble.view().empty())
    complain({"a child of fork is killed: ", birth.trouble.view()});
  return child;
}

long fork_with_snapshot(Attachment& attachment, const Arguments& arguments, channel::Call begin) {
  alignas(16) static std::array<std::byte, 64 << 10> local_stack;  // Under the mutex.
  const long shared = map_own(sizeof(Birth), kReadWrite, MAP_SHARED | MAP_ANONYMOUS);
  if (shared < 0) return shared;
  std::atomic<uint32_t>& edges = attachment.host.evictor.channel().mailbox.fork_edges;
  ++edges;
  long child = 0;
  auto work = [&] {
    child = fork_once(attachment, arguments, begin, *new (reinterpret_cast<void*>(shared)) Birth);
  };
  run_on_stack(local_stack.end(), work);  // The caller's may be far, or small.
  if (child != 0) ++edges;
  sys(SYS_munmap, shared, sizeof(Birth));
  return child;
}

// Step 0. Returns false if the fork must fail.
bool await_repairs(Attachment& attachment) {
  constexpr timespec kBetweenLooks{.tv_nsec = 2'000'000};
  if (current_attachment() == nullptr || !attachment.is_own_process()) return true;
  for (auto look = channel::Call::fork_look;; look = channel::Call::fork_look_again) {
    std::unique_lock lock(attachment.host.mutex);
    if (attachment.host.call(look) != FARFENCE_OK) return false;
    if (attachment.host.evictor.channel().mailbox.value == 0) {
      attachment.arena.write_back_closed();  // Before libc takes its locks, since it goes at the link's pace.
      return true;
    }
    lock.unlock();
    sys(SYS_nanosleep, &kBetweenLooks, nullptr);
  }
}

// From 2.41 glibc blocks every signal around its clone, even those of its own, and then puts the mask back.
void undo_libcs_block_of_requests_to_end() {
  if ((change_signal_mask(SIG_BLOCK, 0) & signal_bit(__SIGRTMIN)) != 0)
    change_signal_mask(SIG_UNBLOCK, unhandled_requests_to_end() & callers_unblocked);
}

}  // namespace

std::optional<Message> why_socket_is_hidden(const char* socket) {
  struct stat unused{};
  const long result = sys(SYS_newfstatat, AT_FDCWD, socket, &unused, 0);
  if (result != -ENOENT && result != -ENOTDIR && result != -EACCES)
    return std::nullopt;  // No other error proves it.
  return Message({"cannot reach the host daemon at ", socket, ": ", cause_of(result)});
}

int fork_through_libc(Attachment& attachment, int (*libcs_fork)()) {
  constexpr int kMostRepeats = 8;
  const int programs_errno = errno;
  const Attempt outer = fork_attempt;  // A signal's handler may fork too.
  for (int repeats = 0; await_repairs(attachment); ++repeats) {
    fork_attempt = repeats < kMostRepeats ? Attempt::may_give_up : Attempt::must_wait;
    callers_unblocked = ~change_signal_mask(SIG_BLOCK, 0);
    const int result = libcs_fork();
    callers_unblocked = 0;
    if (std::exchange(fork_attempt, outer) != Attempt::gave_up || result >= 0) return result;
    errno = programs_errno;
  }
  errno = ENOMEM;
  return -1;
}

void note_own_supervisor() { has_own_supervisor = true; }

std::optional<long> handle_fork(Attachment& attachment, SystemCall& call) {
  Arguments arguments = call.number == SYS_fork ? Arguments{SIGCHLD} : call.arguments;
  if ((arguments[0] & CLONE_VM) != 0) {
    call.arguments[0] = with_mark(arguments[0]);
    return std::nullopt;
  }
  // Such a child could not be awaited, or could not run this code.
  if ((arguments[0] & (CLONE_VFORK | CLONE_PARENT | CLONE_SETTLS)) != 0) return -EINVAL;
  // Other callers may have no thread-locals.
  const bool is_libcs = arguments[0] == (CLONE_CHILD_SETTID | CLONE_CHILD_CLEARTID | SIGCHLD);
  if (is_libcs && current_attachment() != nullptr) undo_libcs_block_of_requests_to_end();
  const bool may_give_up =
      is_libcs && std::exchange(fork_attempt, Attempt::must_wait) == Attempt::may_give_up;
  if (!may_give_up && !await_repairs(attachment)) return -ENOMEM;
  const auto begin = may_give_up ? channel::Call::fork_try : channel::Call::fork_begin;
  const uintptr_t childs_stack = std::exchange(arguments[1], 0);

  const auto lock = attachment.host.mutex.lock_or_borrow([&] { return may_give_up; });
  if (attachment.host.mutex.is_lent()) return give_up();
  if (attachment.is_own_process()) attachment.host.mutex.stay_killable();  // clone waits for the daemon.
  const long child = current_attachment() != nullptr ? fork_with_snapshot(attachment, arguments, begin)
                                                     : own_system_call(SYS_clone, arguments);
  if (child != 0) return child;
  attachment.process_id = sys(SYS_getpid);
  new (&farfence_process_8.attaching) Mutex;  // Another thread may have held it.
  if (childs_stack != 0) call.stack = childs_stack;
  return 0;
}

}  // namespace farfence::client
