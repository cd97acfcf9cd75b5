#include "cli/fleet/shared_memory.h"

#include <algorithm>

namespace farfence::cli {
namespace {

Json pools_of(const Node& donor) { return donor.status->value("free_bytes_by_pool", Json::object()); }

uint64_t bytes_to_take(const Node& donor) {
  const uint64_t capacity = count_of(donor, "capacity_bytes");
  return capacity - std::min(capacity, count_of(donor, "set_aside_bytes"));
}

}  // namespace

SharedMemory::SharedMemory(const std::vector<Node>& donors) {
  for (const Node& donor : donors) {
    for (const Json pools = pools_of(donor); const auto& pool : pools.items())
      wanted_[pool.key()] += bytes_to_take(donor);
  }
}

uint64_t SharedMemory::capacity_of(const Node& donor) const {
  const uint64_t own = bytes_to_take(donor);
  double part = 1;
  for (const Json pools = pools_of(donor); const auto& pool : pools.items()) {
    if (const uint64_t wanted = wanted_.at(pool.key()); wanted != 0)
      part = std::min(part, pool.value().get<double>() / static_cast<double>(wanted));
  }
  return count_of(donor, "capacity_bytes") - static_cast<uint64_t>((1 - part) * static_cast<double>(own));
}

}  // namespace farfence::cli
