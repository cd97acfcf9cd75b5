#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <memory>
#include <optional>
#include <vector>

#include "host/state/records.h"
#include "members/room.h"

namespace farfence::host {

using DonorList = absl::InlinedVector<DonorIndex, 8>;

// Extents that are kept on the same few donors, so that two deaths take pages from few processes.
//
// Nothing names those donors: they are the ones that have most of its copies. A new copy goes to the first
// holder that can take it, so one stand-in gets all the detours and repairs, and the balancer gathers the
// rest. Used under the fleet's lock.
struct Group {
  struct Holder {
    DonorIndex donor = 0;
    int64_t copies = 0;
    bool leaving = false;  // The balancer is moving the group off it.
    // For its first copies, if the balancer has chosen it by a load that may be stale. A refusal ends the
    // move, so a few copies that slip under it do not bring all the others along.
    std::optional<Ceiling> first_ceiling;
  };

  void count(DonorIndex donor, int change) {
    auto holder = std::ranges::find(holders, donor, &Holder::donor);
    if (holder == holders.end()) holder = holders.insert(holder, {donor});
    holder->copies += change;
    if (holder->copies == 0 && change < 0) holders.erase(holder);
  }

  // The holders that it is not leaving, the one with most copies first.
  [[nodiscard]] DonorList preferred() const {
    absl::InlinedVector<Holder, 8> ranked(holders.begin(), holders.end());
    std::ranges::sort(ranked, {},
                      [](const Holder& holder) { return std::pair(-holder.copies, holder.donor); });
    DonorList donors;
    for (const Holder& holder : ranked) {
      if (!holder.leaving) donors.push_back(holder.donor);
    }
    return donors;
  }

  channel::RunToken run{};
  size_t copies = kLeastCopies;  // Of each extent, and so the number of its donors.
  size_t extents = 0;
  std::vector<Holder> holders;
  bool crowds_its_donors = false;  // It was split from another, and is to get donors of its own.
  Instant still_until{};           // The balancer leaves it alone.
};

using SharedGroup = std::shared_ptr<Group>;

}  // namespace farfence::host
