#pragma once

#include <set>

#include "admin/protocol.h"
#include "host/daemon/host_daemon.h"
#include "host/daemon/processes/admission.h"
#include "host/daemon/stalls/stall_watch.h"
#include "host/daemon/wait_watch.h"
#include "members/members.h"

namespace farfence::host {

// What operators can ask of a host. Safe for any thread; a command may take seconds.
class Commands {
 public:
  Commands(const HostOptions& options, const CallerId& id, Fleet& fleet, Members& members, Cache& cache,
           Runs& runs, Admission& admission, Processes& processes, const net::Caller& caller,
           const WaitWatch& waits, const StallWatch& stalls)
      : options_(options),
        id_(id),
        fleet_(fleet),
        members_(members),
        cache_(cache),
        runs_(runs),
        admission_(admission),
        processes_(processes),
        caller_(caller),
        waits_(waits),
        stalls_(stalls) {}

  admin::Json operator()(const admin::Json& request) const;

 private:
  [[nodiscard]] admin::Json status(const admin::Json& request) const;
  [[nodiscard]] admin::Json explain(const Run& run) const;
  [[nodiscard]] admin::Json at_risk(const std::set<std::string>& named) const;
  [[nodiscard]] admin::Json set(Run& run, const admin::Json& request) const;
  [[nodiscard]] admin::Json set_host(const admin::Json& request) const;
  [[nodiscard]] bool hear_from_donors(const std::set<DonorIndex>& except = {}) const;

  const HostOptions& options_;
  CallerId id_;
  Fleet& fleet_;
  Members& members_;
  Cache& cache_;
  Runs& runs_;
  Admission& admission_;
  Processes& processes_;
  const net::Caller& caller_;
  const WaitWatch& waits_;
  const StallWatch& stalls_;
};

}  // namespace farfence::host
