// The ledger's records. Counts are in frames. All but a Notice is guarded by the ledger's lock.
#pragma once

#include <algorithm>
#include <atomic>
#include <functional>
#include <list>
#include <map>
#include <optional>
#include <string>

#include "base/geometry.h"
#include "channel/attach.h"
#include "host/cache/cache.h"

namespace farfence::host {

// Every process gets this much at once, and keeps it: enough for any one instruction or system call.
inline constexpr uint64_t kWorkingMinimum = 64;

constexpr uint64_t frames_in(uint64_t bytes) {
  return bytes / kPageBytes + (bytes % kPageBytes != 0 ? 1 : 0);
}

// What a reservation costs the cache: eviction's slack comes on top of it.
constexpr uint64_t with_slack(uint64_t reserved) {
  return reserved == 0 ? 0 : eviction_floor(reserved) + eviction_slack(eviction_floor(reserved));
}

// The largest reservation that fits in `frames` with its slack.
constexpr uint64_t without_slack(uint64_t frames) {
  uint64_t reserved = minus_or_zero(frames, with_slack(frames) - frames);
  while (with_slack(reserved + 1) <= frames) ++reserved;
  return reserved;
}

// A process with fewer pages has barely used the reservation, and may be a wrapper. A shell has under 1 MiB,
// and a launcher in Python or Node 5 to 10.
constexpr uint64_t enough_to_own(uint64_t reservation) {
  return std::min(reservation / 2, std::clamp<uint64_t>(reservation / 4, 4096, 16384));
}

// Every run's pins, locks and children may take this much beyond its quota, and any that it states on top.
inline constexpr uint64_t kLeastHeadroom = 2048;
constexpr uint64_t common_headroom(uint64_t unreserved) { return std::max(kLeastHeadroom, unreserved / 8); }

constexpr uint64_t sum_of(auto&& items, auto count_of) {
  uint64_t sum = 0;
  for (const auto& item : items) sum += std::invoke(count_of, item);
  return sum;
}

// What a partition and the ledger tell each other without the lock.
struct Notice {
  std::atomic<uint64_t> allowance;
  std::atomic<uint64_t> backed;
  std::atomic<uint64_t> target;
  std::atomic<uint64_t> reserved;
  std::atomic<uint64_t> loose_copies;
  std::atomic<uint64_t> most_leaving;
  std::atomic<uint64_t> held;          // As it last reported.
  std::atomic<uint64_t> mapped;        // Likewise.
  std::atomic<uint64_t> stuck;         // Likewise.
  std::atomic<uint64_t> frameless;     // Likewise.
  std::atomic<uint64_t> in_outbox;     // Likewise.
  std::atomic<uint64_t> outbox_slots;  // Likewise.
  std::atomic<bool> is_service;
  std::atomic<bool> refused;    // It asked beyond its target since the last tick.
  std::atomic<bool> waiting;    // It asked within its target, and the pool was empty.
  std::atomic<bool> gathering;  // Some reservation, pinned pages or its full cgroup wait for frames.
};

struct RunEntry;

// One process.
struct Member {
  RunEntry* run = nullptr;
  int pid = 0;
  std::function<void()> wake;
  Notice notice;
  MemberRecord* record = nullptr;
  bool may_own = true;  // The reservation.

  uint64_t allowance = 0;
  uint64_t target = 0;
  uint64_t reserved = 0;
  uint64_t overdraft = 0;
  Instant last_overdrawn;  // Or tried to.
  uint64_t pins = 0;       // The most pages that could not leave when it lately did.

  // Pages for which the cache has set no frame aside: inherited ones, an overdraft of a full cache, and those
  // whose frames a new reservation has taken. They count against its own target, and against no neighbour's.
  uint64_t debt = 0;
  std::optional<Instant> grace_ends;  // Until then a new child's debt comes on top of its target.
  uint64_t changes_at_birth = 0;      // Its run's.
  uint64_t free_to_copy = 0;          // After a fork: pages that its cgroups keep room for.
  bool has_room_to_copy = false;      // They did so for all its pages, at its last fork.
  uint64_t replaced = 0;  // Pages that it has copied or let go of, and that children may still have.

  bool scanning = false;
  bool filling = false;
  uint64_t valued = 0;  // Resident pages that may be used again, as opposed to a scan's leavings.
  uint64_t whole = 0;   // If it scans: the frames that would hold all its pages.
  // A child of fork competes with its relatives only for about as many frames as it has faulted in itself,
  // since the rest are copies. That ends when it takes the place of one that leaves.
  uint64_t earned = kUnlimited;
  uint64_t demand = 0;  // What it would use.
  uint64_t growth = 0;  // The last rise in demand. It doubles while the process asks for more.
  Instant last_grew;

  bool stalled = false;  // Over its target, and giving nothing back.
  bool gave_back = false;
  Instant last_complied;

  [[nodiscard]] uint64_t shared() const { return grace_ends ? debt : 0; }
  [[nodiscard]] uint64_t used() const { return allowance + debt - shared(); }
  [[nodiscard]] uint64_t excess() const { return minus_or_zero(used(), target); }
  [[nodiscard]] bool is_copy() const { return earned != kUnlimited; }
  void note_replaced(uint64_t pages) {
    replaced += pages;
    free_to_copy = minus_or_zero(free_to_copy, pages);
  }
};

// A run's reservation belongs to one member, its owner: the oldest of those that may own it, once it has made
// real use of it or if the user has named it. Until there is one, or if the run is `divided`, the members
// divide the reservation by need.
struct RunEntry {
  std::string name;
  uint32_t user = 0;
  bool divided = false;
  bool owner_is_named = false;
  channel::Class stated_class = channel::Class::unstated;
  uint64_t stated_limit = kUnlimited;
  uint64_t stated_headroom = 0;
  uint32_t slowdown_thousandths = 0;  // Its goal, if it has one.
  Room room;                          // What its memory cgroups leave it.
  std::map<int, Room> rooms;          // By pid: what is left by cgroups that hold only a part of the run.
  uint64_t standing = 0;              // From the host's configuration. Such a record outlives its run.
  bool open = true;
  Instant held_until;  // Any other closed run is a hold: it keeps its reservation for a restart until then.

  uint64_t granted = 0;      // The reservation that is in hand.
  uint64_t reservation = 0;  // Above `granted` while frames are being gathered.
  uint64_t owed = 0;         // It needs no admission for this much, and gets it whenever there is room.
  uint64_t escrow = 0;       // Set aside for the reservation, in use or not.
  uint64_t reservations_turn = 0;
  Instant last_gathered;
  bool overdue = false;  // It is gathering, and has found no frames but those of services.
  std::string refusal;

  uint64_t quota = 0;           // By the controller. What the run does not use of it goes to others.
  bool is_taken_over = false;   // And the controller has yet to learn of its quota.
  bool fills_its_turn = false;  // It is about to use all its quota, so none of that is lent.
  uint64_t fair_share = 0;
  uint64_t enough = kUnlimited;  // For its goal.
  uint64_t allowance = 0;        // Of its members together.
  // The working minimums that its share has no room for. Like local memory, they lie beside the cache.
  uint64_t beside_cache = 0;
  uint64_t changes = 0;  // Pages that its parents had copied or brought in, by the time of their last forks.
  std::list<Member> members;
  Member* owner = nullptr;

  [[nodiscard]] uint64_t limit() const { return std::min(stated_limit, room.now); }
  // A goal holds no pinned pages back, since their process would be killed.
  [[nodiscard]] uint64_t own_limit() const {
    return sum_of(members, &Member::pins) != 0 ? stated_limit : std::min(stated_limit, enough);
  }
  [[nodiscard]] Room room_of(const Member& member) const {
    const auto own = rooms.find(member.pid);
    return own == rooms.end() ? Room() : own->second;
  }
  [[nodiscard]] Room cgroups_of(const Member& member) const { return room.within(room_of(member)); }
  [[nodiscard]] Room owners_room() const { return owner != nullptr ? cgroups_of(*owner) : room; }
  // What the reservation comes to, with its slack, in the cgroups that are charged for it.
  [[nodiscard]] uint64_t usable_reservation() const { return std::min(cost(), owners_room().now); }
  [[nodiscard]] uint64_t cost() const { return with_slack(reservation); }
  [[nodiscard]] uint64_t promised() const { return std::max(reservation, owed); }
  [[nodiscard]] bool latency() const {
    return stated_class == channel::Class::unstated ? promised() > 0
                                                    : stated_class == channel::Class::latency;
  }
  [[nodiscard]] bool is_unreserved_service() const { return latency() && promised() == 0; }
  [[nodiscard]] bool gathering() const { return granted < reservation; }
  [[nodiscard]] bool is_hold() const { return !open && standing == 0; }
  [[nodiscard]] bool may_use_escrow(const Member& member) const {
    return owner == nullptr || owner == &member;
  }
  // The allowance of the members that may use the escrow.
  [[nodiscard]] uint64_t covered() const { return owner != nullptr ? owner->allowance : allowance; }
  [[nodiscard]] uint64_t unused_escrow() const { return minus_or_zero(escrow, covered()); }
  [[nodiscard]] uint64_t charge() const {
    return std::max(minus_or_zero(allowance + unused_escrow(), beside_cache), escrow);
  }
  [[nodiscard]] uint64_t childrens_debt() const {
    return sum_of(members, [](const Member& member) { return member.is_copy() ? member.debt : 0; });
  }
  [[nodiscard]] bool is_relative(const Member& member) const {
    return owner != nullptr ? owner != &member : member.is_copy();
  }
  [[nodiscard]] bool could_own(const Member& member) const {
    return member.may_own && room_of(member).at_most >= cost();
  }
};

}  // namespace farfence::host
