// The process's side of channel::Keepers. The evictor starts them, and they share its descriptors and its
// restrictions.
#pragma once

#include <sched.h>

#include "channel/channel.h"

namespace farfence::client {

class Keepers {
 public:
  // glibc's, since by now the program may have a filter that allows no others.
  static constexpr int kCloneFlags = CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD |
                                     CLONE_SYSVSEM | CLONE_SETTLS | CLONE_PARENT_SETTID |
                                     CLONE_CHILD_CLEARTID;

  // Starts as many as the daemon wants. One that cannot be started costs only time. Returns how many are new.
  uint32_t start_wanted(channel::Keepers& shared, int userfaultfd, uintptr_t arena_address);

 private:
  struct Thread {
    [[noreturn]] void run() const;

    channel::Keeper* shared;
    int userfaultfd;
    uintptr_t arena_address;
    alignas(16) std::array<std::byte, 1024> stack;
  };

  std::array<Thread, channel::kMostKeepers> threads_;
  uint32_t started_ = 0;
};

}  // namespace farfence::client
