// From instructions, which Zydis decodes, to operations.
#pragma once

#include <span>

#include "client/look_ahead/machine.h"

namespace farfence::client::look {

inline constexpr size_t kPieceOps = 128;

// False if the program has brought another version of Zydis, which the dynamic linker then gives us too.
bool has_right_decoder();

// Translates the code at `address`, up to its first jump or as far as fits. The last operation never goes on
// to the next. Returns how many it has written, which is none if it cannot read an instruction there.
size_t translate(uintptr_t address, Memory& memory, std::span<Op, kPieceOps> ops);

}  // namespace farfence::client::look
