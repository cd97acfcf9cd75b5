// Why an allocation or a fork was refused, in words for the program's user and for the operator.
#include "base/units.h"
#include "host/paging/calls/calls.h"

namespace farfence::host {

using channel::Refusal;
using Kind = channel::Call;

Refusal Calls::refuse(Call& call, Refusal refusal, std::string cause) {
  call.cause = std::move(cause);
  return refusal;
}

std::string Calls::reason_for(const Call& call, Refusal refusal) const {
  std::string cause = call.cause.empty() ? charge_.cause_of(refusal) : call.cause;
  if (cause.empty()) return {};
  cause += advice_for(call, refusal);
  if (call.kind != Kind::commit && call.kind != Kind::no_addresses) {
    if (call.cause.empty() && refusal == Refusal::replicas && repair_.shortage() == Refusal::capacity)
      cause = "some of it lacks a copy, and the donors have no room to repair it";
    return fmt::format("cannot fork with {} of far memory: {}",
                       format_size(context_.map.tally().count_committed() * kExtentBytes), cause);
  }
  const uint64_t bytes =
      call.kind == Kind::commit ? call.pages.count * kPageBytes : context_.channel.mailbox.bytes;
  return fmt::format("cannot allocate {}: {}", format_size(bytes), cause);
}

std::string Calls::advice_for(const Call& call, Refusal refusal) const {
  if (context_.run.commit != channel::Commit::map) return {};
  if (call.kind == Kind::no_addresses) return "; a longer mapping needs `farfence run --commit touch`";
  const uint64_t written = context_.table.written_pages() * kPageBytes;
  const uint64_t held = context_.map.tally().count_committed() * kExtentBytes;
  if ((refusal != Refusal::capacity && refusal != Refusal::limit) || written > held / 2) return {};
  if (held < 16 * kExtentBytes) return "; if it will write little of that, try `farfence run --commit touch`";
  return fmt::format("; it has written only {} of the {} that it holds, so try `farfence run --commit touch`",
                     format_size(written), format_size(held));
}

}  // namespace farfence::host
