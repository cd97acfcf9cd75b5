#include "model/layout.h"

#include <numeric>
#include <ranges>

namespace farfence::scale {
namespace {

using Pair = std::pair<Address, Address>;

std::set<Pair> pairs_of(const host::ExtentMap& map) {
  std::set<Pair> pairs;
  for (const Extent extent : map.open_extents()) {
    const host::Copies order = map.read_order(extent);
    pairs.insert(
        std::minmax(map.view()[order.at(0).donor()].address, map.view()[order.at(1).donor()].address));
  }
  return pairs;
}

// A service of 400,000 misses a second is a twentieth of 40 donors' 200,000 each.
double busiest_donor(std::vector<Process*> processes, double donors, uint64_t seed) {
  std::ranges::shuffle(processes, std::mt19937_64(seed));
  std::map<Address, double> misses;
  double total = 0;
  for (size_t rank = 0; rank < processes.size(); ++rank) {
    const host::ExtentMap& map = processes[rank]->map();
    const double rate = 1 / (static_cast<double>(rank) + 2.2);
    total += rate;
    for (const Extent extent : map.open_extents())
      misses[map.view()[map.first_to_read(extent).donor].address] += rate / processes[rank]->extents();
  }
  return std::ranges::max(std::views::values(misses)) / (total / donors);
}

}  // namespace

Layout layout_of(World& world, uint64_t seed) {
  std::vector<Process*> processes;
  uint32_t largest = 0;
  for (HostNode& host : world.hosts) {
    for (Process& process : host.processes)
      largest = std::max(largest, processes.emplace_back(&process)->extents());
  }
  std::map<Pair, double> hits;
  double pairs_of_largest = 0;
  double count_of_largest = 0;
  for (Process* process : processes) {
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
          .worst_hit = std::ranges::max(shares),
          .largest_hit = pairs_of_largest / count_of_largest / all_pairs,
          .busiest_donor = busiest_donor(processes, donors, seed)};
}

}  // namespace farfence::scale
