// In Linux each thread has an identity of its own, and libc changes only those of the threads that it made.
// So the evictor follows the program's by itself, and keeps no privilege that the program has given up.
#pragma once

#include <sys/types.h>

#include "client/os/kernel.h"

namespace farfence::client {

struct Identity {
  static Identity of_this_thread();
  bool operator==(const Identity&) const = default;

  // Real, effective and saved.
  std::array<uid_t, 3> users{};
  std::array<gid_t, 3> groups{};
  uint64_t permitted_capabilities = 0;
};

// On the evictor's thread. It makes no privileged call until the program has, since a filter may forbid them.
class IdentityFollower {
 public:
  // Before the thread is confined.
  void open();

  void follow(const Identity& programs);
  // Follows the first thread, for the changes that it is not told of. Most calls return at once.
  void look();

 private:
  Identity followed_;
  long first_threads_status_ = -1;  // Not opened if there is nothing to give up.
  uint64_t next_look_ = 0;
};

}  // namespace farfence::client
