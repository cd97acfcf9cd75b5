#include "host/pools/pools.h"

namespace farfence::host {
namespace {

constexpr unsigned kMostUpkeepWorkers = 8;  // Then the kernel's mapping of pages is the bound.
constexpr Duration kWakeUp = 50us;          // Staying awake for longer than this would save nothing.
constexpr Duration kShortVisit = 100us;
constexpr Duration kLongVisit = 300us;  // An ordinary one that moves many pages can take 200.

Pool::Settings settings_for(Job job, Pools::Cores cores) {
  const bool spins = cores.polling != 0;
  const unsigned for_faults = std::max({cores.polling, cores.all / 8, 1U});
  const unsigned for_upkeep = std::clamp(cores.all / 2, std::min(cores.all, 2U), kMostUpkeepWorkers);
  // Every busy core slows the services' misses a little, through the kernel's locks and the shared caches.
  const unsigned eighth = cores.all / 8;
  // A miss is two visits.
  const auto from_misses = [&](double per_second) { return spins ? 2 * per_second : INFINITY; };
  const Duration linger = spins ? kWakeUp : Duration();
  switch (job) {
    case Job::service_faults:
      // A first write holds a poller for as long as a whole miss takes. And one that comes on duty may take a
      // service's core, so their number changes slowly.
      return {.staffing = {.most = for_faults, .margin = 1.5},
              .memory = 100ms,
              .patience = kShortVisit,
              .linger = linger,
              .polls_from = from_misses(250),
              .keeps_a_poller = true};
    case Job::busy_service_faults:
      return {.staffing = {.most = for_faults, .margin = 1.1},
              .beside_services = {.most = for_faults - for_faults / 4, .margin = 0.5},
              .memory = 20ms,
              .patience = kLongVisit,
              .linger = linger,
              .polls_from = from_misses(2000),
              .keeps_a_poller = true};
    case Job::batch_faults:
      return {.staffing = {.most = for_faults, .margin = 1.1},
              .beside_services = {.most = std::min(std::max(cores.all / 6, 2U), for_faults), .margin = 0.25},
              .memory = 20ms,
              .patience = kShortVisit,
              .linger = linger,
              .polls_from = from_misses(2000)};
    case Job::service_upkeep:
      return {.staffing = {.most = for_upkeep, .margin = 0.5},
              .memory = 5ms,
              .patience = kLongVisit,
              .linger = linger};
    case Job::batch_upkeep:
      return {.staffing = {.most = for_upkeep, .margin = 1},
              .beside_services = {.most = std::min(for_upkeep, std::max(eighth, 3U)), .margin = 0.25},
              .behind_services = {.most = std::min(for_upkeep, std::max((cores.all + 1) / 5, 3U)),
                                  .margin = 0.25},
              .memory = 5ms,
              .patience = kLongVisit,
              .linger = linger};
  }
  __builtin_unreachable();
}

}  // namespace

Pools::Pools(Cores cores, const std::function<Pool::System&(Job)>& system_for) {
  std::vector<const Pool*> of_services;
  for (const Job job : kJobs) {
    const Pool& pool = pools_.emplace_back(settings_for(job, cores), system_for(job), of_services);
    if (job == Job::service_faults || job == Job::busy_service_faults) of_services.push_back(&pool);
  }
}

Job Pools::job_of(const Pool& pool) {
  return *std::ranges::find_if(kJobs, [&](Job job) { return &(*this)[job] == &pool; });
}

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
