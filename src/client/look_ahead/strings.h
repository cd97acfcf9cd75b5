// Copying and filling, as instructions and libc's functions do it.
#pragma once

#include "client/look_ahead/machine.h"

namespace farfence::client::look {

// Of a longer string, only the first pages are touched, and nothing is stored.
inline constexpr size_t kMostStringBytes = 1024;

inline Value past(Value address, uint64_t bytes) { return {address.bits + bytes, address.unknown}; }
inline uint64_t length_of(Value bytes) { return bytes.unknown == 0 ? bytes.bits : 1; }

void copy(Machine& machine, Value to, Value from, uint64_t bytes);
// With the lowest 2^scale bytes of `element`.
void fill(Machine& machine, Value to, Value element, int scale, uint64_t bytes);

// `movs` and `stos`, of `b` elements with 2^scale bytes each.
void move_string(Machine& machine, const Op& op);
void store_string(Machine& machine, const Op& op);

}  // namespace farfence::client::look
