#include "client/evictor/evictor.h"

#include <linux/close_range.h>
#include <sched.h>

#include <charconv>

#include "base/linux.h"
#include "client/evictor/ballast.h"
#include "client/evictor/confinement.h"
#include "client/evictor/doorbell.h"
#include "client/evictor/kill_notice.h"
#include "client/evictor/last_thread.h"
#include "client/evictor/later_calls.h"
#include "client/evictor/sigbus_guard.h"
#include "client/evictor/timed_wait.h"
#include "client/os/kernel_files.h"
#include "client/os/libc_names.h"
#include "client/traps/call_filter.h"

namespace farfence::client {
namespace {

// Orders come in bursts, and waking a sleeping CPU costs about this much.
constexpr uint64_t kSpinMicroseconds = 50;
// A child of fork that is to call exec has done so by then.
constexpr uint64_t kYouthTicks = 500'000 * kTicksPerMicrosecond;

// The kernel moves pages only in the caller's address space, so only there does it notice an unmapped range.
bool is_for_this_process(int userfaultfd) {
  const auto hole = static_cast<uintptr_t>(sys_mmap(0, 2 * kPageBytes, PROT_NONE, kAnonymous));
  sys(SYS_munmap, hole, 2 * kPageBytes);
  kernel::UffdioMove request{.dst = hole, .src = hole + kPageBytes, .len = kPageBytes};
  return sys(SYS_ioctl, userfaultfd, kernel::kUffdioMove, &request) == -ENOENT;
}

bool file_of_process_passes(uint64_t process, const char* name, bool (*test)(Text&)) {
  std::array<char, 24> digits{};
  std::to_chars(digits.begin(), digits.end() - 1, process);
  const long file = open_in(AT_FDCWD, Message({"/proc/", digits.data(), "/", name}).c_str());
  Text text(file);
  const bool passes = test(text) && !text.failed();
  sys(SYS_close, file);
  return passes;
}

bool names_strace(Text& name) { return name.skip("strace\n"); }

// strace installs a filter only for --seccomp-bpf, which may be abbreviated.
bool asks_for_no_filter(Text& command_line) {
  while (!command_line.has_ended()) {
    if (command_line.skip_past("--sec")) return false;
  }
  return true;
}

// strace reads far memory and may so wait for this thread, which must therefore not wait for strace. Any
// other tracer may set breakpoints, and one of those kills a thread that is not traced. A filter of strace's
// own would fail the calls of such a thread.
int flag_for_tracers() {
  const uint64_t tracer = own_status_number("\nTracerPid:").value_or(0);
  const bool hidden = tracer != 0 && file_of_process_passes(tracer, "comm", names_strace) &&
                      (own_status_number("\nSeccomp_filters:") == count_own_filters() ||
                       file_of_process_passes(tracer, "cmdline", asks_for_no_filter));
  return hidden ? CLONE_UNTRACED : 0;
}

constinit bool is_service = false;  // Not in the attachment, whose layout earlier releases share.

}  // namespace

bool has_attached_as_service() { return is_service; }

MaybeFailure Evictor::start(const Invitation& invitation, uintptr_t arena_address) {
  invitation_ = invitation;
  ready_.arena_address = arena_address;
  channel_ = nullptr;
  phase_ = joining;
  clone_flags_ = Assistants::kCloneFlags | flag_for_tracers();
  const auto entry = [](void* self) { return static_cast<Evictor*>(self)->run(); };
  if (libcs_clone(entry, stack_.end(), clone_flags_, this, nullptr, nullptr, &phase_) < 0) {
    return kernel_failure("start the evictor thread", -errno);
  }
  while (phase_ == joining) sleep_while(phase_, joining);
  return failure_;
}

void Evictor::run_errand() {
  const TimedWait wait(*channel_);
  phase_ = on_errand;
  ring();
  errands_spinner_.spin_while(phase_, on_errand);
  while (phase_ == on_errand) sleep_while(phase_, on_errand);
}

void Evictor::ring() { ring_evictors(*channel_); }

void Evictor::add_stripes() {
  have_done([this] {
    userfaults_.make_more(!assistants_.may_have_new_filter());
    userfaults_.offer(channel_->striping);
    ring_doorbell(ready_.doorbell);
  });
}

int Evictor::run() {
  change_signal_mask(SIG_SETMASK, ~uint64_t{0});
  sys(SYS_prctl, PR_SET_NAME, "farfence-evict");
  forget_confinement();
  failure_ = join_daemon();
  if (!failure_) {
    channel_->sigbus_guard = channel::Guard::ready;
    publish(phase_, serving);
    serve();
  }
  if (channel_ != nullptr) {  // A new daemon kills a process that has a channel and no evictor.
    sys(SYS_munmap, channel_, sizeof *channel_);
    remover_.close();
  }
  return 0;
}

MaybeFailure Evictor::join_daemon() {
  if (const long result = sys(SYS_close_range, 0, ~0U, CLOSE_RANGE_UNSHARE); result < 0) {
    return kernel_failure("give the evictor thread a descriptor table", result);
  }
  DaemonSocket socket;
  std::array<int, channel::kMostDescriptors> received{};
  if (auto failure = socket.greet(invitation_, received)) return failure;
  const int device = received[0];
  ready_.channel = received[1];
  ready_.doorbell = received[2];
  const StripeSet stripes = socket.stripes_received() | channel::only(0);
  const std::span userfaultfds = std::span(received).subspan(3, std::popcount(stripes));
  std::optional<int> second_userfaultfd;
  if (invitation_.hello.purpose == channel::Purpose::attach) {
    is_service = socket.standing().is_service != 0;
    ready_.is_alone = has_run_filter() ? 0 : 1;
    userfaultfds[0] = make_userfaultfd(device);
    if (ready_.is_alone != 0) second_userfaultfd = make_userfaultfd(device);
    if (const int result = std::min(userfaultfds[0], second_userfaultfd.value_or(0)); result < 0)
      return kernel_failure("make a userfaultfd", result);
  } else if (!std::ranges::all_of(userfaultfds, is_for_this_process)) {
    return Failure{FARFENCE_ERROR_SYSTEM,
                   Message({"another thread forked by an inline call at the same moment"})};
  }
  ready_.userfaultfd = userfaultfds[0];
  userfaults_.start_with(stripes, userfaultfds, device);
  if (auto failure = map_channel()) return failure;
  userfaults_.offer(channel_->striping);

  const auto pidfd = static_cast<int>(sys(SYS_pidfd_open, sys(SYS_gettid), kernel::kPidfdThread));
  if (pidfd < 0) return kernel_failure("open the evictor thread's pidfd", pidfd);
  socket.say_ready(ready_, std::array{ready_.userfaultfd, pidfd});
  sys(SYS_close, pidfd);

  LastThreadWatch::open();  // Before the descriptors that the thread can do without.
  const uint32_t own_filters = count_own_filters();
  // This takes about as long as the daemon does to answer.
  if (auto failure = remover_.open(ready_.arena_address, userfaults_, own_filters)) return failure;
  remover_.pauses().open(ready_.doorbell);
  if (!follower_.open() && ready_.is_alone != 0) {
    return Failure{
        FARFENCE_ERROR_SYSTEM,
        Message({"without /proc, farfence's thread would keep the privileges that this process gives up "
                 "later: mount it, attach before chroot, or give them up first"})};
  }
  assistants_.open(*channel_, ready_.doorbell, clone_flags_);
  if (auto failure = try_later_calls()) return failure;
  sys(SYS_chdir, "/");               // Keeps no file system busy.
  if (!may_have_foreign_filter()) {  // One might kill for that.
    // In a run it tries again, if the program takes rules of its own.
    if (const long result = give_up_files_and_ports(); result < 0 && ready_.is_alone != 0)
      return kernel_failure("give the evictor thread Landlock rules", result);
  }
  const bool wants_ballast = has_descriptors_to_spare();
  if (auto failure = own_filters != 0 ? confine_this_thread() : std::nullopt) return failure;

  // A daemon that has died since it enrolled the process has left it to the next.
  int ballast = -1;
  if (auto failure = socket.await_answer({&ballast, wants_ballast ? 1U : 0U}, /*are_optional=*/true);
      failure && channel_->members.evictor_inode == 0)
    return failure;
  if (ballast >= 0) fill_ballast(ballast);
  if (auto failure = remover_.register_staging(second_userfaultfd)) return failure;
  if (own_filters != 0) return std::nullopt;
  if (auto failure = filter_library()) return failure;
  return confine_this_thread();
}

MaybeFailure Evictor::map_channel() {
  const long address = map_own(sizeof *channel_, kReadWrite, MAP_SHARED | MAP_NORESERVE, ready_.channel);
  if (address < 0) return kernel_failure("map the channel", address);
  sys(SYS_madvise, address, sizeof *channel_, MADV_DONTFORK);
  sys(SYS_madvise, address, sizeof *channel_, MADV_DONTDUMP);
  channel_ = reinterpret_cast<channel::Channel*>(address);
  return std::nullopt;
}

void Evictor::do_errand() {
  assistants_.dismiss();
  errand_.run(&errand_.task);
  publish(phase_, serving);
}

long Evictor::follow_landlock() {
  struct Restriction {
    void operator()() { result = give_up_files_and_ports(); }

    long result = 0;
  };
  return have_done(Restriction{}).result;
}

// A foreign filter might kill for seccomp. An assistant that has just ended is counted for a moment more.
bool Evictor::enter_sandbox(bool is_offered, bool may_call_seccomp) {
  struct Entry {
    void operator()() {
      constexpr timespec kMoment{.tv_nsec = 2'000'000};
      Assistants& assistants = evictor->assistants_;
      if (assistants.count_threads() != 2) sleep_while(Word(), 0, &kMoment);
      if (assistants.count_threads() != 2) return;
      if (is_offered && !is_confined() && (may_call_seccomp || !evictor->may_have_foreign_filter())) {
        const bool knew_them_all = !assistants.may_have_new_filter();
        take_offered_filter();
        if (knew_them_all) assistants.note_filters();
      }
      is_inside = is_confined();
    }

    Evictor* evictor;
    bool is_offered;
    bool may_call_seccomp;
    bool is_inside = false;
  };
  return have_done(Entry{this, is_offered, may_call_seccomp}).is_inside;
}

bool Evictor::may_have_foreign_filter() const {
  return assistants_.count_filters() != count_own_filters() + (is_confined() ? 1 : 0);
}

std::optional<long> Evictor::pidfd_to_borrow_by() const {
  if (may_have_foreign_filter()) return std::nullopt;
  return remover_.own_pidfd();
}

void Evictor::serve() {
  channel::Channel& channel = *channel_;
  assistants_.note_filters();
  uint32_t announced = channel.mailbox.answered;
  LastThreadWatch watch;
  bool has_lost_pages = false;
  uint64_t young_until = __rdtsc() + kYouthTicks;
  for (IdleSpinner spinner;;) {
    const uint32_t bell = channel.evictor_bell;
    if (const uint32_t asked = channel.mailbox.asked; asked != announced) {
      announced = asked;
      ring_doorbell(ready_.doorbell);
    }
    const bool worked = assistants_.carry_out_order();
    if (phase_ == on_errand) do_errand();
    const bool is_guard_wanted = channel.sigbus_guard == channel::Guard::wanted;
    has_lost_pages |= is_guard_wanted;
    if (has_lost_pages) guard_sigbus_handler();  // Poison lasts, and the program may set another handler.
    if (is_guard_wanted) channel.sigbus_guard = channel::Guard::ready;
    if (channel.refused_write.untold)
      fail_write(channel.refused_write, ready_.arena_address, pidfd_to_borrow_by());
    if (channel.kill_notice.untold) {
      tell_of_kill(channel.kill_notice, pidfd_to_borrow_by());
      ring_doorbell(ready_.doorbell);
    }
    if (const std::optional<Identity> changed = follower_.look(assistants_.thread_ids())) {
      assistants_.dismiss();
      follower_.follow(*changed);
    }
    if (worked) continue;
    if (__rdtsc() > young_until) {
      young_until = UINT64_MAX;
      if (!assistants_.may_have_new_filter()) userfaults_.take_room_for_tie();
    }
    spinner.spin_while(channel.evictor_bell, bell, kSpinMicroseconds);
    if (channel.evictor_bell == bell) watch.sleep_while(channel.evictor_bell, bell);
  }
}

}  // namespace farfence::client
