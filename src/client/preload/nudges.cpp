#include "client/preload/nudges.h"

namespace farfence::client {
namespace {

// A few misses long. Then the thread faults again, and the daemon lets it sleep.
constexpr uint64_t kSpinMicroseconds = 150;
constexpr timespec kUnansweredNap{.tv_sec = 0, .tv_nsec = 100'000};
// The program's own handlers run here too, if they ask for an alternate stack and it has set none.
constexpr size_t kStackBytes = 1 << 20;
constexpr size_t kLeastStackBytes = 32 << 10;  // For a handler of the program's, with a nudge on top.

[[gnu::tls_model("initial-exec")]] constinit thread_local uint32_t own_slot = 0;
[[gnu::tls_model("initial-exec")]] constinit thread_local uintptr_t own_stack = 0;
[[gnu::tls_model("initial-exec")]] constinit thread_local std::atomic<bool> was_nudged = false;

// A child of vfork only borrows its thread's variables.
bool is_to_spin(const Attachment& attachment) {
  const channel::RunSpec& spec = attachment.invitation.hello.spec;
  const bool spins =
      spec.wait == channel::Wait::by_class ? spec.is_latency_class() : spec.wait == channel::Wait::spin;
  return spins && attachment.is_own_process();
}

bool is_roomy(const stack_t& stack) {
  return (stack.ss_flags & SS_DISABLE) == 0 && stack.ss_size >= kLeastStackBytes;
}

void give_up_slot(const Attachment& attachment) {
  auto tid = static_cast<int>(sys(SYS_gettid));
  attachment.host.evictor.channel().nudges.threads[own_slot].compare_exchange_strong(tid, 0);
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
  stack_t present{};
  sys(SYS_sigaltstack, nullptr, &present);
  if ((present.ss_flags & SS_DISABLE) == 0) return is_roomy(present);
  const long address = sys_mmap(0, kStackBytes, kReadWrite, kAnonymous | MAP_STACK);
  if (address < 0) return false;
  own_stack = address;
  sys(SYS_mprotect, address, kPageBytes, PROT_NONE);
  const stack_t stack{.ss_sp = reinterpret_cast<void*>(address), .ss_size = kStackBytes};
  return sys(SYS_sigaltstack, &stack, nullptr) == 0;
}

bool has_come(const channel::Channel& channel, uint32_t answer) {
  const Page page = (answer & ~channel::kHintForWrite) - 1;
  return page >= kArenaPages ||
         ((answer & channel::kHintForWrite) != 0 ? channel.unprotected : channel.resident).test(page);
}

}  // namespace

void offer_thread_for_nudges(const Attachment& attachment) {
  if (!is_to_spin(attachment)) return;
  auto& threads = attachment.host.evictor.channel().nudges.threads;
  const auto tid = static_cast<int>(sys(SYS_gettid));
  if (threads[own_slot] == tid || !give_thread_a_signal_stack()) return;
  for (uint32_t slot = 0; slot < threads.size(); ++slot) {
    if (int free = 0; threads[slot] != 0 || !threads[slot].compare_exchange_strong(free, tid)) continue;
    own_slot = slot;
    return;
  }
}

void withdraw_thread_from_nudges(const Attachment& attachment) {
  if (!is_to_spin(attachment)) return;
  give_up_slot(attachment);
  // This fails if the thread is on that stack now, which then stays.
  constexpr stack_t kNone{.ss_flags = SS_DISABLE};
  if (own_stack != 0 && sys(SYS_sigaltstack, &kNone, nullptr) == 0) sys(SYS_munmap, own_stack, kStackBytes);
}

void expect_signal_stack(const Attachment& attachment, const stack_t& stack) {
  if (is_roomy(stack) || !is_to_spin(attachment)) return;
  give_up_slot(attachment);
  fault_until_not_nudged();
}

void await_nudged_page() {
  was_nudged = true;
  const Attachment* attachment = current_attachment();
  if (attachment == nullptr) return;  // It was pending at an exec.
  channel::Channel& channel = attachment->host.evictor.channel();
  Word& answer = channel.nudges.answers[own_slot].word;
  for (const SpinBudget spin(kSpinMicroseconds); spin.pause();) {
    if (const uint32_t word = answer; word != 0 && has_come(channel, word)) break;
  }
  if (answer.exchange(0) == 0) sleep_while(answer, 0, &kUnansweredNap);
}

}  // namespace farfence::client
