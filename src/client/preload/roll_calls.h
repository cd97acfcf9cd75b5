// Some programs signal every thread that /proc lists, and wait for each to answer. farfence's threads take no
// signal. So to a program that has sent them one they seem to have ended: the call fails, and they are listed
// no more. Other programs go on seeing them, and so can give them cores and priorities.
#pragma once

#include <optional>

namespace farfence::client {

// If so, the call is to fail with ESRCH.
bool is_roll_call_of_own_thread(int thread, int signal);

// getdents64. Returns nothing unless the list must lack those threads.
std::optional<long> list_after_roll_call(int directory, void* entries, unsigned bytes);

}  // namespace farfence::client
