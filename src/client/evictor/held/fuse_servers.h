// Whether this process may be a FUSE server. Its descriptor can come at any time and unseen, so each look is
// a new one.
#pragma once

#include <atomic>

namespace farfence::client {

class FuseServers {
 public:
  void open(long proc);
  // From any thread, before the process may get a table of descriptors that no listing shows.
  void expect_unlisted_descriptors() { presumed_ = true; }
  // With many descriptors, it is taken to be one from then on.
  bool may_include_this_process();

 private:
  long descriptors_ = -1;
  std::atomic<bool> presumed_ = false;  // For good, and in children of fork.
};

}  // namespace farfence::client
