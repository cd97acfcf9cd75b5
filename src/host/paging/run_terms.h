#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>

#include "channel/attach.h"
#include "host/fleet/run_room.h"
#include "host/paging/paging_cap.h"
#include "host/paging/run_waits.h"
#include "host/pools/appetite.h"

namespace farfence::host {

// What the runs of one user have in common.
struct UserTerms {
  uint64_t limit_extents = UINT64_MAX;
  std::mutex mutex;
  uint64_t taken_extents = 0;  // For each run, what it has committed or reserved, whichever is more.
};

// What the processes of one run have in common, outside the cache.
struct RunTerms {
  ~RunTerms() { count_reserved(0); }

  void count_committed(int64_t extents) {
    if (extents == 0) return;
    const std::lock_guard lock(user->mutex);
    user->taken_extents = users_total_with(committed_extents + extents, reserved_extents);
    committed_extents += extents;
  }
  // The room that it has reserved itself. False, with no change, if its user's total would rise past `limit`.
  bool count_reserved(uint64_t extents, uint64_t limit = UINT64_MAX) {
    const std::lock_guard lock(user->mutex);
    const uint64_t total = users_total_with(committed_extents, extents);
    if (total > std::max(limit, user->taken_extents)) return false;
    user->taken_extents = total;
    reserved_extents = extents;
    return true;
  }
  // Checks and counts in one step. So two processes cannot both take the last of a limit, and a request that
  // is refused gets no other refused. Reserved room, up to `assured`, was judged when it was granted.
  enum class Passed : uint8_t { no_limit, runs_limit, users_limit };
  Passed try_to_commit(uint64_t extents, uint64_t assured) {
    const std::lock_guard lock(user->mutex);
    const uint64_t committed = committed_extents + extents;
    const uint64_t total = users_total_with(committed, reserved_extents);
    if (committed > run_limit_extents) return Passed::runs_limit;
    if (total > user->limit_extents && committed > assured) return Passed::users_limit;
    user->taken_extents = total;
    committed_extents = committed;
    return Passed::no_limit;
  }
  // Under the user's lock.
  [[nodiscard]] uint64_t users_total_with(uint64_t committed, uint64_t reserved) const {
    return user->taken_extents - std::max(committed_extents.load(), reserved_extents) +
           std::max(committed, reserved);
  }

  std::atomic<bool> latency_class = false;
  // Speeds up scans that a link holds back. It is off because it costs the host's cores, and lengths tell
  // something of the contents. Turn it on for batch runs where that does no harm: journal/compression.md.
  std::atomic<bool> compress = false;
  // Spares a sixth of memcached's write-backs, and most of Python's. It is off because donors then learn
  // whether a write changed anything. Turn it on where their links are the limit, and no stranger chooses
  // what is written over a secret: journal/unchanged-pages.md.
  std::atomic<bool> skips_unchanged = false;
  std::atomic<bool> looks_ahead = false;
  std::atomic<channel::Commit> commit{};  // Unstated if only the library allocates.
  std::atomic<uint64_t> process_limit_extents = kArenaExtents;
  std::atomic<uint64_t> run_limit_extents = UINT64_MAX;
  std::atomic<uint64_t> committed_extents = 0;
  uint64_t reserved_extents = 0;  // Under the user's lock.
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
