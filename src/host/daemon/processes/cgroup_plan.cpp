#include "host/daemon/processes/cgroup_plan.h"

#include <numeric>

#include "channel/channel.h"
#include "host/cache/ledger/plan.h"

namespace farfence::host {
namespace {

using Holding = CacheRun::Holding;

// For files, and for local memory that grows between two looks.
uint64_t margin_of(uint64_t limit) { return std::clamp(limit / 8, frames_in(4 << 20), frames_in(1 << 30)); }

uint64_t own_pages(const Holding& holding) {
  return minus_or_zero(holding.held, holding.inherited) + holding.frameless;
}

uint64_t due_to(const Holding& holding) { return holding.reserved + holding.headroom_wanted; }

uint64_t in_hand(const Holding& holding) {
  return std::max({holding.held, holding.allowance, due_to(holding)});
}

// Far pages leave at the link's pace, and a tool that starts beside them fills its memory at the processor's.
// A run that fits its part is no worse a neighbour than it would be unpaged, and gives up nothing. A larger
// one gives up as much as it is too large, and at most half of what it has not asked for.
uint64_t slack_from(uint64_t part, const Holding& holding, uint64_t committed, uint64_t margin) {
  constexpr uint64_t kEnoughForATool = frames_in(256 << 20);
  if (holding.limit != kUnlimited) return 0;
  const uint64_t asked = std::max(due_to(holding) + holding.pins, holding.processes * kWorkingMinimum);
  return std::min({minus_or_zero(committed, part), minus_or_zero(part, asked) / 2,
                   minus_or_zero(kEnoughForATool, margin)});
}

// A reservation that was granted elsewhere, or when there was more room, may not fit. What was kept before
// goes first: configured reservations, and then the others from the oldest. Among the rest, and after a
// restart, the one that is fuller goes first.
std::vector<uint64_t> keep_reservations(const CgroupLook& look, uint64_t room_to_keep,
                                        uint64_t room_to_grant) {
  std::vector<size_t> in_turn(look.holdings.size());
  std::iota(in_turn.begin(), in_turn.end(), 0);
  std::ranges::stable_sort(in_turn, {}, [&](size_t i) {
    const Holding& holding = look.holdings[i];
    const bool was_kept = look.kept_before[i] != 0 && look.kept_before[i] != kUnlimited;
    const uint64_t turn = holding.standing ? 0 : holding.turn;
    return std::pair(was_kept ? turn : kUnlimited,
                     -static_cast<double>(holding.held) / static_cast<double>(holding.reserved + 1));
  });
  std::vector<uint64_t> kept(in_turn.size());
  uint64_t total = 0;
  const auto raise = [&](size_t i, uint64_t frames, uint64_t most) {
    if (total + frames - kept[i] > std::min(most, usable_frames(look.limit))) return;
    total += frames - kept[i];
    kept[i] = frames;
  };
  for (const size_t i : in_turn)
    raise(i, std::min(look.kept_before[i], look.holdings[i].reserved), room_to_keep);
  for (const size_t i : in_turn) raise(i, look.holdings[i].reserved, room_to_grant);
  return kept;
}

}  // namespace

uint64_t usable_frames(uint64_t limit) { return minus_or_zero(limit, margin_of(limit)); }

CgroupPlan plan_cgroup(CgroupLook look) {
  std::vector<Holding>& holdings = look.holdings;
  // A run that has no process yet is about to get one.
  for (Holding& holding : holdings) holding.processes = std::max<uint64_t>(holding.processes, 1);
  const uint64_t usable = usable_frames(look.limit);
  const uint64_t quarter = (look.limit - usable) / 4;
  const uint64_t room = minus_or_zero(usable, minus_or_zero(look.used, sum_of(holdings, own_pages)));

  // A child's copies and the outboxes pass for local memory above. They can go, so they cost no reservation
  // its room. The smallest outboxes stay, and have the third quarter.
  const uint64_t processes = sum_of(holdings, &Holding::processes);
  const uint64_t slots = sum_of(holdings, &Holding::outboxes);
  const uint64_t empty_slots = minus_or_zero(slots, sum_of(holdings, &Holding::in_outboxes));
  const uint64_t paged =
      sum_of(holdings, &Holding::held) + sum_of(holdings, &Holding::frameless) + empty_slots;
  const uint64_t brim = usable + 3 * quarter;
  const uint64_t for_paging = minus_or_zero(brim, minus_or_zero(look.used, paged));
  // Doubt about pages that are on their way neither grants a reservation nor drops one.
  CgroupPlan plan{.local = minus_or_zero(look.used + sum_of(holdings, &Holding::unmapped), paged)};
  const uint64_t least_slots = processes * kWorkingMinimum;
  const uint64_t stays = std::min(slots, least_slots);
  const std::vector<uint64_t> kept =
      keep_reservations(look, minus_or_zero(for_paging, std::max(stays, std::min(quarter, least_slots))),
                        minus_or_zero(brim, plan.local + std::max(stays, quarter)));
  const uint64_t reserved = std::reduce(kept.begin(), kept.end());

  uint64_t promised =
      look.used + sum_of(holdings, &Holding::empty) + sum_of(holdings, &Holding::free_to_copy);
  const uint64_t outboxes =
      std::min(processes * channel::kOutboxSlots, std::max(minus_or_zero(room, reserved) / 2, quarter));
  // Outboxes grow into no reservation, and beyond their quarter only into memory that is free.
  const uint64_t within_reach =
      std::min(std::max(minus_or_zero(usable + 2 * quarter + slots, promised), quarter),
               minus_or_zero(for_paging, reserved));
  const uint64_t loose = std::min(outboxes, within_reach) / processes;
  const uint64_t for_quotas = minus_or_zero(room, outboxes);

  uint64_t for_headroom = minus_or_zero(for_quotas, reserved);
  uint64_t unclaimed = 0;  // Of the reservations.
  for (size_t i = 0; i < holdings.size(); ++i) {
    Holding& holding = holdings[i];
    plan.rooms.push_back({.at_most = usable,
                          .fair_share = for_quotas / holdings.size(),
                          .reserved = kept[i],
                          .loose = loose,
                          .is_short = kept[i] < holding.reserved});
    holding.reserved = kept[i];
    for_headroom -= holding.headroom_wanted = std::min(holding.headroom_wanted, for_headroom);
    promised += minus_or_zero(holding.processes * loose, holding.outboxes);
    unclaimed += minus_or_zero(holding.reserved, std::max(holding.allowance, own_pages(holding)));
  }
  const std::vector<uint64_t> parts = divide_room(for_quotas, holdings);
  look.committed.resize(parts.size());
  for (size_t i = 0; i < parts.size(); ++i)
    plan.rooms[i].now = parts[i] - slack_from(parts[i], holdings[i], look.committed[i], look.limit - usable);
  plan.left = {.all = minus_or_zero(brim, promised),
               .unreserved = minus_or_zero(usable + 2 * quarter, promised + unclaimed)};
  plan.awaited = minus_or_zero(unclaimed, plan.left.all);
  return plan;
}

std::vector<uint64_t> divide_room(uint64_t room, std::span<const Holding> holdings) {
  const uint64_t spare = minus_or_zero(room, sum_of(holdings, in_hand)) / holdings.size();
  // Each claims a little more than it holds, so a run that keeps growing comes to an even share.
  const uint64_t step = std::max(room / 16 / holdings.size(), kWorkingMinimum);
  const uint64_t window = window_frames(room, holdings.size());
  std::vector<uint64_t> parts = split_by_tier(room, holdings, [&](const Holding& holding, Tier tier) {
    // As in the cache, a job has only what it has proven to gain from at the cost of a service.
    const uint64_t most = tier != Tier::quota || holding.latency ? kUnlimited : holding.proven;
    // Pinned pages stay whatever their part is, so the others must make room for them.
    const uint64_t pages = holding.pins + std::min(holding.valued, most);
    const uint64_t worth = worth_in(tier, pages, holding.scanning, window);
    return FrameClaim{due_to(holding), std::min(in_hand(holding) + step, worth)};
  });
  for (size_t i = 0; i < parts.size(); ++i) {
    const uint64_t within_reach = in_hand(holdings[i]) + spare;
    parts[i] = parts[i] < in_hand(holdings[i]) + step ? std::min(parts[i], within_reach) : within_reach;
  }
  return parts;
}

}  // namespace farfence::host
