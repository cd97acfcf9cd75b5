// What the plain operations do. The commonest also have native forms.
#pragma once

#include "client/look_ahead/arithmetic.h"
#include "client/look_ahead/machine.h"

namespace farfence::client::look {

// The flags that a condition reads. It has its number as in an opcode.
constexpr uint16_t flags_read_by(int condition) {
  constexpr std::array<uint16_t, 8> kRead{
      kOverflow, kCarry, kZero, kCarry | kZero, kSign, kParity, kSign | kOverflow, kZero | kSign | kOverflow};
  return kRead[condition / 2];
}
inline constexpr int kFirstSigned = 12;

inline Partly<bool> holds(const Flags& flags, int condition) {
  const uint16_t read = flags.bits & flags_read_by(condition);
  const bool is_less = ((read & kSign) != 0) != ((read & kOverflow) != 0);
  const bool is_so = condition < kFirstSigned ? read != 0 : is_less || (read & kZero) != 0;
  return {is_so != (condition % 2 != 0), (flags.unknown & flags_read_by(condition)) != 0};
}

template <typename T, auto kFunction>
void compute(Machine& machine, const Op& op) {
  machine.put<T>(op.to, kFunction(machine.slots.flags, machine.get<T>(op.a), machine.second<T>(op)));
}

template <typename T>
void load(Machine& machine, const Op& op) {
  machine.slots.set(op.to, machine.load<T>(machine.address(op)).template as<uint64_t>());
}

template <typename T>
void store(Machine& machine, const Op& op) {
  machine.store(machine.address(op), machine.second<T>(op));
}

template <typename T>
void take_address(Machine& machine, const Op& op) {
  const Value address = machine.address(op);
  machine.put(op.to, Value{address.bits, and_above(address.unknown)}.as<T>());
}

inline void touch(Machine& machine, const Op& op) {
  if (const Value address = machine.address(op); address.unknown == 0) machine.memory.touch(address.bits);
}

// Of `b` plus `constant`.
inline void push(Machine& machine, const Op& op) {
  const Value value{machine.slots[op.b].bits + op.constant, machine.slots[op.b].unknown};
  const Value stack{machine.slots[kRsp].bits - sizeof(uint64_t), and_above(machine.slots[kRsp].unknown)};
  machine.slots.set(kRsp, stack);
  machine.store(stack, value);
}

// The stack then rises by `constant` more.
inline void pop(Machine& machine, const Op& op) {
  const Value stack = machine.slots[kRsp];
  machine.slots.set(kRsp, {stack.bits + sizeof(uint64_t) + op.constant, and_above(stack.unknown)});
  machine.slots.set(op.to, machine.load<uint64_t>(stack));
}

inline void forget_flags(Machine& machine, const Op& /*op*/) { machine.slots.flags = Flags::none(); }

// `b` if the condition in `scale` holds, and otherwise `a`.
template <typename T>
void choose(Machine& machine, const Op& op) {
  const Partly<bool> is_second = holds(machine.slots.flags, op.scale);
  const Partly<T> a = machine.get<T>(op.a);
  const Partly<T> b = machine.second<T>(op);
  Partly<T> chosen = is_second.bits ? b : a;
  if (is_second.unknown) chosen.unknown = a.unknown | b.unknown | (a.bits ^ b.bits);
  machine.put(op.to, chosen);
}

// Only a dividend that fits one register gives a known result, and none can trap.
template <typename T, bool kIsSigned>
void divide(Machine& machine, const Op& op) {
  const Partly<T> lower = machine.get<T>(kRax);
  const Partly<T> upper = machine.get<T>(kRdx);
  const Partly<T> divisor = machine.second<T>(op);
  using Number = std::conditional_t<kIsSigned, std::make_signed_t<T>, T>;
  const auto dividend = static_cast<Number>(lower.bits);
  const auto by = static_cast<Number>(divisor.bits);
  const bool is_known = (lower.unknown | upper.unknown | divisor.unknown) == 0 && by > 0 &&
                        upper.bits == all_if<T>(kIsSigned && as_signed(lower.bits) < 0);
  machine.put(kRax, is_known ? Partly<T>{static_cast<T>(dividend / by)} : Partly<T>::none());
  machine.put(kRdx, is_known ? Partly<T>{static_cast<T>(dividend % by)} : Partly<T>::none());
  forget_flags(machine, op);
}

// Each byte of `constant` names one of the 16 at `a`, one of the 16 at `b`, or zero.
inline constexpr uint8_t kSecondsBytes = 16, kZeroByte = 32;

inline void pick_bytes(Machine& machine, const Op& op) {
  Value result;
  for (int shift_by = 0; shift_by < 64; shift_by += 8) {
    const auto pick = static_cast<uint8_t>(op.constant >> shift_by);
    if (pick >= kZeroByte) continue;
    const Value from =
        machine.slots[static_cast<Slot>((pick < kSecondsBytes ? op.a : op.b) + (pick / 8 % 2))];
    result.bits |= ((from.bits >> (pick % 8 * 8)) & 0xff) << shift_by;
    result.unknown |= ((from.unknown >> (pick % 8 * 8)) & 0xff) << shift_by;
  }
  machine.slots.set(op.to, result);
}

}  // namespace farfence::client::look
