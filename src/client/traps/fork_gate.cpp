#include "client/traps/fork_gate.h"

#include <fcntl.h>
#include <linux/close_range.h>
#include <poll.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/single_threaded.h>
#include <sys/wait.h>

#include "base/linux.h"

namespace farfence::client {
namespace {

// The kernel reports a fork to the userfaultfds in the order of their addresses.
constexpr uintptr_t kGatesAddress = kWindowAddress;
constexpr size_t kGatesBytes = 2 * kPageBytes;

constinit bool warden_required = false;
alignas(16) constinit std::array<std::byte, 32 << 10> wardens_stack{};

long enrol(int userfaultfd, uintptr_t page) {
  uffdio_register request{.range = {page, kPageBytes}, .mode = UFFDIO_REGISTER_MODE_MISSING};
  return sys(SYS_ioctl, userfaultfd, UFFDIO_REGISTER, &request);
}

bool await_report(int gate, long microseconds) {
  pollfd entry{.fd = gate, .events = POLLIN};
  timespec timeout{.tv_sec = 0, .tv_nsec = microseconds * 1000};
  return sys(SYS_ppoll, &entry, 1, &timeout, nullptr) == 1;
}

// Lets one fork pass, and returns a userfaultfd of its child. Returns nothing if none has yet to pass: the
// kernel refuses every request while it has a fork to report.
std::optional<int> let_one_pass(int gate) {
  for (uffdio_continue probe{.range = {kGatesAddress, kPageBytes}};; await_report(gate, 20)) {
    uffd_msg report{};
    const long result = sys(SYS_read, gate, &report, sizeof report);
    if (result > 0) return static_cast<int>(report.arg.fork.ufd);
    if (result != -EAGAIN) stop_program({"cannot tell which threads have forked: ", cause_of(result)});
    if (sys(SYS_ioctl, gate, UFFDIO_CONTINUE, &probe) != -EAGAIN) return std::nullopt;
  }
}

// The marks outlast every userfaultfd. A child has all of a region or none of it.
void poison_absent_pages(int child, uintptr_t address, uint64_t pages) {
  for (uint64_t most = pages; pages != 0;) {
    kernel::UffdioPoison request{.range = {address, std::min(most, pages) * kPageBytes}};
    const long result = sys(SYS_ioctl, child, kernel::kUffdioPoison, &request);
    uint64_t done = 0;
    if (request.updated > 0) {
      done = request.updated / kPageBytes;
      most = std::min(2 * most, pages);
    } else if (result == -EEXIST) {
      done = 1;
    } else if (result == -ENOENT && request.range.len > kPageBytes) {
      most = request.range.len / kPageBytes / 2;  // One call cannot span two mappings.
    } else if (result == -ESRCH || (result == -ENOENT && enrol(child, address) == -EINVAL)) {
      return;
    } else {
      stop_program({"cannot keep far memory from the child of an inline fork: ", cause_of(result)});
    }
    address += done * kPageBytes;
    pages -= done;
  }
}

void poison_absent_pages(int child, const Arena& arena) {
  arena.regions().for_each({0, kArenaPages}, [&](const Region& region) {
    if (region.usage.backed)
      poison_absent_pages(child, arena.address_of(region.pages.first), region.pages.count);
  });
}

// In another PID namespace it would be the first process, and its end would be that of the namespace.
bool can_have_warden() {
  std::array<char, 32> own{};
  std::array<char, 32> childrens{};
  sys(SYS_readlink, "/proc/thread-self/ns/pid_for_children", childrens.data(), childrens.size());
  return sys(SYS_readlink, "/proc/thread-self/ns/pid", own.data(), own.size()) > 0 && own == childrens;
}

// The fork event takes a privilege.
MaybeFailure have_daemon_enable(std::array<int, 2>& gates, Invitation invitation) {
  invitation.hello.purpose = channel::Purpose::report_forks;
  DaemonSocket socket;
  int device = -1;
  if (auto failure = socket.greet(invitation, {&device, 1})) return failure;
  for (int& gate : gates) {
    gate = static_cast<int>(sys(SYS_ioctl, device, USERFAULTFD_IOC_NEW, O_CLOEXEC | O_NONBLOCK));
    if (gate < 0) return kernel_failure("make a userfaultfd", gate);
  }
  sys(SYS_close, device);
  socket.say_ready({}, gates);
  return socket.await_answer();
}

}  // namespace

void ForkGate::require_warden() { warden_required = true; }

MaybeFailure ForkGate::open(Attachment& attachment) {
  attachment_ = &attachment;
  const bool guarded = warden_required && can_have_warden();
  if (warden_required && !guarded && __libc_single_threaded == 0) {
    return Failure{FARFENCE_ERROR_SYSTEM,
                   Message({"a program with threads needs /proc for that, and its own PID namespace"})};
  }
  if (guarded) {
    MaybeFailure failure = start_warden(0);
    // Only a thread may watch a program that has changed its identity.
    if (!failure && phase_ == no_warden) failure = start_warden(CLONE_THREAD | CLONE_SIGHAND);
    // A daemon of release 0.2 does not know the request.
    if (!failure || failure->error != FARFENCE_ERROR_INVALID) return failure;
  }
  const long result = attachment.arena.set_inherited(true);
  return result < 0 ? MaybeFailure(kernel_failure("give far memory to a child", result)) : std::nullopt;
}

MaybeFailure ForkGate::start_warden(int flags) {
  reap_warden();
  sys(SYS_readlink, "/proc/thread-self", caller_.data(), caller_.size() - 1);
  phase_ = preparing;
  constexpr int kHidden = CLONE_VM | CLONE_FILES | CLONE_UNTRACED | CLONE_CHILD_CLEARTID;
  const auto entry = [](void* self) {
    static_cast<ForkGate*>(self)->attend();
    return static_cast<int>(sys(SYS_exit, 0));
  };
  warden_ = clone(entry, wardens_stack.end(), kHidden | flags, this, nullptr, nullptr, &phase_);
  if (warden_ < 0) {
    phase_ = no_warden;
    Failure failure = kernel_failure("start a process", -errno);
    if (errno == EAGAIN) failure.error = FARFENCE_ERROR_LIMIT;
    return failure;
  }
  while (phase_ == preparing) sleep_while(phase_, preparing);
  return failure_;
}

void ForkGate::close_in_parent() {
  caller_returned_ = true;
  while (phase_ == opened) sleep_while(phase_, opened);
  reap_warden();
  close_far_memory();
}

void ForkGate::reap_warden() const {
  if (warden_ > 0) sys(SYS_wait4, warden_, nullptr, __WCLONE, nullptr);
}

MaybeFailure ForkGate::close_in_child() {
  close_far_memory();
  if (is_whole_) return std::nullopt;
  return Failure{FARFENCE_ERROR_SYSTEM, Message({"the fork could not be told from another thread's"})};
}

void ForkGate::close_far_memory() {
  if (const long result = attachment_->arena.set_inherited(false); result < 0)
    stop_program({"cannot keep far memory from children: ", cause_of(result)});
  if (has_pages_) sys(SYS_munmap, kGatesAddress, kGatesBytes);
}

void ForkGate::attend() {
  if (const long program = attachment_->host.evictor.process_id(); sys(SYS_getpid) != program) {
    sys(SYS_setpgid, 0, 0);
    sys(SYS_prctl, PR_SET_PDEATHSIG, SIGKILL);
    char unused = 0;
    const bool may_watch =
        sys(SYS_readlink, Message({"/proc/", caller_.data(), "/ns/pid"}).c_str(), &unused, 1) > 0;
    if (!may_watch || sys(SYS_getppid) != program) return;
  }
  std::array<int, 2> gates{};
  failure_ = prepare(gates);
  if (failure_) return;
  is_whole_ = false;
  if (const long result = attachment_->arena.set_inherited(true); result < 0)
    failure_ = kernel_failure("give far memory to a child", result);
  publish(phase_, opened);
  const bool caller_is_held = await_caller(gates[0]);
  close_far_memory();
  let_through(gates, caller_is_held);
}

MaybeFailure ForkGate::prepare(std::array<int, 2>& gates) {
  long result = sys(SYS_close_range, 0, ~0U, CLOSE_RANGE_UNSHARE);
  if (result < 0) return kernel_failure("give the warden a descriptor table", result);
  if (auto failure = have_daemon_enable(gates, attachment_->invitation)) return failure;
  result = sys_mmap(kGatesAddress, kGatesBytes, PROT_NONE, kAnonymous | MAP_FIXED_NOREPLACE);
  has_pages_ = result >= 0;
  // In this order, a fork that is held at the first is held at the second.
  if (result >= 0) result = enrol(gates[1], kGatesAddress + kPageBytes);
  if (result >= 0) result = enrol(gates[0], kGatesAddress);
  return result < 0 ? MaybeFailure(kernel_failure("prepare to hold forks", result)) : std::nullopt;
}

// It gives up at last, since no fault of the caller's can be served while another's fork is held.
bool ForkGate::await_caller(int gate) const {
  while (!await_report(gate, 1000)) {
    if (caller_returned_) return false;
  }
  const long file = sys(SYS_open, Message({"/proc/", caller_.data(), "/wchan"}).c_str(), O_RDONLY);
  bool held = false;
  for (const SpinBudget patience(100'000); !held && !caller_returned_ && patience.pause();) {
    std::array<char, 64> function{};
    sys(SYS_pread64, file, function.data(), function.size() - 1, 0);
    held = std::string_view(function.data()).find("userfaultfd") != std::string_view::npos;
    constexpr timespec kMoment{.tv_sec = 0, .tv_nsec = 1000};
    if (!held) sys(SYS_nanosleep, &kMoment, nullptr);
  }
  sys(SYS_close, file);
  return held;
}

void ForkGate::let_through(const std::array<int, 2>& gates, bool caller_is_held) {
  const std::optional<int> first = let_one_pass(gates[0]);
  forks_ = first ? 1 : 0;
  for (; const std::optional<int> other = let_one_pass(gates[0]); ++forks_) {
    poison_absent_pages(*other, attachment_->arena);
    sys(SYS_close, *other);
  }
  is_whole_ = caller_is_held && forks_ == 1;
  if (first && !is_whole_) poison_absent_pages(*first, attachment_->arena);
  while (const std::optional<int> child = let_one_pass(gates[1])) sys(SYS_close, *child);
}

}  // namespace farfence::client
