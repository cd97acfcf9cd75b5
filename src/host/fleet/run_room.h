#pragma once

#include <atomic>
#include <memory>
#include <optional>

#include "base/time.h"
#include "channel/channel.h"

namespace farfence::host {

// A run's room on donors, in extents. The runs that bear a configured reservation's name share one. What is
// reserved goes back with the last reference.
//   held <= announced <= wanted
struct RunRoom {
  [[nodiscard]] uint64_t unused_of(uint64_t extents) const {
    return extents - std::min(extents, used.load());
  }

  std::atomic<uint64_t> used = 0;  // It falls before the copies are freed, and rises after they are granted.

  // The rest is under the fleet's lock.
  Name name;
  size_t copies = kLeastCopies;
  uint64_t wanted = 0;
  uint64_t announced = 0;  // Donors are told of this much, which keeps others from taking it.
  uint64_t held = 0;       // The run can count on this much.
  uint64_t claimed = 0;    // By allocations and forks that are under way.
  bool configured = false;
  std::optional<Instant> asked_at;  // The next judgement needs donors' word from after this.
  channel::Refusal refusal{};
};

using SharedRoom = std::shared_ptr<RunRoom>;

}  // namespace farfence::host
