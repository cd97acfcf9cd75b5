// Which of an extent's copies to read. `order` is its ExtentMap::read_order, and is not empty.
#pragma once

#include <algorithm>

#include "host/link/link_scheduler.h"
#include "host/link/retries.h"
#include "host/replicas/extent_map.h"

namespace farfence::host {

// For a read that this donor has not served.
inline const Copy& copy_after(const Copies& order, DonorIndex donor) {
  const auto* last = std::ranges::find(order, donor, &Copy::donor);
  return last == order.end() ? order[0] : order[(last - order.begin() + 1) % order.size()];
}

// The same, if that read has gone unanswered. Null if no donor may be asked again yet. One that has promptly
// answered a later read has no queue to add to, so it is under no limit. Other processes may be taking every
// turn, so one is asked in any case after a long wait.
inline const Copy* copy_to_ask_again(const Copies& order, DonorIndex donor, Instant wanted_at,
                                     Instant last_asked, Fleet& fleet, Instant now) {
  const Duration waited_before = last_asked - wanted_at;
  if (now - last_asked >= std::clamp<Duration>(waited_before, 500ms, 2s)) return &copy_after(order, donor);
  const bool is_overdue = now - last_asked >= std::clamp<Duration>(waited_before / 2, 4ms, kLongestHedge);
  for (size_t left = order.size(); left != 0; --left) {
    const Copy& copy = copy_after(order, donor);
    donor = copy.donor();
    // It may just have denied the page. Such repeats would keep the read from ever being overdue.
    if (left == 1 && !copy.complete && order[0].complete && !is_overdue) break;
    if (is_overdue && fleet.has_overtaken(donor, last_asked)) return &copy;
    if (fleet.may_read_again(donor, is_overdue ? Repeat::overdue : Repeat::timely, now)) return &copy;
  }
  return nullptr;
}

// For a service's read that is only slower than usual. None, unless another copy is as good, and its donor is
// prompt and may be asked. It needs no lock.
inline std::optional<CopyRef> copy_to_ask_early(const Routes& routes, Extent extent, DonorIndex donor,
                                                Fleet& fleet, Instant now) {
  fleet.note_slow(donor, now);
  const auto [first, second] = routes.best_to_read(extent);
  const CopyRef other = first.donor != donor ? first : second;
  const bool is_prompt = other.id != 0 && other.donor != donor && fleet.reluctance_to_read(other.donor) == 0;
  return is_prompt && fleet.may_read_again(other.donor, Repeat::early, now) ? std::optional(other)
                                                                            : std::nullopt;
}

// For read-ahead: this message's copy, then the other. Sound copies take turns, so that a scan draws on two
// donors' links and cores at once. One whose donor is out of credit for longer loses its turn.
inline std::pair<const Copy&, const Copy&> copies_for_turn(const Copies& order, uint64_t turn,
                                                           const FleetView& view, const Fleet& fleet,
                                                           const LinkScheduler& link, Instant now) {
  const auto if_sound = [&](const Copy& copy) -> const Copy& {
    const bool as_prompt =
        fleet.reluctance_to_read(copy.donor()) <= fleet.reluctance_to_read(order[0].donor());
    return copy.complete && view[copy.donor()].sound() && as_prompt ? copy : order[0];
  };
  return std::minmax(if_sound(order[turn % order.size()]), if_sound(order[(turn + 1) % order.size()]),
                     [&](const Copy& one, const Copy& other) {
                       return std::max(now, link.free_at(Direction::in, one.donor())) <
                              link.free_at(Direction::in, other.donor());
                     });
}

}  // namespace farfence::host
