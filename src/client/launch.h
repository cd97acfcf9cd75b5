// How `farfence run`, and a container's launcher, become the user's program.
#pragma once

#include <string>
#include <vector>

#include "client/evictor/daemon_socket.h"

namespace farfence::client {

struct LaunchFailure {
  // As env and timeout have them, apart from the program's own statuses.
  static constexpr int kRefused = 125;
  static constexpr int kNotExecutable = 126;
  static constexpr int kNotFound = 127;

  std::string reason;
  int status = kRefused;
};

// Opens the run on the host daemon, and execs `command`, looked up in PATH, with its memory far.
// A spec with a local heap may have no name. Each program then opens a run of its own when it attaches.
LaunchFailure launch(Invitation invitation, const std::vector<std::string>& command);

// Into a run that is open, as if a small process of it had started the program. So this needs no daemon, and
// a program that cannot be paged runs all the same.
LaunchFailure launch_beside(Invitation invitation, const std::vector<std::string>& command);

}  // namespace farfence::client
