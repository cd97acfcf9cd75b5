#include "client/traps/futexes.h"

#include "client/preload/robust_mutexes.h"

namespace farfence::client {

std::optional<long> handle_futex(const Arena& arena, const SystemCall& call) {
  const auto command = static_cast<int>(call.arguments[1] & kFutexCommandBits);
  const auto* operation =
      std::ranges::find(kWritingFutexOperations, command, &WritingFutexOperation::command);
  if (operation == kWritingFutexOperations.end()) return std::nullopt;
  const uintptr_t word = call.arguments[operation->argument];
  if (!arena.holds(word)) return std::nullopt;

  bring_in_to_stay(arena, word);  // If the page may not be written, the call itself says so.
  const long result = own_system_call(SYS_futex, call.arguments);
  let_go(arena, word);
  return result;
}

}  // namespace farfence::client
