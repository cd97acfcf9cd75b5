#pragma once

#include "host/daemon/processes/processes.h"

namespace farfence::host {

// Tells the cache what only /proc shows: which processes may own their run's reservation.
//
// A run may name the program. If it does not, a launcher may be large enough to become the owner before the
// service starts. It is known by doing nothing but wait for its children, and then yields to them. One that
// has no socket through which to serve yields to a larger program that listens. But it may be a service that
// is still loading, so that is only a *loan*, until it listens too or outgrows the borrower.
class Owners {
 public:
  Owners(const Runs& runs, const Processes& processes) : runs_(runs), processes_(processes) {}

  // Returns when to call again.
  Instant tick(Instant now);

 private:
  using Family = std::vector<std::shared_ptr<ServedProcess>>;

  struct Loan {
    int borrower = 0;
    uint64_t borrowers_size = 0;  // At the start. Its end does not make a launcher the service.
  };

  void call_in_loans(CacheRun& cache, const Family& family);

  const Runs& runs_;
  const Processes& processes_;
  // By an owner's pid: its rivals that were first seen while it did more than wait. A later wait is no reason
  // to yield to those.
  std::map<int, std::set<int>> helpers_;
  std::map<int, Loan> loans_;  // By the lender's pid.
};

// `name` is that of the process, as `ps -e` shows it, or the first words of its command. Directories do not
// count. The other two are as in /proc.
bool goes_by(std::string_view name, std::string_view comm, std::string_view cmdline);

}  // namespace farfence::host
