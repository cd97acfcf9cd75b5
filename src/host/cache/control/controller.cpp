#include "host/cache/control/controller.h"

#include <algorithm>
#include <cmath>

#include "base/geometry.h"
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
constexpr double kFloorHysteresis = 1.5;
constexpr double kLeastGainPerShare = 0.001;
// A new run's curve is rough, so its first moves may be undone freely.
constexpr uint64_t kEpochsToSettle = 60;
constexpr double kHeldReluctance = 1e6;
constexpr size_t kMovesRemembered = 8;

double as_size(uint64_t frames) { return static_cast<double>(frames); }

// The tenant with the lowest score among those that qualify, or null.
template <typename Qualifies, typename Score>
Tenant* lowest(std::span<Tenant* const> tenants, Qualifies&& qualifies, Score&& score) {
  Tenant* best = nullptr;
  double best_score = 0;
  for (Tenant* tenant : tenants) {
    if (!qualifies(*tenant)) continue;
    const double own = score(*tenant);
    if (best != nullptr && own >= best_score) continue;
    best = tenant;
    best_score = own;
  }
  return best;
}

// The least quota above which no frame of the fair share is worth `strictness` times the usual amount.
uint64_t floor_for(const Tenant& tenant, double misses_saved, double strictness, uint64_t unit) {
  uint64_t floor = tenant.fair_share;
  for (; floor > tenant.least; floor -= std::min(unit, floor - tenant.least)) {
    const double stall = tenant.stall.at(as_size(floor));
    const double saved = tenant.stall.at(as_size(minus_or_zero(floor, unit))) - stall;
    const double needed = std::max(kFloorSpeedUp * (1 + stall), misses_saved * stall);
    if (saved * as_size(tenant.fair_share) / as_size(unit) > strictness * needed) break;
  }
  return floor;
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
  uint64_t assigned = 0;
  for (Tenant* tenant : tenants) {
    ++tenant->epochs;
    update_curves(*tenant);
    tenant->limit = std::max(tenant->limit, tenant->least);
    if (tenant->scanning) {
      tenant->limit = tenant->least;  // So it takes nothing from the others' fair shares either.
      move(*tenant, -1, minus_or_zero(tenant->quota, tenant->limit), Reason::scan);
    }
    tenant->quota = tenant->quota_at_epoch_start = std::clamp(tenant->quota, tenant->least, tenant->limit);
    assigned += tenant->quota;
  }
  update_floors();
  if (assigned > frames_) std::ignore = take_from_cheapest(assigned - frames_, Reason::overdrawn);
  fill_floors();
  trade();
}

void Controller::update_curves(Tenant& tenant) const {
  tenant.smoothed = Curve::tabulate(sizes_, [&](double size) {
    return std::lerp(tenant.smoothed.at(size), tenant.measured.at(size), damping_.smoothing_gain);
  });
  tenant.stall = tenant.smoothed.hull();
  // The logarithm keeps a process from winning frames merely by missing fast.
  const double weight = tenant.latency ? kLatencyWeight : 1;
  tenant.cost =
      Curve::tabulate(sizes_, [&](double size) { return weight * std::log1p(tenant.stall.at(size)); }).hull();
}

void Controller::update_floors() {
  std::vector<FrameClaim> claims;
  for (const Tenant* tenant : tenants_) claims.push_back({tenant->least, tenant->limit});
  const std::vector<uint64_t> shares = split_evenly(frames_, claims);
  for (size_t i = 0; i < tenants_.size(); ++i) tenants_[i]->fair_share = shares[i];
  const bool service_would_pay =
      std::ranges::any_of(tenants_, [](const Tenant* t) { return t->in_use > t->fair_share; });
  for (Tenant* tenant : tenants_) {
    const bool must_prove = service_would_pay && !tenant->latency;
    const double saved = must_prove ? kMissesSavedAtAServicesCost : kFloorMissesSaved;
    tenant->floor = std::clamp(tenant->floor, floor_for(*tenant, saved, kFloorHysteresis, unit_),
                               floor_for(*tenant, saved, 1 / kFloorHysteresis, unit_));
    // Far above its size, a curve is a guess. So it gets a step at a time, and is measured again at each.
    if (must_prove) tenant->floor = std::min(tenant->floor, std::max(tenant->least, tenant->usable));
  }
}

void Controller::fill_floors() {
  for (Tenant* tenant : tenants_) {
    if (tenant->quota >= tenant->floor) continue;
    move(*tenant, +1, std::min(spare(), tenant->floor - tenant->quota), Reason::spare);
    move(*tenant, +1, take_from_cheapest(tenant->floor - tenant->quota, Reason::floor), Reason::floor);
  }
}

void Controller::trade() {
  const auto can_grow = [&](const Tenant& t) { return t.quota < std::min(t.limit, t.usable); };
  const auto worth_it = [](double gain) { return gain * kUnitsPerShare > kLeastGainPerShare; };
  while (spare() > 0) {
    Tenant* gainer = lowest(tenants_, can_grow, [&](const Tenant& t) { return -gain(t); });
    if (gainer == nullptr || !worth_it(gain(*gainer))) break;
    move(*gainer, +1, std::min({spare(), unit_, gainer->limit - gainer->quota}), Reason::spare);
  }

  const auto offer = [&](const Tenant& t) { return gain(t) / reluctance(t, +1); };
  const auto price = [&](const Tenant& t) { return loss(t) * reluctance(t, -1); };
  while (true) {
    Tenant* gainer = lowest(
        tenants_, [&](const Tenant& t) { return can_grow(t) && may_move(t, +1); },
        [&](const Tenant& t) { return -offer(t); });
    Tenant* loser = lowest(
        tenants_,
        [&](const Tenant& t) { return &t != gainer && t.quota >= t.floor + unit_ && may_move(t, -1); },
        price);
    if (gainer == nullptr || loser == nullptr ||
        !worth_it(offer(*gainer) - damping_.hysteresis * price(*loser)))
      return;
    const uint64_t frames = std::min(unit_, gainer->limit - gainer->quota);
    move(*loser, -1, frames, Reason::utility);
    move(*gainer, +1, frames, Reason::utility);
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

bool Controller::may_move(const Tenant& tenant, int direction) const {
  if (tenant.was_turned_early && now_ < tenant.held_until) return false;
  const double moved = (as_size(tenant.quota) - as_size(tenant.quota_at_epoch_start)) * direction;
  const double most = damping_.step * as_size(std::max(tenant.quota_at_epoch_start, unit_ * kUnitsPerShare));
  return moved >= 0 && moved < most && reluctance(tenant, direction) < kHeldReluctance;
}

// Returns how many frames could be had without taking anyone below their floor.
uint64_t Controller::take_from_cheapest(uint64_t frames, Reason reason) {
  uint64_t taken = 0;
  while (taken < frames) {
    Tenant* loser = lowest(
        tenants_, [](const Tenant& t) { return t.quota > t.floor; },
        [&](const Tenant& t) { return (loss(t) + 1e-6) * reluctance(t, -1); });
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
  if (reason != Reason::spare && reason != Reason::scan && tenant.epochs > kEpochsToSettle) {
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
