#pragma once

#include "host/paging/partition.h"
#include "host/pools/pools.h"

namespace farfence::host {

// Where a process's faults are learnt of.
class FaultSource {
 public:
  virtual ~FaultSource() = default;

  // Appends a few, and returns those of the `signalled` stripes that may have more.
  virtual Stripes read_faults(std::vector<Fault>& faults, Stripes signalled, Instant now) = 0;
  // Its own slow work, at each turn in the bulk pool.
  virtual void maintain(Instant /*now*/) {}
  [[nodiscard]] virtual Instant upkeep_due() const { return kNever; }
  // Changes whenever there is a fault or hint that raises no signal.
  [[nodiscard]] virtual uint64_t hint_mark() const = 0;
  virtual void set_watched(bool watched) = 0;
  // From now on faults signal this pool, as do those that wait.
  virtual void signal_faults(const Pool& pool) = 0;
  // Likewise for its doorbell.
  virtual void signal_upkeep(const Pool& pool) = 0;
};

// One partition's work, divided between the pools. Safe for any thread.
//
// Its run's class chooses one pool for its faults and one for its upkeep. The latter serves its faults too
// while they would delay others': while it forks, and while it scans beside a service.
class PooledPartition {
 public:
  PooledPartition(Pools& pools, RunTerms& run);
  ~PooledPartition() { pools_.release_number(number_); }

  [[nodiscard]] uint32_t number() const { return number_; }

  void start(Partition& partition, FaultSource& source);
  // Returns the workers that are still visiting. Repeat it until there are none, then call stop.
  std::vector<Worker*> close();
  void stop();

  // These two may be called at any time.
  void wake_for_faults(Stripes signalled = 0);
  void wake_for_upkeep() { wake(jobs_.load().upkeep); }

  void set_forking(bool forking);
  // Begins a fork. Whether the worker that asks is the only one visiting, as it then will be.
  [[nodiscard]] bool has_one_visitor();

 private:
  struct alignas(2) Jobs {
    Job faults;
    Job upkeep;
    bool operator==(const Jobs&) const = default;
  };

  // The partition as a member of one pool. Any of them takes replies, since it may have asked before a move.
  class Side final : public PoolMember {
   public:
    Side(PooledPartition& owner, Job job) : PoolMember(owner.run_), owner_(owner), job_(job) {}

   private:
    void take_turn(Lane& lane, Stripes signalled, Instant now) override;
    void open_reply(Bytes reply, Lane& lane) override { owner_.partition_->open_reply(reply, lane); }
    void take_reply(Lane& lane, Instant now) override { owner_.partition_->take_reply(lane, now); }
    void keep_reply(Bytes reply) override { owner_.keep(reply); }
    void count_visit(Duration time, Instant now) override;
    [[nodiscard]] Instant due() const override;
    [[nodiscard]] bool takes_hints() const override { return job_ == owner_.jobs_.load().faults; }
    [[nodiscard]] uint64_t hint_mark() const override { return owner_.source_->hint_mark(); }

    PooledPartition& owner_;
    const Job job_;
  };

  Side& side(Job job) { return sides_[static_cast<size_t>(job)]; }
  // If the partition changes pools meanwhile, that wakes the other.
  void wake(Job job, Stripes signalled = 0) { pools_[job].wake(side(job), signalled); }
  void serve_faults(Lane& lane, Stripes signalled, Instant now);
  void keep(Bytes reply);
  void take_kept_replies(Lane& lane, Instant now);
  [[nodiscard]] Jobs jobs_wanted(Instant now) const;
  void choose_pools(Instant now);
  void move_to(Jobs jobs);

  Pools& pools_;
  RunTerms& run_;
  const uint32_t number_ = pools_.take_number();
  Partition* partition_ = nullptr;
  FaultSource* source_ = nullptr;
  std::deque<Side> sides_;

  std::atomic<bool> serving_asked_ = false;
  std::atomic<Jobs> jobs_{};
  std::atomic<bool> forking_ = false;
  std::atomic<Instant> aside_until_{};
  std::atomic<bool> told_watched_ = false;
  SpinningMutex moving_;  // Held while the partition changes pools, or its source is told of a change.

  SpinningMutex kept_mutex_;
  std::vector<std::vector<std::byte>> kept_;  // Replies, for the bulk pool's next turn.
};

}  // namespace farfence::host
