#include "host/daemon/processes/run_rooms.h"

namespace farfence::host {

SharedRoom RunRooms::for_run(const channel::RunSpec& spec, uint32_t user) const {
  const auto found = by_name_.find(spec.name.view());
  return found != by_name_.end() && found->second.terms.allows(user) ? found->second.room
                                                                     : reservations_.open(spec.name);
}

void RunRooms::restore(const SharedRoom& room, const channel::RunSpec& spec) const {
  if (!is_configured(*room)) reservations_.restore(room, {spec.reserve_room_bytes, spec.copies_wanted()});
}

void RunRooms::configure(std::span<const StandingReservation> standing,
                         absl::FunctionRef<SharedRoom(const StandingReservation&)> of_living) {
  auto before = std::exchange(by_name_, {});
  for (const StandingReservation& one : standing) {
    if (one.room_bytes == 0) continue;
    const auto known = before.extract(one.name);
    SharedRoom room = known ? known.mapped().room : of_living(one);
    if (!room) room = reservations_.open(Name::from(one.name));
    reservations_.configure(room, {one.room_bytes, std::max(one.copies, kLeastCopies)});
    by_name_[one.name] = {one, room};
  }
  for (const auto& [name, removed] : before) reservations_.configure(removed.room, {});
}

}  // namespace farfence::host
