#include "host/replicas/routes.h"

#include "base/dice.h"
#include "host/fleet/fleet.h"

namespace farfence::host {

std::array<CopyRef, 2> Routes::best_to_read(Extent extent) const {
  const CopyRef first = std::atomic_ref(route(extent).best[0]);
  const CopyRef second = std::atomic_ref(route(extent).best[1]);
  const int lead = fleet_.reluctance_to_read(second.donor) - fleet_.reluctance_to_read(first.donor);
  if (lead == 0 && Dice(extent, first.id).chance(fleet_.part_to_shed(first.donor, second.donor)))
    return {second, first};
  return {lead < 0 ? second : first, lead > 0 ? first : second};
}

void Routes::publish(Extent extent, CopyRef first, CopyRef second) {
  std::atomic_ref(route(extent).best[0]).store(first, std::memory_order_relaxed);
  std::atomic_ref(route(extent).best[1]).store(second, std::memory_order_relaxed);
}

}  // namespace farfence::host
