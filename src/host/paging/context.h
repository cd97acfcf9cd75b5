#pragma once

#include "host/cache/cache.h"
#include "host/paging/calls/drops.h"
#include "host/paging/calls/fork_stage.h"
#include "host/paging/kill_notice.h"
#include "host/paging/miss_times.h"
#include "host/paging/plain_context.h"

namespace farfence::host {

// What the parts of one partition share under its lock.
struct Context : PlainContext {
  explicit Context(const PartitionParts& parts)
      : PlainContext(parts),
        replicas(parts.replicas),
        map(replicas.map),
        surroundings(parts.surroundings),
        policy(parts.policy),
        budget(parts.budget) {}

  [[nodiscard]] uint64_t free_frames() const {
    return minus_or_zero(allowance_but_for(forfeited), table.held());
  }
  void review_scanning() { scanning.set(!run.latency_class && policy.headroom() != 0); }
  void note_thread(int thread, Instant now) {
    if (thread != 0 && std::exchange(last_thread, thread) != thread) last_thread_since = now;
  }
  // No reservation waits for a neighbour's cap.
  [[nodiscard]] bool is_bound_by(const PagingCap& cap) const { return cap.is_set() && !giving_way(); }
  [[nodiscard]] Instant within(const PagingCap& cap, Instant turn) const {
    return is_bound_by(cap) ? std::max(turn, cap.paid_at()) : turn;
  }
  Instant book(PagingCap& cap, size_t pages, Instant now) const {
    return is_bound_by(cap) ? cap.book(pages, now) : now;
  }
  [[nodiscard]] bool frozen() const { return is_frozen(fork); }
  // Changes between two uses of an extent.
  [[nodiscard]] uint64_t revision_of_use() const {
    return map.revision() + (channel.commits_on_touch ? channel.mailbox.asked.load() : 0);
  }
  // The first from `extent` on that is open or has frames, or `end` if none comes before it.
  [[nodiscard]] Extent next_occupied(Extent extent, Extent end) const {
    const auto open = map.open_extents().lower_bound(extent);
    if (open != map.open_extents().end()) end = std::min(end, *open);
    while (extent < end && !table.holds_any(extent)) ++extent;
    return extent;
  }

  void anticipate_departure(Page page) const {
    table.anticipate_word(page);
    habits.anticipate(page);
    prefetch_for_write(&channel.resident.words[page / 64]);
  }

  // For a page that was missed. Its thread has been woken already, so this costs it nothing.
  void count_wait(Duration before_fetch, Duration time) {
    usage.total_stall += time;
    miss_times.record(before_fetch + time);
  }

  // Enters a page that is now mapped in the replacement queue.
  void admit(Page page, bool dirty, Arrival arrival) {
    table.set_state(page, dirty ? PageState::dirty : PageState::clean);
    policy.admit(page, arrival);
    ++usage.total_admitted;
  }

  alignas(64) Replicas& replicas;
  ExtentMap& map;
  Surroundings& surroundings;
  PagePolicy& policy;
  Budget budget;  // For each step of a call.
  Drops drops{channel, table, policy, gate};
  KillNotice kill_notice{channel.kill_notice, surroundings};
  RightOfWay right_of_way;
  // By the last call. It stays until the next, for the process to read.
  std::optional<Page> fetched;
  int last_thread = 0;  // Whose fault was served under the lock, as a scan's are.
  Instant last_thread_since{};
  FrameUsage usage;
  uint64_t forfeited = 0;  // Frames that go back to the cache as they come free. See Eviction::follow_quota.
  MissTimes miss_times;
  uint64_t pages_read = channel.statistics.pages_read;
  uint64_t pages_written = channel.statistics.pages_written;

  // Waking another CPU takes as long as a miss, so it waits until the lock is released.
  bool order_to_announce = false;
  bool answer_to_announce = false;

  ForkStage fork = ForkStage::none;
  Instant copy_waits_since = kNever;
  bool poisoned = false;  // Some absent page may bear a poison mark.
};

}  // namespace farfence::host
