// An x86-64 machine that changes nothing but itself. Code translates each of the program's instructions,
// once, into a few simple operations on this machine, and those into native code.
#pragma once

#include <ucontext.h>

#include "client/look_ahead/memory.h"

namespace farfence::client::look {

struct Machine;

struct Op {
  using Run = void (*)(Machine&, const Op&);

  // All but the first have no `run`.
  enum class Kind : uint8_t {
    plain,
    branch,         // To `constant`, if the condition in `scale` holds.
    jump,           // To `constant`.
    jump_to_value,  // To `b`.
    stop,
  };

  Run run = nullptr;
  uint64_t constant = 0;  // Part of an address.
  int32_t immediate = 0;  // It is added to `b`.
  Kind kind = Kind::plain;
  Slot to = kUnused;
  Slot a = kZeros;  // An address is a + (index << scale) + constant.
  Slot b = kZeros;
  Slot index = kZeros;
  uint8_t scale = 0;
};

// What native code changes. No Slot can lie outside.
struct Registers {
  Value operator[](Slot slot) const { return {bits[slot], unknown[slot]}; }
  void set(Slot slot, Value value) {
    bits[slot] = value.bits;
    unknown[slot] = value.unknown;
  }

  Flags flags;
  int32_t jumps_left;
  std::array<uint64_t, 256> bits;
  std::array<uint64_t, 256> unknown;
};

struct Machine {
  explicit Machine(Pages& pages) : memory(pages) {}

  // Forgets its stores, and stands where the thread does.
  void start_at(const ucontext_t& context, uintptr_t thread_base);

  template <typename T>
  [[nodiscard]] Partly<T> get(Slot slot) const {
    return slots[slot].as<T>();
  }

  // As the processor does, it keeps the rest of a register only beside 8 or 16 bits.
  template <typename T>
  void put(Slot slot, Partly<T> value) {
    constexpr uint64_t kKept = sizeof(T) < 4 ? ~uint64_t{Partly<T>::none().unknown} : 0;
    slots.set(slot, {(slots[slot].bits & kKept) | value.bits, (slots[slot].unknown & kKept) | value.unknown});
  }

  template <typename T>
  [[nodiscard]] Partly<T> second(const Op& op) const {
    return Value{slots[op.b].bits + op.immediate, slots[op.b].unknown}.as<T>();
  }

  [[nodiscard]] Value address(const Op& op) const {
    return {slots[op.a].bits + (slots[op.index].bits << op.scale) + op.constant,
            slots[op.a].unknown | slots[op.index].unknown};
  }

  template <typename T>
  Partly<T> load(Value from) {
    return from.unknown == 0 ? memory.load<T>(from.bits) : Partly<T>::none();
  }

  // One to an unknown address is lost, so what is known later may be wrong. That costs only a wrong hint.
  template <typename T>
  void store(Value to, Partly<T> value) {
    if (to.unknown == 0) memory.store(to.bits, value);
  }

  alignas(64) Registers slots;
  uintptr_t next = 0;  // The address of its next instruction, or zero if it can go no further.
  bool has_guessed = false;
  bool is_at_usual_end = false;  // It has stopped where it has also come without a guess.
  uint32_t finds = 0;            // Its user raises this for each absent page.
  uintptr_t imagined_end = 0;    // Of what it has allocated.
  Memory memory;
};

}  // namespace farfence::client::look
