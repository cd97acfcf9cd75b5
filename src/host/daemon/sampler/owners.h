#pragma once

#include <map>
#include <set>

namespace farfence::host {

class Processes;
class Runs;

// Tells the cache what only /proc shows: which processes may own their run's reservation.
//
// A run may name the program. If it does not, a launcher may be large enough to become the owner before the
// service starts. It is known by doing nothing but wait for its children, and then yields to them.
class Owners {
 public:
  Owners(const Runs& runs, const Processes& processes) : runs_(runs), processes_(processes) {}

  void review();

 private:
  const Runs& runs_;
  const Processes& processes_;
  // By an owner's pid: its rivals that were first seen while it did more than wait. It never yields to those.
  std::map<int, std::set<int>> helpers_;
};

}  // namespace farfence::host
