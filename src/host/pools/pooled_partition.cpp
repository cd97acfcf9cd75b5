#include "host/pools/pooled_partition.h"

namespace farfence::host {
namespace {

constexpr Duration kScanAsideFor = 50ms;
constexpr size_t kMostKeptReplies = 1024;  // Further ones are lost, like any that the network drops.

}  // namespace

void PooledPartition::start(Partition& partition, FaultSource& source) {
  partition_ = &partition;
  source_ = &source;
  pools_.urgent.add(urgent_, number_);
  pools_.bulk.add(bulk_, number_);
  source.signal_faults(pools_.urgent);
  source.signal_upkeep(pools_.bulk);
  wake_for_faults(kAllStripes);
  wake_for_upkeep();
}

std::vector<Worker*> PooledPartition::close() {
  std::vector<Worker*> visitors = pools_.urgent.close(urgent_);
  std::ranges::copy(pools_.bulk.close(bulk_), std::back_inserter(visitors));
  return visitors;
}

void PooledPartition::stop() {
  if (partition_ == nullptr) return;
  pools_.urgent.remove(urgent_);
  pools_.bulk.remove(bulk_);
}

// If the partition changes pools meanwhile, that wakes the other.
void PooledPartition::wake_for_faults(Stripes signalled) {
  serving_asked_ = true;
  aside_ ? pools_.bulk.wake(bulk_, signalled) : pools_.urgent.wake(urgent_, signalled);
}

void PooledPartition::UrgentSide::take_turn(Lane& lane, Stripes signalled, Instant now) {
  owner_.serve_faults(lane, signalled, now);
  owner_.choose_pool(now);
}

void PooledPartition::BulkSide::take_turn(Lane& lane, Stripes signalled, Instant now) {
  owner_.take_kept_replies(lane, now);
  if (owner_.aside_) owner_.serve_faults(lane, signalled, now);
  owner_.partition_->maintain(lane, now);
  owner_.source_->maintain(now);
  owner_.choose_pool(now);
}

void PooledPartition::serve_faults(Lane& lane, Stripes signalled, Instant now) {
  lane.faults.clear();
  const Stripes more = source_->read_faults(lane.faults, signalled, now);
  const bool asked = serving_asked_ && serving_asked_.exchange(false);
  if (asked || !lane.faults.empty() || partition_->has_hints() || partition_->demand_due() <= now)
    partition_->serve(lane.faults, lane, now);
  if (more != 0 || partition_->has_hints()) wake_for_faults(more);
  while (urgent_.watched() != told_watched_) {
    const std::lock_guard lock(moving_);
    told_watched_ = urgent_.watched();
    source_->set_watched(told_watched_);
  }
}

Instant PooledPartition::UrgentSide::due() const {
  return owner_.aside_ ? kNever : owner_.partition_->demand_due();
}

Instant PooledPartition::BulkSide::due() const {
  const Partition& partition = *owner_.partition_;
  return std::min(partition.upkeep_due(), owner_.aside_ ? partition.demand_due() : kNever);
}

void PooledPartition::UrgentSide::keep_reply(Bytes reply) {
  owner_.keep(reply);
  owner_.wake_for_upkeep();
}

void PooledPartition::keep(Bytes reply) {
  const std::lock_guard lock(kept_mutex_);
  if (kept_.size() < kMostKeptReplies) kept_.emplace_back(reply.begin(), reply.end());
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
  forking_ = forking;
  pools_.bulk.limit_visitors(bulk_, forking ? 1 : UINT_MAX);
  if (forking) choose_pool({});
  wake_for_upkeep();
}

bool PooledPartition::has_one_visitor() {
  return pools_.urgent.visitors(urgent_) == 0 && pools_.bulk.visitors(bulk_) <= 1;
}

void PooledPartition::choose_pool(Instant now) {
  if (partition_->scans_beside_a_service()) aside_until_ = now + kScanAsideFor;
  const auto belongs_aside = [&] { return forking_ || now < aside_until_.load(); };
  if (belongs_aside() == aside_ && !forking_) return;
  const std::lock_guard lock(moving_);
  const bool aside = belongs_aside();
  if (aside_.exchange(aside) == aside) return;
  pools_.urgent.limit_visitors(urgent_, aside ? 0 : UINT_MAX);
  source_->signal_faults(aside ? pools_.bulk : pools_.urgent);
  wake_for_faults(kAllStripes);
}

}  // namespace farfence::host
