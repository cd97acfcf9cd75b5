#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <memory>
#include <optional>
#include <vector>

#include "base/time.h"
#include "channel/channel.h"

namespace farfence::host {

// Room on donors, in extents: a run's own, or a configured reservation's, which the runs of its name share.
// What they have reserved themselves counts as a part of that, so nothing is kept twice. What is reserved
// goes back with the last reference.
//   held <= announced <= wanted
struct RunRoom {
  std::atomic<uint64_t> used = 0;  // It falls before the copies are freed, and rises after they are granted.

  // The rest is under the fleet's lock.
  [[nodiscard]] uint64_t sum_over_sharers(absl::FunctionRef<uint64_t(const RunRoom&)> count_of) const {
    uint64_t sum = 0;
    for (const std::weak_ptr<RunRoom>& sharer : sharers) {
      if (const auto run = sharer.lock()) sum += count_of(*run);
    }
    return sum;
  }
  // What donors must keep free, if so much is reserved.
  [[nodiscard]] uint64_t unused_of(uint64_t extents) const {
    const uint64_t taken =
        used + sum_over_sharers([](const RunRoom& run) { return std::max(run.announced, run.used.load()); });
    return extents - std::min(extents, taken);
  }
  // How much a run can count on having in all, with so many copies.
  [[nodiscard]] uint64_t assured(size_t of_copies) const {
    const uint64_t own = copies < of_copies ? 0 : held;
    if (!shared || shared->copies < of_copies) return own;
    const uint64_t others = shared->sum_over_sharers(
        [this](const RunRoom& run) { return &run == this ? 0 : std::max(run.held, run.used + run.claimed); });
    return std::max(own, shared->held - std::min(shared->held, others));
  }

  Name name;
  size_t copies = kLeastCopies;
  uint64_t wanted = 0;
  uint64_t announced = 0;  // Donors are told of this much, which keeps others from taking it.
  uint64_t held = 0;       // The run can count on this much.
  uint64_t claimed = 0;    // By allocations and forks that are under way.
  bool configured = false;
  std::vector<std::weak_ptr<RunRoom>> sharers;  // If it is configured.
  std::shared_ptr<RunRoom> shared;              // The configured room that a run draws on, if any.
  std::optional<Instant> asked_at;              // The next judgement needs donors' word from after this.
  channel::Refusal refusal{};
};

using SharedRoom = std::shared_ptr<RunRoom>;

}  // namespace farfence::host
