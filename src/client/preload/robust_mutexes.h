// When a thread dies, the kernel walks its list of robust mutexes. It no longer waits for userfaultfd, so it
// would stop at an absent or clean far page, and leave the rest locked. Hence every far page that the walk
// would touch is kept resident: those of the list's head, of its entries, and of the mutex that is pending.
//
// Past a budget, far mutexes go on a second list, which the kernel does not know of. They end with their
// process, so only a thread that ends alone has to release them.
#pragma once

#include "client/memory/arena.h"
#include "client/os/libc_detours.h"

namespace farfence::client {

// Each time that libc has named the mutex that it is about to lock or unlock, or has finished with it.
void follow_robust_operation(const Arena& arena);
// Of a list that the program makes for itself, only the head is known, and kept.
long handle_set_robust_list(const Arena& arena, const SystemCall& call);
// Such a word is in one page with its thread's list's head.
bool is_libcs_tid_word(uintptr_t word, uintptr_t thread_pointer);
// Does the kernel's work, for a thread that is about to end.
void give_up_robust_mutexes(const Arena& arena);

using AddressVisitor = void (*)(const Arena&, uintptr_t);

// What the kernel would touch in the calling thread's walk, whoever made the list. It may repeat an address.
void for_each_robust_word(const Arena& arena, AddressVisitor visit);

// These two ignore local addresses.
void bring_in_to_stay(const Arena& arena, uintptr_t address);
void let_go(const Arena& arena, uintptr_t address);

}  // namespace farfence::client
