// The one thread that far memory adds to a process. It joins the daemon, holds the descriptors for good,
// carries out orders, and rings the doorbell for the program's threads.
//
// It is made by clone, not by libc, which so goes on treating a one-threaded program as such. It blocks every
// signal, has a descriptor table of its own, and never touches far memory, malloc or a thread-local.
#pragma once

#include "client/evictor/daemon_socket.h"
#include "client/evictor/page_remover.h"
#include "client/os/kernel.h"
#include "client/traps/call_filter.h"

namespace farfence::client {

// Its caller blocks all signals, and makes one call at a time.
class Evictor {
 public:
  // Starts the thread, and waits until it has attached or adopted. After a failure no thread is left.
  // The thread installs `filter` for all: not before the daemon has agreed, nor after it has its own.
  MaybeFailure start(const Invitation& invitation, uintptr_t arena_address,
                     const ProgramFilter* filter = nullptr);

  // Has faults on a fresh mapping go to the daemon. Returns a negative errno on failure.
  long register_faults(uintptr_t address, size_t bytes);

  // Makes the thread look at the mailbox.
  void ring();

  // Once started.
  [[nodiscard]] channel::Channel& channel() const { return *channel_; }
  [[nodiscard]] uintptr_t arena_address() const { return ready_.arena_address; }
  [[nodiscard]] long process_id() const { return process_id_; }

 private:
  enum Phase : uint32_t { ended, joining, serving, registering };

  // On the thread.
  int run();
  MaybeFailure join_daemon();
  [[noreturn]] void serve();

  channel::Channel* channel_ = nullptr;
  long process_id_ = 0;
  Word phase_ = ended;  // The kernel sets it to `ended` when the thread has gone.
  Invitation invitation_;
  const ProgramFilter* filter_ = nullptr;
  channel::Ready ready_;
  MaybeFailure failure_;
  uintptr_t registration_address_ = 0;
  size_t registration_bytes_ = 0;
  long registration_result_ = 0;
  PageRemover remover_;
  alignas(16) std::array<std::byte, 64 << 10> stack_;
};

}  // namespace farfence::client
