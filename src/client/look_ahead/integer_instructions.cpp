#include "client/look_ahead/instructions.h"
#include "client/look_ahead/strings.h"

namespace farfence::client::look {
namespace {

constexpr int kIfEqual = 4;

class IntegerInstruction {
 public:
  IntegerInstruction(const Instruction& instruction, Writer& writer)
      : in_(instruction), out_(writer), width_(instruction[0].size) {}

  bool write_by_category();
  bool write_arithmetic();
  bool write_bit_operation();
  bool write_move();

 private:
  // Of the last two operands, of which the first operand may be one.
  template <auto kFunction>
  bool binary() {
    const Slot a = out_.read(in_.last(1));
    return into_first<kFunction>(a, out_.source(in_.last()));
  }

  // Its result does not depend on a register that is both operands, so that may be unknown.
  template <auto kFunction>
  bool cancelling() {
    const bool are_same = is_register(in_[0]) && is_register(in_[1]) && in_[0].reg.value == in_[1].reg.value;
    return are_same ? into_first<kFunction>(kZeros, {}) : binary<kFunction>();
  }

  template <auto kFunction>
  bool unary() {
    return into_first<kFunction>(kZeros, out_.source(in_.last()));
  }

  template <auto kFunction>
  bool into_first(Slot a, Source b) {
    out_.combine(computing<kFunction>(width_), in_[0], a, b);
    return true;
  }

  template <auto kFunction>
  bool for_flags() {
    const Slot a = out_.read(in_[0]);
    out_.add(computing<kFunction>(width_), kUnused, a, out_.source(in_[1]));
    return true;
  }

  template <auto kFunction>
  bool bit_search() {
    if (width_ == 16) out_.give_up();
    out_.add(computing<kFunction>(64), out_.slot_of(in_[0]), kZeros, {widened(in_[1], false)});
    return true;
  }

  // A register's bit number can reach beyond an operand in memory.
  [[nodiscard]] bool has_near_bit() const { return !is_memory(in_[0]) || is_immediate(in_[1]); }

  Slot widened(const Operand& operand, bool is_signed) {
    const Slot narrow = out_.read(operand);
    if (operand.size == 64 || (is_memory(operand) && !is_signed)) return narrow;
    const auto run = [&]<typename T>(T) {
      return is_signed ? compute<uint64_t, extend<std::make_signed_t<T>>> : compute<uint64_t, extend<T>>;
    };
    const Slot wide = out_.temporary();
    out_.add(operand.size == 8    ? run(uint8_t{})
             : operand.size == 16 ? run(uint16_t{})
                                  : run(uint32_t{}),
             wide, kZeros, {narrow});
    return wide;
  }

  bool assign(Source from) {
    out_.write(in_[0], from);
    return true;
  }

  // A load fills a whole register.
  bool move_or_load() {
    if (!is_memory(in_[1]) || width_ < 32) return assign(out_.source(in_[1]));
    out_.add_at(in_[1], FARFENCE_SIZED(in_[1].size, load), out_.slot_of(in_[0]));
    return true;
  }

  template <auto kUpper, auto kLower>
  bool wide_product(Slot factor, Slot upper, Slot lower) {
    if (width_ == 8) out_.give_up();
    const Slot other = out_.read(in_.last());
    const Slot parts = out_.temporary();
    out_.add(computing<kLower>(width_), parts, factor, {other});
    out_.add(computing<kUpper>(width_), parts + 1, factor, {other});
    out_.copy(lower, {parts}, width_);
    out_.copy(upper, {static_cast<Slot>(parts + 1)}, width_);
    return true;
  }

  template <bool kIsSigned>
  bool quotient() {
    if (width_ == 8) out_.give_up();
    out_.add(FARFENCE_SIZED(width_, divide, kIsSigned), kUnused, kZeros, out_.source(in_[0]));
    return true;
  }

  // Memory is written first, since the other operand may be part of its address.
  template <auto kFunction>
  bool exchange() {
    if (!is_memory(in_[0]) && in_.decoded.mnemonic == ZYDIS_MNEMONIC_XADD) out_.give_up();
    const Slot before = out_.temporary();
    out_.copy(before, out_.source(in_[0]));
    into_first<kFunction>(before, out_.source(in_[1]));
    out_.write(in_[1], {before});
    return true;
  }

  bool compare_and_exchange() {
    if (!is_memory(in_[0])) out_.give_up();
    const Slot found = out_.read(in_[0]);
    const Slot wanted = out_.read(in_[1]);
    const Slot stored = out_.temporary();
    out_.add(computing<subtract>(width_), kUnused, kRax, {found});
    out_.add(choose<uint64_t>, stored, found, {wanted}).scale = kIfEqual;
    out_.write(in_[0], {stored});
    out_.add(FARFENCE_SIZED(width_ == 32 ? 64 : width_, choose), kRax, found, {kRax}).scale = kIfEqual;
    return true;
  }

  // The direction flag is taken to be clear, since `std` ends a look.
  bool string(Op::Run run) {
    const bool repeats = (in_.decoded.attributes & (ZYDIS_ATTRIB_HAS_REP | ZYDIS_ATTRIB_HAS_REPNE)) != 0;
    if ((in_.decoded.attributes & (ZYDIS_ATTRIB_HAS_SEGMENT_FS | ZYDIS_ATTRIB_HAS_SEGMENT_GS)) != 0)
      out_.give_up();
    out_.add(run, kUnused, kZeros, repeats ? Source{kRcx} : Source{.immediate = 1}).scale =
        std::countr_zero(width_ / 8U);
    if (repeats) out_.copy(kRcx, {});
    return true;
  }

  [[nodiscard]] bool has_whole_stack_slots() const { return in_.decoded.operand_width == 64; }

  const Instruction& in_;
  Writer& out_;
  int width_;
};

bool IntegerInstruction::write_by_category() {
  constexpr uint8_t kMovs = 0xa5, kStos = 0xab;  // Or one less, for bytes.
  const uint8_t condition = in_.decoded.opcode % 16;
  switch (in_.decoded.meta.category) {
    case ZYDIS_CATEGORY_CMOV: {
      const Slot to = out_.slot_of(in_[0]);
      out_.add(FARFENCE_SIZED(width_, choose), to, to, out_.source(in_[1])).scale = condition;
      return true;
    }
    case ZYDIS_CATEGORY_SETCC: {
      const Slot result = out_.temporary();
      out_.add(choose<uint64_t>, result, kZeros, {.immediate = 1}).scale = condition;
      return assign({result});
    }
    case ZYDIS_CATEGORY_STRINGOP:
      if ((in_.decoded.opcode | 1) == kMovs) return string(move_string);
      return (in_.decoded.opcode | 1) == kStos && string(store_string);
    default:
      return false;
  }
}

bool IntegerInstruction::write_arithmetic() {
  switch (in_.decoded.mnemonic) {
    case ZYDIS_MNEMONIC_ADD:
      return binary<add>();
    case ZYDIS_MNEMONIC_ADC:
      return binary<add_with_carry>();
    case ZYDIS_MNEMONIC_SUB:
      return cancelling<subtract>();
    case ZYDIS_MNEMONIC_SBB:
      return cancelling<subtract_with_borrow>();
    case ZYDIS_MNEMONIC_CMP:
      return for_flags<subtract>();
    case ZYDIS_MNEMONIC_NEG:
      return unary<subtract>();
    case ZYDIS_MNEMONIC_INC:
      return into_first<keeping<add, kCarry>>(out_.read(in_[0]), {.immediate = 1});
    case ZYDIS_MNEMONIC_DEC:
      return into_first<keeping<subtract, kCarry>>(out_.read(in_[0]), {.immediate = 1});
    case ZYDIS_MNEMONIC_IMUL:
      return in_.decoded.operand_count_visible > 1
                 ? binary<multiply>()
                 : wide_product<signed_upper_product, multiply>(kRax, kRdx, kRax);
    case ZYDIS_MNEMONIC_MUL:
      return wide_product<upper_product, multiply>(kRax, kRdx, kRax);
    case ZYDIS_MNEMONIC_MULX:
      return wide_product<keeping<upper_product>, keeping<multiply>>(kRdx, out_.slot_of(in_[0]),
                                                                     out_.slot_of(in_[1]));
    case ZYDIS_MNEMONIC_DIV:
      return quotient<false>();
    case ZYDIS_MNEMONIC_IDIV:
      return quotient<true>();
    case ZYDIS_MNEMONIC_CDQ:
    case ZYDIS_MNEMONIC_CQO:
      return into_first<keeping<shift<Shift::signed_right>>>(kRax, {.immediate = width_ - 1});
    default:
      return false;
  }
}

bool IntegerInstruction::write_bit_operation() {
  switch (in_.decoded.mnemonic) {
    case ZYDIS_MNEMONIC_AND:
      return binary<bit_and>();
    case ZYDIS_MNEMONIC_TEST:
      return for_flags<bit_and>();
    case ZYDIS_MNEMONIC_OR:
      return binary<bit_or>();
    case ZYDIS_MNEMONIC_XOR:
      return cancelling<bit_xor>();
    case ZYDIS_MNEMONIC_NOT:
      return into_first<keeping<bit_xor>>(out_.read(in_[0]), {.immediate = -1});
    case ZYDIS_MNEMONIC_ANDN:
      return binary<and_not>();
    case ZYDIS_MNEMONIC_SHL:
      return binary<shift<Shift::left>>();
    case ZYDIS_MNEMONIC_SHR:
      return binary<shift<Shift::right>>();
    case ZYDIS_MNEMONIC_SAR:
      return binary<shift<Shift::signed_right>>();
    case ZYDIS_MNEMONIC_ROL:
      return binary<shift<Shift::around_left>>();
    case ZYDIS_MNEMONIC_ROR:
      return binary<shift<Shift::around_right>>();
    case ZYDIS_MNEMONIC_SHLX:
      return binary<keeping<shift<Shift::left>>>();
    case ZYDIS_MNEMONIC_SHRX:
      return binary<keeping<shift<Shift::right>>>();
    case ZYDIS_MNEMONIC_SARX:
      return binary<keeping<shift<Shift::signed_right>>>();
    case ZYDIS_MNEMONIC_RORX:
      return binary<keeping<shift<Shift::around_right>>>();
    case ZYDIS_MNEMONIC_BT:
      return has_near_bit() && for_flags<test_bit<ClearBits>>();
    case ZYDIS_MNEMONIC_BTR:
      return has_near_bit() && binary<test_bit<ClearBits>>();
    case ZYDIS_MNEMONIC_BTS:
      return has_near_bit() && binary<test_bit<std::bit_or<>>>();
    case ZYDIS_MNEMONIC_BTC:
      return has_near_bit() && binary<test_bit<std::bit_xor<>>>();
    case ZYDIS_MNEMONIC_BSF:
      return bit_search<find_bit<true>>();
    case ZYDIS_MNEMONIC_BSR:
      return bit_search<find_bit<false>>();
    case ZYDIS_MNEMONIC_TZCNT:
      return unary<count_trailing_zeros>();
    case ZYDIS_MNEMONIC_LZCNT:
      return unary<count_leading_zeros>();
    case ZYDIS_MNEMONIC_POPCNT:
      return unary<count_ones>();
    case ZYDIS_MNEMONIC_BLSR:
      return unary<clear_lowest_bit>();
    case ZYDIS_MNEMONIC_BZHI:
      return binary<keep_low_bits>();
    default:
      return false;
  }
}

bool IntegerInstruction::write_move() {
  switch (in_.decoded.mnemonic) {
    case ZYDIS_MNEMONIC_MOV:
      return move_or_load();
    case ZYDIS_MNEMONIC_MOVZX:
      return is_memory(in_[1]) ? move_or_load() : assign({widened(in_[1], false)});
    case ZYDIS_MNEMONIC_MOVSX:
    case ZYDIS_MNEMONIC_MOVSXD:
    case ZYDIS_MNEMONIC_CWDE:
    case ZYDIS_MNEMONIC_CDQE:
      return assign({widened(in_[1], true)});
    case ZYDIS_MNEMONIC_LEA:
      out_.add_at(in_[1], FARFENCE_SIZED(width_, take_address), out_.slot_of(in_[0]));
      return true;
    case ZYDIS_MNEMONIC_BSWAP:
      return width_ != 16 && unary<reverse_bytes>();
    case ZYDIS_MNEMONIC_MOVBE:
      return unary<reverse_bytes>();
    case ZYDIS_MNEMONIC_XCHG:
      return exchange<move>();
    case ZYDIS_MNEMONIC_XADD:
      return exchange<add>();
    case ZYDIS_MNEMONIC_CMPXCHG:
      return compare_and_exchange();
    case ZYDIS_MNEMONIC_PUSH:
      if (has_whole_stack_slots()) out_.add(push, kUnused, kZeros, {out_.read(in_[0])});
      return has_whole_stack_slots();
    case ZYDIS_MNEMONIC_POP: {
      if (!has_whole_stack_slots()) return false;
      out_.combine(pop, in_[0], kZeros, {});
      return true;
    }
    case ZYDIS_MNEMONIC_LEAVE:
      if (!has_whole_stack_slots()) return false;
      out_.copy(kRsp, {kRbp});
      out_.add(pop, kRbp);
      return true;
    default:
      return false;
  }
}

}  // namespace

bool write_integer_instruction(const Instruction& instruction, Writer& writer) {
  IntegerInstruction one(instruction, writer);
  return one.write_move() || one.write_arithmetic() || one.write_bit_operation() || one.write_by_category();
}

}  // namespace farfence::client::look
