// Those of 128 bits that compilers use to copy, to probe hash tables and to reckon with doubles.
#include "client/look_ahead/instructions.h"

namespace farfence::client::look {
namespace {

Slot upper(Slot lower) { return lower + 1; }

class VectorInstruction {
 public:
  VectorInstruction(const Instruction& instruction, Writer& writer) : in_(instruction), out_(writer) {}

  bool write_move();
  bool write_shuffle();
  bool write_arithmetic();

 private:
  bool assign(Slot lower_half, Slot upper_half) {
    out_.write_vector(in_[0], lower_half, upper_half);
    return true;
  }

  bool move_whole() {
    const Slot from = out_.read_vector(in_[1]);
    return assign(from, upper(from));
  }

  // The rest of a vector register becomes zero.
  bool move_lowest(int width) {
    const Slot value = out_.temporary();
    out_.copy(value, out_.source(in_[1]), width);
    if (is_register(in_[0]) && out_.slot_of(in_[0]) >= kFirstVector) return assign(value, kZeros);
    out_.write(in_[0], {value});
    return true;
  }

  bool move_scalar(int width) {
    if (is_memory(in_[0]) || is_memory(in_[1])) return move_lowest(width);
    return shuffle(0, [&](int byte) { return byte < width / 8 ? kSecondsBytes + byte : byte; });
  }

  bool move_half(bool is_upper) {
    if (!is_memory(in_[0])) {
      return shuffle(0,
                     [&](int byte) { return (byte >= 8) == is_upper ? kSecondsBytes + (byte % 8) : byte; });
    }
    out_.write(in_[0], {static_cast<Slot>(out_.slot_of(in_[1]) + is_upper)});
    return true;
  }

  // The two operands before so many immediates give the bytes that `pick` names for each of the result's.
  bool shuffle(size_t immediates, auto pick) {
    const Slot a = out_.read_vector(in_.last(immediates + 1));
    const Slot b = out_.read_vector(in_.last(immediates));
    std::array<uint64_t, 2> picks{};
    for (int byte = 0; byte < 16; ++byte)
      picks[byte / 8] |= static_cast<uint64_t>(pick(byte)) << (byte % 8 * 8);
    const Slot lower_half = out_.pick(a, b, picks[0]);
    return assign(lower_half, out_.pick(a, b, picks[1]));
  }

  bool interleave(int element_bytes, int first_byte = 0) {
    return shuffle(0, [&](int byte) {
      const int element = byte / element_bytes;
      return (element % 2 * kSecondsBytes) + first_byte + (element / 2 * element_bytes) +
             (byte % element_bytes);
    });
  }

  // The immediate chooses the first four elements from among themselves.
  bool rearrange(int element_bytes) {
    return shuffle(1, [&](int byte) {
      const int element = byte / element_bytes;
      const int chosen = element < 4 ? (immediate() >> (2 * element)) % 4 : element;
      return kSecondsBytes + (chosen * element_bytes) + (byte % element_bytes);
    });
  }

  bool insert(int element_bytes) {
    return shuffle(1, [&](int byte) {
      const bool is_new = byte / element_bytes == immediate() % (16 / element_bytes);
      return is_new ? kSecondsBytes + (byte % element_bytes) : byte;
    });
  }

  template <auto kFunction>
  bool on_halves() {
    const Slot a = out_.read_vector(in_.last(1));
    const Slot b = out_.read_vector(in_.last());
    const Slot to = out_.slot_of(in_[0]);
    out_.add(compute<uint64_t, kFunction>, to, a, {b});
    out_.add(compute<uint64_t, kFunction>, upper(to), upper(a), {upper(b)});
    return true;
  }

  bool exclusive_or() {
    const bool are_same = is_register(in_.last()) && in_.last().reg.value == in_.last(1).reg.value;
    return are_same ? assign(kZeros, kZeros) : on_halves<keeping<bit_xor>>();
  }

  template <auto kFunction>
  bool on_lower_half(Source b) {
    const Slot a = out_.slot_of(in_.last(1));
    const Slot result = out_.temporary();
    out_.add(compute<uint64_t, kFunction>, result, a, b);
    return assign(result, upper(a));
  }

  template <typename Operation>
  bool on_double() {
    return on_lower_half<on_doubles<Operation>>(out_.source(in_.last()));
  }

  bool convert_to_double() {
    Source number = out_.source(in_.last());
    if (in_.last().size == 32) {
      const Slot wide = out_.temporary();
      out_.add(compute<uint64_t, extend<int32_t>>, wide, kZeros, number);
      number = {wide};
    }
    return on_lower_half<to_double>(number);
  }

  [[nodiscard]] int immediate() const { return static_cast<uint8_t>(in_.last().imm.value.u); }

  const Instruction& in_;
  Writer& out_;
};

// An instruction, and its twin with a VEX prefix.
#define FARFENCE_EITHER(name) ZYDIS_MNEMONIC_##name : case ZYDIS_MNEMONIC_V##name

bool VectorInstruction::write_move() {
  switch (in_.decoded.mnemonic) {
    case FARFENCE_EITHER(MOVAPS):
    case FARFENCE_EITHER(MOVUPS):
    case FARFENCE_EITHER(MOVAPD):
    case FARFENCE_EITHER(MOVUPD):
    case FARFENCE_EITHER(MOVDQA):
    case FARFENCE_EITHER(MOVDQU):
      return move_whole();
    case FARFENCE_EITHER(MOVD):
      return move_lowest(32);
    case FARFENCE_EITHER(MOVQ):
      return move_lowest(64);
    case FARFENCE_EITHER(MOVSS):
      return move_scalar(32);
    case FARFENCE_EITHER(MOVSD):
      return move_scalar(64);
    case FARFENCE_EITHER(MOVLPS):
    case FARFENCE_EITHER(MOVLPD):
      return move_half(false);
    case FARFENCE_EITHER(MOVHPS):
    case FARFENCE_EITHER(MOVHPD):
      return move_half(true);
    case FARFENCE_EITHER(PEXTRQ):
      out_.write(in_[0], {static_cast<Slot>(out_.slot_of(in_[1]) + (immediate() % 2))});
      return true;
    default:
      return false;
  }
}

bool VectorInstruction::write_shuffle() {
  switch (in_.decoded.mnemonic) {
    case FARFENCE_EITHER(PUNPCKLBW):
      return interleave(1);
    case FARFENCE_EITHER(PUNPCKLWD):
      return interleave(2);
    case FARFENCE_EITHER(PUNPCKLDQ):
      return interleave(4);
    case FARFENCE_EITHER(PUNPCKLQDQ):
    case FARFENCE_EITHER(UNPCKLPD):
    case FARFENCE_EITHER(MOVLHPS):
      return interleave(8);
    case FARFENCE_EITHER(PUNPCKHQDQ):
      return interleave(8, 8);
    case FARFENCE_EITHER(MOVHLPS):
      return shuffle(0, [](int byte) { return byte < 8 ? kSecondsBytes + 8 + byte : byte; });
    case FARFENCE_EITHER(PSHUFLW):
      return rearrange(2);
    case FARFENCE_EITHER(PSHUFD):
      return rearrange(4);
    case FARFENCE_EITHER(SHUFPD):
      return shuffle(1, [&](int byte) {
        return (byte / 8 * kSecondsBytes) + ((immediate() >> (byte / 8)) % 2 * 8) + (byte % 8);
      });
    case FARFENCE_EITHER(PINSRD):
      return insert(4);
    case FARFENCE_EITHER(PINSRQ):
      return insert(8);
    case ZYDIS_MNEMONIC_VPBROADCASTB:
      return shuffle(0, [](int) { return kSecondsBytes; });
    default:
      return false;
  }
}

bool VectorInstruction::write_arithmetic() {
  switch (in_.decoded.mnemonic) {
    case FARFENCE_EITHER(PXOR):
    case FARFENCE_EITHER(XORPS):
    case FARFENCE_EITHER(XORPD):
      return exclusive_or();
    case FARFENCE_EITHER(PAND):
    case FARFENCE_EITHER(ANDPD):
      return on_halves<keeping<bit_and>>();
    case FARFENCE_EITHER(POR):
      return on_halves<keeping<bit_or>>();
    case FARFENCE_EITHER(PADDD):
      return on_halves<add_halves>();
    case FARFENCE_EITHER(PADDQ):
      return on_halves<keeping<add>>();
    case FARFENCE_EITHER(PSUBQ):
      return on_halves<keeping<subtract>>();
    case FARFENCE_EITHER(PCMPEQB):
      return on_halves<compare_bytes>();
    case FARFENCE_EITHER(PMOVMSKB): {
      const Slot from = out_.slot_of(in_[1]);
      out_.add(compute<uint64_t, gather_signs>, out_.slot_of(in_[0]), from, {upper(from)});
      return true;
    }
    case FARFENCE_EITHER(ADDSD):
      return on_double<std::plus<>>();
    case FARFENCE_EITHER(SUBSD):
      return on_double<std::minus<>>();
    case FARFENCE_EITHER(MULSD):
      return on_double<std::multiplies<>>();
    case FARFENCE_EITHER(DIVSD):
      return on_double<std::divides<>>();
    case FARFENCE_EITHER(COMISD):
    case FARFENCE_EITHER(UCOMISD):
      out_.add(compute<uint64_t, compare_doubles>, kUnused, out_.slot_of(in_[0]), out_.source(in_[1]));
      return true;
    case FARFENCE_EITHER(CVTSI2SD):
      return convert_to_double();
    case FARFENCE_EITHER(CVTTSD2SI):
      out_.add(in_[0].size == 64 ? compute<uint64_t, from_double<uint64_t>>
                                 : compute<uint64_t, from_double<uint32_t>>,
               out_.slot_of(in_[0]), kZeros, out_.source(in_[1]));
      return true;
    default:
      return false;
  }
}

#undef FARFENCE_EITHER

}  // namespace

bool write_vector_instruction(const Instruction& instruction, Writer& writer) {
  const ZydisDecodedInstruction& decoded = instruction.decoded;
  if (decoded.encoding == ZYDIS_INSTRUCTION_ENCODING_EVEX || decoded.avx.vector_length > 128 ||
      decoded.meta.category == ZYDIS_CATEGORY_STRINGOP)  // Which has a movsd too.
    return false;
  VectorInstruction one(instruction, writer);
  return one.write_move() || one.write_shuffle() || one.write_arithmetic();
}

}  // namespace farfence::client::look
