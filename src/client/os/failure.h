#pragma once

#include <optional>

#include "channel/channel.h"
#include "client/os/message.h"
#include "farfence.h"

namespace farfence::client {

// Why a process could not join its host daemon.
struct Failure {
  farfence_error error;
  Message reason;
};

using MaybeFailure = std::optional<Failure>;

inline Failure kernel_failure(std::string_view attempt, long result) {
  return {FARFENCE_ERROR_SYSTEM, Message({"cannot ", attempt, ": ", cause_of(result)})};
}

inline MaybeFailure failure_if_negative(std::string_view attempt, long result) {
  return result < 0 ? MaybeFailure(kernel_failure(attempt, result)) : std::nullopt;
}

// The first errors are the daemon's refusals, in the same order.
constexpr farfence_error error_of(channel::Refusal refusal) {
  return static_cast<farfence_error>(std::min(refusal, channel::Refusal::host));
}
static_assert(error_of(channel::Refusal::capacity) == FARFENCE_ERROR_CAPACITY &&
              error_of(channel::Refusal::host) == FARFENCE_ERROR_HOST);

}  // namespace farfence::client
