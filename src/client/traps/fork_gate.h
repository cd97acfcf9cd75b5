// Lets a fork inherit far memory, in a process whose filter does not stop every other fork.
//
// One of those may fall in the same moment. Once the daemon has read its report, the child runs, and would
// read zeros if the daemon died before killing it. So two pages below the arena each get a userfaultfd, whose
// reports the kernel waits for first. A short-lived process in the same memory, the warden, goes through
// these steps. A thread would be stopped with the program, and so keep the caller from stopping.
//
// 1. It opens far memory to children, waits until the caller's fork is held at the first page, and closes it.
// 2. It lets each fork on to the second page, and so counts them.
// 3. Unless the caller's is alone, it poisons every absent page in each child. No report says which is whose.
// 4. It lets them go.
#pragma once

#include "client/attachment.h"

namespace farfence::client {

// For one attempt, under the host link's mutex, in memory that the child shares.
class ForkGate {
 public:
  // For a process that is not in a run. Until then a gate only opens and closes far memory.
  static void require_warden();

  // Before the fork. The error is LIMIT if there may be no more processes.
  MaybeFailure open(Attachment& attachment);
  // After it, or after a failure to open.
  void close_in_parent();
  // If it fails, the child's far memory is not whole.
  MaybeFailure close_in_child();

  // Whether the attempt was spoilt by another fork, so that the next is as likely to succeed.
  [[nodiscard]] bool was_crowded() const { return forks_ > 1; }

 private:
  enum Phase : uint32_t { no_warden, preparing, opened };

  MaybeFailure start_warden(int flags);
  void reap_warden() const;
  void close_far_memory();

  // On the warden.
  void attend();
  MaybeFailure prepare(std::array<int, 2>& gates);
  [[nodiscard]] bool await_caller(int gate) const;
  void let_through(const std::array<int, 2>& gates, bool caller_is_held);

  Attachment* attachment_ = nullptr;
  Word phase_ = no_warden;  // The kernel sets it so when the warden has gone.
  long warden_ = 0;
  MaybeFailure failure_;
  std::array<char, 32> caller_{};  // Its directory in /proc.
  std::atomic<bool> caller_returned_ = false;
  std::atomic<bool> is_whole_ = true;
  bool has_pages_ = false;
  uint32_t forks_ = 0;
};

}  // namespace farfence::client
