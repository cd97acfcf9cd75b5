// In Linux each thread has an identity of its own, and libc changes only those of the threads that it made.
// So the evictor follows the program's by itself, and keeps no privilege that the program has given up.
#pragma once

#include <sys/types.h>

#include <optional>
#include <span>

#include "client/os/kernel.h"

namespace farfence::client {

struct Identity {
  // Nothing if a filter hides it.
  static std::optional<Identity> of_this_thread();
  bool operator==(const Identity&) const = default;

  // Real, effective and saved.
  std::array<uid_t, 3> users{};
  std::array<gid_t, 3> groups{};
  uint64_t permitted_capabilities = 0;
};

// On the evictor's thread. A filter may forbid any call that the program does not make. So it only reads
// /proc until the program has changed something, and then changes no more than that.
class IdentityFollower {
 public:
  // Before the thread is confined. False if it has something to give up, and looks would find nothing.
  [[nodiscard]] bool open();

  void follow(const Identity& programs);
  // Finds the changes that it is not told of, in the first thread, or once that has ended in another. Most
  // calls return at once.
  std::optional<Identity> look(std::span<const Word> assistants);

 private:
  [[nodiscard]] std::optional<Identity> find_unprivileged_thread(std::span<const Word> assistants) const;

  Identity followed_;
  // A digest of the supplementary groups, which the thread either keeps or drops whole. Zero is for none.
  uint64_t own_groups_ = 0;
  // These two are not opened if there is nothing to give up.
  long first_threads_status_ = -1;  // Or without /proc, its pidfd.
  long threads_ = -1;
  uint64_t next_look_ = 0;
};

}  // namespace farfence::client
