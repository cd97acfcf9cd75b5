// Which of the runs that bear a configured reservation's name is to have it.
//
// That is the oldest. But one whose first process has ended, and which is small, may be a service that has
// detached, or only a child that an ended service has left behind. Size alone tells them apart, so such a run
// goes before a younger one only while it is the larger. Any other run that has the reservation keeps it, if
// it makes real use of it or has it in place of its own.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

namespace farfence::host {

// Sizes are in frames.
struct Namesake {
  bool has_it = false;
  bool is_detached = false;
  uint64_t held = 0;
  uint64_t committed = 0;
  uint64_t own_reservation = 0;  // Which the configured one stands in for, or would.
};

// An index, unless all are better off as they are.
std::optional<size_t> rightful_holder(std::span<const Namesake> oldest_first, uint64_t reservation);

// Whether it may be only what an ended service has left behind.
bool may_be_leftover(const Namesake& run, uint64_t reservation);

}  // namespace farfence::host
