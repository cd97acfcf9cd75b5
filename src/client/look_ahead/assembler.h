// Appends instructions, which Zydis encodes, to a buffer.
#pragma once

#include <Zydis/Zydis.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <initializer_list>
#include <span>

namespace farfence::client::look {

// In the processor's order.
enum class Register : uint8_t { ax, cx, dx, bx, sp, bp, si, di, r8, r9, r10, r11, r12, r13, r14, r15 };

struct Argument {
  enum class Kind : uint8_t { in_register, in_memory, number };

  bool operator==(const Argument&) const = default;

  Kind kind;
  uint8_t bytes;
  Register base;
  Register index;
  uint8_t scale;  // Zero if there is no index.
  int64_t number;
};

constexpr Argument in(Register name, uint8_t bytes = 8) { return {Argument::Kind::in_register, bytes, name}; }
constexpr Argument number(int64_t value) { return {.kind = Argument::Kind::number, .number = value}; }
constexpr Argument at(Register base, int64_t offset, uint8_t bytes = 8) {
  return {.kind = Argument::Kind::in_memory, .bytes = bytes, .base = base, .number = offset};
}
constexpr Argument at(Register base, Register index, uint8_t scale, int64_t offset, uint8_t bytes = 8) {
  return {Argument::Kind::in_memory, bytes, base, index, scale, offset};
}

// Zydis takes 200 ns for an instruction, and most have come before. All zeros is a valid, empty one.
class Encodings {
 public:
  // Empty if there is no such instruction. It stays valid until the next call.
  std::span<const std::byte> of(ZydisMnemonic mnemonic, std::initializer_list<Argument> arguments);

 private:
  struct Request {
    bool operator==(const Request&) const = default;

    ZydisMnemonic mnemonic;
    uint32_t count;
    std::array<Argument, 3> arguments;
  };

  struct Encoding {
    Request request;
    uint8_t length;
    std::array<std::byte, ZYDIS_MAX_INSTRUCTION_LENGTH> bytes;
  };

  static void encode(Encoding& encoding);

  std::array<Encoding, 1024> recent_;
};

class Assembler {
 public:
  static constexpr size_t kJumpBytes = 5;

  Assembler(std::span<std::byte> room, Encodings& encodings)
      : encodings_(&encodings), next_(room.data()), end_(room.data() + room.size()) {}

  void add(ZydisMnemonic mnemonic, std::initializer_list<Argument> arguments = {});
  // Returns its end, by which it can be aimed later.
  std::byte* jump(ZydisMnemonic mnemonic, const std::byte* target);
  static void aim(std::byte* jumps_end, const std::byte* target);

  [[nodiscard]] std::byte* here() const { return next_; }
  [[nodiscard]] std::span<const std::byte> room() const { return {next_, end_}; }
  void go_back_to(std::byte* place) { next_ = place; }

  // Something did not fit, or was no instruction. What it has written since then must never run.
  [[nodiscard]] bool has_failed() const { return has_failed_; }

 private:
  Encodings* encodings_;
  std::byte* next_;
  std::byte* end_;
  bool has_failed_ = false;
};

}  // namespace farfence::client::look
