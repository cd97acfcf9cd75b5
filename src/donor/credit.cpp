#include "donor/credit.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace farfence::donor {

namespace {

constexpr double kHungry = 0.8;       // A caller that uses this much of its share is taken to want more.
constexpr double kIdle = 1e-5;        // Of the link. A caller that is slower is forgotten.
constexpr double kPagingFloor = 0.1;  // Of the link, however many demand reads there are.
constexpr Duration kMemory = 20ms;

double sum(const std::vector<double>& rates) { return std::accumulate(rates.begin(), rates.end(), 0.0); }

}  // namespace

double fair_level(std::vector<double> demands, double budget) {
  std::ranges::sort(demands);
  for (size_t i = 0; i + 1 < demands.size(); ++i) {
    const double even = budget / static_cast<double>(demands.size() - i);
    if (demands[i] >= even) return even;
    budget -= demands[i];
  }
  return budget;
}

CreditPool::CreditPool(double link_rate) : link_rate_(link_rate) {
  share_out(classes_[static_cast<size_t>(Flow::paging)], {}, kUsable * link_rate);
  share_out(classes_[static_cast<size_t>(Flow::repair)], {}, kRepairCap * link_rate);
}

double CreditPool::spend(const CallerId& caller, Flow flow, size_t bytes, Instant now) {
  const std::lock_guard lock(mutex_);
  end_period_if_due(now);
  Class& of = classes_[static_cast<size_t>(flow)];
  Usage& usage = of.callers[caller];
  usage.bytes += bytes;
  // Many may arrive within one period, so each newcomer's share follows their number at once.
  if (usage.is_new) usage.share = of.budget / static_cast<double>(of.callers.size());
  return usage.share;
}

void CreditPool::tick(Instant now) {
  const std::lock_guard lock(mutex_);
  end_period_if_due(now);
}

void CreditPool::end_period_if_due(Instant now) {
  const Duration elapsed = now - period_start_;
  if (elapsed < kPeriod) return;
  period_start_ = now;
  auto& [paging, repair] = classes_;
  auto paging_demands = measure_demands(paging, elapsed);
  auto repair_demands = measure_demands(repair, elapsed);

  const double urgent = static_cast<double>(urgent_bytes_.exchange(0)) / to_seconds(elapsed);
  const double bulk = kUsable * link_rate_ - urgent;
  const double repair_budget =
      std::clamp(bulk - sum(paging_demands), kRepairFloor * link_rate_, kRepairCap * link_rate_);
  const double paging_budget =
      std::max(bulk - std::min(sum(repair_demands), repair_budget), kPagingFloor * link_rate_);
  share_out(paging, std::move(paging_demands), paging_budget);
  share_out(repair, std::move(repair_demands), repair_budget);
}

std::vector<double> CreditPool::measure_demands(Class& of, Duration elapsed) const {
  const double kept = std::exp(-to_seconds(elapsed) / to_seconds(kMemory));
  std::vector<double> demands;
  for (auto it = of.callers.begin(); it != of.callers.end();) {
    Usage& usage = it->second;
    const double measured = static_cast<double>(usage.bytes) / to_seconds(elapsed);
    usage.rate = std::max(measured, kept * usage.rate + (1 - kept) * measured);
    if (usage.rate < kIdle * link_rate_) {
      it = of.callers.erase(it);
      continue;
    }
    demands.push_back(usage.rate >= kHungry * usage.share ? link_rate_ : usage.rate);
    usage.bytes = 0;
    usage.is_new = false;
    ++it;
  }
  return demands;
}

void CreditPool::share_out(Class& among, std::vector<double> demands, double budget) {
  among.budget = budget;
  among.level = fair_level(std::move(demands), budget);
  for (auto& [caller, usage] : among.callers) usage.share = among.level;
}

}  // namespace farfence::donor
