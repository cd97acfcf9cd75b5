#pragma once

#include "host/fleet/host_room.h"
#include "host/fleet/wants.h"

namespace farfence::host {

// How much room one allocation or fork may take. If its run's reserved room *covers* all of it, it is not
// judged again, and no other process of the run can spend that part meanwhile. For one thread at a time.
class RoomClaim {
 public:
  // `run` may be null.
  RoomClaim(const HostRoom& room, SharedRoom run, Claim claim, size_t extents, size_t copies);
  RoomClaim(const RoomClaim&) = delete;
  ~RoomClaim() {
    stop_asking();
    resize(0);
  }

  void resize(size_t extents);
  [[nodiscard]] Ceiling ceiling();
  // After a refusal. Whether the ceiling has risen: a covered claim goes on to the room that is kept for
  // repair, as extents would that had been committed when it was reserved.
  bool widen();
  // After a refusal that `widen` cannot help. Whether it now asks other copies to make way for its first two.
  // It does not while pages lack a second copy, since those come first.
  bool ask_for_room(Wants& wants, size_t spare_copies = 0);
  // While it asks. Whether more of it would fit than at any earlier call.
  [[nodiscard]] bool has_gained_room();
  void stop_asking();
  [[nodiscard]] wire::Need need() const { return asked_ ? asked_->lack.need : wire::Need::further; }
  // As of the last ceiling.
  [[nodiscard]] bool is_covered() const { return covered_; }
  // Once its copies are placed.
  [[nodiscard]] bool leaves_room_for_repair() const;

 private:
  struct Request {
    Wants* wants;
    Lack lack;
    int copies;
  };

  // These need the fleet's lock.
  void seek_cover();
  [[nodiscard]] FleetTable table_without_own_part() const;
  [[nodiscard]] uint64_t own_part() const;

  const HostRoom& room_;
  SharedRoom run_;
  Claim claim_;
  size_t extents_;
  size_t copies_;
  bool covered_ = false;
  bool widened_ = false;
  std::optional<Request> asked_;
  uint64_t most_that_fitted_ = 0;
};

}  // namespace farfence::host
