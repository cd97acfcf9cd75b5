#include "client/traps/sigsys_mask.h"

#include <utility>

#include "client/evictor/sigbus_guard.h"
#include "client/preload/futex_words.h"
#include "client/traps/discarded_signals.h"
#include "client/traps/thread_variable.h"

namespace farfence::client {
namespace {

using Handler = void (*)(int, siginfo_t*, void*);

// Any more run without a stand-in. A handler's place tells its stand-in whether its mask has SIGSYS, and
// whether the kernel fills in the signal's details.
constexpr size_t kMostHandlers = 512;
constexpr size_t kMasksSigsys = 1;
constexpr size_t kWantsNoInfo = 2;
constexpr size_t kKindsOfPlace = 4;
constexpr bool masks_sigsys(size_t index) { return (index & kMasksSigsys) != 0; }

// Only the program's threads come here.
[[gnu::tls_model("initial-exec")]] constinit thread_local bool own_block = false;
bool& seems_blocked() { return of_this_thread(own_block); }

// Each keeps its stand-in for good. So the kernel's action alone decides what runs, whoever changes or copies
// it, and whenever.
constinit std::array<std::atomic<uintptr_t>, kMostHandlers> handlers{};

uintptr_t stand_in_at(size_t index);

// The kernel is asked only if there is reason to, since a sandbox may forbid that. A signal that came
// although it was blocked was let in by a call like sigsuspend, whose mask the context does not show.
[[gnu::noinline]] void run_handler_at(size_t index, int signal, siginfo_t* info, void* context,
                                      bool called_by_kernel) {
  siginfo_t* const details = (index & kWantsNoInfo) != 0 ? nullptr : info;
  if (called_by_kernel &&
      put_off_if_admitted(stand_in_at(index), signal, details, *static_cast<ucontext_t*>(context)))
    return;
  const bool may_block_sigsys = !called_by_kernel || (static_cast<ucontext_t*>(context)->uc_sigmask.__val[0] &
                                                      (kSigsysBit | signal_bit(signal))) != 0;
  const bool was_blocked = seems_blocked();
  if (called_by_kernel && masks_sigsys(index)) seems_blocked() = true;
  const SigbusGuard guard(signal, details, called_by_kernel ? static_cast<ucontext_t*>(context) : nullptr);
  run_programs_handler(handlers[index], signal, info, context, may_block_sigsys);
  if (seems_blocked() != was_blocked) seems_blocked() = was_blocked;
}

// The kernel puts the context just above the return address. Another handler that calls this may pass none.
template <size_t kIndex>
void stand_in(int signal, siginfo_t* info, void* context) {
  run_handler_at(kIndex, signal, info, context, context == __builtin_dwarf_cfa());
}

constexpr auto kStandIns = []<size_t... kIndices>(std::index_sequence<kIndices...>) {
  return std::array<Handler, kMostHandlers>{stand_in<kIndices>...};
}(std::make_index_sequence<kMostHandlers>());

uintptr_t stand_in_at(size_t index) { return reinterpret_cast<uintptr_t>(kStandIns[index]); }

size_t place_of(uintptr_t stand_in) {
  return std::ranges::find(kStandIns, reinterpret_cast<Handler>(stand_in)) - kStandIns.begin();
}

SignalAction as_for_kernel(SignalAction action) {
  if (action.handler <= SignalAction::kIgnore) return action;
  note_guarded_handlers(is_stand_in);
  const size_t kind = ((action.mask & kSigsysBit) != 0 ? kMasksSigsys : 0) |
                      ((action.flags & SA_SIGINFO) == 0 ? kWantsNoInfo : 0);
  for (size_t index = kind; index < kMostHandlers; index += kKindsOfPlace) {
    uintptr_t found = 0;
    if (!handlers[index].compare_exchange_strong(found, action.handler) && found != action.handler) continue;
    action.handler = stand_in_at(index);
    action.mask &= ~kSigsysBit;
    break;
  }
  return action;
}

SignalAction as_for_program(SignalAction action) {
  const size_t index = place_of(action.handler);
  if (index == kMostHandlers) return action;
  action.handler = handlers[index];
  if (masks_sigsys(index)) action.mask |= kSigsysBit;
  return action;
}

}  // namespace

bool sigsys_seems_blocked() { return seems_blocked(); }

bool is_stand_in(uintptr_t handler) { return place_of(handler) != kMostHandlers; }

void unblock_traps() {
  if ((change_signal_mask(SIG_BLOCK, 0) & kSigsysBit) == 0) return;
  seems_blocked() = true;
  change_signal_mask(SIG_UNBLOCK, kSigsysBit);
}

std::optional<long> handle_sigprocmask(const SystemCall& call) {
  const auto how = static_cast<int>(call.arguments[0]);
  const auto* wanted = reinterpret_cast<const uint64_t*>(call.arguments[1]);
  auto* previous = reinterpret_cast<uint64_t*>(call.arguments[2]);
  // libc has read its own argument already.
  if (call.instruction == 0 && wanted != nullptr && !is_readable(wanted)) return std::nullopt;
  const bool was_blocked = seems_blocked();
  const bool named = wanted != nullptr && (*wanted & kSigsysBit) != 0;
  if (!was_blocked && !named) return std::nullopt;

  uint64_t signals = 0;
  if (wanted != nullptr) {
    signals = how == SIG_UNBLOCK ? *wanted : *wanted & ~kSigsysBit;
    if (how == SIG_SETMASK || named) seems_blocked() = named && how != SIG_UNBLOCK;
  }
  const long result =
      sys(SYS_rt_sigprocmask, how, wanted != nullptr ? &signals : nullptr, previous, call.arguments[3]);
  if (result < 0) seems_blocked() = was_blocked;
  if (result == 0 && previous != nullptr && was_blocked) *previous |= kSigsysBit;
  return result;
}

[[gnu::noinline]] void run_programs_handler(uintptr_t handler, int signal, siginfo_t* info, void* context,
                                            bool may_block_sigsys) {
  const bool was_blocked = seems_blocked();
  if (may_block_sigsys) unblock_traps();
  const std::optional<Page> futex_word = let_futex_word_go();
  reinterpret_cast<Handler>(handler)(signal, info, context);
  if (futex_word) keep_futex_word(*futex_word);
  if (seems_blocked() != was_blocked) seems_blocked() = was_blocked;
}

std::optional<long> handle_other_sigaction(const SystemCall& call) {
  const auto* wanted = reinterpret_cast<const SignalAction*>(call.arguments[1]);
  auto* previous = reinterpret_cast<SignalAction*>(call.arguments[2]);
  SignalAction copy;
  if (wanted != nullptr) {
    if (call.instruction == 0 && !is_readable_whole(wanted)) return std::nullopt;
    copy = as_for_kernel(as_for_program(*wanted));
    wanted = &copy;
  }
  const long result = sys(SYS_rt_sigaction, call.arguments[0], wanted, previous, call.arguments[3]);
  if (result == 0 && copy.handler == SignalAction::kIgnore)
    note_ignored_signal(static_cast<int>(call.arguments[0]));
  if (result == 0 && previous != nullptr) *previous = as_for_program(*previous);
  return result;
}

}  // namespace farfence::client
