#pragma once

#include "host/cache/frame_account.h"
#include "host/link/link_scheduler.h"
#include "host/paging/evicting/write_habits.h"
#include "host/paging/fetching/zero_readers.h"
#include "host/paging/gate.h"
#include "host/paging/log_duty.h"
#include "host/paging/page_log.h"
#include "host/paging/page_table.h"
#include "host/paging/partition_parts.h"
#include "host/paging/right_of_way.h"
#include "host/paging/run_terms.h"
#include "host/paging/stalls.h"

namespace farfence::host {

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

// What changes only while the gate is closed. Every worker reads it, so it lies apart from what changes
// often.
struct GatedState {
  alignas(64) PageRange discarding;  // Faults here wait, and nothing is loaded.
  std::vector<Address> addresses;    // Of the donors, as in the map's view.
  // The only copy of some page is here, and a child may lack it. So the present fork gets no other snapshot.
  bool sole_copy_under_fork = false;
};

// What may be used inside the gate, as well as under the lock. Code that is given only this cannot reach what
// needs the lock. See docs/miss-path.md.
struct PlainContext : GatedState {
  explicit PlainContext(const PartitionParts& parts)
      : fleet(parts.fleet),
        link(parts.link),
        run(parts.run),
        channel(parts.channel),
        space(parts.space),
        frames(parts.frames),
        routes(parts.replicas.map.routes()),
        sealer(parts.replicas.record.key),
        table(parts.replicas, channel) {}

  [[nodiscard]] uint64_t allowance_but_for(uint64_t spare) const {
    const uint64_t spent = table.inherited.lent.spent();
    return minus_or_zero(frames.allowance(), spare + spent);
  }
  // The last frames are left to the lock's holder, which can so rely on any that it sees to be free.
  [[nodiscard]] uint64_t most_held_by_plain_faults() const {
    return std::min(allowance_but_for(RightOfWay::kPagesEach), frames.target());
  }
  // It holds frames that a reservation waits for.
  [[nodiscard]] bool giving_way() const {
    return frames.reservation_waits() && table.held() > frames.target();
  }
  [[nodiscard]] Address address_of(DonorIndex donor) const {
    return donor < addresses.size() ? addresses[donor] : Address{};
  }
  [[nodiscard]] bool committed(Page page) const {
    return page < kArenaPages && routes.committed(extent_of(page));
  }
  [[nodiscard]] bool has_room_or_mark(Page page) const {
    return committed(page) || (page < kArenaPages && channel.on_touch.test(extent_of(page)));
  }
  // Whether it may be read, and so be given a frame.
  [[nodiscard]] bool in_use(Page page) const {
    return has_room_or_mark(page) && !table.unrecovered.contains(extent_of(page));
  }
  // Whether the page may be mapped writable, or lose its protection, before a thread is seen to write it.
  [[nodiscard]] bool may_dirty(Page page) const { return is_writable(page) && committed(page); }
  [[nodiscard]] bool is_writable(Page page) const {
    return channel.writable.test(page) && !channel.holds.stop(page, /*write=*/true);
  }

  // Starts to bring what a miss needs into the CPU's cache, so that the waits overlap. For any thread.
  void anticipate(Page page) const {
    table.anticipate(page);
    routes.anticipate(extent_of(page));
    habits.anticipate(page);
    for (const channel::PageBits* bits : {&channel.foreign, &channel.used})
      __builtin_prefetch(&bits->words[page / 64]);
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

  Fleet& fleet;
  LinkScheduler& link;
  RunTerms& run;
  channel::Channel& channel;
  AddressSpace& space;
  FrameAccount& frames;
  const Routes& routes;
  const PageSealer sealer;
  SharedFlag scanning;  // It is of the batch class, and reads ahead.
  SharedFlag short_of_replicas;
  SharedFlag call_in_progress;
  SharedFlag rations_copies;  // See parents_copies.h.

  Gate gate;
  PageTable table;
  PageLog log;
  LogDuty log_duty;
  // A process's counters go on from where an earlier daemon left them.
  std::atomic<uint64_t> misses = channel.statistics.misses.load();
  std::atomic<uint64_t> faults = channel.statistics.faults.load();
  std::atomic<uint64_t> write_protect_faults = 0;
  alignas(64) WriteHabits habits;
  ZeroReaders zero_readers;
  Stalls stalls{channel.own_waits};
};

}  // namespace farfence::host
