#include "client/look_ahead/writer.h"

#include <utility>

namespace farfence::client::look {
namespace {

constexpr uint64_t kBytesInOrder = 0x0706050403020100;
constexpr uint64_t kEachByte = 0x0101010101010101;

bool is_high_byte(const Operand& operand) {
  return is_register(operand) && operand.reg.value >= ZYDIS_REGISTER_AH &&
         operand.reg.value <= ZYDIS_REGISTER_BH;
}

Operand upper_half_of(Operand memory) {
  memory.mem.disp.value += 8;
  return memory;
}

}  // namespace

Op& Writer::add(Op::Run run, Slot to, Slot a, Source b) {
  if (run == nullptr) give_up();
  return add({.run = run, .immediate = b.immediate, .to = to, .a = a, .b = b.slot});
}

Op& Writer::add(const Op& op) {
  if (count_ == kMostOps) give_up();
  count_ = std::min(count_ + 1, kMostOps);
  return ops_[count_ - 1] = op;
}

void Writer::add_at(const Operand& memory, Op::Run run, Slot to, Source b) {
  const auto part = [&](ZydisRegister name) {
    if (name == ZYDIS_REGISTER_NONE || name == ZYDIS_REGISTER_RIP) return kZeros;
    if (ZydisRegisterGetClass(name) != ZYDIS_REGCLASS_GPR64) give_up();
    return find_slot(name).value_or(kUnknown);
  };
  const auto place = [&](Op& op) {
    op.a = part(memory.mem.base);
    op.index = part(memory.mem.index);
    op.scale = std::countr_zero(memory.mem.scale | 8U);
    op.constant = memory.mem.disp.value + (memory.mem.base == ZYDIS_REGISTER_RIP ? following_ : 0);
  };
  if (!has_segment(memory)) return place(add(run, to, kZeros, b));
  const Slot offset = temporary();
  place(add(take_address<uint64_t>, offset));
  add(run, to, offset, b).index = memory.mem.segment == ZYDIS_REGISTER_FS ? kThreadBase : kUnknown;
}

Slot Writer::temporary() {
  if (next_temporary_ == kFirstVector - 2) give_up();
  return has_failed_ ? next_temporary_ : std::exchange(next_temporary_, next_temporary_ + 2);
}

Slot Writer::constant(uint64_t value) {
  const Slot slot = temporary();
  add(take_address<uint64_t>, slot).constant = value;
  return slot;
}

std::optional<Slot> Writer::find_slot(ZydisRegister name) {
  const ZydisRegister whole = ZydisRegisterGetLargestEnclosing(ZYDIS_MACHINE_MODE_LONG_64, name);
  if (whole >= ZYDIS_REGISTER_RAX && whole <= ZYDIS_REGISTER_R15) return whole - ZYDIS_REGISTER_RAX;
  if (whole >= ZYDIS_REGISTER_ZMM0 && whole <= ZYDIS_REGISTER_ZMM31)
    return kFirstVector + (2 * (whole - ZYDIS_REGISTER_ZMM0));
  return std::nullopt;
}

Slot Writer::slot_of(const Operand& operand) {
  const std::optional<Slot> slot = is_register(operand) ? find_slot(operand.reg.value) : std::nullopt;
  if (!slot) give_up();
  return slot.value_or(kUnused);
}

Slot Writer::read(const Operand& operand) {
  if (is_immediate(operand)) return constant(operand.imm.value.u);
  if (!is_memory(operand) && !is_high_byte(operand)) return slot_of(operand);
  const Slot slot = temporary();
  if (is_memory(operand)) {
    add_at(operand, FARFENCE_SIZED(operand.size, load), slot);
  } else {
    add(computing<keeping<shift<Shift::right>>>(64), slot, slot_of(operand), {.immediate = 8});
  }
  return slot;
}

Source Writer::source(const Operand& operand) {
  const auto small = static_cast<int32_t>(operand.imm.value.s);
  return is_immediate(operand) && small == operand.imm.value.s ? Source{.immediate = small}
                                                               : Source{read(operand)};
}

void Writer::write(const Operand& operand, Source from) {
  if (is_memory(operand)) return add_at(operand, FARFENCE_SIZED(operand.size, store), kUnused, from);
  if (!is_high_byte(operand)) return copy(slot_of(operand), from, operand.size);
  const Slot byte = temporary();
  copy(byte, from);
  copy(slot_of(operand), {pick(slot_of(operand), byte, kSecondsBytes << 8)}, 16);
}

void Writer::combine(Op::Run run, const Operand& to, Slot a, Source b) {
  const bool is_direct = !is_memory(to) && !is_high_byte(to);
  const Slot result = is_direct ? slot_of(to) : temporary();
  add(run, result, a, b);
  if (!is_direct) write(to, {result});
}

Slot Writer::read_vector(const Operand& operand) {
  if (!is_memory(operand)) return slot_of(operand);
  if (operand.size != 128) return read(operand);
  const Slot lower = temporary();
  add_at(operand, FARFENCE_SIZED(64, load), lower);
  add_at(upper_half_of(operand), FARFENCE_SIZED(64, load), lower + 1);
  return lower;
}

void Writer::write_vector(const Operand& operand, Slot lower, Slot upper) {
  if (is_memory(operand)) {
    if (operand.size != 128) give_up();
    add_at(operand, FARFENCE_SIZED(64, store), kUnused, {lower});
    return add_at(upper_half_of(operand), FARFENCE_SIZED(64, store), kUnused, {upper});
  }
  const Slot to = slot_of(operand);
  if (upper == to && lower != to) copy(upper = temporary(), {to});
  if (lower != to) copy(to, {lower});
  if (upper != to + 1) copy(to + 1, {upper});
}

Slot Writer::pick(Slot a, Slot b, uint64_t picks) {
  for (uint8_t first = 0; first < kZeroByte; first += 8) {
    if (picks == kBytesInOrder + (first * kEachByte))
      return (first < kSecondsBytes ? a : b) + (first / 8 % 2);
  }
  const Slot slot = temporary();
  add(pick_bytes, slot, a, {b}).constant = picks;
  return slot;
}

}  // namespace farfence::client::look
