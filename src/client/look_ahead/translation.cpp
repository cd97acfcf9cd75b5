#include "client/look_ahead/translation.h"

#include "client/look_ahead/instructions.h"
#include "client/look_ahead/libc_functions.h"

namespace farfence::client::look {
namespace {

Op jump_to(uintptr_t target) { return {.constant = target, .kind = Op::Kind::jump}; }

bool decode(uintptr_t address, Memory& memory, Instruction& instruction) {
  std::array<uint8_t, ZYDIS_MAX_INSTRUCTION_LENGTH> bytes;
  size_t known = 0;
  for (; known < bytes.size(); ++known) {
    const Partly<uint8_t> byte = memory.load<uint8_t>(address + known);
    if (byte.unknown != 0) break;
    bytes[known] = byte.bits;
  }
  ZydisDecoder decoder;
  ZydisDecoderInit(&decoder, ZYDIS_MACHINE_MODE_LONG_64, ZYDIS_STACK_WIDTH_64);
  instruction.operands = {};
  return known != 0 && ZYAN_SUCCESS(ZydisDecoderDecodeFull(
                           &decoder, bytes.data(), known, &instruction.decoded, instruction.operands.data()));
}

void write_return(Writer& writer, uint16_t argument_bytes = 0) {
  const Slot target = writer.temporary();
  writer.add(pop, target).constant = argument_bytes;
  writer.add({.kind = Op::Kind::jump_to_value, .b = target});
}

bool write_jump(const Instruction& in, Writer& writer) {
  if (in.decoded.meta.branch_type == ZYDIS_BRANCH_TYPE_FAR ||
      ((in.decoded.attributes & ZYDIS_ATTRIB_HAS_OPERANDSIZE) != 0 && in.decoded.raw.rex.W == 0))
    return false;
  const uintptr_t target = writer.following() + in[0].imm.value.s;
  const int opcodes_row = in.decoded.opcode / 16;
  if (in.decoded.meta.category == ZYDIS_CATEGORY_COND_BR && (opcodes_row == 7 || opcodes_row == 8)) {
    writer.add({.constant = target, .kind = Op::Kind::branch}).scale = in.decoded.opcode % 16;
    writer.add(jump_to(writer.following()));
    return true;
  }
  if (in.decoded.mnemonic == ZYDIS_MNEMONIC_RET) {
    write_return(writer, is_immediate(in[0]) ? static_cast<uint16_t>(in[0].imm.value.u) : 0);
    return true;
  }
  const bool is_call = in.decoded.mnemonic == ZYDIS_MNEMONIC_CALL;
  if (!is_call && in.decoded.mnemonic != ZYDIS_MNEMONIC_JMP) return false;
  Slot computed = is_immediate(in[0]) ? kZeros : writer.read(in[0]);
  if (computed == kRsp) writer.copy(computed = writer.temporary(), {kRsp});
  if (is_call) writer.add(push).constant = writer.following();
  if (is_immediate(in[0])) {
    writer.add(jump_to(target));
  } else {
    writer.add({.kind = Op::Kind::jump_to_value, .b = computed});
  }
  return true;
}

bool has_no_effect(const ZydisDecodedInstruction& decoded) {
  return decoded.meta.category == ZYDIS_CATEGORY_NOP || decoded.meta.category == ZYDIS_CATEGORY_WIDENOP;
}

// It leaves the program, or does more than its operands say.
bool ends_look(const ZydisDecodedInstruction& decoded) {
  constexpr std::array kMnemonics{ZYDIS_MNEMONIC_UD0,       ZYDIS_MNEMONIC_UD1,      ZYDIS_MNEMONIC_UD2,
                                  ZYDIS_MNEMONIC_STD,       ZYDIS_MNEMONIC_VZEROALL, ZYDIS_MNEMONIC_WRFSBASE,
                                  ZYDIS_MNEMONIC_BTS,       ZYDIS_MNEMONIC_BTR,      ZYDIS_MNEMONIC_BTC,
                                  ZYDIS_MNEMONIC_CLZERO,    ZYDIS_MNEMONIC_ENTER,    ZYDIS_MNEMONIC_FXRSTOR,
                                  ZYDIS_MNEMONIC_FXRSTOR64, ZYDIS_MNEMONIC_POPF,     ZYDIS_MNEMONIC_POPFQ};
  return (decoded.attributes & ZYDIS_ATTRIB_IS_PRIVILEGED) != 0 ||
         decoded.meta.category == ZYDIS_CATEGORY_XSAVE ||
         std::ranges::count(kMnemonics, decoded.mnemonic) != 0;
}

void forget_memory(Operand operand, Writer& writer) {
  constexpr int kWidestVector = 512;
  if (operand.size > kWidestVector || operand.visibility == ZYDIS_OPERAND_VISIBILITY_HIDDEN) writer.give_up();
  for (int left = operand.size; left >= 8 && !writer.has_failed();) {
    operand.size = std::bit_floor(std::min<unsigned>(left, 64));
    writer.write(operand, {kUnknown});
    operand.mem.disp.value += operand.size / 8;
    left -= operand.size;
  }
}

// For any other instruction. It touches what it reads, and all that it writes becomes unknown.
void write_unknown_results(const Instruction& instruction, Writer& writer) {
  if (ends_look(instruction.decoded)) return writer.give_up();
  const auto operands = std::span(instruction.operands).first(instruction.decoded.operand_count);
  const auto is_written = [](const Operand& operand) {
    return (operand.actions & ZYDIS_OPERAND_ACTION_MASK_WRITE) != 0;
  };
  for (const Operand& operand : operands) {
    if (!is_memory(operand)) continue;
    if (is_written(operand)) {
      forget_memory(operand, writer);
    } else if (operand.mem.type == ZYDIS_MEMOP_TYPE_MEM) {
      writer.add_at(operand, touch);
    }
  }
  for (const Operand& operand : operands) {
    if (!is_register(operand) || !is_written(operand)) continue;
    const ZydisRegisterClass kind = ZydisRegisterGetClass(operand.reg.value);
    if (kind == ZYDIS_REGCLASS_IP || kind == ZYDIS_REGCLASS_SEGMENT) writer.give_up();
    const std::optional<Slot> slot = Writer::find_slot(operand.reg.value);
    if (slot) writer.copy(*slot, {kUnknown});
    if (slot >= kFirstVector) writer.copy(*slot + 1, {kUnknown});
  }
  if (instruction.decoded.meta.category == ZYDIS_CATEGORY_STRINGOP) {  // Zydis omits these.
    for (const Slot slot : {kRsi, kRdi}) writer.copy(slot, {kUnknown});
  }
  const ZydisAccessedFlags& flags = *instruction.decoded.cpu_flags;
  if ((flags.modified | flags.set_0 | flags.set_1 | flags.undefined) != 0) writer.add(forget_flags);
}

// Returns whether the last operation goes on to the next.
bool write_instruction(const Instruction& instruction, Writer& writer) {
  if (has_no_effect(instruction.decoded)) return true;
  const Writer empty(writer.following());
  if (instruction.decoded.address_width == 64) {
    if (write_jump(instruction, writer) && !writer.has_failed()) return false;
    if ((write_integer_instruction(instruction, writer) || write_vector_instruction(instruction, writer)) &&
        !writer.has_failed())
      return true;
  }
  writer = empty;
  write_unknown_results(instruction, writer);
  if (!writer.has_failed()) return true;
  writer = empty;
  writer.add({.kind = Op::Kind::stop});
  return false;
}

}  // namespace

bool has_right_decoder() { return ZydisGetVersion() >> 32 == ZYDIS_VERSION >> 32; }

size_t translate(uintptr_t address, Memory& memory, std::span<Op, kPieceOps> ops) {
  constexpr int kMostInstructions = 16;  // A look cannot end meanwhile.
  memory.note_code(address);
  size_t count = 0;
  for (int done = 0; done < kMostInstructions && count + Writer::kMostOps < ops.size(); ++done) {
    Instruction instruction;
    if (!decode(address, memory, instruction)) {
      if (done == 0) return 0;
      break;
    }
    Writer writer(address + instruction.decoded.length);
    const Op::Run whole_function = libc_function_at(address);
    if (whole_function != nullptr) {
      writer.add(whole_function);
      write_return(writer);
    }
    const bool goes_on = whole_function == nullptr && write_instruction(instruction, writer);
    count = std::ranges::copy(writer.ops(), ops.begin() + count).out - ops.begin();
    if (!goes_on) return count;
    address = writer.following();
  }
  ops[count] = jump_to(address);
  return count + 1;
}

}  // namespace farfence::client::look
