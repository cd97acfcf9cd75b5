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

class DaemonSocket {
 public:
  DaemonSocket() = default;
  DaemonSocket(const DaemonSocket&) = delete;
  ~DaemonSocket();

  // Connects and says Hello. An answer that accepts brings exactly enough descriptors to fill `received`.
  MaybeFailure greet(const Invitation& invitation, std::span<int> received);
  MaybeFailure confirm(const channel::Ready& ready, std::span<const int> descriptors);

 private:
  MaybeFailure ask(std::span<const std::byte> question, std::span<const int> sent, std::span<int> received);

  long fd_ = -1;
};

}  // namespace farfence::client
