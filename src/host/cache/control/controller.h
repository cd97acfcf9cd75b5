// Sizes quotas from slowdown curves: reservations, then a fair-share floor, then weighted utility.
//
// A service with a goal has what that needs, as if it had reserved it, but for the other services' shares.
//
// One rule stands between the classes: of the frames that services use, a job has only those that it has
// proven to gain from. It can buy no others, and gives them up without a price.
#pragma once

#include <functional>
#include <span>

#include "host/cache/control/tenant.h"

namespace farfence::host {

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
  using Party = std::function<bool(const Tenant&)>;

  void update_curves(Tenant& tenant) const;
  void update_shares();
  void update_floors();
  void follow_turns();
  void fill_floors();
  void hand_out_spare_frames();
  // Only a trade for `Reason::utility` needs to gain more than it loses.
  void trade(const Party& buyers, const Party& sellers, Reason reason);
  [[nodiscard]] uint64_t spare() const;
  [[nodiscard]] double gain(const Tenant& tenant) const;
  [[nodiscard]] double loss(const Tenant& tenant) const;
  [[nodiscard]] double reluctance(const Tenant& tenant, int direction) const;
  [[nodiscard]] bool is_held(const Tenant& tenant, int direction) const;
  [[nodiscard]] bool has_step_left(const Tenant& tenant, int direction) const;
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
