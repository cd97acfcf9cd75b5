#include "host/cache/ledger/plan.h"

#include <bit>
#include <numeric>

namespace farfence::host {
namespace {

// What a stalled member holds is either fair game, or made up for by others.
enum class Stalls : uint8_t { ignored, honoured_by_jobs, honoured_by_all };

uint64_t owned_by(const Member& member) {
  return member.run->owner == &member ? member.run->usable_reservation() : 0;
}

// Pages that cannot leave cause no misses, so the controller sees no use in them.
uint64_t due_to_pins(const RunEntry& run, uint64_t pins, uint64_t valued, Tier tier, uint64_t window) {
  if (pins == 0 || tier == Tier::window) return 0;
  return std::min(run.fair_share + run.stated_headroom, with_room_to_grow(pins + valued, window));
}

// What a service has just filled is yet to be judged, but it does not make way for a job's new memory.
uint64_t kept_on_trust(const Member& member, Tier tier) {
  const bool is_trusted = member.run->latency() && member.filling && !member.is_copy();
  return tier == Tier::reuse && is_trusted ? member.allowance : 0;
}

// Each process that divides a reservation needs slack of its own, and may leave its minimum unused.
uint64_t cost_of_dividing(const RunEntry& run) {
  const uint64_t members = run.members.size();
  if (!run.divided || run.reservation == 0 || members < 2) return 0;
  return members * (kWorkingMinimum + eviction_slack(run.reservation / members));
}

class Planner {
 public:
  Planner(uint64_t frames, std::list<RunEntry>& runs, Stalls stalls)
      : unreserved_(minus_or_zero(frames, sum_of(runs, &RunEntry::cost))),
        window_(window_frames(frames, runs.size())),
        runs_(runs),
        stalls_(stalls) {}

  void assign() const {
    std::vector<uint64_t> wholes;
    for (const RunEntry& run : runs_) {
      const uint64_t whole = sum_of(run.members, &Member::whole);
      wholes.push_back(whole <= run.limit() ? minus_or_zero(whole, run.usable_reservation()) : 0);
    }
    const auto claim_of_run = [&](const RunEntry& run, Tier tier) {
      const FrameClaim claim = claim_beyond_reservation(run, tier);
      return FrameClaim{minus_or_zero(claim.floor, run.beside_cache),
                        minus_or_zero(claim.ceiling, run.beside_cache)};
    };
    const auto parts = split_by_tier(unreserved_, runs_, claim_of_run, wholes);
    auto part = parts.begin();
    for (RunEntry& run : runs_) divide(run, run.usable_reservation() + run.beside_cache + *part++);
  }

 private:
  [[nodiscard]] bool is_fixed(const Member& member) const {
    return member.stalled && stalls_ != Stalls::ignored;
  }

  // Its target is still the one that ignores stalls.
  [[nodiscard]] uint64_t least_for(const Member& member) const {
    if (stalls_ != Stalls::honoured_by_jobs || !member.run->latency()) return kWorkingMinimum;
    return std::max(kWorkingMinimum, std::min({member.target, member.allowance, member.run->fair_share}));
  }

  [[nodiscard]] FrameClaim claim_of(const Member& member, Tier tier) const {
    const FrameClaim need = need_of(member, tier);
    const uint64_t owned = owned_by(member);
    return {std::max(need.floor, owned), std::max(need.ceiling, owned)};
  }

  [[nodiscard]] FrameClaim need_of(const Member& member, Tier tier) const {
    if (is_fixed(member)) return {member.allowance, member.allowance};
    const uint64_t worth = std::min(
        {std::max(worth_in(tier, member.valued, member.scanning, window_), kept_on_trust(member, tier)),
         tier == Tier::rest ? kUnlimited : member.earned,
         member.run->is_relative(member) ? kUnlimited : member.run->stated_limit});
    const uint64_t pinned = due_to_pins(*member.run, member.pins, member.valued, tier, window_);
    return {least_for(member),
            std::min({member.demand, std::max(worth, pinned), member.run->room_of(member).now})};
  }

  [[nodiscard]] FrameClaim claim_beyond_reservation(const RunEntry& run, Tier tier) const {
    FrameClaim sum;
    for (const Member& member : run.members) {
      const FrameClaim claim = claim_of(member, tier);
      sum.floor += claim.floor;
      sum.ceiling += claim.ceiling;
    }
    // Forking must not multiply the window.
    uint64_t valued = 0;
    for (const Member& member : run.members)
      valued += std::max(member.valued, run.owner == &member ? run.reservation : 0);
    const uint64_t pinned = due_to_pins(run, sum_of(run.members, &Member::pins), valued, tier, window_);
    const uint64_t trusted =
        sum_of(run.members, [&](const Member& member) { return kept_on_trust(member, tier); });
    if (tier == Tier::quota || tier == Tier::reuse)
      sum.ceiling = std::min(sum.ceiling, std::max({with_room_to_grow(valued, window_), pinned, trusted}));
    if (tier == Tier::quota) sum.ceiling = std::min(sum.ceiling, std::max(run.quota, pinned));
    if (tier == Tier::quota && run.fills_its_turn) sum.ceiling = std::max(sum.ceiling, run.quota);
    const uint64_t own = run.usable_reservation();
    // An owner leaves its relatives none of the reservation, so their window lies beyond it.
    if (tier == Tier::window) sum.ceiling = std::min(sum.ceiling, window_ + (run.owner != nullptr ? own : 0));
    // Its headroom may lie beyond its limit. What it has stated was admitted, and goes before any quota.
    const uint64_t wanted = sum_of(run.members, [&](const Member& member) {
      if (run.is_relative(member)) return need_of(member, Tier::rest).ceiling;
      return due_to_pins(run, run.stated_headroom != 0 ? member.pins : 0, 0, Tier::quota, window_);
    });
    const uint64_t stated = std::min(wanted, run.stated_headroom);
    const uint64_t common =
        std::min(wanted - stated, std::max(window_ + kLeastHeadroom, common_headroom(unreserved_)));
    const uint64_t limit = std::max(run.own_limit(), run.owner != nullptr ? own + common : 0) + stated;
    return {std::max(minus_or_zero(sum.floor, own), cost_of_dividing(run)),
            minus_or_zero(std::min({std::max(sum.ceiling, own + stated), limit, run.room.now}), own)};
  }

  // It would be killed if it were told that none are coming. They are, if stalled members are writing back.
  [[nodiscard]] bool awaits_frames_for_pins(const Member& member) const {
    const auto writes_back = [](const Member& other) {
      return other.stalled && other.notice.in_outbox > kWorkingMinimum;
    };
    return stalls_ != Stalls::ignored && member.pins != 0 &&
           std::ranges::any_of(
               runs_, [&](const RunEntry& run) { return std::ranges::any_of(run.members, writes_back); });
  }

  // To the largest member that no cgroup of its own confines.
  static void give_surplus(const RunEntry& run, uint64_t surplus, std::span<uint64_t> targets) {
    uint64_t* largest = nullptr;
    auto target = targets.begin();
    for (const Member& member : run.members) {
      if (run.room_of(member) == Room() && (largest == nullptr || *target > *largest)) largest = &*target;
      ++target;
    }
    if (largest != nullptr) *largest += surplus;
  }

  void divide(RunEntry& run, uint64_t frames) const {
    if (run.members.empty()) return;
    auto targets = split_by_tier(frames, run.members,
                                 [&](const Member& member, Tier tier) { return claim_of(member, tier); });
    give_surplus(run, minus_or_zero(frames, std::reduce(targets.begin(), targets.end())), targets);
    auto target = targets.begin();
    for (Member& member : run.members) {
      if (is_fixed(member)) {
        member.target = std::min(member.target, *target);
      } else if (*target > member.target || !awaits_frames_for_pins(member)) {
        member.target = *target;
      }
      ++target;
    }
  }

  uint64_t unreserved_;
  uint64_t window_;
  std::list<RunEntry>& runs_;
  Stalls stalls_;
};

// A part passes to a member only as fast as it maps pages, since it may fall asleep at any time. Until then
// its relatives keep theirs, if those have frames and no cgroup of their own needs them gone.
std::vector<uint64_t> follow_use(const RunEntry& run, std::span<const uint64_t> parts) {
  std::vector<FrameClaim> claims;
  for (const Member& member : run.members) {
    const uint64_t mapped = member.notice.mapped;
    const uint64_t filled = std::min(mapped, parts[claims.size()]);
    claims.push_back({filled, run.room_of(member) == Room() ? std::min(mapped, member.allowance) : filled});
  }
  // The parts come to less than the reservation while a member is stalled.
  const uint64_t whole = std::clamp(without_slack(run.usable_reservation()),
                                    std::reduce(parts.begin(), parts.end()), run.granted);
  const std::vector<uint64_t> kept = split_evenly(whole, claims);
  for (size_t i = 0; i < claims.size(); ++i) claims[i] = {kept[i], parts[i]};
  return split_evenly(whole, claims);
}

void divide_reservation(RunEntry& run) {
  std::vector<FrameClaim> claims;
  for (const Member& member : run.members) {
    const bool shares = run.granted != 0 && run.may_use_escrow(member);
    claims.push_back({0, shares ? without_slack(member.target) : 0});
  }
  std::vector<uint64_t> parts = split_evenly(run.granted, claims);
  if (run.divided) parts = follow_use(run, parts);
  auto part = parts.begin();
  for (Member& member : run.members) {
    member.reserved = *part++;
    member.target = std::max(member.target, with_slack(member.reserved));
  }
}

}  // namespace

std::vector<uint64_t> split_evenly(uint64_t frames, std::span<const FrameClaim> claims) {
  std::vector<uint64_t> parts(claims.size());
  const auto fill_to = [&](uint64_t level) {
    std::ranges::transform(claims, parts.begin(), [&](const FrameClaim& claim) {
      return std::max(claim.floor, std::min(level, claim.ceiling));
    });
    return std::reduce(parts.begin(), parts.end());
  };
  if (fill_to(frames) <= frames) return parts;
  uint64_t level = 0;
  for (uint64_t step = std::bit_floor(frames); step > 0; step /= 2) {
    if (fill_to(level + step) <= frames) level += step;
  }
  fill_to(level);
  return parts;
}

void raise_floors_in_order(uint64_t frames, std::span<const uint64_t> wanted, std::span<FrameClaim> claims) {
  uint64_t left = minus_or_zero(frames, sum_of(claims, &FrameClaim::floor));
  for (size_t i = 0; i < wanted.size(); ++i) {
    const uint64_t more = minus_or_zero(wanted[i], claims[i].floor);
    if (more > left) continue;
    left -= more;
    claims[i].floor = std::max(claims[i].floor, std::min(wanted[i], claims[i].ceiling));
  }
}

uint64_t window_frames(uint64_t frames, size_t runs) {
  return std::clamp<uint64_t>(frames / 8 / std::max<size_t>(runs, 8), 384, 6144);
}

void plan_targets(uint64_t frames, std::list<RunEntry>& runs) {
  // A stalled member keeps the target that it ought to meet, while the others make up for it.
  Planner(frames, runs, Stalls::ignored).assign();
  const auto has_stall = [](const RunEntry& run) {
    return std::ranges::any_of(run.members, &Member::stalled);
  };
  // A new reservation can wait to displace it. A service would take far longer to fetch its pages again.
  const bool can_wait =
      std::ranges::any_of(runs, &RunEntry::gathering) && std::ranges::none_of(runs, &RunEntry::overdue);
  if (std::ranges::any_of(runs, has_stall))
    Planner(frames, runs, can_wait ? Stalls::honoured_by_jobs : Stalls::honoured_by_all).assign();
  for (RunEntry& run : runs) divide_reservation(run);
}

}  // namespace farfence::host
