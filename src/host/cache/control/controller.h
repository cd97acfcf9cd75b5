// Sizes quotas from slowdown curves: reservations, then a fair-share floor, then weighted utility.
#pragma once

#include <deque>
#include <span>

#include "base/time.h"
#include "host/cache/curve/curve.h"

namespace farfence::host {

enum class Reason : uint8_t {
  spare,     // Nobody else had a use for the frames.
  scan,      // A scan has no use for frames beyond its window.
  floor,     // A run below its fair share was slowed.
  utility,   // The frames saved more in one run than they cost in the other.
  overdrawn  // A reservation or a new run needed room.
};

// Consecutive moves in one direction for one reason.
struct QuotaMove {
  Instant time;
  uint64_t from;
  uint64_t to;
  Reason reason;
};

// One run, as the controller sees it. Counts are in frames.
struct Tenant {
  // Given for each epoch.
  uint64_t least = 0;  // Its reservation, or a read-ahead window.
  uint64_t limit = 0;
  uint64_t usable = 0;    // More than this it could not fill soon.
  uint64_t in_use = 0;    // For a service: what it needs for the pages that probes have not shown to be idle.
  bool scanning = false;  // And with next to no pages that it reuses.
  bool latency = false;
  Curve measured;  // Stall time for each unit of running time.

  // Kept by the controller.
  uint64_t epochs = 0;
  Curve smoothed;
  Curve stall;  // The hull of `smoothed`: what the replacement policy makes of a cliff.
  Curve cost;   // The hull of the weighted logarithm of the slowdown.
  uint64_t fair_share = 0;
  uint64_t floor = 0;
  uint64_t quota = 0;
  uint64_t quota_at_epoch_start = 0;
  int direction = 0;  // Of its last contested move.
  Instant last_move;
  Instant held_until;             // It has just changed direction, and may not turn again until then.
  bool was_turned_early = false;  // For a fair share or a reservation. It does not trade until then.
  std::deque<QuotaMove> moves;
};

struct Damping {
  double smoothing_gain = 0.1;
  double hysteresis = 1.5;         // A move must gain this many times what it loses,
  double reversal_hysteresis = 2;  // and this many times more for each party that it turns around.
  Duration reversal_memory = 5min;
  Duration hold = 60s;
  double step = 0.125;  // Of a quota or a share, whichever is larger, in one epoch.

  static constexpr Damping none() { return {1, 1, 1, {}, {}, 1000}; }
};

class Controller {
 public:
  Controller(uint64_t cache_frames, const Damping& damping);
  void resize(uint64_t cache_frames);

  [[nodiscard]] Duration epoch() const { return epoch_; }
  [[nodiscard]] std::span<const double> sizes() const { return sizes_; }

  // Divides `frames`, which is the cache without the standing reservations that are not in use.
  void step(std::span<Tenant* const> tenants, uint64_t frames, Instant now);

 private:
  void update_curves(Tenant& tenant) const;
  void update_floors();
  void fill_floors();
  void trade();
  [[nodiscard]] uint64_t spare() const;
  [[nodiscard]] double gain(const Tenant& tenant) const;
  [[nodiscard]] double loss(const Tenant& tenant) const;
  [[nodiscard]] double reluctance(const Tenant& tenant, int direction) const;
  [[nodiscard]] bool may_move(const Tenant& tenant, int direction) const;
  [[nodiscard]] uint64_t take_from_cheapest(uint64_t frames, Reason reason);
  void move(Tenant& tenant, int direction, uint64_t frames, Reason reason) const;

  Duration epoch_{};
  Damping damping_;
  std::vector<double> sizes_;

  // For one step.
  std::span<Tenant* const> tenants_;
  uint64_t frames_ = 0;
  Instant now_;
  uint64_t unit_ = 0;
};

}  // namespace farfence::host
