#pragma once

#include <algorithm>
#include <map>
#include <mutex>
#include <vector>

#include "wire/partners.h"
#include "wire/transport.h"

namespace farfence::donor {

// What this donor shares with each of the others, by the hosts' last heartbeats. Safe for any thread.
class Partners {
 public:
  // Returns those with which it shares most.
  wire::PartnerTags note(const CallerId& host, const wire::Partners& partners) {
    const std::lock_guard lock(mutex_);
    replace(told_[host], partners);
    return closest_;
  }

  void forget(const CallerId& host) {
    const std::lock_guard lock(mutex_);
    if (const auto known = told_.extract(host)) replace(known.mapped(), {});
  }

 private:
  void replace(wire::Partners& told, const wire::Partners& partners) {
    if (told == partners) return;
    for (const auto [tag, extents] : told) add(tag, -extents);
    for (const auto [tag, extents] : told = partners) add(tag, extents);
    std::vector<std::pair<wire::DonorTag, int64_t>> most(closest_.size());
    std::ranges::partial_sort_copy(shared_, most, std::greater(), kExtents, kExtents);
    std::ranges::transform(most, closest_.begin(), [](const auto& partner) { return partner.first; });
  }

  void add(wire::DonorTag tag, int extents) {
    if ((shared_[tag] += extents) == 0) shared_.erase(tag);
  }

  static constexpr auto kExtents = [](const auto& partner) { return partner.second; };

  std::mutex mutex_;
  std::map<CallerId, wire::Partners> told_;
  std::map<wire::DonorTag, int64_t> shared_;
  wire::PartnerTags closest_{};
};

}  // namespace farfence::donor
