// What each instruction means, in operations.
#pragma once

#include "client/look_ahead/writer.h"

namespace farfence::client::look {

struct Instruction {
  // Those that it shows come first.
  [[nodiscard]] const Operand& operator[](size_t index) const { return operands[index]; }
  [[nodiscard]] const Operand& last(size_t skipped = 0) const {
    return operands[std::max<size_t>(decoded.operand_count_visible, skipped + 1) - skipped - 1];
  }

  ZydisDecodedInstruction decoded;
  std::array<Operand, ZYDIS_MAX_OPERAND_COUNT> operands;
};

// Each returns false, having written nothing, if the instruction is none of its own.
bool write_integer_instruction(const Instruction& instruction, Writer& writer);
bool write_vector_instruction(const Instruction& instruction, Writer& writer);

}  // namespace farfence::client::look
