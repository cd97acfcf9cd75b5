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
// Its faults go to the urgent pool, unless that could delay a service's. The partition is then *set aside*,
// and the bulk pool serves its faults too: while it forks, and while it scans
// beside a service, since its faults then take long and wait for its bulk work's lock.
class PooledPartition {
 public:
  PooledPartition(Pools& pools, const RunTerms& run)
      : pools_(pools), urgent_(*this, run), bulk_(*this, run) {}
  ~PooledPartition() { pools_.release_number(number_); }

  [[nodiscard]] uint32_t number() const { return number_; }

  void start(Partition& partition, FaultSource& source);
  // Returns the workers that are still visiting. Repeat it until there are none, then call stop.
  std::vector<Worker*> close();
  void stop();

  // These two may be called at any time.
  void wake_for_faults(Stripes signalled = 0);
  void wake_for_upkeep() { pools_.bulk.wake(bulk_); }

  void set_forking(bool forking);
  // While it forks: the worker that asks is the only one visiting, and will be.
  [[nodiscard]] bool has_one_visitor();

 private:
  class Side : public PoolMember {
   public:
    Side(PooledPartition& owner, const RunTerms& run) : PoolMember(run), owner_(owner) {}

   protected:
    PooledPartition& owner_;

   private:
    void open_reply(Bytes reply, Lane& lane) final { owner_.partition_->open_reply(reply, lane); }
    void take_reply(Lane& lane, Instant now) final { owner_.partition_->take_reply(lane, now); }
  };

  class UrgentSide final : public Side {
    using Side::Side;
    void take_turn(Lane& lane, Stripes signalled, Instant now) override;
    void keep_reply(Bytes reply) override;
    [[nodiscard]] Instant due() const override;
    [[nodiscard]] uint64_t hint_mark() const override { return owner_.source_->hint_mark(); }
  };

  class BulkSide final : public Side {
    using Side::Side;
    void take_turn(Lane& lane, Stripes signalled, Instant now) override;
    void keep_reply(Bytes reply) override { owner_.keep(reply); }
    [[nodiscard]] Instant due() const override;
  };

  void serve_faults(Lane& lane, Stripes signalled, Instant now);
  void keep(Bytes reply);
  void take_kept_replies(Lane& lane, Instant now);
  void choose_pool(Instant now);

  Pools& pools_;
  const uint32_t number_ = pools_.take_number();
  Partition* partition_ = nullptr;
  FaultSource* source_ = nullptr;
  UrgentSide urgent_;
  BulkSide bulk_;

  std::atomic<bool> serving_asked_ = false;
  std::atomic<bool> aside_ = false;
  std::atomic<bool> forking_ = false;
  std::atomic<Instant> aside_until_{};
  std::atomic<bool> told_watched_ = false;
  SpinningMutex moving_;  // Held while the partition changes pools, or its source is told of a change.

  SpinningMutex kept_mutex_;
  std::vector<std::vector<std::byte>> kept_;  // Replies, for the bulk pool's next turn.
};

}  // namespace farfence::host
