// The thread that far memory adds to a process. It joins the daemon, holds the descriptors for good,
// carries out orders, and rings the doorbell for the program's threads.
//
// It is made by clone, not by libc, which so goes on treating a one-threaded program as such. It blocks every
// signal, has a descriptor table of its own, and never touches far memory, malloc or a thread-local.
#pragma once

#include <sys/prctl.h>

#include <new>

#include "client/evictor/assistants.h"
#include "client/evictor/daemon_socket.h"
#include "client/evictor/identity.h"
#include "client/evictor/page_remover.h"
#include "client/os/hopeful_spinner.h"
#include "client/os/kernel.h"

namespace farfence::client {

// Its caller blocks all signals, and makes one call at a time.
class Evictor {
 public:
  // Starts the thread, and waits until it has attached or adopted. After a failure no thread is left.
  // Outside a run it filters the whole process, once the daemon has agreed.
  MaybeFailure start(const Invitation& invitation, uintptr_t arena_address);

  // Has the thread run a copy of the task, since the caller's stack may be far. Returns that copy.
  template <typename Task>
  const Task& have_done(const Task& task) {
    static_assert(sizeof task <= sizeof errand_.task);
    const Task* const copy = new (&errand_.task) Task(task);
    errand_.run = [](void* stored) { (*static_cast<Task*>(stored))(); };
    run_errand();
    return *copy;
  }

  // An ioctl on a userfaultfd, which only the thread has.
  template <typename Argument>
  long control(Stripe stripe, unsigned long request, Argument& argument) {
    struct Control {
      void operator()() { result = sys(SYS_ioctl, userfaultfd, request, &argument); }

      int userfaultfd;
      unsigned long request;
      Argument argument;
      long result = 0;
    };
    const Control done = have_done(Control{userfaults_.of_stripe(stripe), request, argument});
    argument = done.argument;
    return done.result;
  }

  // Whether any serves that address. The kernel looks for one before it finds that the source is closed.
  bool may_have_userfaultfd(uintptr_t address) {
    uffdio_copy trial{.dst = address, .src = remover_.closed_page(), .len = kPageBytes};
    return control(0, UFFDIO_COPY, trial) != -ENOENT;
  }

  // As lseek's SEEK_DATA.
  long next_data_in_channel(long offset) {
    struct Seek {
      void operator()() { offset = sys(SYS_lseek, file, offset, SEEK_DATA); }

      int file;
      long offset;
    };
    return have_done(Seek{ready_.channel, offset}).offset;
  }

  // Returns once the thread has no privilege that this identity lacks. Without one, the thread is left to
  // find it in /proc.
  void follow(std::optional<Identity> programs) {
    if (programs) have_done([this, identity = *programs] { follower_.follow(identity); });
  }

  // Before the program's first thread gives itself Landlock rules, which shows that its filters allow that.
  // Returns zero or a negative errno.
  [[nodiscard]] long follow_landlock();

  // PR_SET_MM_MAP, for which the program's own filter may kill its threads. `layout` is not far.
  void set_layout(const prctl_mm_map* layout) {
    have_done([layout] { sys(SYS_prctl, PR_SET_MM, PR_SET_MM_MAP, layout, sizeof *layout, 0); });
  }

  // If the program has one thread, takes any filter that it has offered (see confinement.h). Returns whether
  // it has only one, and this thread is confined.
  bool enter_sandbox(bool is_offered, bool may_call_seccomp);

  // Before the program puts a seccomp filter on all its threads. Any thread may call it at any time.
  void expect_filter() { assistants_.stop_starting(); }

  // Whether that is the thread, or one of its assistants. Any thread may ask.
  [[nodiscard]] bool has_thread(uint64_t id) const { return assistants_.is_one_or_the_evictor(id); }

  // Makes the thread look at the mailbox.
  void ring();
  // Makes the missing ones, and offers them to the daemon.
  void add_stripes();

  // Once started.
  [[nodiscard]] channel::Channel& channel() const { return *channel_; }
  [[nodiscard]] uintptr_t arena_address() const { return ready_.arena_address; }
  Userfaults& userfaults() { return userfaults_; }
  // Once it returns, no order touches these pages. Under the host link's mutex, as is the next.
  void spare(PageRange pages) {
    PageRemover::spare(pages);
    have_done([] {});
  }
  static void stop_sparing() { PageRemover::spare({}); }

  [[nodiscard]] bool reads_closed_pages() const { return remover_.reads_closed_pages(); }
  // If so, copies the first of these pages that are mapped to local memory, and returns how many.
  uint32_t read_closed(PageRange pages, uintptr_t to) {
    struct Read {
      void operator()() { result = remover->read_closed(reinterpret_cast<void*>(to), from, bytes); }

      const PageRemover* remover;
      uintptr_t to;
      uintptr_t from;
      size_t bytes;
      long result = 0;
    };
    const Read read{&remover_, to, arena_address() + bytes_of(pages.first), bytes_of(pages.count)};
    return std::max(have_done(read).result, 0L) / kPageBytes;
  }
  PageMarks& unreachable_zeros() { return remover_.unreachable_zeros(); }
  PageMarks& read_only_pages() { return remover_.read_only_pages(); }

 private:
  enum Phase : uint32_t { ended, joining, serving, on_errand };

  struct Errand {
    void (*run)(void* task) = nullptr;
    alignas(uint64_t) std::array<std::byte, 64> task{};
  };

  void run_errand();

  // On the thread.
  int run();
  MaybeFailure join_daemon();
  MaybeFailure map_channel();
  void do_errand();
  [[nodiscard]] bool may_have_foreign_filter() const;
  [[nodiscard]] std::optional<long> pidfd_to_borrow_by() const;
  [[noreturn]] void serve();

  channel::Channel* channel_ = nullptr;
  Word phase_ = ended;  // The kernel sets it to `ended` when the thread has gone.
  int clone_flags_ = 0;
  Invitation invitation_;
  channel::Ready ready_;
  MaybeFailure failure_;
  Errand errand_;
  HopefulSpinner errands_spinner_;
  IdentityFollower follower_;
  Userfaults userfaults_;
  PageRemover remover_;
  Assistants assistants_{remover_};
  alignas(16) std::array<std::byte, 64 << 10> stack_;
};

// As the daemon said when this process, or its ancestor, attached through this copy of the library.
bool has_attached_as_service();

}  // namespace farfence::client
