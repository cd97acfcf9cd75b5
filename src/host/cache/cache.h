// The host's cache: who holds how many frames, and why. Safe for any thread.
#pragma once

#include <functional>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "channel/attach.h"
#include "host/cache/control/processor_use.h"
#include "host/cache/frame_account.h"
#include "host/cache/member_record.h"
#include "host/cache/page_policy.h"
#include "host/cache/room.h"

namespace farfence::host {

struct StandingReservation {
  std::string name;  // A run of this name gets it, whatever it asked for.
  uint64_t bytes = 0;
  uint32_t user = 0;                  // Who may give a run that name, besides root.
  uint64_t copies = 0;                // The fewest for a run of that name.
  uint64_t room_bytes = 0;            // On donors.
  uint32_t slowdown_thousandths = 0;  // The goal of a run that states none.

  [[nodiscard]] bool allows(uint32_t other) const { return other == 0 || other == user; }
};

struct CacheOptions {
  uint64_t bytes = 0;
  bool fence = true;  // Without it, all partitions share one first-in-first-out queue.
  std::vector<StandingReservation> standing;
  bool damping = true;  // Without it, quotas follow each epoch's curves at once. For comparison.
  uint64_t user_reserve_bytes = UINT64_MAX;  // A user's goals go before jobs only within what is left of it.
  ProcessorClock processor_time = [](int, int) { return Duration(); };
  ProcessorClock user_time = processor_time;  // Outside the kernel.
};

// Whoever opens a run.
struct Applicant {
  uint32_t user = 0;
  uint64_t may_hold_bytes = UINT64_MAX;  // The most that may stay reserved for this user's ended runs.
  bool may_take_standing = true;         // If there is one of its name that no run has.
};

// A reservation for which a cgroup, or the settings of a restart, have left too little room.
struct Shortfall {
  std::string name;
  uint64_t promised_bytes = 0;
  uint64_t granted_bytes = 0;
};

// A run is short of its quota, while another that is stopped, or whose pages cannot leave, keeps too much.
struct Holdup {
  std::string waiter;
  std::string holder;
  uint64_t bytes = 0;
};

// A service that has been slower than its goal, and could not have the frames that it needs.
struct MissedGoal {
  std::string name;
  double goal = 0;
  double slowdown = 0;
  uint64_t lacking_bytes = 0;  // An estimate.
};

struct Membership {
  std::unique_ptr<FrameAccount> frames;
  std::unique_ptr<PagePolicy> policy;  // Destroyed first.
};

// One `farfence run`: a reservation, which one of its processes owns, and a limit and a fair share for all.
// It must outlive its memberships.
class CacheRun {
 public:
  virtual ~CacheRun() = default;

  // False while the frames of a new or raised reservation are being gathered. An error, with the reason,
  // if they cannot be had; the run then has the reservation that it had before.
  [[nodiscard]] virtual Result<bool> reservation_in_hand() const = 0;
  // If its reservation has had no frame for a while, what stalled processes fail to give up becomes their
  // debt. But only if the cache could then fill without taking more than `spare` further frames of the host's
  // memory.
  virtual void displace_neighbours(uint64_t spare) = 0;
  virtual Result<> change(const channel::RunSpec& spec, Instant now) = 0;

  // The configured reservation of its name takes the place of its own, unless another run has that.
  virtual void take_standing() = 0;
  // Leaves it with no reservation.
  virtual void give_up_standing() = 0;

  // Sizes are in frames.
  struct Holding {
    uint64_t held = 0;
    uint64_t inherited = 0;  // Of those held: about as many as its children still share with a parent.
    uint64_t frameless = 0;  // Besides those held: pages that parents have left to children, and still map.
    uint64_t unmapped = 0;  // Of those held: pages that are being fetched or removed, and may take no memory.
    uint64_t in_outboxes = 0;  // Of those held.
    uint64_t allowance = 0;
    uint64_t empty = 0;            // Of that: the frames in which no page of its own is mapped.
    uint64_t valued = 0;           // The pages that may be used again.
    uint64_t pins = 0;             // Others, which it has lately found unable to leave.
    uint64_t proven = 0;           // For a job: what it may have at a service's cost.
    uint64_t free_to_copy = 0;     // By parents, unseen.
    uint64_t outboxes = 0;         // The slots that take memory, full or not.
    uint64_t reserved = 0;         // With eviction's slack.
    uint64_t promised = 0;         // Its reservation, with what it has asked for or is owed.
    uint64_t headroom = 0;         // As stated, like the limit.
    uint64_t headroom_wanted = 0;  // Of that, by its children and pins now.
    uint64_t limit = kUnlimited;
    uint32_t slowdown_thousandths = 0;
    uint64_t processes = 0;
    uint64_t turn = 0;      // Lower for a reservation that was made earlier.
    bool scanning = false;  // Its largest process is.
    bool latency = false;
    bool standing = false;
    bool in_hidden_cgroup = false;
  };
  // One process, by its pid, or else the whole run.
  using Part = std::optional<int>;
  [[nodiscard]] virtual Holding holding_of(Part part) const = 0;
  [[nodiscard]] Holding holding() const { return holding_of(std::nullopt); }
  // A second limit, beside the one in its spec. Unlike that one, it goes before the reservation.
  virtual void confine(Part part, Room room) = 0;

  struct Ownership {
    bool is_vacant = false;  // It has a reservation for one process, and none owns it.
    int owner = 0;
    // While the owner uses under half of it: the programs that the run has started, and that could use it.
    std::vector<int> rivals;
  };
  [[nodiscard]] virtual Ownership ownership() const = 0;
  // At first all may, or none if the run names its owner.
  virtual void let_own(const std::vector<int>& pids, bool may) = 0;

  // `inherited` frames are already resident, after a fork or a daemon restart; the allowance starts above
  // them. `wake` is called, from any thread and without blocking, when the target changes or frames come
  // free. After a restart, the process whose record says that it owns the reservation must join first.
  virtual Membership join(int pid, uint64_t inherited, MemberRecord& record, std::function<void()> wake,
                          Instant now) = 0;

  // The miss curve, the quota, and the reasons for the last moves.
  [[nodiscard]] virtual nlohmann::json explain() const = 0;
};

class Cache {
 public:
  static Result<std::unique_ptr<Cache>> create(const CacheOptions& options);
  virtual ~Cache() = default;

  // When the run ends, its reservation is held for a while for the next run of that name and user.
  virtual Result<std::unique_ptr<CacheRun>> open_run(const channel::RunSpec& spec, const Applicant& applicant,
                                                     Instant now) = 0;
  // For a run that an earlier daemon admitted. Its reservation goes before configured ones that no run has.
  // What does not fit is owed to it, and granted as soon as there is room.
  virtual std::unique_ptr<CacheRun> reopen_run(const channel::RunSpec& spec, const Applicant& applicant,
                                               Instant now) = 0;
  // The caller has made sure that the reservations fit. Neighbours give up frames as fast as they can.
  virtual void resize(uint64_t bytes) = 0;
  // Adds a configured reservation, changes it, or with 0 removes it. A run that has it then keeps it as its
  // own.
  virtual void set_standing(const std::string& name, uint64_t bytes) = 0;
  [[nodiscard]] virtual uint64_t bytes() = 0;
  // Before any process joins. `watcher` is called whenever one has brought in a few MiB more, on the fault
  // path.
  virtual void report_growth_to(std::function<void(int pid)> watcher) = 0;
  // Every process has been taken over, so the frames that are free now are nobody's.
  virtual void finish_restoring() = 0;
  [[nodiscard]] virtual std::vector<Shortfall> shortfalls() = 0;
  [[nodiscard]] virtual std::vector<MissedGoal> missed_goals() = 0;
  // If a run is short of its quota, what stopped ones fail to give up becomes their debt. As with
  // `displace_neighbours`, the host must have the memory. `spare` is asked only then.
  virtual void displace_stopped_runs(const std::function<uint64_t()>& spare) = 0;
  // Those that its last call left.
  [[nodiscard]] virtual std::vector<Holdup> holdups() = 0;
  // As CacheRun::explain, for the last such run that ended. Null if none is remembered.
  [[nodiscard]] virtual nlohmann::json explain_ended(
      const std::function<bool(std::string_view name)>& is_wanted) = 0;
  // For tests: whether each running sum of the ledger equals a recount.
  [[nodiscard]] virtual bool books_balance() = 0;
  // Runs the controller, and returns when to call again.
  virtual Instant tick(Instant now) = 0;
  // No quota changes during `read`. Faults may wait for it, so it must take no lock.
  virtual void while_still(const std::function<void()>& read) = 0;
};

}  // namespace farfence::host
