#pragma once

#include <map>

#include "host/cache/cache.h"
#include "host/fleet/reservations.h"

namespace farfence::host {

// Which room on donors each run draws on: its own, and beyond that what is configured for its name. All runs
// of the name share that, and it is kept while none of them lives. Used under the lock of Runs.
class RunRooms {
 public:
  explicit RunRooms(Reservations& reservations) : reservations_(reservations) {}

  // With nothing of its own reserved.
  [[nodiscard]] SharedRoom open(const Name& name, uint32_t user) const;
  // For a run that an earlier daemon admitted.
  void restore(const SharedRoom& room, const channel::RunSpec& spec) const;
  // Each living run must then be assigned again.
  void configure(std::span<const StandingReservation> standing);
  void assign(const SharedRoom& room, const Name& name, uint32_t user) const;

 private:
  struct Configured {
    StandingReservation terms;
    SharedRoom room;
  };

  Reservations& reservations_;
  std::map<std::string, Configured, std::less<>> by_name_;
};

}  // namespace farfence::host
