#pragma once

#include "host/cache/cache.h"
#include "host/link/link_scheduler.h"
#include "host/paging/calls/drops.h"
#include "host/paging/calls/fork_stage.h"
#include "host/paging/evicting/write_habits.h"
#include "host/paging/gate.h"
#include "host/paging/kill_notice.h"
#include "host/paging/log_duty.h"
#include "host/paging/miss_times.h"
#include "host/paging/page_log.h"
#include "host/paging/right_of_way.h"
#include "host/paging/run_terms.h"
#include "host/replicas/budget.h"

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
  Budget budget{Budget::kUsual};  // For each step of a call.
};

// Something that the lock's holder tells the workers outside. Saying it again costs them nothing.
class SharedFlag {
 public:
  void set(bool value) {
    if (value_.load(std::memory_order_relaxed) != value) value_ = value;
  }
  explicit operator bool() const { return value_; }

 private:
  std::atomic<bool> value_ = false;
};

// What the parts of one partition share, under its lock. Workers inside the gate may also use the table, the
// log, whatever is atomic, and whatever changes only while the gate is closed.
struct Context : PartitionParts {
  explicit Context(const PartitionParts& parts)
      : PartitionParts(parts), map(replicas.map), table(replicas, channel), sealer(replicas.record.key) {}

  [[nodiscard]] uint64_t free_frames() const {
    return minus_or_zero(allowance_but_for(forfeited), table.held());
  }
  [[nodiscard]] uint64_t allowance_but_for(uint64_t spare) const {
    return std::max(frames.allowance(), spare) - spare;
  }
  // The last frames are left to the lock's holder, which can so rely on any that it sees to be free.
  [[nodiscard]] uint64_t most_held_by_plain_faults() const {
    return std::min(allowance_but_for(RightOfWay::kPagesEach), frames.target());
  }
  // It holds frames that a reservation waits for.
  [[nodiscard]] bool giving_way() const {
    return frames.reservation_waits() && table.held() > frames.target();
  }
  void review_scanning() { scanning.set(!run.latency_class && policy.headroom() != 0); }
  [[nodiscard]] Address address_of(DonorIndex donor) const {
    return donor < addresses.size() ? addresses[donor] : Address{};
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
  [[nodiscard]] bool committed(Page page) const {
    return page < kArenaPages && map.committed(extent_of(page));
  }
  // Whether it may be read, and so have a frame.
  [[nodiscard]] bool in_use(Page page) const {
    return committed(page) || (page < kArenaPages && channel.on_touch.test(extent_of(page)));
  }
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

  // Starts to bring what a miss needs into the CPU's cache, so that the waits overlap. For any thread.
  void anticipate(Page page) const {
    table.anticipate(page);
    map.routes().anticipate(extent_of(page));
    habits.anticipate(page);
    for (const channel::PageBits* bits : {&channel.foreign, &channel.used})
      __builtin_prefetch(&bits->words[page / 64]);
  }
  void anticipate_departure(Page page) const {
    table.anticipate_word(page);
    habits.anticipate(page);
    prefetch_for_write(&channel.resident.words[page / 64]);
  }

  // Whether the page may be mapped writable, or lose its protection, before a thread is seen to write it.
  [[nodiscard]] bool may_dirty(Page page) const { return is_writable(page) && committed(page); }
  [[nodiscard]] bool is_writable(Page page) const {
    return channel.writable.test(page) && !channel.holds.stop(page, /*write=*/true);
  }

  // For any thread. The process sees them at once.
  void count_misses(uint64_t count) {
    misses += count;
    channel.statistics.misses += count;
  }
  void count_faults(std::span<const Fault> reported) {
    if (reported.empty()) return;
    faults += reported.size();
    channel.statistics.faults += reported.size();
    write_protect_faults += std::ranges::count(reported, true, &Fault::protection);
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

  void note_first_write(Page page) {
    habits.on_first_write(page);
    log.add({.page = page, .kind = PageEvent::Kind::written});
  }

  // Takes note of what a reply to a read or write says of its donor, whose index is the low 16 bits of the
  // id. False if there is no such donor.
  bool hear(const wire::Header& header, Direction direction) {
    const auto donor = static_cast<DonorIndex>(header.id);
    if (donor >= addresses.size()) return false;
    if (header.status == wire::Status::not_joined) fleet.suspect(donor);
    if (direction == Direction::out || header.id >> 32 != 0) fleet.note_work(donor);  // See Flights::id_of.
    link.set_credit(direction, donor, header.credit_kib_per_s);
    return true;
  }

  ExtentMap& map;
  Gate gate;
  PageTable table;
  PageLog log;
  LogDuty log_duty;
  // A process's counters go on from where an earlier daemon left them.
  std::atomic<uint64_t> misses = channel.statistics.misses.load();
  std::atomic<uint64_t> faults = channel.statistics.faults.load();
  std::atomic<uint64_t> write_protect_faults = 0;
  Drops drops{channel.drops, table, policy, gate};
  KillNotice kill_notice{channel.kill_notice, surroundings};
  RightOfWay right_of_way;
  WriteHabits habits;
  FrameUsage usage;
  uint64_t forfeited = 0;  // Frames that go back to the cache as they come free. See Eviction::follow_quota.
  MissTimes miss_times;
  // The only copy of some page is here, and a child may lack it. So the present fork gets no other snapshot.
  bool sole_copy_under_fork = false;
  uint64_t pages_read = channel.statistics.pages_read;
  uint64_t pages_written = channel.statistics.pages_written;

  // Waking another CPU takes as long as a miss, so it waits until the lock is released.
  bool order_to_announce = false;
  bool answer_to_announce = false;

  ForkStage fork = ForkStage::none;
  Instant copy_waits_since = kNever;
  bool poisoned = false;  // Some absent page may bear a poison mark.

  // Every worker reads the rest, so it lies apart from what changes often.
  alignas(64) const PageSealer sealer;
  // These two change only while the gate is closed.
  PageRange discarding;            // Faults here wait, and nothing is loaded.
  std::vector<Address> addresses;  // Of the donors, as in the map's view.
  SharedFlag scanning;             // It is of the batch class, and reads ahead.
  SharedFlag short_of_replicas;
  SharedFlag call_in_progress;
  SharedFlag rations_copies;  // See parents_copies.h.
};

}  // namespace farfence::host
