#pragma once

#include "host/cache/cache.h"
#include "host/link/link_scheduler.h"
#include "host/paging/calls/drops.h"
#include "host/paging/calls/fork_stage.h"
#include "host/paging/gate.h"
#include "host/paging/kill_notice.h"
#include "host/paging/miss_times.h"
#include "host/paging/right_of_way.h"
#include "host/paging/run_terms.h"

namespace farfence::host {

// What a partition is given. All of it outlives the partition.
struct PartitionParts {
  Fleet& fleet;
  LinkScheduler& link;
  RunTerms& run;
  Replicas& replicas;
  channel::Channel& channel;
  AddressSpace& space;
  Surroundings& surroundings;
  FrameAccount& frames;
  PagePolicy& policy;
};

// What the parts of one partition share, under its lock.
struct Context : PartitionParts {
  explicit Context(const PartitionParts& parts)
      : PartitionParts(parts), map(replicas.map), table(replicas, channel), sealer(replicas.record.key) {}

  [[nodiscard]] uint64_t free_frames() const {
    const uint64_t allowance = frames.allowance();
    return allowance > table.held() ? allowance - table.held() : 0;
  }
  // It holds frames that a reservation waits for.
  [[nodiscard]] bool giving_way() const {
    return frames.reservation_waits() && table.held() > frames.target();
  }
  [[nodiscard]] bool frozen() const { return is_frozen(fork); }
  [[nodiscard]] bool committed(Page page) const {
    return page < kArenaPages && map.committed(extent_of(page));
  }

  // Whether the page may be mapped writable, or lose its protection, before a thread is seen to write it.
  [[nodiscard]] bool may_dirty(Page page) const {
    return channel.writable.test(page) && !channel.holds.stop(page, /*write=*/true);
  }

  // For a page that was missed. Its thread has been woken already, so this costs it nothing.
  void count_wait(Duration time) {
    usage.total_stall += time;
    miss_times.record(time);
  }

  // Enters a page that is now mapped in the replacement queue.
  void admit(Page page, bool dirty, Arrival arrival) {
    table.set_state(page, dirty ? PageState::dirty : PageState::clean);
    policy.admit(page, arrival);
    ++usage.total_admitted;
  }

  void note_first_write(Page page) { policy.on_first_write(page); }

  // Takes note of what a reply to a read or write says of its donor, whose index is the low 16 bits of the
  // id. False if there is no such donor.
  bool hear(const wire::Header& header, Direction direction) {
    const auto donor = static_cast<DonorIndex>(header.id);
    if (donor >= map.view().size()) return false;
    if (header.status == wire::Status::not_joined) fleet.suspect(donor);
    if (direction == Direction::out || header.id >> 32 != 0) fleet.note_work(donor);  // See Flights::id_of.
    link.set_credit(direction, donor, header.credit_kib_per_s);
    return true;
  }

  ExtentMap& map;
  Gate gate;
  PageTable table;
  Drops drops{channel.drops, table, policy, gate};
  KillNotice kill_notice{channel.kill_notice, surroundings};
  RightOfWay right_of_way;
  const PageSealer sealer;
  FrameUsage usage;
  MissTimes miss_times;
  // The only copy of some page is here, and a child may lack it. So the present fork gets no other snapshot.
  bool sole_copy_under_fork = false;
  uint64_t write_protect_faults = 0;
  // A process's counters go on from where an earlier daemon left them.
  const uint64_t earlier_misses = channel.statistics.misses;
  uint64_t faults = channel.statistics.faults;
  uint64_t pages_read = channel.statistics.pages_read;
  uint64_t pages_written = channel.statistics.pages_written;

  [[nodiscard]] uint64_t misses() const { return earlier_misses + usage.total_misses; }

  // Waking another CPU takes as long as a miss, so it waits until the lock is released.
  bool order_to_announce = false;
  bool answer_to_announce = false;

  PageRange discarding;  // Faults here wait, and nothing is loaded.
  ForkStage fork = ForkStage::none;
  bool poisoned = false;  // Some absent page may bear a poison mark.
};

}  // namespace farfence::host
