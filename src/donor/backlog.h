#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>

#include "donor/kept_request.h"

namespace farfence::donor {

// The requests that wait for a thread that has fallen behind. Hosts take turns, so one that asks for little
// waits little, whatever the others ask. For one thread.
class Backlog {
 public:
  static constexpr size_t kMostBytesOfHost = 128 << 10;  // Over a thousand reads of a page.

  // Drops it if the same request waits already, or its host has too many here. The host asks again.
  void add(const net::Request& request);
  std::optional<KeptRequest> take();
  [[nodiscard]] bool empty() const { return turns_.empty(); }

 private:
  struct Waiting {
    KeptRequest request;
    uint64_t digest = 0;
  };
  struct Queue {
    std::deque<Waiting> requests;
    size_t bytes = 0;
    size_t turns_owed = 0;  // A turn is worth one page.
  };

  absl::flat_hash_map<uint64_t, Queue> queues_;  // By session. None is empty, and each is in turns_.
  std::deque<uint64_t> turns_;
  absl::flat_hash_set<uint64_t> digests_;
};

}  // namespace farfence::donor
