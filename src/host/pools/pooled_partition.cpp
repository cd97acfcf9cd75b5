#include "host/pools/pooled_partition.h"

namespace farfence::host {
namespace {

constexpr Duration kScanAsideFor = 50ms;
constexpr size_t kMostKeptReplies = 1024;  // Further ones are lost, like any that the network drops.

}  // namespace

PooledPartition::PooledPartition(Pools& pools, RunTerms& run) : pools_(pools), run_(run) {
  for (const Job job : kJobs) sides_.emplace_back(*this, job);
}

void PooledPartition::start(Partition& partition, FaultSource& source) {
  partition_ = &partition;
  source_ = &source;
  const std::lock_guard lock(moving_);
  const Jobs jobs = jobs_ = jobs_wanted({});
  for (const Job job : kJobs) pools_[job].add(side(job), number_);
  source.signal_faults(pools_[jobs.faults]);
  source.signal_upkeep(pools_[jobs.upkeep]);
  wake_for_faults(kAllStripes);
  wake_for_upkeep();
}

std::vector<Worker*> PooledPartition::close() {
  std::vector<Worker*> visitors;
  if (partition_ == nullptr) return visitors;
  for (const Job job : kJobs) std::ranges::copy(pools_[job].close(side(job)), std::back_inserter(visitors));
  return visitors;
}

void PooledPartition::stop() {
  if (partition_ == nullptr) return;
  for (const Job job : kJobs) pools_[job].remove(side(job));
}

void PooledPartition::wake_for_faults(Stripes signalled) {
  serving_asked_ = true;
  wake(jobs_.load().faults, signalled);
}

void PooledPartition::Side::take_turn(Lane& lane, Stripes signalled, Instant now) {
  const Jobs jobs = owner_.jobs_;
  if (job_ == jobs.upkeep) owner_.take_kept_replies(lane, now);
  if (job_ == jobs.faults) owner_.serve_faults(lane, signalled, now);
  if (job_ == jobs.upkeep) {
    owner_.partition_->maintain(lane, now);
    owner_.source_->maintain(now);
  }
  // After a move during this visit, the new pool's timer may not have what the visit made due.
  if (owner_.jobs_.load() != jobs) {
    owner_.wake_for_faults();
    owner_.wake_for_upkeep();
  }
  owner_.choose_pools(now);
}

void PooledPartition::serve_faults(Lane& lane, Stripes signalled, Instant now) {
  lane.faults.clear();
  if (const Stripes more = source_->read_faults(lane.faults, signalled, now)) wake(jobs_.load().faults, more);
  const bool asked = serving_asked_ && serving_asked_.exchange(false);
  if (asked || !lane.faults.empty() || partition_->has_hints() || partition_->demand_due() <= now)
    partition_->serve(lane.faults, lane, now);
  if (partition_->has_hints()) wake(jobs_.load().faults);
  const auto watched = [&] { return side(jobs_.load().faults).watched(); };
  while (watched() != told_watched_) {
    const std::lock_guard lock(moving_);
    told_watched_ = watched();
    source_->set_watched(told_watched_);
  }
}

Instant PooledPartition::Side::due() const {
  const Jobs jobs = owner_.jobs_;
  return std::min(
      job_ == jobs.faults ? owner_.partition_->demand_due() : kNever,
      job_ == jobs.upkeep ? std::min(owner_.partition_->upkeep_due(), owner_.source_->upkeep_due()) : kNever);
}

void PooledPartition::Side::count_visit(Duration time, Instant now) {
  if (job_ == Job::service_faults || job_ == Job::busy_service_faults) owner_.run_.appetite.add(time, now);
}

void PooledPartition::keep(Bytes reply) {
  std::unique_lock lock(kept_mutex_);
  if (kept_.size() < kMostKeptReplies) kept_.emplace_back(reply.begin(), reply.end());
  lock.unlock();
  wake_for_upkeep();
}

void PooledPartition::take_kept_replies(Lane& lane, Instant now) {
  std::unique_lock lock(kept_mutex_);
  const auto replies = std::exchange(kept_, {});
  lock.unlock();
  for (const std::vector<std::byte>& reply : replies) {
    partition_->open_reply(reply, lane);
    partition_->take_reply(lane, now);
  }
}

void PooledPartition::set_forking(bool forking) {
  const std::lock_guard lock(moving_);
  forking_ = forking;
  const Job upkeep = jobs_.load().upkeep;
  for (const Job job : kJobs) {
    const unsigned while_forking = job == upkeep ? 1 : 0;
    pools_[job].limit_visitors(side(job), forking ? while_forking : UINT_MAX);
  }
  if (forking) move_to({.faults = upkeep, .upkeep = upkeep});
  wake_for_upkeep();
}

bool PooledPartition::has_one_visitor() {
  if (!forking_) set_forking(true);
  return std::ranges::all_of(kJobs, [&](Job job) {
    return pools_[job].visitors(side(job)) <= (job == jobs_.load().upkeep ? 1U : 0);
  });
}

PooledPartition::Jobs PooledPartition::jobs_wanted(Instant now) const {
  if (forking_) return jobs_;
  if (run_.latency_class.load(std::memory_order_relaxed))
    return {run_.appetite.is_large(now) ? Job::busy_service_faults : Job::service_faults,
            Job::service_upkeep};
  return {now < aside_until_.load() ? Job::batch_upkeep : Job::batch_faults, Job::batch_upkeep};
}

void PooledPartition::choose_pools(Instant now) {
  if (partition_->scans_beside_a_service()) aside_until_ = now + kScanAsideFor;
  if (jobs_wanted(now) == jobs_.load()) return;
  const std::lock_guard lock(moving_);
  move_to(jobs_wanted(now));
}

void PooledPartition::move_to(Jobs jobs) {
  const Jobs before = jobs_.exchange(jobs);
  if (jobs.faults != before.faults) {
    source_->signal_faults(pools_[jobs.faults]);
    wake_for_faults(kAllStripes);
  }
  if (jobs.upkeep != before.upkeep) {
    source_->signal_upkeep(pools_[jobs.upkeep]);
    wake_for_upkeep();
  }
}

}  // namespace farfence::host
