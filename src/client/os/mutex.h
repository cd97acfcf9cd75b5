#pragma once

#include <csignal>
#include <mutex>

#include "client/os/kernel.h"

namespace farfence::client {

// The signals by which people and service managers end a process.
inline constexpr std::array kRequestsToEnd{SIGHUP, SIGINT, SIGQUIT, SIGTERM};
uint64_t unhandled_requests_to_end();

// Set by code that takes a mutex with more signals blocked than the program has asked for. Given the calling
// thread's mask, it returns the program's own.
using MaskTranslation = uint64_t (*)(uint64_t mask);
inline constinit MaskTranslation to_programs_mask = nullptr;
// The signals that a holder leaves unblocked. Set by code that can put off a handler which one gets
// meanwhile.
using SignalChoice = uint64_t (*)();
inline constinit SignalChoice harmless_signals = [] { return uint64_t{0}; };
// Whether the calling thread's own stack may fault, and it is to stay killable for that.
using StackTest = bool (*)();
inline constinit StackTest may_wait_for_stack = [] { return false; };

// Its holder runs no signal handler, so that what it guards is as atomic to the program as a system call:
// a handler may call mmap or fork, or jump away.
class Mutex {
 public:
  void lock() {
    lock_or_borrow([] { return false; }).release();
  }
  void unlock();

  // For a holder that is between two steps: lets in those who wait to borrow it. Others go on waiting.
  void lend();
  // Before such a holder unlocks.
  void stop_lending();
  [[nodiscard]] bool is_lent() const { return loan_ != none; }
  // `may_borrow` is asked under the mutex, and only if that is lent.
  [[nodiscard]] std::unique_lock<Mutex> lock_or_borrow(auto may_borrow) {
    take();
    while (is_lent() && !may_borrow()) outwait_loan();
    return {*this, std::adopt_lock};
  }

  // For a holder that may wait long: lets in the signals that have no handler, so that Ctrl-C still works.
  void admit_unhandled_signals() const;
  // For a holder that may wait in a page fault: lets in unhandled_requests_to_end until it unlocks.
  void stay_killable() const;

 private:
  enum State : uint32_t { unheld, held, contended };
  enum Loan : uint32_t { none, lent, awaited };

  bool try_to_take();
  void take();
  void release();
  void wait_for_turn(uint64_t mask, uint64_t began);
  void outwait_loan();

  // When the thread that has waited longest began to, if that is long ago. Others let it go first.
  std::atomic<uint64_t> eldest_ = 0;
  Word state_ = unheld;
  Word loan_ = none;
  Word is_on_offer_ = 0;  // The lender waits for somebody to take it.
  uint64_t holders_mask_ = 0;
};

}  // namespace farfence::client
