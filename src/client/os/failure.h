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

constexpr farfence_error error_of(channel::Refusal refusal) {
  switch (refusal) {
    case channel::Refusal::none:
      return FARFENCE_OK;
    case channel::Refusal::capacity:
      return FARFENCE_ERROR_CAPACITY;
    case channel::Refusal::replicas:
      return FARFENCE_ERROR_REPLICAS;
    case channel::Refusal::limit:
      return FARFENCE_ERROR_LIMIT;
    case channel::Refusal::reservation:
      return FARFENCE_ERROR_RESERVATION;
    case channel::Refusal::invalid:
      return FARFENCE_ERROR_INVALID;
    case channel::Refusal::host:
      break;
  }
  return FARFENCE_ERROR_HOST;
}

}  // namespace farfence::client
