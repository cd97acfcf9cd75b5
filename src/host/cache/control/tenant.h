#pragma once

#include <deque>
#include <optional>

#include "base/time.h"
#include "host/cache/curve/curve.h"

namespace farfence::host {

enum class Reason : uint8_t {
  spare,     // Nobody else had a use for the frames.
  scan,      // A scan has no use for frames beyond its window.
  floor,     // A run below its fair share was slowed.
  utility,   // The frames saved more in one run than they cost in the other.
  service,   // A service was short of frames that a job had not proven to need.
  goal,      // A service has what its goal needs.
  turn,      // Jobs that thrash side by side take turns.
  overdrawn  // A reservation or a new run needed room.
};

// Consecutive moves in one direction for one reason.
struct QuotaMove {
  Instant time;
  uint64_t from;
  uint64_t to;
  Reason reason;
};

// A job's standing among those that take turns.
struct Turn {
  size_t place = 0;
  uint64_t need = 0;
  uint64_t frames = 0;     // Its quota for now.
  bool was_cut = false;    // At this place in the line.
  Instant began = kNever;  // When it came to the front.
  int epochs_of_doubt = 0;
};

// One run, as the controller sees it. Counts are in frames.
struct Tenant {
  // Given for each epoch.
  uint64_t least = 0;  // Its reservation, or a read-ahead window.
  uint64_t limit = 0;
  uint64_t held = 0;
  double whole = 0;     // What would have held all its pages lately.
  uint64_t usable = 0;  // More than this it could not fill soon.
  uint64_t in_use = 0;  // For a service: what it needs for the pages that probes have not shown to be idle.
  uint64_t unmeasured = 0;  // Of that: for pages that are touched too seldom for a curve.
  bool scanning = false;    // And with next to no pages that it reuses.
  bool latency = false;
  uint64_t for_goal = 0;  // What it needs for its goal, if it has one.
  uint64_t entitled = 0;  // How much of that goes before jobs' shares.
  Curve measured;         // Stall time for each unit of running time.
  // The same from evidence alone: no page is presumed to be used, and one that is read ahead counts as a
  // miss.
  Curve witnessed;
  double stall_now = 0;
  double slowed = 0;      // Its true wait for each unit of running time, over the last seconds.
  double slowed_now = 0;  // The same as measured in the last epoch, unless it scans.
  double correction = 1;  // Turns those three into its true slowdown, which its processor time shows.

  bool is_taken_over = false;  // A service whose first quota was the last daemon's.

  // Kept by the controller.
  uint64_t epochs = 0;
  Curve smoothed;
  Curve stall;     // The hull of `smoothed`: what the replacement policy makes of a cliff.
  Curve cost;      // The hull of the weighted logarithm of the slowdown.
  Curve evidence;  // `witnessed`, smoothed.
  uint64_t fair_share = 0;
  uint64_t proven = 0;  // For a job: what it may have at a service's cost.
  uint64_t floor = 0;
  uint64_t quota = 0;
  uint64_t quota_at_epoch_start = 0;
  int direction = 0;  // Of its last contested move.
  Instant last_move;
  Instant held_until;             // It has just changed direction, and may not turn again until then.
  bool was_turned_early = false;  // For a fair share or a reservation. It does not trade until then.
  std::deque<QuotaMove> moves;
  std::optional<Turn> turn;
  int epochs_of_thrashing = 0;
  Instant no_turn_until;
  Instant cured_until;  // It has just stopped thrashing, by being given all its pages.

  [[nodiscard]] bool has_turned_twice(Instant now) const { return was_turned_early && now < held_until; }
  [[nodiscard]] bool is_idle() const { return measured.at(0) == 0; }
};

}  // namespace farfence::host
