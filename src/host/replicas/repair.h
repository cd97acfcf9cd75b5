#pragma once

#include <map>
#include <memory>

#include "host/fleet/repair_throttle.h"
#include "host/replicas/audits.h"
#include "host/replicas/clearing.h"
#include "host/replicas/extent_ring.h"
#include "host/replicas/inquest.h"

namespace farfence::host {

// Closes the gap between the copies that each committed extent has and those that it should have.
// A failure only changes the map; this loop sees the shortfall, so a second failure needs no special path.
// No copy is given up before those that replace it are complete and checked. Second copies come before third
// ones, for jobs, for room and on the links.
class Repair {
 public:
  Repair(ExtentMap& map, Grants& grants, Fleet& fleet, StoredPages& pages)
      : map_(map), grants_(grants), fleet_(fleet), pages_(pages) {}
  Repair(const Repair&) = delete;
  ~Repair();

  Instant run(Outgoing& outgoing, Instant now);
  void on_reply(const wire::Header& header, wire::Reader reader, Instant now);

  // Why some extent cannot get a second copy, or a third that a fork waits for, if that is so.
  [[nodiscard]] channel::Refusal shortage() const { return shortage_; }
  // Some pages are on no donor within reach, and are not proved lost.
  [[nodiscard]] bool in_doubt() const { return inquest_.any_doubt(); }

 private:
  struct Sync {
    wire::Sync request;
    Inquest::Question question;
    uint64_t id = 0;
    Instant started;
    Instant due;
    Sendings unanswered;

    [[nodiscard]] DonorIndex donor() const { return question.target.donor; }
  };
  struct Job {
    JobBound* counted = nullptr;  // Against this.
    std::unique_ptr<Sync> sync;
  };

  void reconcile(Extent extent, Instant now);
  void unqueue(Extent extent);
  void regrant(Extent extent, Instant now);
  [[nodiscard]] Copies keepers(Extent extent) const;
  [[nodiscard]] Copies to_complete(Extent extent) const;
  [[nodiscard]] Copies within_reach(Extent extent) const;
  void relieve(Extent extent, Instant now);
  [[nodiscard]] bool lacks_only_third(Extent extent) const;
  Ceiling ceiling_without_source();
  Ceiling ceiling_beside(const Copies& partners);
  void add_copies(Extent extent, size_t count, Instant now);
  [[nodiscard]] wire::Need need_of(Extent extent) const;
  void do_without(Extent extent, const Copies& kept, channel::Refusal refusal, Ceiling ceiling, Instant now);
  void add_next_copies(Extent extent, Instant now);
  void start_jobs(Instant now);
  void start_jobs(ExtentRing& queue, JobBound& bound, wire::SyncRank rank, ptrdiff_t most, Instant now);
  void start_moves(Instant now);
  void start_move(Extent extent, std::vector<Move>& moves, Instant now);
  void advance(Extent extent, Job& job, Instant now);
  void start_sync(Extent extent, const Copy& target, Job& job, Instant now);
  [[nodiscard]] wire::SyncRank rank_of(Extent extent) const;
  Instant send_syncs(Outgoing& outgoing, Instant now);
  Instant ask_for(Extent extent, Sync& sync, Outgoing& outgoing, Instant now);
  void finish_sync(Extent extent, const Sync& sync, const wire::SyncResult& result, Instant now);
  void find_detour(Extent extent, wire::CopyId stranded, Instant now);
  void go_around(Extent extent, const Sync& sync, wire::CopyId crawling_source, Instant now);
  bool add_detour(Extent extent, const Copy& source, bool in_reach_only, Instant now);
  void lose_all(Extent extent, Instant now);
  void lose(Extent extent, const ExtentVersions& versions);
  void finish(Extent extent);
  void end_job(Extent extent);
  void retry_later(Extent extent, Instant now);

  ExtentMap& map_;
  Grants& grants_;
  Fleet& fleet_;
  StoredPages& pages_;
  Inquest inquest_{map_, fleet_};
  Audits audits_{map_, fleet_, pages_};
  Unplaced unplaced_{map_, fleet_.wants};
  Clearing clearing_{map_, grants_, fleet_};

  std::map<Extent, Job> jobs_;
  ExtentRing queued_;                         // For a job.
  ExtentRing queued_thirds_;                  // Likewise.
  Instant rest_until_{};                      // No job starts before.
  absl::btree_set<Extent> queued_unwritten_;  // For their turn to ask for grants.
  absl::btree_set<Extent> parked_;            // Until retry_at_.
  ExtentRing parked_thirds_;                  // They may wait for days, so only some are tried each time.
  // These two are found at most once for each run.
  std::optional<Ceiling> ceiling_without_source_;
  std::optional<Ceiling> ceiling_for_third_;
  Instant retry_at_ = kNever;
  uint64_t turn_ = 0;
  uint64_t balance_round_ = 0;
  Extent last_considered_ = 0;  // For a move.
  channel::Refusal shortage_ = channel::Refusal::none;
};

}  // namespace farfence::host
