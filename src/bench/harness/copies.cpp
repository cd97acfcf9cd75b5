#include "bench/harness/copies.h"

#include <nlohmann/json.hpp>

#include "base/units.h"
#include "bench/harness/pace.h"
#include "bench/must.h"

namespace farfence::bench {
namespace {

constexpr Duration kStatusPeriod = 100ms;

// Null, which is neither zero nor more, while it is unknown.
nlohmann::json single_copy_bytes(Jobs& jobs) {
  jobs.run_for(kStatusPeriod);
  const nlohmann::json status = jobs.cluster().status();
  if (status.at("lost_bytes") > 0) give_up("status shows {} LOST", format_size(status.at("lost_bytes")));
  return status.at("single_copy_bytes");
}

}  // namespace

void await_single_copies(Jobs& jobs) {
  await("status to show single copies", [&] { return single_copy_bytes(jobs) > 0; });
}

Instant await_two_copies(Jobs& jobs) {
  await("the repair", [&] { return single_copy_bytes(jobs) == 0; });
  return clock_now();
}

Instant restart_host(Jobs& jobs, pid_t daemon, int signal) {
  kill_together({daemon}, signal);
  jobs.cluster().start();
  return await_two_copies(jobs);
}

}  // namespace farfence::bench
