#include "client/preload/futex_words.h"

#include "client/evictor/staying_pages.h"
#include "client/os/pages.h"
#include "client/traps/futexes.h"
#include "client/traps/thread_variable.h"

namespace farfence::client {
namespace {

// It names its thread, since those that libc did not make may share their variables.
struct KeptWord {
  Page page = 0;
  int thread = 0;
};
[[gnu::tls_model("initial-exec")]] constinit thread_local std::atomic<KeptWord> kept_word;

void release(Page page) {
  of_this_thread(kept_word) = KeptWord{};
  let_page_go(page);
}

}  // namespace

std::optional<long> handle_futex(const Arena& arena, const SystemCall& call) {
  const auto command = static_cast<int>(call.arguments[1] & kFutexCommandBits);
  const auto* operation =
      std::ranges::find(kWritingFutexOperations, command, &WritingFutexOperation::command);
  if (operation == kWritingFutexOperations.end()) return std::nullopt;
  const uintptr_t word = call.arguments[operation->argument];
  if (!arena.holds(word)) return std::nullopt;

  const auto page = static_cast<Page>(arena.page_of(word));
  keep_futex_word(page);
  const long result = own_system_call(SYS_futex, call.arguments);
  release(page);
  return result;
}

std::optional<Page> let_futex_word_go() {
  const KeptWord word = of_this_thread(kept_word);
  if (word.thread == 0 || word.thread != sys(SYS_gettid)) return std::nullopt;
  release(word.page);
  return word.page;
}

// If the page may not be written, the call itself says so.
void keep_futex_word(Page page) {
  const Arena& arena = current_attachment()->arena;
  const KeptWord word{page, static_cast<int>(sys(SYS_gettid))};
  make_page_stay(page);
  of_this_thread(kept_word) = word;
  sys(SYS_madvise, arena.address_of(page), kPageBytes, MADV_POPULATE_WRITE);
  arena.await_end_of_zeroing(page);
}

}  // namespace farfence::client
