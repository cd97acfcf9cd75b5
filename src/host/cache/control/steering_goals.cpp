// Between the runs' goals, and the ledger and the controller.
#include <map>
#include <utility>

#include "host/cache/control/steering.h"
#include "host/cache/ledger/plan.h"

namespace farfence::host {
namespace {

// Nobody times a fault's way in, eviction's interrupts, or the cold caches after a miss.
constexpr double kCostPerWait = 1.2;

}  // namespace

void Steering::follow_goal(SteeredRun& steered, const Account::Stalls& stalls, Duration length) {
  Goal::Step step{.length = length,
                  .times = {.missing = kCostPerWait * to_seconds(stalls.time + stalls.beside_misses),
                            .at_any_size = to_seconds(stalls.at_any_size),
                            .misses = static_cast<double>(stalls.misses)},
                  .usual_seconds_per_miss = seconds_per_miss_,
                  .least = steered.least_frames};
  Duration busy{};
  for (Account* account : steered.accounts) {
    busy += account->take_processor_time(processor_clock_);
    step.frames += account->backed();
    step.held += account->held();
    step.written += account->gauge().written_pages();
  }
  // A thread that spins uses the processor while it waits.
  step.times.running = std::max(to_seconds(busy) - step.times.missing - step.times.at_any_size, 0.0);
  steered.goal->follow(step);
}

void Steering::apply_goal(SteeredRun& steered) {
  RunEntry& run = *steered.run;
  if (run.slowdown_thousandths == 0 || !books_.ledger.fenced()) {
    steered.goal.reset();
  } else {
    if (!steered.goal) steered.goal.emplace();
    steered.goal->aim_at(run.slowdown_thousandths / 1000.0);
  }
  steered.least_frames =
      std::max(run.cost(), window_frames(books_.ledger.frames(), books_.ledger.runs().size()));
  run.enough = steered.goal ? steered.goal->frames().value_or(kUnlimited) : kUnlimited;
  if (run.enough == kUnlimited || sum_of(run.members, &Member::target) >= run.enough * 127 / 128)
    steered.last_had_enough = now_;
}

// A quota has room for what the goal may add before the next epoch. Others use that meanwhile.
void Steering::claim_for_goals() {
  std::map<uint32_t, uint64_t> left;
  const auto left_to = [&](uint32_t user) -> uint64_t& {
    return left.try_emplace(user, user == 0 ? UINT64_MAX : user_reserve_frames_).first->second;
  };
  for (const SteeredRun& steered : runs_) {
    const RunEntry& run = *steered.run;
    const uint64_t reserved = (run.standing > 0 ? 0 : run.promised()) + run.stated_headroom;
    left_to(run.user) = minus_or_zero(left_to(run.user), reserved);
  }
  const uint64_t window = window_frames(books_.ledger.frames(), books_.ledger.runs().size());
  for (SteeredRun& steered : runs_) {
    const RunEntry& run = *steered.run;
    Tenant& tenant = steered.tenant;
    const uint64_t wanted = std::min(
        run.enough,
        std::max(sum_of(run.members, &Member::demand), sum_of(steered.accounts, &Account::frames_for_all)));
    tenant.for_goal = steered.goal ? with_room_to_grow(wanted, window) : 0;
    const uint64_t more = std::min(minus_or_zero(tenant.for_goal, run.cost()), left_to(run.user));
    left_to(run.user) -= more;
    tenant.entitled = run.cost() + more;
  }
}

// Its curve says how its misses would fall, and its last window by how much they must.
std::optional<uint64_t> Steering::frames_lacking(const SteeredRun& steered) const {
  if (!steered.goal || !steered.goal->window() || now_ - steered.last_had_enough < Goal::kWindow)
    return std::nullopt;
  const Goal::Times& window = *steered.goal->window();
  if (!steered.goal->is_missed_in(window)) return std::nullopt;
  const auto held = static_cast<double>(steered.tenant.held);
  const Curve stall = steered.tenant.stall.falling(held, steered.tenant.whole);
  const double bearable = stall.at(held) * steered.goal->allowed(window) * window.running / window.missing;
  double size = held + 1;
  while (size < steered.tenant.whole && stall.at(size) > bearable) size *= 1.01;
  return static_cast<uint64_t>(size - held);
}

std::vector<MissedGoal> Steering::missed_goals() const {
  std::vector<MissedGoal> missed;
  for (const SteeredRun& steered : runs_) {
    if (const std::optional<uint64_t> frames = frames_lacking(steered)) {
      missed.push_back({steered.terms.name, steered.goal->slowdown(), steered.goal->window()->slowdown(),
                        *frames * kPageBytes});
    }
  }
  return missed;
}

}  // namespace farfence::host
