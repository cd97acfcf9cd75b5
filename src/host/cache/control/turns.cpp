#include "host/cache/control/turns.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <utility>

#include "host/cache/ledger/books.h"

namespace farfence::host {
namespace {

using Line = std::vector<Tenant*>;

// Stall time for each unit of running time.
constexpr double kThrashing = 0.5;
constexpr double kPlainlyThrashing = 2;  // Two epochs show that, and so it need not be smoothed.
constexpr double kSlowed = 0.05;

constexpr double kSpeedUpToJoin = 1.2;
constexpr double kSpeedUpToStay = 1.1;
constexpr int kEpochsToJoin = 4;
constexpr int kEpochsToLeave = 20;
constexpr Duration kBarAfterFailure = 10min;
constexpr Duration kShortestTurn = 1min;
constexpr Duration kTurnForEachFrame = 500us;  // About ten times what it takes to fetch it again.

double stall_now(const Tenant& job) { return job.stall_now * job.correction; }

bool thrashes_plainly(const Tenant& job) { return job.slowed_now > kPlainlyThrashing; }
double slowed(const Tenant& job) { return std::max(job.slowed, thrashes_plainly(job) ? job.slowed_now : 0); }

// By turns with all that it needs of `pool`, against having `share` all the time. Both use as many frames.
struct Prospect {
  double speed_up = 0;
  uint64_t frames = 0;
};

Prospect prospect_of(const Tenant& job, uint64_t share, uint64_t pool) {
  const double at_share = job.stall.at(static_cast<double>(share));
  if (share <= job.least || at_share == 0) return {};
  // Victims that are freed never return, so their curve can be level although the job would fit.
  const Curve stall = job.stall.times(std::max(job.correction, slowed(job) / at_share))
                          .falling(static_cast<double>(share), job.whole);
  const auto speed = [&](uint64_t frames) { return 1 / (1 + stall.at(static_cast<double>(frames))); };
  const uint64_t most = std::max(share, std::min(pool, job.limit));
  uint64_t need = share;
  while (need < most && stall.at(static_cast<double>(need)) > kSlowed)
    need = std::min(most, need + 1 + need / 32);
  const double leading = static_cast<double>(share - job.least) / static_cast<double>(need - job.least);
  return {std::lerp(speed(job.least), speed(need), leading) / speed(share), need};
}

// The frames that the line has in common. Turns give it no more right to a service's frames than before.
uint64_t pool_of(const Line& line, std::span<Tenant* const> tenants, uint64_t frames) {
  uint64_t proven = 0;
  uint64_t shares = 0;
  uint64_t unclaimed = frames;
  uint64_t unused = frames;
  for (Tenant* tenant : tenants) {
    if (std::ranges::count(line, tenant) > 0) {
      proven += tenant->proven;
      shares += tenant->fair_share;
      continue;
    }
    const uint64_t claim = std::max(tenant->floor, std::min(tenant->in_use, tenant->limit));
    unclaimed = minus_or_zero(unclaimed, claim);
    unused = minus_or_zero(unused,
                           std::max(claim, tenant->is_idle() ? 0 : std::min(tenant->quota, tenant->usable)));
  }
  return std::max({proven, unused, std::min(shares, unclaimed)});
}

// Until the count reaches `enough`, or falls back to zero.
bool has_lasted(int& epochs, bool holds, int enough, int weight = 1) {
  epochs = std::clamp(epochs + (holds ? weight : -1), 0, enough);
  return epochs == enough;
}

// Those go that need no more than a share, and the first if all the frames have not helped it.
void dismiss(Line& line, uint64_t pool, Instant now) {
  const uint64_t share = pool / std::max<size_t>(line.size(), 1);
  for (Tenant* job : line) {
    const bool content = stall_now(*job) < kSlowed && (job->held <= share || job->is_idle());
    const bool in_vain = job == line.front() && job->turn->need > job->turn->frames &&
                         job->slowed > kSlowed && prospect_of(*job, share, pool).speed_up < kSpeedUpToStay;
    if (!has_lasted(job->turn->epochs_of_doubt, content || in_vain, kEpochsToLeave) && !job->latency)
      continue;
    if (in_vain) job->no_turn_until = now + kBarAfterFailure;
    job->turn.reset();
  }
  std::erase_if(line, [](const Tenant* job) { return !job->turn; });
}

// Jobs must first have filled most of their frames. Of those that join together, the largest goes first.
// One that has just been cured joins those that still thrash, since they would otherwise take its frames.
void admit(Line& line, std::span<Tenant* const> tenants, uint64_t frames, Instant now) {
  const auto may_join = [&](const Tenant& job) {
    return !job.turn && !job.latency && now >= job.no_turn_until && !job.has_turned_twice(now);
  };
  Line wider = line;
  for (Tenant* job : tenants) {
    const bool thrashes = may_join(*job) && slowed(*job) > kThrashing;
    if (has_lasted(job->epochs_of_thrashing, thrashes, kEpochsToJoin, thrashes_plainly(*job) ? 2 : 1))
      wider.push_back(job);
  }
  const auto is_cured = [&](const Tenant* job) {
    return now < job->cured_until && job->held > job->fair_share;
  };
  for (Tenant* job : tenants) {
    if (!wider.empty() && std::ranges::count(wider, job) == 0 && may_join(*job) && is_cured(job))
      wider.push_back(job);
  }
  std::ranges::stable_sort(wider.begin() + std::ssize(line), wider.end(), std::greater(), &Tenant::held);

  // Each that stays out keeps its frames, which changes the others' prospects.
  while (wider.size() >= 2) {
    const uint64_t pool = pool_of(wider, tenants, frames);
    const uint64_t share = pool / wider.size();
    uint64_t held = 0;
    for (const Tenant* job : wider) held += job->held;
    const auto stays_out = [&](const Tenant* job) {
      const bool gains = is_cured(job) || prospect_of(*job, share, pool).speed_up >= kSpeedUpToJoin;
      return !job->turn && (held < pool * 3 / 4 || !gains);
    };
    if (std::erase_if(wider, stays_out) > 0) continue;
    if (line.empty() && std::ranges::all_of(wider, is_cured)) break;
    for (Tenant* job : wider | std::views::drop(line.size())) {
      const uint64_t with_read_ahead = prospect_of(*job, share, pool).frames * 9 / 8;
      job->turn = Turn{.need = std::max(with_read_ahead, is_cured(job) ? job->held : 0)};
    }
    line = wider;
    return;
  }
  for (Tenant* job : std::exchange(line, {})) job->turn.reset();
}

void rotate(Line& line, Instant now) {
  Turn& first = *line.front()->turn;
  first.began = std::min(first.began, now);
  if (now - first.began < std::max(kShortestTurn, kTurnForEachFrame * static_cast<int64_t>(first.frames)))
    return;
  first.began = kNever;
  std::ranges::rotate(line, line.begin() + 1);
}

// A curve only guesses at what a job needs, so that grows for as long as the job is slowed. One that has had
// to give way grows no more until it moves up or all its need fits, or it would follow every change of the
// pool. If its quota has just turned twice and fallen, it grows only at the front.
void deal(const Line& line, uint64_t pool, Instant now) {
  for (const Tenant* job : line) pool = minus_or_zero(pool, job->least);
  for (size_t place = 0; Tenant * job : line) {
    Turn& turn = *job->turn;
    turn.was_cut &= place != 0 && place == turn.place;
    turn.place = place++;
    if (stall_now(*job) > kSlowed) turn.need = std::max(turn.need, job->usable);
    uint64_t wanted = std::min(turn.need, job->limit);
    if (turn.was_cut && job->least + pool < wanted) wanted = turn.frames;
    if (turn.place != 0 && job->direction < 0 && job->has_turned_twice(now))
      wanted = std::min(wanted, job->quota);
    const uint64_t more = std::min(pool, minus_or_zero(wanted, job->least));
    turn.was_cut |= job->least + more < turn.frames;
    turn.frames = job->least + more;
    pool -= more;
  }
}

}  // namespace

void arrange_turns(std::span<Tenant* const> tenants, uint64_t frames, Instant now) {
  Line line;
  std::ranges::copy_if(tenants, std::back_inserter(line),
                       [](const Tenant* job) { return job->turn.has_value(); });
  std::ranges::sort(line, {}, [](const Tenant* job) { return job->turn->place; });
  dismiss(line, pool_of(line, tenants, frames), now);
  admit(line, tenants, frames, now);
  if (line.empty()) return;
  rotate(line, now);
  deal(line, pool_of(line, tenants, frames), now);
}

}  // namespace farfence::host
