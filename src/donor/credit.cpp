#include "donor/credit.h"

#include <cmath>
#include <utility>

namespace farfence::donor {

namespace {

// Parts of the link. One caller's messages are evenly spaced, but those of many collide, and need more slack.
constexpr double kUsableAlone = 0.9;
constexpr double kUsableShared = 0.75;
constexpr double kUsableByRepair = 0.8;
constexpr double kUsableInBursts = 0.85;
constexpr double kPagingFloor = 0.1;
constexpr double kPagingShare = 0.4;                            // Beside repair, if it can use that much.
constexpr double kRepairShare = 0.35;                           // Whatever else there is.
constexpr double kLeastInBursts = kPagingFloor + kRepairShare;  // However much services read.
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

CreditPool::CreditPool(double link_rate) : link_rate_(link_rate) { advance({}, 0, {}); }

double CreditPool::spend(const CallerId& caller, Flow flow, size_t bytes, Instant now) {
  const std::lock_guard lock(mutex_);
  charge(caller, flow, bytes, now);
  if (is_shared(now)) {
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
  advance(flow, bytes, now);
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
  advance({}, 0, now);
}

bool CreditPool::is_shared(Instant now) const {
  return std::ranges::any_of(accounts_, [&](const Account& one) { return now - one.shared_at < kSharedFor; });
}

void CreditPool::advance(Flow flow, size_t bytes, Instant now) {
  const double elapsed = to_seconds(std::max(now, updated_) - updated_);
  updated_ = std::max(now, updated_);
  const auto follow = [&, memory = kMemoryBytes / link_rate_](double& rate, uint64_t moved) {
    rate = (rate * memory + static_cast<double>(moved)) / (memory + elapsed);
  };
  auto& [paging, repair] = accounts_;
  const uint64_t urgent_bytes = urgent_bytes_.exchange(0, std::memory_order_relaxed);
  const size_t repair_bytes = flow == Flow::repair ? bytes : 0;
  follow(urgent_rate_, urgent_bytes);
  follow(repair.rate, repair_bytes);
  follow(paging.rate, bytes - repair_bytes);
  seconds_before_paging_.store(
      seconds_before_paging_ + static_cast<double>(urgent_bytes + repair_bytes) / link_rate_,
      std::memory_order_relaxed);
  for (Account& account : accounts_) account.debt = std::max(account.debt - account.budget * elapsed, 0.0);

  const bool crowded = now - paging.shared_at < kSharedFor;
  const double usable = (crowded ? kUsableShared : kUsableAlone) * link_rate_;
  paging.budget = std::max(usable - urgent_rate_ - repair.rate, kPagingFloor * link_rate_);
  // A caller that is alone has no debt to show that it wants more, so it can always double.
  const double claimed = std::min(paging.debt > 0 ? HUGE_VAL : 2 * paging.rate, kPagingShare * link_rate_);
  const double left = kUsableByRepair * link_rate_ - urgent_rate_ - claimed;
  repair.budget = std::min(std::max(left, kRepairShare * link_rate_),
                           kRepairGrowth * repair.rate + kRepairRamp * link_rate_);
  for (Account& account : accounts_) account.share = account.budget / (1 + account.debt / kDebtPerCaller);
}

}  // namespace farfence::donor
