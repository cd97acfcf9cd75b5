#include "host/fleet/balancer.h"

#include <algorithm>

namespace farfence::host {

Instant Balancer::tick(Instant now) {
  if (now < next_round_) return next_round_;
  next_round_ = now + kBalanceRound;
  moves_.clear();
  if (!state_.watching) return next_round_;
  if (!repairs_.idle()) return next_round_;  // The last round's moves are among them.
  std::vector<size_t> own_copies(state_.view.size());
  for (size_t donor = 0; donor < own_copies.size(); ++donor)
    own_copies[donor] = copies_.count_on(static_cast<DonorIndex>(donor));
  if (some_host_repairs()) moves_ = moves_to_make_way(state_.view, own_copies, state_.random);
  if (moves_.empty()) moves_ = plan_moves(state_.view, own_copies, state_.random);
  if (!moves_.empty()) {
    ++round_;
    ++state_.revision;
  }
  return next_round_;
}

bool Balancer::some_host_repairs() const {
  for (size_t donor = 0; donor < state_.view.size(); ++donor) {
    if (state_.view[donor].up() && state_.words[donor].others_repair) return true;
  }
  return state_.single_extents != 0;
}

std::vector<Move> Balancer::moves() const {
  const std::lock_guard lock(state_.mutex);
  return moves_;
}

bool Balancer::claim_move(DonorIndex from) {
  const std::lock_guard lock(state_.mutex);
  const auto move = std::ranges::find(moves_, from, &Move::from);
  if (move == moves_.end()) return false;
  moves_.erase(move);
  return true;
}

}  // namespace farfence::host
