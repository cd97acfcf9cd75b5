#include "model/upsets.h"

#include "host/fleet/donor_watch.h"

namespace farfence::scale {
namespace {

// In which a host at rest hears every donor.
constexpr Duration kSpell = host::DonorWatch::kRestWithout;

double rate_over(World& world, Duration time) {
  const uint64_t before = world.network.messages;
  world.run_for(time);
  return std::round(static_cast<double>(world.network.messages - before) / to_seconds(time));
}

uint64_t bytes_pulled(const World& world) {
  uint64_t pages = 0;
  for (const DonorNode& donor : world.donors) pages += donor.pages_pulled();
  return pages * kPageBytes;
}

// Requests and replies together.
nlohmann::ordered_json describe_traffic(const Network& network) {
  using enum wire::Kind;
  nlohmann::ordered_json traffic;
  for (const auto& [name, kind] : {std::pair("writes", write),
                                   {"reads", read},
                                   {"trials", trial},
                                   {"heartbeats", heartbeat},
                                   {"grants", grant},
                                   {"syncs", sync},
                                   {"frees", free}}) {
    const Volume& volume = network.sent[static_cast<size_t>(kind)];
    traffic[name] = {{"messages", volume.messages}, {"bytes", volume.bytes}};
  }
  return traffic;
}

}  // namespace

nlohmann::ordered_json recover_from(const std::string& kind, const Upset& upset, const WorldOptions& options,
                                    Duration limit) {
  nlohmann::ordered_json outcome{{"seed", options.seed}};
  World world(options, kind == "start" ? Duration{} : kStartUp);
  world.run_for(options.settling);
  if (options.writes_per_second > 0) world.grant_empty_copies();
  world.start_paging();
  if (kind != "start") {
    world.run_for(kSpell);
    outcome["rate_before"] = rate_over(world, kSpell);
    if (kind == "overload") {
      world.ration_cores(upset.donors_keep, upset.hosts_keep, upset.weak_donors, upset.stolen);
      for (size_t index = 0; index < std::min(upset.weak_donors, world.donors.size()); ++index)
        world.donors[index].node.toll = upset.toll;
    }
    for (DonorNode& donor : world.donors) donor.node.dead = kind == "restart";
    const uint64_t copies = world.copies_made();
    const uint64_t pulled = bytes_pulled(world);
    const uint64_t granted = world.copies_granted();
    world.paging = {};
    const uint64_t messages = world.network.messages;
    world.network.sent = {};
    double single = 0;
    double shunned = 0;
    constexpr int kLooks = 100;
    for (int look = 0; look < kLooks; ++look) {
      world.run_for(upset.lasts / kLooks);
      shunned += static_cast<double>(world.donors_shunned()) / kLooks;
      for (const HostNode& host : world.hosts)
        single += static_cast<double>(host.fleet.sums().single) / kLooks;
    }
    outcome["rate_during"] =
        std::round(static_cast<double>(world.network.messages - messages) / to_seconds(upset.lasts));
    outcome["mean_single_extents_during"] = single;
    outcome["spare_copies_during"] = world.copies_granted() - granted;
    outcome["copies_during"] = world.copies_made() - copies;
    outcome["pulled_bytes_during"] = bytes_pulled(world) - pulled;
    outcome["pages_written_during"] = world.paging.pages_written;
    outcome["pages_read_during"] = world.paging.pages_read;
    outcome["sent_during"] = describe_traffic(world.network);
    outcome["miss_p99_during"] = to_seconds(world.paging.faults.quantile(0.99));
    outcome["mean_donors_shunned_during"] = shunned;
    outcome["write_p99_during"] = to_seconds(world.paging.writes.quantile(0.99));
    outcome["longest_write_during"] = to_seconds(world.paging.writes.longest());
    outcome["donors_shunned_during"] = world.donors_shunned();
    world.ration_cores(1, 1);
    for (DonorNode& donor : world.donors) {
      donor.node.toll = {};
      if (donor.node.dead) donor.restart();
    }
  }
  for (Duration watched{}; watched < limit; watched += kSpell) {
    outcome["rates_after"].push_back(rate_over(world, kSpell));
    outcome["donors_shunned"].push_back(world.donors_shunned());
  }
  outcome["single_copy_bytes"] = world.extents_short_of_copies() * kExtentBytes;
  return outcome;
}

}  // namespace farfence::scale
