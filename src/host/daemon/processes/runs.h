#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "host/daemon/bell.h"
#include "host/daemon/refusal_log.h"
#include "host/paging/context.h"

namespace farfence::host {

// One `farfence run`, or one library user's attachment. It ends with the last reference to it.
struct Run {
  channel::RunToken token{};
  uint32_t owner = 0;
  channel::RunSpec spec;  // Under the lock of Runs.
  std::unique_ptr<CacheRun> cache;
  RunTerms terms;
};

// It keeps the whole run open.
inline std::shared_ptr<CacheRun> cache_of(const std::shared_ptr<Run>& run) { return {run, run->cache.get()}; }

struct RunLimits {
  uint64_t process_commit_bytes = 0;
  uint64_t user_reserve_bytes = 0;
  uint64_t user_commit_bytes = 0;
};

struct Refused {
  channel::Refusal refusal;
  std::string reason;
};

// The runs on this host. Safe for any thread.
class Runs {
 public:
  // `controller` is rung when the cache needs a tick.
  Runs(Cache& cache, Bell& controller, RunLimits limits, std::vector<StandingReservation> standing)
      : cache_(cache), controller_(controller), limits_(limits), standing_(std::move(standing)) {}

  // The run with this token, which is opened if there is none.
  tl::expected<std::shared_ptr<Run>, Refused> join(const channel::RunToken& token,
                                                   const channel::RunSpec& spec, uint32_t user);
  // Blocks until the frames are in hand.
  static Result<> await_reservation(const Run& run);
  // Blocks likewise. On failure the run stays as it was.
  Result<> change(Run& run, const channel::RunSpec& spec);

  [[nodiscard]] std::vector<std::shared_ptr<Run>> named(std::string_view name) const;
  [[nodiscard]] channel::RunSpec spec_of(const Run& run) const;
  [[nodiscard]] RefusalLog& refusals() { return refusals_; }

 private:
  void apply(Run& run, const channel::RunSpec& spec) const;
  [[nodiscard]] uint64_t reserved_by(uint32_t user) const;
  [[nodiscard]] std::shared_ptr<UserTerms> terms_of(uint32_t user) const;

  Cache& cache_;
  Bell& controller_;
  const RunLimits limits_;
  const std::vector<StandingReservation> standing_;
  RefusalLog refusals_;
  mutable std::mutex mutex_;
  std::map<channel::RunToken, std::weak_ptr<Run>> runs_;
};

}  // namespace farfence::host
