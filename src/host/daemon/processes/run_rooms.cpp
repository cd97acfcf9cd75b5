#include "host/daemon/processes/run_rooms.h"

#include "base/names.h"

namespace farfence::host {

SharedRoom RunRooms::open(const Name& name, uint32_t user) const {
  SharedRoom room = reservations_.open(name);
  assign(room, name, user);
  return room;
}

void RunRooms::restore(const SharedRoom& room, const channel::RunSpec& spec) const {
  reservations_.restore(room, {spec.reserve_room_bytes, spec.copies_wanted()});
}

void RunRooms::assign(const SharedRoom& room, const Name& name, uint32_t user) const {
  const auto found = by_name_.find(plain_name(name.view()));
  reservations_.share(
      room, found != by_name_.end() && found->second.terms.allows(user) ? found->second.room : nullptr);
}

void RunRooms::configure(std::span<const StandingReservation> standing) {
  auto before = std::exchange(by_name_, {});
  for (const StandingReservation& one : standing) {
    if (one.room_bytes == 0) continue;
    const auto known = before.extract(plain_name(one.name));
    const SharedRoom room = known ? known.mapped().room : reservations_.open(Name::from(one.name));
    reservations_.configure(room, {one.room_bytes, std::max(one.copies, kLeastCopies)});
    by_name_[plain_name(one.name)] = {one, room};
  }
  for (const auto& [name, removed] : before) reservations_.configure(removed.room, {});
}

}  // namespace farfence::host
