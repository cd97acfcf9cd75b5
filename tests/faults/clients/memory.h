// How the recorder gets memory. memory_plain.cpp and memory_library.cpp each define this.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "farfence.h"

namespace farfence::faults {

// Ends the program if it fails. The words are the socket, name, reservation, limit, commit limit and class.
void attach(std::span<char*> words);

// The plain program is not told the cause of a refusal, and gives FARFENCE_ERROR_SYSTEM for ENOMEM.
farfence_error allocate(size_t bytes, void** address);
void discard(void* address, size_t bytes);
void release(void* address, size_t bytes);
void hint(const void* address, bool for_write);
void prefetch(std::span<const void*> addresses, bool for_write);
void copy_out(void* to, const void* from, size_t bytes);

}  // namespace farfence::faults
