#include "model/layout.h"

#include <numeric>
#include <ranges>

namespace farfence::scale {
namespace {

using Pair = std::pair<Address, Address>;

Pair pair_of(const host::ExtentMap& map, Extent extent) {
  const host::Copies order = map.read_order(extent);
  return std::minmax(map.view()[order.at(0).donor()].address, map.view()[order.at(1).donor()].address);
}

std::set<Pair> pairs_of(const host::ExtentMap& map) {
  std::set<Pair> pairs;
  if (map.wanted() > 2) return pairs;
  for (const Extent extent : map.open_extents()) pairs.insert(pair_of(map, extent));
  return pairs;
}

std::vector<Process*> processes_of(World& world) {
  std::vector<Process*> processes;
  for (HostNode& host : world.hosts) {
    for (Process& process : host.processes) processes.push_back(&process);
  }
  return processes;
}

double busiest_donor(const std::vector<Process*>& processes, double donors) {
  std::map<Address, double> misses;
  double total = 0;
  for (Process* process : processes) {
    const host::ExtentMap& map = process->map();
    total += process->misses_per_second;
    for (const Extent extent : map.open_extents())
      misses[map.view()[map.routes().first_to_read(extent).donor].address] +=
          process->misses_per_second / process->extents();
  }
  return std::ranges::max(std::views::values(misses)) / (total / donors);
}

double closest_pair(const std::vector<Process*>& processes, double all_pairs) {
  std::map<Pair, double> shared;
  double total = 0;
  for (Process* process : processes) {
    for (const Extent extent : process->map().open_extents()) {
      ++shared[pair_of(process->map(), extent)];
      ++total;
    }
  }
  return std::ranges::max(std::views::values(shared)) / (total / all_pairs);
}

}  // namespace

void skew_misses(World& world, uint64_t seed) {
  std::vector<Process*> processes = processes_of(world);
  std::ranges::shuffle(processes, std::mt19937_64(seed));
  for (size_t rank = 0; rank < processes.size(); ++rank)
    processes[rank]->misses_per_second = 400'000 / (1 + static_cast<double>(rank) / 2.2);
  for (int count = 0; count < 2; ++count) {
    world.run_for(30s);
    for (Process* process : processes) process->wake();
  }
}

Layout layout_of(World& world) {
  const std::vector<Process*> processes = processes_of(world);
  const uint32_t largest = std::ranges::max(processes, {}, &Process::extents)->extents();
  std::map<Pair, double> hits;
  double pairs_of_largest = 0;
  double count_of_largest = 0;
  double triples = 0;
  double count_with_three = 0;
  for (Process* process : processes) {
    if (process->map().wanted() == 3) {
      triples += static_cast<double>(process->map().tally().totals().by_donors.size());
      ++count_with_three;
    }
    const std::set<Pair> pairs = pairs_of(process->map());
    for (const Pair& pair : pairs) hits[pair] += 1 / static_cast<double>(processes.size());
    if (process->extents() < 0.9 * largest) continue;
    pairs_of_largest += static_cast<double>(pairs.size());
    ++count_of_largest;
  }
  const auto donors = static_cast<double>(world.loads().size());
  const double all_pairs = donors * (donors - 1) / 2;
  const auto shares = std::views::values(hits);
  return {.hit = std::accumulate(shares.begin(), shares.end(), 0.0) / all_pairs,
          .worst_hit = hits.empty() ? 0 : std::ranges::max(shares),
          .largest_hit = pairs_of_largest / count_of_largest / all_pairs,
          .busiest_donor = busiest_donor(processes, donors),
          .closest_pair = closest_pair(processes, all_pairs),
          .triples = triples / std::max(count_with_three, 1.0)};
}

}  // namespace farfence::scale
