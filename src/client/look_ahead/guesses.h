// Which way a branch goes when its condition is unknown.
#pragma once

#include <cstdint>
#include <utility>

#include "client/look_ahead/machine.h"

namespace farfence::client::look {

struct Habit {
  // Native code counts these whenever the condition is known.
  uint32_t met;
  uint32_t passed;
  uint32_t finds;   // Machine's, at the last guess.
  uint8_t guesses;  // Since that count changed.
  bool leads_back;
};

// It goes its rarer way as often as it is known to, so a loop of unknown length has its usual length.
inline bool guess_if_taken(Machine& machine, Habit& habit) {
  machine.has_guessed = true;
  const uint32_t taken = habit.met - habit.passed;
  const bool usual = habit.met == 0 ? habit.leads_back : taken > habit.passed;
  const uint64_t rarer = std::min(taken, habit.passed);
  if (std::exchange(habit.finds, machine.finds) != machine.finds) habit.guesses = 0;
  const uint64_t guesses = ++habit.guesses;
  const bool is_due =
      habit.met == 0 ? guesses == 3 : guesses * rarer >= habit.met || (guesses == 100 && rarer != 0);
  if (is_due) habit.guesses = 0;
  return usual != is_due;
}

}  // namespace farfence::client::look
