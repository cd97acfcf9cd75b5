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
#include "client/os/kernel.h"

namespace farfence::client {

// Its caller blocks all signals, and makes one call at a time.
class Evictor {
 public:
  // Starts the thread, and waits until it has attached or adopted. After a failure no thread is left.
  // Outside a run it filters the whole process, once the daemon has agreed.
  MaybeFailure start(const Invitation& invitation, uintptr_t arena_address);

  // An ioctl on the userfaultfd, which only the thread has. It gets a copy, as the caller's stack may be far.
  template <typename Argument>
  long control(unsigned long request, Argument& argument) {
    auto* copy = new (&errand_.argument) Argument(argument);
    static_assert(sizeof argument <= sizeof errand_.argument);
    const long result = run_errand(request);
    argument = *copy;
    return result;
  }

  // Returns once the thread has no privilege that this identity lacks. Without one, the thread is left to
  // find it in /proc.
  void follow(std::optional<Identity> programs) {
    if (programs) control(kFollowRequest, *programs);
  }

  // PR_SET_MM_MAP, for which the program's own filter may kill its threads. `layout` is not far.
  void set_layout(const prctl_mm_map* layout) { control(kLayoutRequest, layout); }

  // Before the process gets a ring, or a child that shares its memory.
  void expect_unlisted_descriptors() { remover_.kernel_held_pages().expect_unlisted_descriptors(); }

  // Makes the thread look at the mailbox.
  void ring();

  // Once started.
  [[nodiscard]] channel::Channel& channel() const { return *channel_; }
  [[nodiscard]] uintptr_t arena_address() const { return ready_.arena_address; }
  PageMarks& unreachable_zeros() { return remover_.unreachable_zeros(); }
  PageMarks& read_only_pages() { return remover_.read_only_pages(); }

 private:
  enum Phase : uint32_t { ended, joining, serving, on_errand };

  // No ioctl of a userfaultfd has these numbers.
  static constexpr unsigned long kFollowRequest = 0;
  static constexpr unsigned long kLayoutRequest = 1;

  struct Errand {
    unsigned long request = 0;
    alignas(uint64_t) std::array<std::byte, 40> argument{};
    long result = 0;
  };

  long run_errand(unsigned long request);

  // On the thread.
  int run();
  MaybeFailure join_daemon();
  MaybeFailure map_memory(uint32_t own_filters);
  void do_errand();
  [[noreturn]] void serve();

  channel::Channel* channel_ = nullptr;
  Word phase_ = ended;  // The kernel sets it to `ended` when the thread has gone.
  int clone_flags_ = 0;
  Invitation invitation_;
  channel::Ready ready_;
  MaybeFailure failure_;
  Errand errand_;
  IdentityFollower follower_;
  PageRemover remover_;
  Assistants assistants_{remover_};
  alignas(16) std::array<std::byte, 64 << 10> stack_;
};

}  // namespace farfence::client
