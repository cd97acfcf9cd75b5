#pragma once

#include <cstdint>

#include "base/time.h"

namespace farfence::host {

// It reads each count once, so it cannot wrap around when another thread changes one.
constexpr uint64_t minus_or_zero(uint64_t a, uint64_t b) { return a > b ? a - b : 0; }

// What a partition tells the controller. Counts named "total" only rise.
struct FrameUsage {
  uint64_t held = 0;  // Mapped, loading, or waiting for acknowledgements.
  uint64_t mapped = 0;
  uint64_t stuck = 0;           // Mapped, and found unable to leave.
  uint64_t frameless = 0;       // Mapped besides, and left to children. They take memory all the same.
  uint64_t in_outbox = 0;       // Being written back, which takes no help from the process.
  uint64_t outbox_slots = 0;    // Those that take memory, full or not.
  uint64_t locked = 0;          // By the word of the process, which counts only when it falls.
  uint64_t total_written = 0;   // First writes to pages that were protected.
  uint64_t written = 0;         // Pages that hold something, here or on donors.
  uint64_t total_admitted = 0;  // Pages brought in, for any reason.
  uint64_t total_misses = 0;    // Pages that a thread waited for from a donor.
  Duration total_stall{};       // Summed over those misses, from each request until its page came.
  // Summed over all other waits: those that come with misses, and those that no size of cache would spare it.
  Duration total_beside_misses{};
  Duration total_at_any_size{};
  bool has_assistants = false;  // Further evictors, whose processor time passes for the program's.
  bool is_rebuilding = false;   // After a restart. The policy does not know all its pages yet.
};

enum class Overdraft : uint8_t {
  within_cache,
  beyond_cache,
  for_pins  // Beyond the cache too. The stuck pages will not leave, so the run also claims frames for them.
};

enum class Copying : uint8_t { granted, must_wait, has_no_child };

// One partition's standing with the host's cache. Called under the partition's lock, on the fault path.
//
// A partition loads a page only while held < allowance, and evicts ahead of need to keep some frames
// free below min(target, allowance). Frames pass between partitions only through the free pool.
class FrameAccount {
 public:
  virtual ~FrameAccount() = default;  // Returns every frame.

  // Frames in hand. Falls only through give_back.
  [[nodiscard]] virtual uint64_t allowance() const = 0;
  // Those of them that the cache has set aside. The rest are a parent's pages, or an overdraft.
  [[nodiscard]] virtual uint64_t backed() const = 0;
  // How many more of its inherited pages a child may have copied.
  [[nodiscard]] virtual uint64_t loose_copies() const = 0;
  // How many pages its cgroups have room for in its outbox.
  [[nodiscard]] virtual uint64_t most_leaving() const = 0;
  // Frames in use, as last reported, less any that have been given back since.
  [[nodiscard]] virtual uint64_t held() const = 0;
  // The quota that the controller wants.
  [[nodiscard]] virtual uint64_t target() const = 0;
  // This process's part of its run's reservation: all of it, once it is the owner. Eviction never takes the
  // mapped pages below its eviction_floor, and the target leaves eviction_slack above that.
  [[nodiscard]] virtual uint64_t reserved() const = 0;
  [[nodiscard]] virtual bool is_service() const = 0;
  // It is a child whose run has stated headroom, and has yet to use it all.
  [[nodiscard]] virtual bool has_headroom_to_fill() const = 0;
  // A reservation, pinned pages or its full cgroup wait for the frames that are held beyond targets.
  [[nodiscard]] virtual bool reservation_waits() const = 0;

  // Raises the allowance at once by up to `frames`, as far as the free pool and the policy allow. It may
  // raise the target with it. Cheap when there is nothing to be had.
  virtual void ask(uint64_t frames) = 0;
  // For a fault that nothing else can serve, because the partition's pages cannot leave. Never draws on a
  // neighbour's reservation. False once its run's headroom or its cgroup's memory is spent, or if it must
  // stay within the cache and too few frames are free.
  [[nodiscard]] virtual bool overdraw(uint64_t frames, Overdraft reach) = 0;
  virtual void give_back(uint64_t frames) = 0;
  // The same for frames whose pages may live on in a relative. See lent_pages.h.
  virtual void give_back_spent(uint64_t frames) = 0;
  // As `ask`, for pages that take memory already. Returns by how much the allowance has risen.
  virtual uint64_t ask_for_mapped(uint64_t frames) = 0;

  // While it is to fill frames that it has gained: how many it may fill now, beside `in_use`.
  [[nodiscard]] virtual uint64_t frames_to_warm(uint64_t in_use) = 0;
  // It has no more pages to fetch.
  virtual void end_warming() = 0;
  // How often it has begun to.
  [[nodiscard]] virtual uint64_t warmings() const = 0;

  // False while the run's children hold more pages that nobody shares than its headroom, and are giving them
  // up. `changes` rises at least by one for each page that this process copies or brings in.
  [[nodiscard]] virtual bool may_fork(uint64_t changes) = 0;
  // Whether it may have so many pages locked in all. If so, it can overdraw for them until it unlocks them.
  [[nodiscard]] virtual bool lock(uint64_t pages) = 0;
  // Whether its cgroups could take a copy of so many pages, as a parent's writes after fork may make. If so,
  // they keep that room until its children have frames for those pages, or have given them up.
  [[nodiscard]] virtual bool has_room_to_copy(uint64_t pages) = 0;
  // Whether its cgroups have so much memory that nobody has been promised. It takes none.
  [[nodiscard]] virtual bool has_memory_to_spare(uint64_t pages) = 0;
  // Whether a parent's cgroups, or its run's limit, lack the room for all that its children could come to
  // have to themselves.
  [[nodiscard]] virtual bool must_ration_copies() = 0;
  // For such a parent, before each write to a page that it may share.
  [[nodiscard]] virtual bool may_replace_page() = 0;
  // Before a child is given a copy of a page.
  [[nodiscard]] virtual Copying ask_to_copy() = 0;
  // A new child is copying its pages, and so needs frames for them now.
  virtual void end_grace() = 0;
  // The pages that it joined with are its own, from an earlier daemon, and not a parent's.
  virtual void take_over() = 0;
  // A child of fork joins before its number is known.
  virtual void set_pid(int pid, int evictor_tid) = 0;

  virtual void report(const FrameUsage& usage) = 0;
};

// A little above the reservation: the kernel's counts are not atomic, and read low while pages come and go.
constexpr uint64_t eviction_floor(uint64_t reserved) { return reserved == 0 ? 0 : reserved + 32; }

// The frames that a partition of this size keeps free or on their way out.
constexpr uint64_t eviction_slack(uint64_t frames) {
  const uint64_t share = frames / 32;
  return share < 32 ? 32 : share > 2048 ? 2048 : share;
}

}  // namespace farfence::host
