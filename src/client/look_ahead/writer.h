// Writes the operations for one instruction. It knows where operands are, but not what instructions mean.
#pragma once

#include <Zydis/Zydis.h>

#include <optional>
#include <span>

#include "client/look_ahead/operations.h"

namespace farfence::client::look {

using Operand = ZydisDecodedOperand;

inline bool is_memory(const Operand& operand) { return operand.type == ZYDIS_OPERAND_TYPE_MEMORY; }
inline bool is_register(const Operand& operand) { return operand.type == ZYDIS_OPERAND_TYPE_REGISTER; }
inline bool is_immediate(const Operand& operand) { return operand.type == ZYDIS_OPERAND_TYPE_IMMEDIATE; }

// The variant of an operation for operands of so many bits, or null.
#define FARFENCE_SIZED(width, operation, ...)                       \
  ((width) == 8    ? operation<uint8_t __VA_OPT__(, ) __VA_ARGS__>  \
   : (width) == 16 ? operation<uint16_t __VA_OPT__(, ) __VA_ARGS__> \
   : (width) == 32 ? operation<uint32_t __VA_OPT__(, ) __VA_ARGS__> \
   : (width) == 64 ? operation<uint64_t __VA_OPT__(, ) __VA_ARGS__> \
                   : nullptr)

inline bool has_segment(const Operand& memory) {
  return memory.mem.type == ZYDIS_MEMOP_TYPE_MEM &&
         (memory.mem.segment == ZYDIS_REGISTER_FS || memory.mem.segment == ZYDIS_REGISTER_GS);
}

template <auto kFunction>
Op::Run computing(int width) {
  return FARFENCE_SIZED(width, compute, kFunction);
}

// An operation's second operand.
struct Source {
  Slot slot = kZeros;
  int32_t immediate = 0;
};

class Writer {
 public:
  static constexpr size_t kMostOps = 24;

  explicit Writer(uintptr_t following) : following_(following) {}

  // Once anything has proved beyond it, what it has written is of no use.
  void give_up() { has_failed_ = true; }
  [[nodiscard]] bool has_failed() const { return has_failed_; }
  [[nodiscard]] std::span<const Op> ops() const { return std::span(ops_).first(count_); }
  [[nodiscard]] uintptr_t following() const { return following_; }  // The next instruction's address.

  Op& add(const Op& op);
  Op& add(Op::Run run, Slot to = kUnused, Slot a = kZeros, Source b = {});
  void add_at(const Operand& memory, Op::Run run, Slot to = kUnused, Source b = {});
  Slot temporary();  // The slot after it is free too.
  Slot constant(uint64_t value);
  void copy(Slot to, Source from, int width = 64) { add(computing<move>(width), to, kZeros, from); }

  static std::optional<Slot> find_slot(ZydisRegister name);
  Slot slot_of(const Operand& operand);

  // ---- For operands of up to 64 bits. A vector register stands for its lowest part.

  Slot read(const Operand& operand);
  Source source(const Operand& operand);
  void write(const Operand& operand, Source from);
  void combine(Op::Run run, const Operand& to, Slot a, Source b);

  // ---- For operands of 128 bits, each in two slots.

  Slot read_vector(const Operand& operand);
  void write_vector(const Operand& operand, Slot lower, Slot upper);

  // Picks eight bytes as pick_bytes does, and returns where they are.
  Slot pick(Slot a, Slot b, uint64_t picks);

 private:
  uintptr_t following_;
  bool has_failed_ = false;
  Slot next_temporary_ = kFirstTemporary;
  size_t count_ = 0;
  std::array<Op, kMostOps> ops_;
};

}  // namespace farfence::client::look
