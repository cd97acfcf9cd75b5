#pragma once

#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <set>

#include "host/daemon/processes/namesakes.h"
#include "host/daemon/processes/run_rooms.h"
#include "host/daemon/refusal_log.h"
#include "host/paging/context.h"
#include "host/state/losses.h"
#include "host/state/run_file.h"
#include "host/state/run_ties.h"

namespace farfence::host {

// See unpaged_watch.h.
struct UnpagedProcess {
  int pid = 0;
  std::string program;
  uint64_t bytes = 0;
  std::string reason;
};

// One `farfence run`, or one library user's attachment. It ends with the last reference to it.
struct Run {
  // These two are under the lock of Runs, but the record's token, owner, founder and container never change.
  RunRecord record;
  std::set<ProcessId> holders;

  std::unique_ptr<CacheRun> cache;
  RunTerms terms;
  std::mutex turn;                     // Held from asking for terms until they are recorded or refused.
  std::atomic<bool> admitted = false;  // From then on a process that bears its token just joins.
  std::atomic<std::shared_ptr<const std::vector<UnpagedProcess>>> unpaged;  // The large ones, or null.
};

// It keeps the whole run open.
inline std::shared_ptr<CacheRun> cache_of(const std::shared_ptr<Run>& run) { return {run, run->cache.get()}; }

// The processes of runs, as Admission needs them. Safe for any thread.
class RunProcesses {
 public:
  virtual ~RunProcesses() = default;

  // Keeps a run that outlasts exec open for as long as the process lives.
  virtual Result<> hold_run(int pid, std::shared_ptr<Run> run) = 0;
  // Whether some process may have ended whose frames and run are still held.
  [[nodiscard]] virtual bool has_ends_to_tend() const = 0;
  // Whether all its processes have, so that it will close as soon as the daemon has cleared them away.
  [[nodiscard]] virtual bool has_ended(const Run& run) const = 0;
  // Fails if no later daemon could find the record of a new run.
  virtual Result<> mend_state() = 0;
  // Those that are paged. The first has most of the cache, reserved or held.
  [[nodiscard]] virtual std::vector<int> pids_of(const Run& run) const = 0;
};

struct RunPlaces {
  std::filesystem::path state_dir;
  std::filesystem::path socket;
};

struct RunLimits {
  uint64_t process_commit_bytes = 0;
  uint64_t user_commit_bytes = 0;
  channel::Commit usual_commit = channel::Commit::map;
};

// The runs on this host, and their records. It judges nobody: Admission does. Safe for any thread.
class Runs {
 public:
  Runs(Cache& cache, RunPlaces places, RunLimits limits, std::vector<StandingReservation> standing,
       LossRecord& losses)
      : cache_(cache),
        places_(std::move(places)),
        ties_(places_.socket),
        limits_(limits),
        standing_(std::move(standing)),
        losses_(losses) {}

  // Before any run opens. A check of the settings has no fleet, and does without.
  void keep_room_on_donors(Reservations& reservations);

  // A run that is not yet admitted. Its reservation is being gathered.
  Result<std::shared_ptr<Run>> open(const RunRecord& record, uint64_t may_hold_bytes);
  // Has the cache gather what these terms need.
  Result<> ask_cache(const Run& run, const channel::RunSpec& spec) const;
  // Puts terms in force that the cache has granted, and records them. That admits a new run.
  Result<> grant(Run& run, const channel::RunSpec& spec);
  // What `set` has stated takes the place of what the run once asked for.
  void forget_asked(Run& run, bool reservation, bool room);

  // A run that an earlier daemon admitted. It gets as much of its reservation as the cache has room for, so
  // those with a configured one go first, and then the oldest. Without a file, nothing is written.
  std::shared_ptr<Run> reopen(const RunRecord& record, std::optional<RunFile> file);
  // Until then no record is removed, so a daemon that fails to start leaves them all.
  void finish_restoring();
  // Records what the new daemon has made of them.
  void update_records();

  // False if the process holds the run already.
  Result<bool> add_holder(Run& run, ProcessId holder);
  // After the last, the run stays open for as long as some process is tied to it.
  void remove_holder(Run& run, ProcessId holder);
  [[nodiscard]] bool is_tied(const channel::RunToken& token) const { return ties_.is_held(token); }

  // Removes the records of ended runs, and passes configured reservations on.
  void tend();

  // Replaces the configured reservations. Only Admission calls these, under a lock of its own.
  void configure(std::vector<StandingReservation> standing);
  // Their room on donors changes only now, so that runs can first reserve what they had of it.
  void configure_rooms();
  // The size of the configured reservation that each run would have, if any.
  using Configured = std::map<std::shared_ptr<Run>, uint64_t>;
  [[nodiscard]] Configured holders_of(std::span<const StandingReservation> standing) const;
  [[nodiscard]] const StandingReservation* standing_for(std::string_view name) const;
  // Whether a new run of its name would get it.
  enum class Prospect { none, once_it_grows, at_once };
  [[nodiscard]] Prospect prospect_of(const StandingReservation& standing) const;

  [[nodiscard]] std::shared_ptr<Run> find(const channel::RunToken& token) const;
  [[nodiscard]] std::vector<std::shared_ptr<Run>> all() const;
  [[nodiscard]] RunRecord record_of(const Run& run) const;
  [[nodiscard]] channel::RunSpec spec_of(const Run& run) const { return record_of(run).spec; }
  // A process that is not tied to its run may attach after that has ended, with the terms that the run began
  // with. These are the ones that it ended with.
  [[nodiscard]] std::optional<channel::RunSpec> last_terms(const channel::RunToken& token);
  [[nodiscard]] const RunPlaces& places() const { return places_; }
  [[nodiscard]] RefusalLog& refusals() { return refusals_; }
  [[nodiscard]] const Losses& losses() const { return losses_; }

 private:
  struct Entry {
    std::weak_ptr<Run> run;
    std::shared_ptr<Run> tied;  // The same, from its last holder's end until its tie is free.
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
  void keep_if_tied(Entry& entry) const;
  void pass_on(const StandingReservation& standing);
  // Null if none is to have it.
  [[nodiscard]] std::shared_ptr<Run> rightful_holder_of(const StandingReservation& standing) const;
  // Those that may have it, oldest first.
  [[nodiscard]] std::vector<std::shared_ptr<Run>> namesakes_of(const StandingReservation& standing) const;
  [[nodiscard]] bool is_named_service(const RunRecord& record) const;
  // With what the configuration adds to a run of that record's name and user.
  [[nodiscard]] channel::RunSpec in_effect(channel::RunSpec spec, const RunRecord& record) const;
  [[nodiscard]] std::shared_ptr<UserTerms> terms_of(uint32_t user) const;

  Cache& cache_;
  std::optional<RunRooms> rooms_;
  const RunPlaces places_;
  const RunTies ties_;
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
