// The operations that may go elsewhere, and their guesses when the way is unknown. Every jump counts against
// the machine's budget, so no code can keep it running.
#pragma once

#include <utility>

#include "client/look_ahead/code.h"
#include "client/look_ahead/operations.h"

namespace farfence::client::look {

inline Op* stop(Machine& /*machine*/, Op& /*op*/) { return nullptr; }

// To `constant`.
inline Op* jump(Machine& machine, Op& op) {
  if (op.link == 0) [[unlikely]]
    op.link = machine.code.find(op.constant, machine);
  Op* const target = machine.code.at(op.link);
  if (--machine.jumps_left > 0) return target;
  machine.next = target;
  return nullptr;
}

// The same, at the end of a piece of code. If nothing was translated since, the target takes its place.
inline Op* go_on(Machine& machine, Op& op) {
  op.run = jump;
  machine.next = machine.code.translate_in_place_of(op, machine);
  return machine.next != nullptr ? nullptr : &op;
}

// To `b`. If that is unknown, it goes where it last went.
inline Op* jump_to_value(Machine& machine, Op& op) {
  const Value target = machine.slots[op.b];
  if (target.unknown != 0) {
    machine.has_guessed = true;
    if (op.link == 0) return nullptr;
  } else if (target.bits != op.constant) {
    op.constant = target.bits;
    op.link = 0;
  }
  return jump(machine, op);
}

// A branch is taken to go its commoner way. If it may go either way, guesses that find no page alternate, so
// that a loop of unknown length ends. `scale` says whether it leads back, and `immediate` is Machine::finds.
[[gnu::noinline]] inline bool guess(Machine& machine, Op& op) {
  machine.has_guessed = true;
  const bool is_new = op.taken == 0 && op.passed == 0;
  const bool usual = is_new ? op.scale != 0 : op.taken > op.passed;
  if (!is_new && (op.taken == 0 || op.passed == 0)) return usual;
  const auto finds = static_cast<int32_t>(machine.finds);
  if (std::exchange(op.immediate, finds) != finds) op.guesses = 0;
  return ++op.guesses % (is_new ? 3 : 2) == 0 ? !usual : usual;
}

inline void learn(uint8_t& this_way, uint8_t& other_way) {
  if (++this_way != UINT8_MAX) return;
  this_way /= 2;
  other_way -= other_way / 2;
}

template <int kCondition>
Op* branch(Machine& machine, Op& op) {
  const Partly<bool> is_taken = holds(machine.flags, kCondition);
  if (is_taken.unknown) [[unlikely]]
    return guess(machine, op) ? jump(machine, op) : &op + 1;
  if (!is_taken.bits) {
    learn(op.passed, op.taken);
    return &op + 1;
  }
  learn(op.taken, op.passed);
  return jump(machine, op);
}

}  // namespace farfence::client::look
