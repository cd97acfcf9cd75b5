#include "client/look_ahead/assembler.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace farfence::client::look {
namespace {

ZydisRegister name_of(Register name, size_t bytes = 8) {
  constexpr int kHighBytes = 4;  // Zydis counts them after the first four registers' lowest.
  const int first = bytes == 1   ? ZYDIS_REGISTER_AL + (name > Register::bx ? kHighBytes : 0)
                    : bytes == 2 ? ZYDIS_REGISTER_AX
                    : bytes == 4 ? ZYDIS_REGISTER_EAX
                                 : ZYDIS_REGISTER_RAX;
  return static_cast<ZydisRegister>(first + static_cast<int>(name));
}

ZydisEncoderOperand operand_for(const Argument& argument) {
  if (argument.kind == Argument::Kind::number)
    return {.type = ZYDIS_OPERAND_TYPE_IMMEDIATE, .imm = {.s = argument.number}};
  if (argument.kind == Argument::Kind::in_register)
    return {.type = ZYDIS_OPERAND_TYPE_REGISTER, .reg = {name_of(argument.base, argument.bytes)}};
  return {.type = ZYDIS_OPERAND_TYPE_MEMORY,
          .mem = {name_of(argument.base), argument.scale != 0 ? name_of(argument.index) : ZYDIS_REGISTER_NONE,
                  argument.scale, argument.number, argument.bytes}};
}

}  // namespace

std::span<const std::byte> Encodings::of(ZydisMnemonic mnemonic, std::initializer_list<Argument> arguments) {
  constexpr uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
  Request request{mnemonic};
  uint64_t hash = mnemonic * kGoldenRatio;
  for (const Argument& argument : arguments) {
    request.arguments[request.count++] = argument;
    hash = (hash + (static_cast<uint64_t>(argument.number) << 8) + (argument.bytes << 4) +
            static_cast<int>(argument.base)) *
           kGoldenRatio;
  }
  Encoding& encoding = recent_[(hash >> 48) % recent_.size()];
  if (std::exchange(encoding.request, request) != request) encode(encoding);
  return std::span(encoding.bytes).first(encoding.length);
}

// A jump to a number is as long as any, so that it can be aimed anywhere later.
void Encodings::encode(Encoding& encoding) {
  const auto& [mnemonic, count, arguments] = encoding.request;
  ZydisEncoderRequest request{.mnemonic = mnemonic, .operand_count = static_cast<uint8_t>(count)};
  for (size_t i = 0; i < count; ++i) request.operands[i] = operand_for(arguments[i]);
  if (count == 1 && arguments[0].kind == Argument::Kind::number) request.branch_width = ZYDIS_BRANCH_WIDTH_32;
  ZyanUSize length = encoding.bytes.size();
  encoding.length =
      ZYAN_SUCCESS(ZydisEncoderEncodeInstruction(&request, encoding.bytes.data(), &length)) ? length : 0;
}

void Assembler::add(ZydisMnemonic mnemonic, std::initializer_list<Argument> arguments) {
  const std::span bytes = encodings_->of(mnemonic, arguments);
  has_failed_ |= bytes.empty() || bytes.size() > room().size();
  if (!has_failed_) next_ = std::ranges::copy(bytes, next_).out;
}

std::byte* Assembler::jump(ZydisMnemonic mnemonic, const std::byte* target) {
  add(mnemonic, {number(0)});
  if (!has_failed_) aim(next_, target);
  return next_;
}

void Assembler::aim(std::byte* jumps_end, const std::byte* target) {
  const auto distance = static_cast<int32_t>(target - jumps_end);
  std::memcpy(jumps_end - sizeof distance, &distance, sizeof distance);
}

}  // namespace farfence::client::look
