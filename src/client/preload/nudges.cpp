#include "client/preload/nudges.h"

#include <utility>

#include "client/os/fatal_calls.h"
#include "client/traps/spare_stacks.h"

namespace farfence::client {
namespace {

// A few misses long. Then the thread faults again, and the daemon lets it sleep.
constexpr uint64_t kSpinMicroseconds = 150;
constexpr uint64_t kLongestMoveMicroseconds = 100'000;
constexpr timespec kUnansweredNap{.tv_sec = 0, .tv_nsec = 100'000};

[[gnu::tls_model("initial-exec")]] constinit thread_local uint32_t own_slot = 0;
// The program's own handlers run here too, if they ask for a signal stack and it has set none. It stays until
// the thread ends, since the return of a handler can put it back.
[[gnu::tls_model("initial-exec")]] constinit thread_local void* own_stack = nullptr;
// A thread that clone starts may have its creator's variables.
[[gnu::tls_model("initial-exec")]] constinit thread_local long stacks_owner = 0;
// Through libc, and so without the program's learning of it.
[[gnu::tls_model("initial-exec")]] constinit thread_local bool stack_is_replaced = false;
[[gnu::tls_model("initial-exec")]] constinit thread_local std::atomic<bool> was_nudged = false;

bool are_nudges_fatal() { return is_any_fatal({SYS_rt_sigreturn, SYS_sigaltstack}); }

// A child of vfork only borrows its thread's variables.
bool is_to_spin(const Attachment& attachment) {
  const channel::RunSpec& spec = attachment.invitation.hello.spec;
  const bool is_service = spec.is_latency_class() || has_attached_as_service();
  const bool spins = spec.wait == channel::Wait::by_class ? is_service : spec.wait != channel::Wait::sleep;
  return spins && !are_nudges_fatal() && attachment.is_own_process();
}

bool is_own(const stack_t& stack) { return own_stack != nullptr && stack.ss_sp == own_stack; }

bool has_own_stack() { return own_stack != nullptr && stacks_owner == sys(SYS_gettid); }

stack_t present_stack() {
  stack_t present{};
  sys(SYS_sigaltstack, nullptr, &present);
  return present;
}

// Returns whether the thread had one.
bool give_up_slot(const Attachment& attachment) {
  auto tid = static_cast<int>(sys(SYS_gettid));
  return attachment.host.evictor.channel().nudged_thread(own_slot).compare_exchange_strong(tid, 0);
}

// The daemon switches a counter off at the first fault after its thread has given up its slot.
void fault_until_not_nudged() {
  const long page = map_local(kPageBytes);
  if (page < 0) return;
  do {
    was_nudged = false;
    sys(SYS_madvise, page, kPageBytes, MADV_DONTNEED);
    *reinterpret_cast<volatile char*>(page) = 1;
  } while (was_nudged);
  sys(SYS_munmap, page, kPageBytes);
}

// A fault can come while the thread is on a coroutine's stack, with no room for a signal's frame.
bool give_thread_a_signal_stack() {
  if (const stack_t present = present_stack(); (present.ss_flags & SS_DISABLE) == 0) return is_own(present);
  if (own_stack == nullptr) {
    const long address = map_signal_stack();
    if (address < 0) return false;
    own_stack = reinterpret_cast<void*>(address);
  }
  stack_is_replaced = false;
  const stack_t stack{.ss_sp = own_stack, .ss_size = kSignalStackBytes};
  return sys(SYS_sigaltstack, &stack, nullptr) == 0;
}

void take_slot(channel::Channel& channel, int tid) {
  for (uint32_t slot = 0; slot < channel::kNudgeTables * channel::kNudgeSlots; ++slot) {
    if (uint32_t used = (slot / channel::kNudgeSlots) - 1; slot == channel.nudge_slots_used())
      channel.more_nudges.tables_used.compare_exchange_strong(used, used + 1);
    std::atomic<int>& thread = channel.nudged_thread(slot);
    if (int free = 0; thread != 0 || !thread.compare_exchange_strong(free, tid)) continue;
    own_slot = slot;
    return;
  }
}

void report_fault(channel::MoreNudges& more, uint32_t counter) {
  more.reported[counter / 64 % more.reported.size()] |= uint64_t{1} << (counter % 64);
  ++more.reports;
}

void report_all_counters(channel::MoreNudges& more) {
  for (std::atomic<uint64_t>& word : more.reported) word = ~uint64_t{0};
  ++more.reports;
}

bool has_come(const channel::Channel& channel, uint32_t answer) {
  const Page page = channel::Nudges::page_in(answer);
  return page >= kArenaPages ||
         ((answer & channel::kHintForWrite) != 0 ? channel.unprotected : channel.resident).test(page);
}

// Returns zero if there was none. The program must not run with the affinity that it has during a move,
// unless no daemon comes to finish that.
uint32_t take_answer(Word& answer) {
  const SpinBudget spin(kSpinMicroseconds);
  const SpinBudget patience(kLongestMoveMicroseconds);
  for (;;) {
    uint32_t word = answer;
    if (word == channel::kBeingMoved && patience.pause()) {
      if (!spin.pause()) sleep_while(answer, word, &kUnansweredNap);
    } else if (answer.compare_exchange_strong(word, 0)) {
      return word;
    }
  }
}

}  // namespace

void offer_thread_for_nudges(const Attachment& attachment) {
  if (!is_to_spin(attachment)) return;
  channel::Channel& channel = attachment.host.evictor.channel();
  const auto tid = static_cast<int>(sys(SYS_gettid));
  stacks_owner = tid;
  if (attachment.invitation.hello.spec.wait == channel::Wait::move) channel.more_nudges.moved.wanted = true;
  if (give_thread_a_signal_stack() && channel.nudged_thread(own_slot) != tid) take_slot(channel, tid);
}

void withdraw_thread_from_nudges(const Attachment& attachment) {
  if (!has_own_stack()) return;
  give_up_slot(attachment);
  if (fatal_calls[SYS_sigaltstack]) return;
  // Disabling fails if the thread is on that stack now. Whoever has replaced it by an inline call may have
  // freed it.
  constexpr stack_t kNone{.ss_flags = SS_DISABLE};
  if (is_own(present_stack()) ? sys(SYS_sigaltstack, &kNone, nullptr) == 0 : stack_is_replaced)
    sys(SYS_munmap, std::exchange(own_stack, nullptr), kSignalStackBytes);
}

void end_nudges_if_fatal(const Attachment& attachment) {
  if (are_nudges_fatal() && has_own_stack() && give_up_slot(attachment)) fault_until_not_nudged();
}

long exchange_signal_stack(const Attachment& attachment, const stack_t* wanted, stack_t* previous) {
  const bool replaces = wanted != nullptr && has_own_stack();
  if (replaces && give_up_slot(attachment)) fault_until_not_nudged();
  const long result = sys(SYS_sigaltstack, wanted, previous);
  if (result == 0 && previous != nullptr && is_own(*previous) && (previous->ss_flags & SS_ONSTACK) == 0)
    *previous = {.ss_flags = SS_DISABLE};
  if (replaces) {
    stack_is_replaced = true;
    offer_thread_for_nudges(attachment);  // Ours comes back if the program now has none.
  }
  return result;
}

// While the user's queue of signals is full, the kernel delivers them without their origin.
bool is_nudge(const siginfo_t& info) {
  const bool is_bare = info.si_code == SI_USER && info.si_pid == 0 && info.si_uid == 0;
  return info.si_code == SI_SIGIO || (is_bare && own_stack != nullptr);
}

bool nudged_page_has_come() {
  const Attachment* attachment = current_attachment();
  if (attachment == nullptr) return false;
  channel::Channel& channel = attachment->host.evictor.channel();
  const uint32_t answer = channel.nudge_answer(own_slot);
  return answer != 0 && has_come(channel, answer);
}

void await_nudged_page(const ucontext_t& interrupted) {
  was_nudged = true;
  const Attachment* attachment = current_attachment();
  if (attachment == nullptr) return;  // It was pending at an exec.
  channel::Channel& channel = attachment->host.evictor.channel();
  Word& answer = channel.nudge_answer(own_slot);
  if (const uint32_t counter = channel.more_nudges.unpolled[own_slot]; counter != 0)
    report_fault(channel.more_nudges, counter - 1);
  if (!is_own(interrupted.uc_stack)) {
    give_up_slot(*attachment);  // An inline call has replaced it.
  } else if (const WorkWhileWaiting work = work_while_waiting; work != nullptr && !nudged_page_has_come()) {
    work(interrupted);
  }
  for (const SpinBudget spin(kSpinMicroseconds); spin.pause();) {
    if (const uint32_t word = answer; word != 0 && has_come(channel, word)) break;
  }
  const auto leave = [&] {
    channel.nudge_left_at(own_slot).store(__rdtsc(), std::memory_order_relaxed);  // First: see ThreadMover.
    return take_answer(answer) != 0;
  };
  if (leave()) return;
  report_all_counters(channel.more_nudges);
  sleep_while(answer, 0, &kUnansweredNap);
  leave();
}

}  // namespace farfence::client
