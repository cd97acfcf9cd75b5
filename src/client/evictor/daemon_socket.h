// The process's end of the exchanges in channel/attach.h.
#pragma once

#include <sys/socket.h>
#include <sys/un.h>

#include <span>
#include <string_view>

#include "channel/attach.h"
#include "client/os/failure.h"

namespace farfence::client {

// All that a process needs to join a run.
struct Invitation {
  sockaddr_un socket{.sun_family = AF_UNIX};
  channel::Hello hello;

  // For a new run. The path is made absolute, since children may join from any directory.
  MaybeFailure make(const char* socket_path, const channel::RunSpec& spec);
};

// For the host's log and status. It never waits, so a daemon that is away or busy does not learn of it.
void report_refused_exec(const Invitation& invitation, std::string_view reason);

class DaemonSocket {
 public:
  DaemonSocket() = default;
  DaemonSocket(const DaemonSocket&) = delete;
  ~DaemonSocket();

  // Connects and says Hello. An answer that accepts brings exactly enough descriptors to fill `received`,
  // or, if that has room for stripes, as many of those as it says.
  MaybeFailure greet(const Invitation& invitation, std::span<int> received);
  // await_answer must follow, and reports any failure.
  void say_ready(const channel::Ready& ready, std::span<const int> descriptors);
  MaybeFailure await_answer(std::span<int> received = {}, bool are_optional = false);
  [[nodiscard]] channel::StripeSet stripes_received() const { return stripes_; }
  [[nodiscard]] channel::Refusal refusal() const { return refusal_; }  // Of the last answer.
  [[nodiscard]] channel::Standing standing() const { return standing_; }

 private:
  MaybeFailure greet_once(const Invitation& invitation, std::span<int> received);
  void say(std::span<const std::byte> message, std::span<const int> descriptors);

  long fd_ = -1;
  long sent_ = 0;  // As sendmsg returned it.
  channel::StripeSet stripes_ = 0;
  channel::Refusal refusal_{};
  channel::Standing standing_;
};

}  // namespace farfence::client
