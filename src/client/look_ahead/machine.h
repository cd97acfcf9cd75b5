// An interpreter of x86-64 that changes nothing but itself. Code translates each instruction, once, into a
// few simple operations, and the machine runs those.
#pragma once

#include <ucontext.h>

#include "client/look_ahead/memory.h"

namespace farfence::client::look {

class Code;
struct Machine;

struct Op {
  using Run = Op* (*)(Machine&, Op&);  // Returns the next one, or null to stop.

  Run run;
  uint64_t constant = 0;  // Part of an address, or the target of a jump.
  int32_t immediate = 0;  // It is added to `b`.
  uint32_t link = 0;      // Where Code has the target, once that is known.
  Slot to = kUnused;
  Slot a = kZeros;  // An address is a + (index << scale) + constant.
  Slot b = kZeros;
  Slot index = kZeros;
  uint8_t scale = 0;
  // What a branch has done when its condition was known, and its guesses since a page was last found.
  uint8_t taken = 0;
  uint8_t passed = 0;
  uint8_t guesses = 0;
};

// In two arrays, which a Slot indexes without a shift. No Slot can lie outside.
class Slots {
 public:
  Value operator[](Slot slot) const { return {bits_[slot], unknown_[slot]}; }
  void set(Slot slot, Value value) {
    bits_[slot] = value.bits;
    unknown_[slot] = value.unknown;
  }

 private:
  std::array<uint64_t, 256> bits_;
  std::array<uint64_t, 256> unknown_;
};

struct Machine {
  Machine(Pages& pages, Code& programs_code) : memory(pages), code(programs_code) {}

  // Forgets its stores, and stands where the thread does.
  void start_at(const ucontext_t& context, uintptr_t thread_base);
  // For about so many jumps. Returns false once it can go no further, as at a system call.
  bool run(int jumps);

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

  template <bool kHasIndex = true>
  [[nodiscard]] Value address(const Op& op) const {
    if (!kHasIndex) return {slots[op.a].bits + op.constant, slots[op.a].unknown};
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

  Slots slots;
  Flags flags;
  int jumps_left = 0;
  bool has_guessed = false;
  uint32_t finds = 0;  // Its user raises this for each absent page.
  Op* next = nullptr;
  Memory memory;
  Code& code;
};

}  // namespace farfence::client::look
