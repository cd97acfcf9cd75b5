#pragma once

#include "host/fleet/fleet_state.h"
#include "host/fleet/placement.h"

namespace farfence::host {

// The fleet's room, as this host sees it. An allocation or a fork asks through a RoomClaim.
class HostRoom {
 public:
  explicit HostRoom(FleetState& state) : state_(state) {}

  // A third copy gets the room that is kept for repair unless second ones may need it.
  [[nodiscard]] Ceiling ceiling_for_third() const;
  // As it would be if no donor were past it.
  [[nodiscard]] Ceiling ceiling_if_even(Claim claim) const;
  // Whether some donors were last heard before a reservation that may need what is left under this ceiling.
  // Their loads may then be too old to show where its room is.
  [[nodiscard]] bool lags_behind_reserved(Ceiling ceiling) const;
  // Whether donors are still taking memory, and would then be large enough for so many extents. One that gets
  // no more stops saying that it takes any.
  [[nodiscard]] bool may_fit_later(size_t extents, size_t copies) const;
  // Whether a donor is away, has only just come back, or is still taking its memory.
  [[nodiscard]] bool is_short_by_an_outage() const;
  // As when a host has returned whose room was given to others, because it was forgotten.
  [[nodiscard]] bool is_overcommitted() const;
  // Whether donors keep pages of any host's ended boot.
  [[nodiscard]] bool has_ended_boots() const;
  // See wire::Grant.
  [[nodiscard]] uint64_t drains_heard_from(DonorIndex donor) const;

  // Under the fleet's lock, just before the donor is gone from the view.
  void note_loss_of_store();
  // Under the lock too. Of so much more, and all that is reserved already. Nothing while donors grow to hold
  // it.
  [[nodiscard]] std::optional<channel::Refusal> judge_reservation(size_t extents, size_t copies) const;
  // Under the lock too. Whether they would not fit even if every donor were up and empty.
  [[nodiscard]] bool is_too_much(uint64_t copies) const {
    return copies / kLeastCopies > most_extents_admitted();
  }

 private:
  friend class RoomClaim;

  // These need the lock.
  [[nodiscard]] FleetTable table() const;
  [[nodiscard]] wire::Reserved reserved_by_others() const;
  [[nodiscard]] bool leaves_room_for_repair(const Room& room) const;
  [[nodiscard]] bool grows_to_hold(size_t copies) const;
  [[nodiscard]] uint64_t most_extents_admitted() const;

  FleetState& state_;
  uint64_t admitted_before_loss_ = 0;
  Instant repairs_due_{};  // Of every host, after the last loss of a store.
};

}  // namespace farfence::host
