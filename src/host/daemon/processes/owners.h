#pragma once

#include "host/daemon/processes/processes.h"

namespace farfence::host {

// Tells the cache what only /proc shows: which processes may own their run's reservation.
//
// A run may name the program. If it does not, a launcher may be large enough to become the owner before the
// service starts. It is known by doing nothing but wait for its children, and then yields to them.
class Owners {
 public:
  Owners(const Runs& runs, const Processes& processes) : runs_(runs), processes_(processes) {}

  // Returns when to call again.
  Instant tick(Instant now);

 private:
  const Runs& runs_;
  const Processes& processes_;
  // By an owner's pid: its rivals that were first seen while it did more than wait. It never yields to those.
  std::map<int, std::set<int>> helpers_;
};

// `name` is that of the process, as `ps -e` shows it, or the first words of its command. Directories do not
// count. The other two are as in /proc.
bool goes_by(std::string_view name, std::string_view comm, std::string_view cmdline);

}  // namespace farfence::host
