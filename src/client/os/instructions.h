// Splits x86-64 code into instructions. It knows their lengths and fields, and little of their meaning.
//
// Every program of a run does this to part of libc as it starts, so a full disassembler would be too slow and
// too large (journal/glibc-sites.md). The test compares this one with Zydis on all of libc.
#pragma once

#include <cstdint>
#include <optional>

namespace farfence::client {

struct Instruction {
  // The table that the opcode is in. Vector instructions all count as `other`.
  enum class Map : uint8_t { plain, after_0f, other };
  enum class Jump : uint8_t { none, relative, indirect };  // Calls and returns count too.

  uint8_t* start = nullptr;
  uint8_t* end = nullptr;
  int32_t immediate = 0;  // For a relative jump, its distance from the end.
  Map map = Map::plain;
  Jump jump = Jump::none;
  uint8_t opcode = 0;
  uint8_t rex = 0;
  uint8_t modrm = 0;
  uint8_t rip_offset = 0;  // Where its distance from %rip is, if it has such an operand.

  [[nodiscard]] bool is(uint8_t plain_opcode) const { return map == Map::plain && opcode == plain_opcode; }
  [[nodiscard]] bool is_system_call() const { return map == Map::after_0f && opcode == 0x05; }

  // The operands that the ModRM byte names, with %rax as 0 and %r15 as 15.
  [[nodiscard]] int reg() const { return (modrm >> 3 & 7) | (rex & 4) << 1; }
  [[nodiscard]] int rm() const { return (modrm & 7) | (rex & 1) << 3; }
  [[nodiscard]] bool rm_is_register() const { return modrm >= 0xc0; }
};

// Returns nothing for an unknown opcode.
std::optional<Instruction> decode(uint8_t* start);

}  // namespace farfence::client
