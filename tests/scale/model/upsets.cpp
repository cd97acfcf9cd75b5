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

}  // namespace

nlohmann::ordered_json recover_from(const std::string& kind, const Upset& upset, const WorldOptions& options,
                                    Duration limit) {
  nlohmann::ordered_json outcome{{"seed", options.seed}};
  World world(options, kind == "start" ? Duration{} : kStartUp);
  world.start_paging();
  if (kind != "start") {
    world.run_for(kSpell);
    outcome["rate_before"] = rate_over(world, kSpell);
    if (kind == "overload") world.ration_cores(upset.donors_keep, upset.hosts_keep, upset.weak_donors);
    for (DonorNode& donor : world.donors) donor.node.dead = kind == "restart";
    const uint64_t copies = world.copies_made();
    world.paging = {};
    outcome["rate_during"] = rate_over(world, upset.lasts);
    outcome["copies_during"] = world.copies_made() - copies;
    outcome["pages_written_during"] = world.paging.pages_written;
    outcome["longest_write_during"] = to_seconds(world.paging.longest_write);
    outcome["donors_shunned_during"] = world.donors_shunned();
    world.ration_cores(1, 1);
    for (DonorNode& donor : world.donors) {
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
