#include "host/replicas/routes.h"

#include "host/fleet/fleet.h"

namespace farfence::host {

CopyRef Routes::first_to_read(Extent extent) const {
  const CopyRef first = std::atomic_ref(route(extent).best[0]);
  const CopyRef second = std::atomic_ref(route(extent).best[1]);
  return fleet_.reluctance_to_read(second.donor) < fleet_.reluctance_to_read(first.donor) ? second : first;
}

void Routes::publish(Extent extent, CopyRef first, CopyRef second) {
  std::atomic_ref(route(extent).best[0]).store(first, std::memory_order_relaxed);
  std::atomic_ref(route(extent).best[1]).store(second, std::memory_order_relaxed);
}

}  // namespace farfence::host
