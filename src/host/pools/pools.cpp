#include "host/pools/pools.h"

namespace farfence::host {
namespace {

constexpr unsigned kMostBulkWorkers = 8;  // Then the kernel's mapping of pages is the bound.
constexpr Duration kWakeUp = 50us;        // Staying awake for longer than this would save nothing.

Pool::Settings urgent_settings(Pools::Cores cores) {
  return {.staffing = {.most = std::max({cores.polling, cores.all / 8, 1U}), .margin = 1.1},
          .memory = 20ms,
          .patience = 100us,
          .linger = cores.polling != 0 ? kWakeUp : Duration(),
          .polls = cores.polling != 0};
}

Pool::Settings bulk_settings(Pools::Cores cores) {
  const unsigned most = std::clamp(cores.all / 2, std::min(cores.all, 2U), kMostBulkWorkers);
  // Every busy core slows the services' misses a little, through the kernel's locks and the shared caches.
  const unsigned most_beside_services = std::min(most, std::max((cores.all + 2) / 5, 4U));
  return {.staffing = {.most = most, .margin = 1},
          .beside_services = {.most = most_beside_services, .margin = 0.25},
          .memory = 5ms,
          .patience = 300us,  // An ordinary visit can take 200.
          .linger = cores.polling != 0 ? kWakeUp : Duration()};
}

}  // namespace

Pools::Pools(Cores cores, Pool::System& for_urgent, Pool::System& for_bulk)
    : urgent(urgent_settings(cores), for_urgent), bulk(bulk_settings(cores), for_bulk) {}

uint32_t Pools::take_number() {
  const std::lock_guard lock(mutex_);
  do {
    last_number_ = last_number_ % kLastAsker + 1;
  } while (!numbers_.insert(last_number_).second);
  return last_number_;
}

void Pools::release_number(uint32_t number) {
  const std::lock_guard lock(mutex_);
  numbers_.erase(number);
}

size_t Pools::processes() {
  const std::lock_guard lock(mutex_);
  return numbers_.size();
}

}  // namespace farfence::host
