#include "model/world.h"

#include <fmt/format.h>

#include <numeric>

#include "host/fleet/discovery.h"

namespace farfence::scale {
namespace {

constexpr uint64_t kBoundless = 1000;  // A donor that believes its link this much faster paces nobody.

// They add up to about `extents`.
std::vector<uint32_t> uneven_sizes(uint64_t count, uint64_t extents, double largest, uint64_t seed) {
  std::mt19937_64 random(seed);
  std::vector<double> sizes(count);
  for (double& size : sizes) size = std::lognormal_distribution(0.0, 1.8)(random);
  for (int round = 0; round < 20; ++round) {
    const double factor = static_cast<double>(extents) / std::reduce(sizes.begin(), sizes.end());
    for (double& size : sizes) size = std::clamp(size * factor, 1.0, largest);
  }
  std::vector<uint32_t> rounded(count);
  std::ranges::transform(sizes, rounded.begin(), [](double size) { return std::lround(size); });
  return rounded;
}

}  // namespace

World::World(const WorldOptions& options, Duration hosts_start_over)
    : network(options.link, options.told ? options.link.bits_per_second : 0),
      paging{.haste = options.haste},
      options_(options) {
  while (donors.size() < options.donors) add_donor();
  run_for(kStartUp);
  Dice dice(options.seed);
  while (hosts.size() < options.hosts) {
    host::FleetOptions fleet = options.fleet;
    fleet.seeds = {donors[0].node.address()};
    fleet.random_seed = dice.next();
    hosts.emplace_back(network, std::move(fleet), options.paced).wake();
    hosts.back().node.processor.cores = options.hosts_cores;
    run_for(hosts_start_over / options.hosts);
  }
  run_for(100ms);
  if (options.processes != 0) start_processes();
}

void World::ration_cores(double of_donors, double of_hosts, size_t most, double stolen) {
  const auto ration = [&](Node& node, double cores) {
    node.processor.cores = cores;
    node.processor.stolen = stolen;
  };
  for (DonorNode& donor : donors | std::views::take(std::min(most, donors.size())))
    ration(donor.node, of_donors * options_.donors_cores);
  for (HostNode& host : hosts) ration(host.node, of_hosts * options_.hosts_cores);
}

void World::grant_empty_copies() {
  for (DonorNode& donor : donors) donor.store.grant_empty_copies();
}

DonorNode& World::add_donor() {
  Node& node = network.add_node();
  node.processor.cores = options_.donors_cores;
  const Name name = Name::from(fmt::format("donor{}", donors.size()));
  const donor::DonorConfig config{
      .name = name,
      .failure_domain = Name::from(fmt::format("donor{}", donors.size() % options_.racks)),
      .address = node.address(),
      .seeds = {(donors.empty() ? node : donors[0].node).address()},
      .link_bits_per_second = options_.link.bits_per_second * (options_.paced ? 1 : kBoundless)};
  const uint64_t capacity = options_.stored_bytes * 4 / (options_.donors > 5 ? 3 : 2) / kExtentBytes;
  DonorNode& donor = donors.emplace_back(network, node, config, capacity, options_.paced);
  donor_at_[node.address()] = &donor;
  return donor;
}

void World::start_processes() {
  const uint64_t copies = options_.stored_bytes / kExtentBytes * options_.donors;
  const uint64_t extents = std::llround(static_cast<double>(copies) / (2 + options_.three_copies));
  const uint64_t count = uint64_t{options_.hosts} * options_.processes;
  if (extents < count || extents > count * kArenaExtents) {
    throw std::runtime_error(fmt::format("{} processes cannot share {} extents", count, extents));
  }
  const std::vector<uint32_t> uneven =
      uneven_sizes(count, extents, 7.5 * static_cast<double>(options_.fleet.group_extents), options_.seed);
  Dice dice(options_.seed, 3);
  for (uint64_t index = 0; index < count; ++index) {
    HostNode& host = hosts[index % hosts.size()];
    host.processes.emplace_back(host, options_.uneven ? uneven[index] : (extents + index) / count,
                                dice.chance(options_.three_copies) ? 3 : 2);
    run_for(kStartUp / static_cast<int64_t>(count));
  }
  for (HostNode& host : hosts) {
    while (!std::ranges::all_of(host.processes, &Process::ready)) run_for(1ms);
  }
}

void World::start_paging() {
  if (options_.processes == 0) return;
  Dice dice(options_.seed, 1);
  const auto weight_of = [&](const Process& process) {
    return options_.skewed ? process.misses_per_second : 1;
  };
  double weight_of_a_host = 0;
  for (const HostNode& host : hosts) {
    for (const Process& process : host.processes) weight_of_a_host += weight_of(process) / options_.hosts;
  }
  for (HostNode& host : hosts) {
    std::vector<Process*> largest_first;
    for (Process& process : host.processes) largest_first.push_back(&process);
    std::ranges::stable_sort(largest_first, std::greater(), &Process::extents);
    size_t scanners = 0;
    const auto add_scan = [&](size_t process, host::Direction direction) -> Scan& {
      scans_
          .emplace_back(host, *largest_first[process % options_.processes], direction, paging,
                        Dice(dice.next()))
          .wake();
      return scans_.back();
    };
    for (uint32_t scan = 0; scan < options_.writing_scans; ++scan) add_scan(scanners++, host::Direction::out);
    for (uint32_t scan = 0; scan < options_.reading_scans + options_.rewriting_scans; ++scan, ++scanners) {
      Scan& reader = add_scan(scanners, host::Direction::in);
      if (scan >= options_.reading_scans) add_scan(scanners, host::Direction::out).follow(reader);
    }
    for (size_t process = 0; options_.writes_per_second > 0 && process < options_.processes; ++process)
      add_scan(process, host::Direction::out).scatter(options_.writes_per_second / options_.processes);
    std::vector<double> rates;
    for (const Process& process : host.processes)
      rates.push_back(options_.faults_per_second * weight_of(process) / weight_of_a_host);
    if (options_.faults_per_second > 0) faults_.emplace_back(host, rates, paging, Dice(dice.next())).wake();
    run_for(100ms / Duration::rep{options_.hosts});
  }
}

void World::for_each_extent(const std::function<void(const Place&)>& visit) {
  for (HostNode& host : hosts) {
    for (Process& process : host.processes) {
      for (Extent extent = 0; extent < process.extents(); ++extent) visit({&host, &process, extent});
    }
  }
}

bool World::has_copies(const Place& place, size_t most) const {
  const host::ExtentMap& map = place.process->map();
  const auto is_full = [&](const host::Copy& copy) {
    const DonorNode& donor = *donor_at_.at(map.view()[copy.donor()].address);
    return !donor.node.dead &&
           donor.store.holds_in_full({donor::caller_id(place.host->node.number), copy.id()});
  };
  return (most == kLeastCopies ? map.safe(place.extent) : map.whole(place.extent)) &&
         std::cmp_greater_equal(std::ranges::count_if(map.copies(place.extent), is_full),
                                std::min(most, map.wanted()));
}

DonorNode& World::next_victim() {
  for (size_t index = donors.size(); index-- != 0;) {
    if (!donors[index].node.dead && index % options_.racks != 0) return donors[index];
  }
  throw std::runtime_error("too few donors are left");
}

void World::kill(DonorNode& donor) {
  donor.node.dead = true;
  for_each_extent([&](const Place& place) {
    for (const size_t copies : {kLeastCopies, kMostCopies}) {
      if (!has_copies(place, copies)) harmed_[copies].push_back(place);
    }
  });
}

bool World::repaired(size_t copies) {
  std::vector<Place>& harmed = harmed_[copies];
  while (!harmed.empty() && has_copies(harmed.back(), copies)) harmed.pop_back();
  return harmed.empty();
}

void World::forget(const DonorNode& dead) {
  for (DonorNode& donor : donors) donor.forget(dead);
  for (HostNode& host : hosts) host.fleet.discovery.forget(dead.name(), dead.node.address());
}

uint64_t World::extents_short_of_copies() {
  uint64_t count = 0;
  for_each_extent([&](const Place& place) { count += has_copies(place) ? 0 : 1; });
  return count;
}

std::vector<double> World::loads() const {
  std::vector<double> loads;
  for (const DonorNode& donor : donors) {
    if (!donor.node.dead) loads.push_back(donor.store.committed_extents());
  }
  const double mean = std::reduce(loads.begin(), loads.end()) / static_cast<double>(loads.size());
  for (double& load : loads) load /= mean;
  std::ranges::sort(loads);
  return loads;
}

uint64_t World::donors_shunned() const {
  const auto live = std::ranges::count_if(donors, [](const DonorNode& donor) { return !donor.node.dead; });
  uint64_t count = 0;
  for (const HostNode& host : hosts)
    count += std::max<ptrdiff_t>(live - std::ranges::count_if(host.fleet.view(), &host::DonorView::sound), 0);
  return count;
}

uint64_t World::copies_granted() const {
  uint64_t copies = 0;
  for (const DonorNode& donor : donors) copies += donor.store.grants;
  return copies;
}

uint64_t World::copies_made() const {
  uint64_t copies = 0;
  for (const HostNode& host : hosts) copies += host.fleet.repairs.copies_repaired();
  return copies;
}

}  // namespace farfence::scale
