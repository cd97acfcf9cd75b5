// Some futex operations write to their word, even at the end of a wait, and the kernel fetches no far page
// for that. So the word's page is dirty and stays for the whole call, except while a signal's handler
// interrupts it. That may never return, as when it jumps away or cancels the thread.
#pragma once

#include <optional>

#include "client/attachment.h"
#include "client/os/libc_detours.h"

namespace farfence::client {

// Returns nothing if the call writes to no far word.
std::optional<long> handle_futex(const Arena& arena, const SystemCall& call);

// Around a handler of the program's. The first returns nothing if the thread is in no such call.
std::optional<Page> let_futex_word_go();
void keep_futex_word(Page page);

}  // namespace farfence::client
