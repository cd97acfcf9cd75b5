#pragma once

#include <map>

#include "host/cache/cache.h"
#include "host/fleet/reservations.h"

namespace farfence::host {

// Which room on donors each run draws on. All runs of a configured reservation's name share its room, which
// is kept while none of them lives. Used under the lock of Runs.
class RunRooms {
 public:
  explicit RunRooms(Reservations& reservations) : reservations_(reservations) {}

  [[nodiscard]] SharedRoom for_run(const channel::RunSpec& spec, uint32_t user) const;
  // For a run that an earlier daemon admitted.
  void restore(const SharedRoom& room, const channel::RunSpec& spec) const;
  [[nodiscard]] bool is_configured(const RunRoom& room) const {
    return reservations_.report(room).configured;
  }
  // A reservation that is new takes over the room that `of_living` gives, if any.
  void configure(std::span<const StandingReservation> standing,
                 absl::FunctionRef<SharedRoom(const StandingReservation&)> of_living);

 private:
  struct Configured {
    StandingReservation terms;
    SharedRoom room;
  };

  Reservations& reservations_;
  std::map<std::string, Configured, std::less<>> by_name_;
};

}  // namespace farfence::host
