#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "channel/attach.h"
#include "host/fleet/run_room.h"
#include "host/paging/paging_cap.h"
#include "host/paging/run_waits.h"
#include "host/pools/appetite.h"

namespace farfence::host {

// What the runs of one user have in common.
struct UserTerms {
  uint64_t limit_extents = UINT64_MAX;
  std::atomic<uint64_t> committed_extents = 0;
};

// What the processes of one run have in common, outside the cache.
struct RunTerms {
  std::atomic<bool> latency_class = false;
  // Speeds up scans that a link holds back. It is off because it costs the host's cores, and lengths tell
  // something of the contents. Turn it on for batch runs where that does no harm: journal/compression.md.
  std::atomic<bool> compress = false;
  std::atomic<channel::Commit> commit{};  // Unstated if only the library allocates.
  std::atomic<uint64_t> process_limit_extents = kArenaExtents;
  std::atomic<uint64_t> run_limit_extents = UINT64_MAX;
  std::atomic<uint64_t> committed_extents = 0;
  SharedRoom room = std::make_shared<RunRoom>();
  std::shared_ptr<UserTerms> user = std::make_shared<UserTerms>();
  std::function<void(channel::Refusal, std::string_view reason)> on_refusal;  // May be empty.
  std::function<void()> on_lost_page = [] {};
  PagingCap fetch_cap;
  PagingCap write_cap;
  alignas(64) Appetite appetite;
  alignas(64) RunWaits waits;
};

}  // namespace farfence::host
