// Native code for plain operations. Most only call their functions, but the commonest have forms of their
// own, which compute the same or call more of it unknown.
//
// This code never holds an instruction of the program's. It writes only to the machine's registers, and
// reaches other memory only through Memory's shortcuts.
#pragma once

#include "client/look_ahead/assembler.h"
#include "client/look_ahead/machine.h"

namespace farfence::client::look {

// What native code keeps in the registers that calls preserve.
struct Bases {
  // The first two point into the middle of what is used most, which an offset of one byte then reaches.
  static constexpr Register kBits = Register::bx, kUnknown = Register::bp;
  static constexpr int kMiddle = 128;
  static constexpr Register kShortcuts = Register::r13, kCode = Register::r14, kMachine = Register::r15;
};

constexpr Argument among_registers(size_t offset, uint8_t bytes) {
  return at(Bases::kBits, static_cast<int64_t>(offset) - Bases::kMiddle, bytes);
}
constexpr Argument bits_of(Slot slot, uint8_t bytes = 8) {
  return among_registers(offsetof(Registers, bits) + (slot * sizeof(uint64_t)), bytes);
}
constexpr Argument unknown_of(Slot slot, uint8_t bytes = 8) {
  return at(Bases::kUnknown, (slot * 8) - Bases::kMiddle, bytes);
}
inline constexpr Argument kFlagBits = among_registers(offsetof(Registers, flags.bits), 2);
inline constexpr Argument kUnknownFlags = among_registers(offsetof(Registers, flags.unknown), 2);

// What seldom runs is kept apart, so that the rest takes less of the processor's caches.
struct Output {
  Assembler usual;
  Assembler rare;
};

// `stored_at` is the offset from Bases::kCode at which the operation stays.
void compile(const Op& op, size_t stored_at, bool are_flags_needed, Output& out);

// Whether the flags before an operation may matter, given whether those after it do.
bool needs_flags(const Op& op, bool are_needed_after);

}  // namespace farfence::client::look
