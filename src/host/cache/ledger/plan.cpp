#include "host/cache/ledger/plan.h"

#include <bit>
#include <numeric>

namespace farfence::host {
namespace {

// What a stalled member holds is either fair game, or out of everyone's reach.
enum class Stalls : uint8_t { ignored, honoured };

std::vector<Claim> member_claims(const Run& run, Stalls stalls) {
  std::vector<Claim> claims;
  for (const Member& member : run.members) {
    const bool fixed = member.stalled && stalls == Stalls::honoured;
    claims.push_back(fixed ? Claim{member.allowance, member.allowance}
                           : Claim{kWorkingMinimum, member.demand});
  }
  return claims;
}

// A run's claim on the unreserved frames.
Claim claim_beyond_reservation(const Run& run, Stalls stalls) {
  Claim sum;
  for (const Claim& claim : member_claims(run, stalls)) {
    sum.floor += claim.floor;
    sum.ceiling += claim.ceiling;
  }
  const uint64_t own = with_slack(run.reservation);
  return {minus_or_zero(sum.floor, own), minus_or_zero(std::min(sum.ceiling, run.limit), own)};
}

void divide_quota(Run& run, uint64_t quota, Stalls stalls) {
  if (run.members.empty()) return;
  std::vector<uint64_t> targets = split_evenly(quota, member_claims(run, stalls));
  *std::ranges::max_element(targets) += minus_or_zero(quota, std::reduce(targets.begin(), targets.end()));
  auto target = targets.begin();
  for (Member& member : run.members) {
    if (!member.stalled || stalls == Stalls::ignored) member.target = *target;
    ++target;
  }
}

// The largest reservation that fits in `target` with its slack.
uint64_t without_slack(uint64_t target) {
  uint64_t reserved = minus_or_zero(target, eviction_slack(target));
  while (with_slack(reserved + 1) <= target) ++reserved;
  return reserved;
}

void divide_reservation(Run& run) {
  std::vector<Claim> claims;
  for (const Member& member : run.members) {
    claims.push_back({0, run.granted == 0 ? 0 : without_slack(member.target)});
  }
  const std::vector<uint64_t> parts = split_evenly(run.granted, claims);
  auto part = parts.begin();
  for (Member& member : run.members) member.reserved = *part++;
}

void assign(uint64_t frames, std::list<Run>& runs, Stalls stalls) {
  std::vector<Claim> claims;
  for (const Run& run : runs) {
    frames = minus_or_zero(frames, with_slack(run.reservation));
    claims.push_back(claim_beyond_reservation(run, stalls));
  }
  const std::vector<uint64_t> parts = split_evenly(frames, claims);
  auto part = parts.begin();
  for (Run& run : runs) divide_quota(run, with_slack(run.reservation) + *part++, stalls);
}

}  // namespace

std::vector<uint64_t> split_evenly(uint64_t frames, std::span<const Claim> claims) {
  std::vector<uint64_t> parts(claims.size());
  const auto fill_to = [&](uint64_t level) {
    std::ranges::transform(claims, parts.begin(), [&](const Claim& claim) {
      return std::max(claim.floor, std::min(level, claim.ceiling));
    });
    return std::reduce(parts.begin(), parts.end());
  };
  uint64_t level = 0;
  for (uint64_t step = std::bit_floor(frames); step > 0; step /= 2) {
    if (fill_to(level + step) <= frames) level += step;
  }
  fill_to(level);
  return parts;
}

void plan_targets(uint64_t frames, std::list<Run>& runs) {
  // A stalled member keeps the target that it ought to meet, while the others make up for it.
  assign(frames, runs, Stalls::ignored);
  const auto has_stall = [](const Run& run) { return std::ranges::any_of(run.members, &Member::stalled); };
  if (std::ranges::any_of(runs, has_stall)) assign(frames, runs, Stalls::honoured);
  for (Run& run : runs) divide_reservation(run);
}

}  // namespace farfence::host
