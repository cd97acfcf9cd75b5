// The host's cache: who holds how many frames, and why. Safe for any thread.
#pragma once

#include <functional>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "base/result.h"
#include "channel/attach.h"
#include "host/cache/frame_account.h"
#include "host/cache/page_policy.h"

namespace farfence::host {

struct StandingReservation {
  std::string name;  // A run of this name gets it, whatever it asked for.
  uint64_t bytes = 0;
  uint32_t user = 0;  // Who may give a run that name, besides root.
};

struct CacheOptions {
  uint64_t bytes = 0;
  bool fence = true;  // Without it, all partitions share one first-in-first-out queue.
  std::vector<StandingReservation> standing;
  bool damping = true;  // Without it, quotas follow each epoch's curves at once. For comparison.
};

struct Membership {
  std::unique_ptr<FrameAccount> frames;
  std::unique_ptr<PagePolicy> policy;  // Destroyed first.
};

// One `farfence run`: a reservation, a limit and a fair share, which its processes divide.
// It must outlive its memberships.
class CacheRun {
 public:
  virtual ~CacheRun() = default;

  // False while the frames of a new or raised reservation are being gathered. An error, with the reason,
  // if they cannot be had; the run then has the reservation that it had before.
  [[nodiscard]] virtual Result<bool> reservation_in_hand() const = 0;
  virtual Result<> change(const channel::RunSpec& spec, Instant now) = 0;

  // `inherited` frames are already resident, after a fork or a daemon restart; the allowance starts above
  // them. `wake` is called, from any thread and without blocking, when the target changes or frames come
  // free.
  virtual Membership join(int pid, uint64_t inherited, std::function<void()> wake, Instant now) = 0;

  // The miss curve, the quota, and the reasons for the last moves.
  [[nodiscard]] virtual nlohmann::json explain() const = 0;
};

class Cache {
 public:
  static Result<std::unique_ptr<Cache>> create(const CacheOptions& options);
  virtual ~Cache() = default;

  virtual Result<std::unique_ptr<CacheRun>> open_run(const channel::RunSpec& spec, Instant now) = 0;
  // Runs the controller, and returns when to call again.
  virtual Instant tick(Instant now) = 0;
  // No quota changes during `read`. Faults may wait for it, so it must take no lock.
  virtual void while_still(const std::function<void()>& read) = 0;
};

}  // namespace farfence::host
