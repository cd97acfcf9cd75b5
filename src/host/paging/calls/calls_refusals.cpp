// Why an allocation or a fork was refused, in words for the program's user and for the operator.
#include "base/units.h"
#include "host/paging/calls/calls.h"

namespace farfence::host {

using channel::Refusal;

// Whether all that is charged, and `for_child` more, is allowed.
Result<> Calls::check_limits(uint64_t for_child) const {
  const RunTerms& run = context_.run;
  const auto past = [](const char* limit, uint64_t extents) {
    return fail("{} is {}", limit, format_size(extents * kExtentBytes));
  };
  if (run.committed_extents + for_child > run.run_limit_extents)
    return past("the run's --commit-limit", run.run_limit_extents);
  if (charged_ > run.process_limit_extents)
    return past("the host's process-commit-limit", run.process_limit_extents);
  if (run.user->committed_extents + for_child > run.user->limit_extents)
    return past("the host's user-commit-limit", run.user->limit_extents);
  return {};
}

Refusal Calls::refuse(Call& call, Refusal refusal, std::string cause) {
  call.cause = std::move(cause);
  return refusal;
}

std::string Calls::reason_for(const Call& call, Refusal refusal) const {
  std::string cause = call.cause;
  if (refusal == Refusal::replicas) {
    cause = fmt::format("donors in {} failure domains cannot be reached",
                        context_.map.wanted() == kLeastCopies ? "two" : "three");
  }
  if (refusal == Refusal::capacity && context_.fleet.room.has_ended_boots()) {
    cause =
        "the donors have no room left, and keep pages of hosts' ended boots; see `farfence free-ended-boots`";
  } else if (refusal == Refusal::capacity) {
    cause =
        claim() == Claim::batch
            ? "the donors have no room left for the batch class; the rest is kept for services and for repair"
            : "the donors have no room left but what is kept for repair";
  }
  if (cause.empty()) return {};
  return call.kind != channel::Call::commit
             ? fmt::format("cannot fork with {} of far memory: {}", format_size(charged_ * kExtentBytes),
                           cause)
             : fmt::format("cannot allocate {}: {}", format_size(uint64_t{call.pages.count} * kPageBytes),
                           cause);
}

}  // namespace farfence::host
