// Which runs fetch pages unasked. A page that streams in costs a small part of one that is missed, so frames
// that a run has gained need not wait for its misses. journal/warming.md has the figures.
#include "host/cache/control/steering.h"
#include "host/cache/ledger/plan.h"

namespace farfence::host {
namespace {

// A run has paid for the fetching once it has missed this share of the pages.
constexpr double kStreamedPerMissedCost = 1.0 / 128;
constexpr Duration kCureMemory = 10s;

// A new daemon has the run before it has its processes, and has those before they report.
bool has_gained_reservation(const SteeredRun& steered) {
  return steered.run->granted > steered.warmed_for &&
         std::ranges::any_of(steered.accounts, [](Account* account) {
           return account->reserved() != 0 && account->gauge().written_pages() != 0;
         });
}

}  // namespace

bool Steering::order_warming() {
  bool any = false;
  for (SteeredRun& steered : runs_) {
    const RunEntry& run = *steered.run;
    const bool has_gained = has_gained_reservation(steered);
    steered.warmed_for = has_gained ? run.granted : std::min(steered.warmed_for, run.promised());
    for (Account* account : steered.accounts) {
      Member& member = account->member();
      const uint64_t reserved = with_slack(member.reserved);
      const uint64_t before = account->warming_to();
      const bool is_chief = run.owner != nullptr ? run.owner == &member : account == steered.largest();
      const uint64_t worth = is_chief && !member.is_copy() ? frames_worth_filling(steered, *account) : 0;
      const auto empty =
          static_cast<double>(minus_or_zero(worth, member.notice.held + 2 * eviction_slack(worth)));
      const bool has_cause =
          steered.goal ? steered.goal->keeps_missing() : steered.thrashed > kStreamedPerMissedCost * empty;
      // What it has begun to fill may no longer be its to have.
      uint64_t level = std::min(before, std::max(worth, reserved));
      if (has_gained) level = std::max(level, reserved);
      if (has_cause && empty > 0) {
        level = std::max(level, worth);
        if (!steered.tenant.turn) steered.tenant.cured_until = now_ + kCureMemory;
      }
      if (level != before) account->warm_to(level);
      member.valued = std::max(member.valued, level);  // The next run must not count on the same frames.
      if (level != 0) member.wake();
      any |= level != 0 && member.target > member.notice.held && !member.stalled;
    }
  }
  return any;
}

// Pages that are fetched on a guess take nobody's frames but a scan's, unless the controller has given those.
uint64_t Steering::frames_worth_filling(const SteeredRun& steered, const Account& chief) const {
  const RunEntry& run = *steered.run;
  const uint64_t relatives = run.allowance - chief.backed();
  const uint64_t whole = chief.frames_for_all();
  if (steered.goal)
    return std::min(whole, minus_or_zero(std::min({run.enough, run.quota, run.limit()}), relatives));
  if (steered.thrashed < 1 && chief.warming_to() == 0) return 0;
  if (steered.tenant.turn) {
    const uint64_t given = minus_or_zero(std::min(run.quota, run.limit()), relatives);
    return given >= whole / 2 ? std::min(given, whole) : 0;
  }
  uint64_t left = books_.ledger.frames();
  const uint64_t window = window_frames(left, books_.ledger.runs().size());
  for (const RunEntry& other : books_.ledger.runs()) {
    if (&other == &run) continue;
    left = minus_or_zero(left, std::max({other.cost(), other.fills_its_turn ? other.quota : 0,
                                         sum_of(other.members, &Member::valued), window}));
  }
  return whole + relatives <= std::min(left, run.limit()) ? whole : 0;
}

bool Steering::is_warm(const SteeredRun& steered) const {
  const RunEntry& run = *steered.run;
  return !run.gathering() && !has_gained_reservation(steered) && (!steered.goal || steered.goal->holds()) &&
         std::ranges::none_of(steered.accounts, &Account::warming_to);
}

}  // namespace farfence::host
