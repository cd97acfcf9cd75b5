#include "client/traps/futexes.h"

#include "client/evictor/kept_pages.h"

namespace farfence::client {

std::optional<long> handle_futex(const Arena& arena, const SystemCall& call) {
  const auto command = static_cast<int>(call.arguments[1] & kFutexCommandBits);
  const auto* operation =
      std::ranges::find(kWritingFutexOperations, command, &WritingFutexOperation::command);
  if (operation == kWritingFutexOperations.end()) return std::nullopt;
  const uint64_t page = arena.page_of(call.arguments[operation->argument]);
  if (page >= kArenaPages) return std::nullopt;

  keep_page(page);
  // If the page may not be written, the call itself says so.
  sys(SYS_madvise, arena.address_of(page), kPageBytes, MADV_POPULATE_WRITE);
  const long result = own_system_call(SYS_futex, call.arguments);
  let_page_go(page);
  return result;
}

}  // namespace farfence::client
