#pragma once

#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <set>

#include "host/daemon/processes/run_rooms.h"
#include "host/daemon/refusal_log.h"
#include "host/paging/context.h"
#include "host/state/losses.h"
#include "host/state/run_file.h"

namespace farfence::host {

// One `farfence run`, or one library user's attachment. It ends with the last reference to it.
struct Run {
  // These two are under the lock of Runs, but the record's token, owner and founder never change.
  RunRecord record;
  std::set<ProcessId> holders;

  std::unique_ptr<CacheRun> cache;
  RunTerms terms;
  std::mutex turn;                     // Held from asking for terms until they are recorded or refused.
  std::atomic<bool> admitted = false;  // From then on a process that bears its token just joins.
};

// It keeps the whole run open.
inline std::shared_ptr<CacheRun> cache_of(const std::shared_ptr<Run>& run) { return {run, run->cache.get()}; }

struct RunLimits {
  uint64_t process_commit_bytes = 0;
  uint64_t user_commit_bytes = 0;
  channel::Commit usual_commit = channel::Commit::map;
};

// The runs on this host, and their records. It judges nobody: Admission does. Safe for any thread.
//
// A configured reservation belongs to the oldest run of its name, until that ends or is *spent*: its founder
// has ended, and what lingers makes no real use of the cache.
class Runs {
 public:
  Runs(Cache& cache, std::filesystem::path state_dir, RunLimits limits,
       std::vector<StandingReservation> standing, LossRecord& losses)
      : cache_(cache),
        state_dir_(std::move(state_dir)),
        limits_(limits),
        standing_(std::move(standing)),
        losses_(losses) {}

  // Before any run opens. A check of the settings has no fleet, and does without.
  void keep_room_on_donors(Reservations& reservations);

  // A run that is not yet admitted. Its reservation is being gathered.
  Result<std::shared_ptr<Run>> open(const RunRecord& record, uint64_t may_hold_bytes);
  // Puts terms in force that the cache has granted, and records them. That admits a new run.
  Result<> grant(Run& run, const channel::RunSpec& spec);

  // A run that an earlier daemon admitted. It gets as much of its reservation as the cache has room for, so
  // those with a configured one go first, and then the oldest. Without a file, nothing is written.
  std::shared_ptr<Run> reopen(const RunRecord& record, std::optional<RunFile> file);
  // Until then no record is removed, so a daemon that fails to start leaves them all.
  void finish_restoring() {
    cache_.finish_restoring();
    restoring_ = false;
  }

  // False if the process holds the run already.
  Result<bool> add_holder(Run& run, ProcessId holder);
  void remove_holder(Run& run, ProcessId holder);

  // Removes the records of ended runs, and passes configured reservations on.
  void tend();

  // Replaces the configured reservations. Only Admission calls this and the next two, under a lock of its
  // own.
  void configure(std::vector<StandingReservation> standing);
  [[nodiscard]] const StandingReservation* standing_for(std::string_view name) const;
  // Whether a new run of that name would get a configured reservation.
  [[nodiscard]] bool is_standing_free(std::string_view name) const;

  [[nodiscard]] std::shared_ptr<Run> find(const channel::RunToken& token) const;
  [[nodiscard]] std::vector<std::shared_ptr<Run>> all() const;
  [[nodiscard]] channel::RunSpec spec_of(const Run& run) const;
  // A child of posix_spawn may attach only after the rest of its run has ended, with the terms that the run
  // began with. These are the ones that it ended with.
  [[nodiscard]] std::optional<channel::RunSpec> last_terms(const channel::RunToken& token);
  [[nodiscard]] const std::filesystem::path& state_dir() const { return state_dir_; }
  [[nodiscard]] RefusalLog& refusals() { return refusals_; }
  [[nodiscard]] const Losses& losses() const { return losses_; }

 private:
  struct Entry {
    std::weak_ptr<Run> run;
    uint64_t number = 0;
    std::optional<RunFile> file;
    channel::RunSpec terms;  // As last recorded.
  };

  // These need the lock.
  std::shared_ptr<Run> enter(const RunRecord& record, std::unique_ptr<CacheRun> cache,
                             std::optional<RunFile> file);
  void apply(Run& run, const channel::RunSpec& spec) const;
  void rewrite(Run& run);
  void forget_ended();
  void configure_rooms();
  void pass_on(const StandingReservation& standing);
  [[nodiscard]] std::vector<std::shared_ptr<Run>> oldest_first(std::string_view name) const;
  [[nodiscard]] std::shared_ptr<UserTerms> terms_of(uint32_t user) const;

  Cache& cache_;
  std::optional<RunRooms> rooms_;
  const std::filesystem::path state_dir_;
  const RunLimits limits_;
  std::vector<StandingReservation> standing_;
  RefusalLog refusals_;
  Losses losses_;
  std::atomic<bool> restoring_ = true;
  mutable std::mutex mutex_;
  std::map<channel::RunToken, Entry> runs_;
  std::deque<std::pair<channel::RunToken, channel::RunSpec>> ended_;  // The latest first.
  uint64_t last_number_ = 0;
};

}  // namespace farfence::host
