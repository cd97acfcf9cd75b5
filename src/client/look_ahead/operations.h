// The operations that go on to the next one. Those for jumps are in jumps.h.
#pragma once

#include "client/look_ahead/arithmetic.h"
#include "client/look_ahead/machine.h"

namespace farfence::client::look {

// Whether the condition with this number, as in an opcode, holds.
[[gnu::always_inline]] inline Partly<bool> holds(const Flags& flags, int condition) {
  constexpr std::array<uint16_t, 8> kRead{
      kOverflow, kCarry, kZero, kCarry | kZero, kSign, kParity, kSign | kOverflow, kZero | kSign | kOverflow};
  constexpr int kFirstSigned = 12;
  const uint16_t read = flags.bits & kRead[condition / 2];
  const bool is_less = ((read & kSign) != 0) != ((read & kOverflow) != 0);
  const bool is_so = condition < kFirstSigned ? read != 0 : is_less || (read & kZero) != 0;
  return {is_so != (condition % 2 != 0), (flags.unknown & kRead[condition / 2]) != 0};
}

template <typename T, auto kFunction>
Op* compute(Machine& machine, Op& op) {
  machine.put<T>(op.to, kFunction(machine.flags, machine.get<T>(op.a), machine.second<T>(op)));
  return &op + 1;
}

// Loads and stores are the commonest operations. Their usual case saves no register, since it makes no call.

template <typename T>
[[gnu::noinline]] Op* load_slowly(Machine& machine, Op& op, Value from) {
  machine.slots.set(op.to, machine.load<T>(from).template as<uint64_t>());
  return &op + 1;
}

template <typename T>
[[gnu::always_inline]] inline Op* load_from(Machine& machine, Op& op, Value from) {
  Partly<T> value;
  if (from.unknown != 0 || !machine.memory.load_quickly(from.bits, value))
    return load_slowly<T>(machine, op, from);
  machine.slots.set(op.to, value.template as<uint64_t>());
  return &op + 1;
}

template <typename T>
[[gnu::noinline]] Op* store_slowly(Machine& machine, Op& op, Value to, Partly<T> value) {
  machine.store(to, value);
  return &op + 1;
}

template <typename T>
[[gnu::always_inline]] inline Op* store_at(Machine& machine, Op& op, Value to, Partly<T> value) {
  return to.unknown == 0 && machine.memory.store_quickly(to.bits, value)
             ? &op + 1
             : store_slowly(machine, op, to, value);
}

template <typename T, bool kHasIndex>
Op* load(Machine& machine, Op& op) {
  return load_from<T>(machine, op, machine.address<kHasIndex>(op));
}

template <typename T, bool kHasIndex>
Op* store(Machine& machine, Op& op) {
  return store_at(machine, op, machine.address<kHasIndex>(op), machine.second<T>(op));
}

template <typename T, bool kHasIndex>
Op* take_address(Machine& machine, Op& op) {
  const Value address = machine.address<kHasIndex>(op);
  machine.put(op.to, Value{address.bits, and_above(address.unknown)}.as<T>());
  return &op + 1;
}

inline Op* touch(Machine& machine, Op& op) {
  if (const Value address = machine.address(op); address.unknown == 0) machine.memory.touch(address.bits);
  return &op + 1;
}

// Of `b` plus `constant`.
inline Op* push(Machine& machine, Op& op) {
  const Value value{machine.slots[op.b].bits + op.constant, machine.slots[op.b].unknown};
  const Value stack{machine.slots[kRsp].bits - sizeof(uint64_t), and_above(machine.slots[kRsp].unknown)};
  machine.slots.set(kRsp, stack);
  return store_at(machine, op, stack, value);
}

// The stack then rises by `constant` more.
inline Op* pop(Machine& machine, Op& op) {
  const Value stack = machine.slots[kRsp];
  machine.slots.set(kRsp, {stack.bits + sizeof(uint64_t) + op.constant, and_above(stack.unknown)});
  return load_from<uint64_t>(machine, op, stack);
}

inline Op* forget_flags(Machine& machine, Op& op) {
  machine.flags = Flags::none();
  return &op + 1;
}

// `b` if the condition in `scale` holds, and otherwise `a`.
template <typename T>
Op* choose(Machine& machine, Op& op) {
  const Partly<bool> is_second = holds(machine.flags, op.scale);
  const Partly<T> a = machine.get<T>(op.a);
  const Partly<T> b = machine.second<T>(op);
  Partly<T> chosen = is_second.bits ? b : a;
  if (is_second.unknown) chosen.unknown = a.unknown | b.unknown | (a.bits ^ b.bits);
  machine.put(op.to, chosen);
  return &op + 1;
}

// Only a dividend that fits one register gives a known result, and none can trap.
template <typename T, bool kIsSigned>
Op* divide(Machine& machine, Op& op) {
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
  return forget_flags(machine, op);
}

// Each byte of `constant` names one of the 16 at `a`, one of the 16 at `b`, or zero.
inline constexpr uint8_t kSecondsBytes = 16, kZeroByte = 32;

inline Op* pick_bytes(Machine& machine, Op& op) {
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
  return &op + 1;
}

}  // namespace farfence::client::look
