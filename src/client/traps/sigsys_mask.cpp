#include "client/traps/sigsys_mask.h"

#include <utility>

namespace farfence::client {
namespace {

using Handler = void (*)(int, siginfo_t*, void*);

// Any more run without a stand-in.
constexpr size_t kMostHandlers = 128;

// Only the program's threads come here.
[[gnu::tls_model("initial-exec")]] constinit thread_local bool seems_blocked = false;

// Each keeps its stand-in for good. So the kernel's action alone decides what runs, whoever changes or copies
// it, and whenever.
constinit std::array<std::atomic<uintptr_t>, kMostHandlers> handlers{};

template <size_t kIndex>
void stand_in(int signal, siginfo_t* info, void* context) {
  run_programs_handler(handlers[kIndex], signal, info, context);
}

constexpr auto kStandIns = []<size_t... kIndices>(std::index_sequence<kIndices...>) {
  return std::array<Handler, kMostHandlers>{stand_in<kIndices>...};
}(std::make_index_sequence<kMostHandlers>());

uintptr_t stand_in_for(uintptr_t handler) {
  if (handler <= SignalAction::kIgnore) return handler;
  for (size_t index = 0; index < kMostHandlers; ++index) {
    if (uintptr_t found = 0; handlers[index].compare_exchange_strong(found, handler) || found == handler)
      return reinterpret_cast<uintptr_t>(kStandIns[index]);
  }
  return handler;
}

uintptr_t handler_behind(uintptr_t installed) {
  const auto* found = std::ranges::find(kStandIns, reinterpret_cast<Handler>(installed));
  return found == kStandIns.end() ? installed : handlers[found - kStandIns.begin()].load();
}

}  // namespace

bool sigsys_seems_blocked() { return seems_blocked; }

void unblock_traps() {
  if ((change_signal_mask(SIG_BLOCK, 0) & kSigsysBit) == 0) return;
  seems_blocked = true;
  change_signal_mask(SIG_UNBLOCK, kSigsysBit);
}

std::optional<long> handle_sigprocmask(const SystemCall& call) {
  const auto how = static_cast<int>(call.arguments[0]);
  const auto* wanted = reinterpret_cast<const uint64_t*>(call.arguments[1]);
  auto* previous = reinterpret_cast<uint64_t*>(call.arguments[2]);
  // libc has read its own argument already.
  if (call.instruction == 0 && wanted != nullptr && !is_readable(wanted)) return std::nullopt;
  const bool was_blocked = seems_blocked;
  const bool named = wanted != nullptr && (*wanted & kSigsysBit) != 0;
  if (!was_blocked && !named) return std::nullopt;

  uint64_t signals = 0;
  if (wanted != nullptr) {
    signals = how == SIG_UNBLOCK ? *wanted : *wanted & ~kSigsysBit;
    if (how == SIG_SETMASK || named) seems_blocked = named && how != SIG_UNBLOCK;
  }
  const long result =
      sys(SYS_rt_sigprocmask, how, wanted != nullptr ? &signals : nullptr, previous, call.arguments[3]);
  if (result < 0) seems_blocked = was_blocked;
  if (result == 0 && previous != nullptr && was_blocked) *previous |= kSigsysBit;
  return result;
}

[[gnu::noinline]] void run_programs_handler(uintptr_t handler, int signal, siginfo_t* info, void* context) {
  const bool was_blocked = seems_blocked;
  unblock_traps();
  reinterpret_cast<Handler>(handler)(signal, info, context);
  if (seems_blocked != was_blocked) seems_blocked = was_blocked;
}

std::optional<long> handle_other_sigaction(const SystemCall& call) {
  const auto* wanted = reinterpret_cast<const SignalAction*>(call.arguments[1]);
  auto* previous = reinterpret_cast<SignalAction*>(call.arguments[2]);
  SignalAction copy;
  if (wanted != nullptr) {
    if (call.instruction == 0 && !is_readable_whole(wanted)) return std::nullopt;
    copy = *wanted;
    copy.handler = stand_in_for(handler_behind(copy.handler));
    wanted = &copy;
  }
  const long result = sys(SYS_rt_sigaction, call.arguments[0], wanted, previous, call.arguments[3]);
  if (result == 0 && previous != nullptr) previous->handler = handler_behind(previous->handler);
  return result;
}

}  // namespace farfence::client
