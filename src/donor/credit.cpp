#include "donor/credit.h"

#include <utility>

namespace farfence::donor {

namespace {

// Parts of the link. One caller's messages are evenly spaced, but those of many collide, and need more slack.
constexpr double kUsableAlone = 0.9;
constexpr double kUsableShared = 0.75;
constexpr double kUsableInBursts = 0.85;
constexpr double kPagingFloor = 0.1;
constexpr double kRepairShare = 0.35;
constexpr double kLeastInBursts = kPagingFloor + kRepairShare;  // However much services read.
constexpr double kRepairShareUncontested = 0.5;
// Repair may exceed its recent rate only so far, so that paging has time to make way. Without the factor, a
// puller whose uneven path lets it use just a part of its credit would never reach its share.
constexpr double kRepairRamp = 0.08;
constexpr double kRepairGrowth = 1.5;

// A debt of N times this divides the budget by N + 1. Below two messages, the credit oscillates.
constexpr double kDebtPerCaller = 128 << 10;
constexpr double kMostDebt = 1024 * kDebtPerCaller;
constexpr double kMemoryBytes = 6e6;  // Rates are averaged over the time that the link needs for this.
// On a slower link, bursts leave no room for services' reads. Writes and trials would wait behind them until
// hosts gave up on the donor: journal/fleet-model.md.
constexpr double kFastLink = 8e9 / 8;
constexpr Duration kSharedFor = 20ms;

}  // namespace

CreditPool::CreditPool(double link_rate) : link_rate_(link_rate) { advance(0, {}); }

double CreditPool::spend(const CallerId& caller, Flow flow, size_t bytes, Instant now) {
  const std::lock_guard lock(mutex_);
  charge(caller, flow, bytes, now);
  if (now - accounts_[static_cast<size_t>(Flow::paging)].shared_at < kSharedFor) {
    const double spared = link_rate_ >= kFastLink ? urgent_rate_ : 0;
    const double rate = std::max(kUsableInBursts * link_rate_ - spared, kLeastInBursts * link_rate_);
    const Duration length(static_cast<int64_t>(1e9 * static_cast<double>(bytes) / rate));
    busy_until_ = std::max(busy_until(), now - length) + length;
  }
  return share(flow);
}

void CreditPool::charge(const CallerId& caller, Flow flow, size_t bytes, Instant now) {
  Account& account = accounts_[static_cast<size_t>(flow)];
  if (std::exchange(account.last_caller, caller) != caller) account.shared_at = now;
  advance(flow == Flow::repair ? bytes : 0, now);
  // A caller that is alone keeps to the budget by itself. Its bursts only make up for lost time.
  if (now - account.shared_at < kSharedFor)
    account.debt = std::min(account.debt + static_cast<double>(bytes), kMostDebt);
}

void CreditPool::spend_on_batch_miss(const CallerId& caller, size_t bytes, Instant now) {
  constexpr size_t kSpentTogether = 32 << 10;
  if (unspent_batch_bytes_.fetch_add(bytes, std::memory_order_relaxed) + bytes < kSpentTogether) return;
  const std::lock_guard lock(mutex_);
  charge(caller, Flow::paging, unspent_batch_bytes_.exchange(0), now);
}

void CreditPool::tick(Instant now) {
  const std::lock_guard lock(mutex_);
  advance(0, now);
}

void CreditPool::advance(size_t repair_bytes, Instant now) {
  const double elapsed = to_seconds(std::max(now, updated_) - updated_);
  updated_ = std::max(now, updated_);
  const auto follow = [&, memory = kMemoryBytes / link_rate_](double& rate, uint64_t bytes) {
    rate = (rate * memory + static_cast<double>(bytes)) / (memory + elapsed);
  };
  follow(urgent_rate_, urgent_bytes_.exchange(0, std::memory_order_relaxed));
  follow(repair_rate_, repair_bytes);
  for (Account& account : accounts_) account.debt = std::max(account.debt - account.budget * elapsed, 0.0);

  auto& [paging, repair] = accounts_;
  const bool crowded = now - paging.shared_at < kSharedFor;
  const double usable = (crowded ? kUsableShared : kUsableAlone) * link_rate_;
  paging.budget = std::max(usable - urgent_rate_ - repair_rate_, kPagingFloor * link_rate_);
  repair.budget = std::min((paging.debt > 0 ? kRepairShare : kRepairShareUncontested) * link_rate_,
                           kRepairGrowth * repair_rate_ + kRepairRamp * link_rate_);
  for (Account& account : accounts_) account.share = account.budget / (1 + account.debt / kDebtPerCaller);
}

}  // namespace farfence::donor
