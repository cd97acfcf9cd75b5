// What the controller tells `farfence explain`.
#include <bit>
#include <nlohmann/json.hpp>

#include "host/cache/control/steering.h"

namespace farfence::host {
namespace {

const char* describe(Behaviour behaviour) {
  switch (behaviour) {
    case Behaviour::reusing:
      return "reusing";
    case Behaviour::filling:
      return "starting";
    case Behaviour::scanning:
      return "scanning";
    case Behaviour::idle:
      break;
  }
  return "idle";
}

const char* describe(const QuotaMove& move) {
  const bool grew = move.to > move.from;
  switch (move.reason) {
    case Reason::spare:
      return "it could use frames that no other run needed";
    case Reason::scan:
      return "it is scanning, and needs only a read-ahead window";
    case Reason::floor:
      return grew ? "it was slowed below its fair share" : "another run was slowed below its fair share";
    case Reason::utility:
      return grew ? "the frames save it more time than they cost another run"
                  : "the frames save another run more time than they cost this one";
    case Reason::service:
      return grew ? "it was missing, and a job gained little from the frames"
                  : "it gained little from frames that a service needs";
    case Reason::goal:
      return grew ? "it needs more for its goal" : "it meets its goal with less";
    case Reason::turn:
      return grew ? "it has its turn among jobs that do not fit together"
                  : "it waits for its turn among jobs that do not fit together";
    case Reason::overdrawn:
      break;
  }
  return "a reservation or a new run needed room";
}

// The most that the ledger would grant the run, beside its headroom.
uint64_t reservable_bytes(const Ledger& ledger, const RunEntry& run) {
  uint64_t frames = 0;
  for (uint64_t step = std::bit_floor(ledger.frames()); step != 0; step /= 2) {
    if (ledger.check_room(run, frames + step + run.stated_headroom)) frames += step;
  }
  return frames * kPageBytes;
}

}  // namespace

SteeredRun::Terms SteeredRun::Terms::of(const RunEntry& run) {
  return {.name = run.name,
          .latency = run.latency(),
          .reserved = run.granted,
          .limit = run.limit(),
          .stated_limit = run.stated_limit};
}

nlohmann::json Steering::explain(const SteeredRun& steered) const {
  std::unique_lock lock(books_.mutex);
  const auto terms = SteeredRun::Terms::of(*steered.run);
  const uint64_t reservable = reservable_bytes(books_.ledger, *steered.run);
  const uint32_t goal = steered.run->slowdown_thousandths;
  const bool warm = is_warm(steered);
  lock.unlock();

  uint64_t quota = 0;
  for (const Account* account : steered.accounts) quota += account->target();
  nlohmann::json answer = outline(steered, terms);
  answer["quota_bytes"] = quota * kPageBytes;
  answer["reservable_bytes"] = reservable;
  answer["warm"] = warm;
  answer["behaviour"] = describe(steered.behaviour());
  answer["curve"] = steered.outlook.lately(steered.tenant.stall.times(steered.unstalled / seconds_per_miss_),
                                           quota, controller_.sizes());
  answer["least_slowdown"] = steered.outlook.least_lately();
  if (steered.tenant.turn) answer["jobs_ahead"] = steered.tenant.turn->place;
  if (goal != 0) {
    answer["goal"] = {{"slowdown", goal / 1000.0}};
    if (steered.goal && steered.goal->window())
      answer["goal"]["measured"] = steered.goal->window()->slowdown();
    if (const auto frames = frames_lacking(steered)) answer["goal"]["lacking_bytes"] = *frames * kPageBytes;
  }
  return answer;
}

nlohmann::json Steering::explain_ended(const std::function<bool(std::string_view name)>& is_wanted) const {
  const auto steered =
      std::ranges::find_if(ended_, [&](const SteeredRun& run) { return is_wanted(run.terms.name); });
  if (steered == ended_.end()) return {};
  nlohmann::json answer = outline(*steered, steered->terms);
  answer["quota_bytes"] = steered->outlook.peak_frames() * kPageBytes;
  answer["behaviour"] = "ended";
  answer["mostly_scanned"] = steered->scanning_lead > 0;
  answer["curve"] = steered->outlook.overall(controller_.sizes());
  answer["least_slowdown"] = steered->outlook.least_overall();
  answer["ended_seconds_ago"] = to_seconds(now_ - steered->ended);
  const std::unique_lock lock(books_.mutex);
  answer["reservable_bytes"] = reservable_bytes(books_.ledger, RunEntry{});
  return answer;
}

nlohmann::json Steering::outline(const SteeredRun& steered, const SteeredRun::Terms& terms) const {
  auto moves = nlohmann::json::array();
  for (const QuotaMove& move : steered.tenant.moves) {
    moves.push_back({{"seconds_ago", to_seconds(now_ - move.time)},
                     {"from_bytes", move.from * kPageBytes},
                     {"to_bytes", move.to * kPageBytes},
                     {"reason", describe(move)}});
  }
  return {{"name", terms.name},
          {"class", terms.latency ? "latency" : "batch"},
          {"reserved_bytes", terms.reserved * kPageBytes},
          {"limit_bytes", terms.limit == kUnlimited ? 0 : terms.limit * kPageBytes},
          {"stated_limit_bytes", terms.stated_limit == kUnlimited ? 0 : terms.stated_limit * kPageBytes},
          {"fair_share_bytes", steered.tenant.fair_share * kPageBytes},
          {"measured", steered.outlook.is_measured()},
          {"epoch_seconds", to_seconds(controller_.epoch())},
          {"moves", moves}};
}

}  // namespace farfence::host
