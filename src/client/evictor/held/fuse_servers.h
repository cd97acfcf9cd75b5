// Whether this process may be a FUSE server. Its descriptor can come at any time and unseen, so each look is
// a new one.
#pragma once

#include <atomic>
#include <cstdint>

namespace farfence::client {

class FuseServers {
 public:
  void open(long proc);
  // From any thread, before the process gets a table of descriptors that no listing shows.
  void expect_unlisted_descriptors() { presumed_ = true; }
  // With more than `most_entries` descriptors and threads, it is taken to be one from then on.
  bool may_include_this_process(uint32_t most_entries);

 private:
  long descriptors_ = -1;
  long threads_ = -1;
  long process_id_ = 0;
  long evictor_id_ = 0;
  std::atomic<bool> presumed_ = false;  // For good, and in children of fork.
};

}  // namespace farfence::client
