#include "host/cache/control/controller.h"

#include <algorithm>
#include <cmath>

#include "base/geometry.h"
#include "host/cache/control/turns.h"
#include "host/cache/ledger/plan.h"

namespace farfence::host {
namespace {

constexpr double kLatencyWeight = 4;
constexpr uint64_t kUnitsPerShare = 32;
// Within its fair share, a run is sure of the frames that are worth this much, at the rate for a whole share.
constexpr double kFloorSpeedUp = 0.02;
constexpr double kFloorMissesSaved = 0.15;
// While a service uses more than its fair share, the shares of batch runs are made of its pages.
constexpr double kMissesSavedAtAServicesCost = 1;
// Shares of a service's touches. Both leave its p99 a hit.
constexpr double kMissesOfAShortService = 0.005;
constexpr double kMissesOnUnusedFrames = 0.001;
constexpr double kFloorHysteresis = 1.5;
constexpr double kLeastGainPerShare = 0.001;
// A new run's curve is rough, so its first moves may be undone freely.
constexpr uint64_t kEpochsToSettle = 60;
// After a restart every curve is young, and a flat one can pass for steep.
constexpr uint64_t kEpochsToProveAgain = 40;
constexpr double kHeldReluctance = 1e6;
constexpr size_t kMovesRemembered = 8;

double as_size(uint64_t frames) { return static_cast<double>(frames); }

bool worth_it(double gain) { return gain * kUnitsPerShare > kLeastGainPerShare; }

bool can_grow(const Tenant& tenant) {
  return !tenant.turn && tenant.quota < std::min(tenant.limit, tenant.usable);
}

// Whether it is a service that would miss over this share of its touches with these frames. Its pace plays no
// part, as its slowest requests are just as slow when it has few.
bool would_miss(const Tenant& tenant, uint64_t frames, double share) {
  return frames < tenant.in_use && tenant.stall.at(as_size(frames)) > share * tenant.stall.at(0);
}

bool is_short(const Tenant& tenant) { return would_miss(tenant, tenant.quota, kMissesOfAShortService); }

bool uses_last(const Tenant& tenant, uint64_t frames) {
  const uint64_t left = minus_or_zero(tenant.quota, frames);
  return left < tenant.unmeasured || would_miss(tenant, left, kMissesOnUnusedFrames);
}

// The tenant with the lowest score among those that qualify, or null.
template <typename Qualifies, typename Score>
Tenant* lowest(std::span<Tenant* const> tenants, Qualifies&& qualifies, Score&& score) {
  Tenant* best = nullptr;
  std::invoke_result_t<Score, const Tenant&> best_score{};
  for (Tenant* tenant : tenants) {
    if (!qualifies(*tenant)) continue;
    const auto own = score(*tenant);
    if (best != nullptr && own >= best_score) continue;
    best = tenant;
    best_score = own;
  }
  return best;
}

// The least quota above which no frame of the fair share is worth enough by this curve. It stays `present`
// unless that is clearly wrong.
uint64_t floor_for(const Tenant& tenant, const Curve& curve, double misses_saved, uint64_t present,
                   uint64_t unit) {
  const auto at = [&](double strictness) {
    uint64_t floor = tenant.fair_share;
    for (; floor > tenant.least; floor -= std::min(unit, floor - tenant.least)) {
      const double stall = curve.at(as_size(floor));
      const double saved = curve.at(as_size(minus_or_zero(floor, unit))) - stall;
      const double needed = std::max(kFloorSpeedUp * (1 + stall), misses_saved * stall);
      if (saved * as_size(tenant.fair_share) / as_size(unit) > strictness * needed) break;
    }
    return floor;
  };
  return std::clamp(present, at(kFloorHysteresis), at(1 / kFloorHysteresis));
}

// Far from a job's size, its curve is a guess. So it gets a step at a time, and is measured again at each.
// While it takes turns, what it had shown before stands.
uint64_t proven_by(const Tenant& job, uint64_t unit) {
  if (job.turn) return std::min(job.proven, job.fair_share);
  return std::min(floor_for(job, job.evidence.hull(), kMissesSavedAtAServicesCost, job.proven, unit),
                  job.usable);
}

// Larger caches take longer to refill, so they move more slowly.
Duration epoch_for(uint64_t cache_frames) {
  const double gibibytes = as_size(cache_frames * kPageBytes) / (1 << 30);
  return std::chrono::duration_cast<Duration>(250ms * std::cbrt(std::max(1.0, gibibytes)));
}

}  // namespace

Controller::Controller(uint64_t cache_frames, const Damping& damping) : damping_(damping) {
  resize(cache_frames);
}

void Controller::resize(uint64_t cache_frames) {
  epoch_ = epoch_for(cache_frames);
  sizes_ = Curve::grid(cache_frames);
}

void Controller::step(std::span<Tenant* const> tenants, uint64_t frames, Instant now) {
  frames_ = frames;
  if (tenants.empty()) return;
  tenants_ = tenants;
  now_ = now;
  unit_ = std::max<uint64_t>(16, frames_ / tenants.size() / kUnitsPerShare);
  for (Tenant* tenant : tenants) {
    ++tenant->epochs;
    update_curves(*tenant);
    tenant->limit = std::max(tenant->limit, tenant->least);
    if (tenant->scanning && !tenant->turn) {
      tenant->limit = tenant->least;  // So it takes nothing from the others' fair shares either.
      move(*tenant, -1, minus_or_zero(tenant->quota, tenant->limit), Reason::scan);
    }
  }
  update_shares();
  for (Tenant* tenant : tenants)
    tenant->quota = tenant->quota_at_epoch_start = std::clamp(tenant->quota, tenant->least, tenant->limit);
  update_floors();
  follow_turns();
  uint64_t assigned = 0;
  for (const Tenant* tenant : tenants) assigned += tenant->quota;
  if (assigned > frames_) std::ignore = take_from_cheapest(assigned - frames_, Reason::overdrawn);
  fill_floors();
  hand_out_spare_frames();

  const auto is_job = [](const Tenant& t) { return !t.latency; };
  trade(is_short, is_job, Reason::service);
  trade(&Tenant::latency, [](const Tenant&) { return true; }, Reason::utility);
  trade(is_job, [&](const Tenant& t) { return !uses_last(t, unit_); }, Reason::utility);
}

void Controller::update_curves(Tenant& tenant) const {
  const auto smooth = [&](const Curve& before, const Curve& latest) {
    return Curve::tabulate(sizes_, [&](double size) {
      return std::lerp(before.at(size), latest.at(size), damping_.smoothing_gain);
    });
  };
  tenant.smoothed = smooth(tenant.smoothed, tenant.measured);
  tenant.evidence = smooth(tenant.evidence, tenant.witnessed);
  tenant.stall = tenant.smoothed.hull();
  // The logarithm keeps a process from winning frames merely by missing fast.
  const double weight = tenant.latency ? kLatencyWeight : 1;
  tenant.cost = Curve::tabulate(sizes_, [&](double size) {
                  return weight * std::log1p(tenant.stall.at(size) * tenant.correction);
                }).hull();
}

// Goals are met from what services do not use of an even split. The fair shares are a split of the rest.
void Controller::update_shares() {
  std::vector<FrameClaim> claims;
  for (const Tenant* tenant : tenants_) claims.push_back({tenant->least, tenant->limit});
  const std::vector<uint64_t> even = split_evenly(frames_, claims);

  std::vector<FrameClaim> first;
  for (size_t i = 0; const Tenant* tenant : tenants_) {
    const uint64_t used = tenant->for_goal != 0 ? tenant->for_goal : tenant->in_use;
    const uint64_t kept = std::max(tenant->least, std::min(even[i++], used));
    first.push_back({kept, std::min({tenant->for_goal, tenant->entitled, tenant->limit})});
  }
  const std::vector<uint64_t> due = split_evenly(frames_, first);
  for (size_t i = 0; i < claims.size(); ++i) claims[i].floor = due[i];
  const std::vector<uint64_t> shares = split_evenly(frames_, claims);

  for (size_t i = 0; i < tenants_.size(); ++i) {
    Tenant& tenant = *tenants_[i];
    tenant.fair_share = shares[i];
    if (tenant.for_goal == 0) continue;
    tenant.least = due[i];
    tenant.limit = std::clamp(tenant.for_goal, tenant.least, tenant.limit);
    move(tenant, +1, minus_or_zero(tenant.least, tenant.quota), Reason::goal);
    move(tenant, -1, minus_or_zero(tenant.quota, tenant.limit), Reason::goal);
  }
}

void Controller::update_floors() {
  const bool service_would_pay =
      std::ranges::any_of(tenants_, [](const Tenant* t) { return t->in_use > t->fair_share; });
  const bool is_soon_after_restart = std::ranges::any_of(tenants_, [](const Tenant* t) {
    return t->is_taken_over && t->epochs <= kEpochsToProveAgain && t->in_use > t->fair_share;
  });
  for (Tenant* tenant : tenants_) {
    tenant->floor = floor_for(*tenant, tenant->stall, kFloorMissesSaved, tenant->floor, unit_);
    if (tenant->for_goal != 0) tenant->floor = tenant->least;
    if (tenant->latency) continue;
    tenant->proven = std::max(tenant->least, proven_by(*tenant, unit_));
    if (is_soon_after_restart) tenant->proven = std::min(tenant->proven, tenant->quota);
    if (service_would_pay) tenant->floor = tenant->proven;
  }
}

void Controller::follow_turns() {
  arrange_turns(tenants_, frames_, now_);
  for (Tenant* tenant : tenants_) {
    if (!tenant->turn) continue;
    tenant->floor = tenant->turn->frames;
    move(*tenant, -1, minus_or_zero(tenant->quota, tenant->floor), Reason::turn);
  }
  for (Tenant* tenant : tenants_) {
    if (tenant->turn) move(*tenant, +1, std::min(spare(), tenant->floor - tenant->quota), Reason::turn);
  }
}

void Controller::fill_floors() {
  for (Tenant* tenant : tenants_) {
    if (tenant->quota >= tenant->floor) continue;
    move(*tenant, +1, std::min(spare(), tenant->floor - tenant->quota), Reason::spare);
    move(*tenant, +1, take_from_cheapest(tenant->floor - tenant->quota, Reason::floor), Reason::floor);
  }
}

void Controller::hand_out_spare_frames() {
  const auto wants = [&](const Tenant& t) { return can_grow(t) && (is_short(t) || worth_it(gain(t))); };
  while (spare() > 0) {
    Tenant* gainer =
        lowest(tenants_, wants, [&](const Tenant& t) { return std::pair(!is_short(t), -gain(t)); });
    if (gainer == nullptr) return;
    move(*gainer, +1, std::min({spare(), unit_, gainer->limit - gainer->quota}), Reason::spare);
  }
}

void Controller::trade(const Party& buyers, const Party& sellers, Reason reason) {
  while (true) {
    Tenant* gainer = lowest(
        tenants_,
        [&](const Tenant& t) { return buyers(t) && can_grow(t) && has_step_left(t, +1) && !is_held(t, +1); },
        [&](const Tenant& t) { return -gain(t) / reluctance(t, +1); });
    Tenant* loser = lowest(
        tenants_,
        [&](const Tenant& t) {
          return &t != gainer && t.quota >= t.floor + unit_ && has_step_left(t, -1) &&
                 (reason == Reason::service || !is_held(t, -1)) && sellers(t);
        },
        [&](const Tenant& t) { return loss(t) * reluctance(t, -1); });
    if (gainer == nullptr || loser == nullptr) return;
    const double offer = gain(*gainer) / reluctance(*gainer, +1);
    const double price = loss(*loser) * reluctance(*loser, -1);
    if (reason == Reason::utility && !worth_it(offer - damping_.hysteresis * price)) return;
    const uint64_t frames = std::min(unit_, gainer->limit - gainer->quota);
    move(*loser, -1, frames, reason);
    move(*gainer, +1, frames, reason);
  }
}

uint64_t Controller::spare() const {
  uint64_t spare = frames_;
  for (const Tenant* tenant : tenants_) spare = minus_or_zero(spare, tenant->quota);
  return spare;
}

double Controller::gain(const Tenant& tenant) const {
  return tenant.cost.at(as_size(tenant.quota)) - tenant.cost.at(as_size(tenant.quota + unit_));
}

double Controller::loss(const Tenant& tenant) const {
  return tenant.cost.at(as_size(minus_or_zero(tenant.quota, unit_))) - tenant.cost.at(as_size(tenant.quota));
}

double Controller::reluctance(const Tenant& tenant, int direction) const {
  if (tenant.direction != -direction) return 1;
  if (now_ < tenant.held_until) return kHeldReluctance;
  return now_ - tenant.last_move < damping_.reversal_memory ? damping_.reversal_hysteresis : 1;
}

bool Controller::is_held(const Tenant& tenant, int direction) const {
  return now_ < tenant.held_until && (tenant.was_turned_early || tenant.direction == -direction);
}

bool Controller::has_step_left(const Tenant& tenant, int direction) const {
  const double moved = (as_size(tenant.quota) - as_size(tenant.quota_at_epoch_start)) * direction;
  const double most = damping_.step * as_size(std::max(tenant.quota_at_epoch_start, unit_ * kUnitsPerShare));
  return moved >= 0 && moved < most;
}

// Returns how many frames could be had without taking anyone below their floor.
uint64_t Controller::take_from_cheapest(uint64_t frames, Reason reason) {
  uint64_t taken = 0;
  while (taken < frames) {
    Tenant* loser = lowest(
        tenants_, [](const Tenant& t) { return t.quota > t.floor; },
        [&](const Tenant& t) {
          return std::pair(uses_last(t, unit_), (loss(t) + 1e-6) * reluctance(t, -1));
        });
    if (loser == nullptr) break;
    const uint64_t part = std::min({unit_, frames - taken, loser->quota - loser->floor});
    move(*loser, -1, part, reason);
    taken += part;
  }
  return taken;
}

void Controller::move(Tenant& tenant, int direction, uint64_t frames, Reason reason) const {
  if (frames == 0) return;
  const uint64_t from = tenant.quota;
  tenant.quota = direction > 0 ? from + frames : from - frames;
  if (reason != Reason::spare && reason != Reason::scan && reason != Reason::goal &&
      tenant.epochs > kEpochsToSettle) {
    if (tenant.direction == -direction) {
      tenant.was_turned_early = now_ < tenant.held_until;
      tenant.held_until = now_ + damping_.hold;
    }
    tenant.direction = direction;
    tenant.last_move = now_;
  }

  std::deque<QuotaMove>& moves = tenant.moves;
  const bool continues = !moves.empty() && moves.back().reason == reason && moves.back().to == from &&
                         (from > moves.back().from) == (direction > 0) &&
                         now_ - moves.back().time < 8 * epoch();
  if (!continues) moves.push_back({.from = from, .reason = reason});
  moves.back().time = now_;
  moves.back().to = tenant.quota;
  if (moves.size() > kMovesRemembered) moves.pop_front();
}

}  // namespace farfence::host
