#include "sim/forgery.h"

namespace farfence::sim {
namespace {

void strike(World& world, Mischief& mischief) {
  Stage& stage = world.stage;
  DonorNode& donor = stage.pick(world.donors);
  const uint64_t choice = stage.dice.below(10);
  if (choice < 3) {
    mischief.hinder_one_donor(stage.draw(1s, 10s));
  } else if (choice < 6) {
    mischief.restart_donor(donor, stage.draw(100ms, 10s));
  } else if (choice < 8) {
    mischief.drain(donor);
  } else if (choice < 9) {
    mischief.kill_daemon(stage.pick(world.hosts));
  } else {
    mischief.spoil_network();
  }
}

bool has_caught(const HostNode& host, const DonorNode& donor) {
  return std::ranges::any_of(host.daemon()->fleet.report(), [&](const host::DonorReport& seen) {
    return seen.view.up() && seen.view.forged && seen.name == donor.name();
  });
}

}  // namespace

void live_with_a_forger(World& world, Mischief& mischief) {
  Stage& stage = world.stage;
  world.stir(200);
  // A child that is born while the other holder is away never has a right copy.
  stage.schedule.run_for(100ms);
  for (HostNode& host : world.hosts) host.allows_forks = false;
  world.stir(0);
  stage.schedule.run_for(10s);
  DonorNode& forger = stage.pick(world.donors);
  stage.note(forger.name(), "a donor forges pages");
  mischief.restart_donor(forger, 1ms);
  forger.forge_pages();
  // Any donor can be handed a forgery, so only the last right copy is promised.
  world.promises.damaged.set();
  world.promises.one_loss_at_a_time = true;
  world.promises.damage_needs_checks = true;
  const bool busy = stage.dice.chance(0.5);  // Idle programs read no page, so nothing warns their host.
  for (uint32_t rounds = stage.between(2, 6); rounds > 0; --rounds) {
    strike(world, mischief);
    for (uint32_t steps = stage.between(1, 12); steps > 0; --steps) {
      world.stir(busy ? 5 : 0);
      stage.schedule.run_for(500ms);
      world.promises.check_everything();
    }
  }
}

void check_forgeries_are_mended(World& world) {
  for (const HostNode& host : world.hosts) {
    for (const DonorNode& donor : world.donors) {
      if (!has_caught(host, donor)) continue;
      world.stage.note(donor.name(), "a forger is caught");
      for (const auto& process : host.state().processes) {
        for (Extent extent = 0; extent < kExtents && !process->has_exited; ++extent) {
          for (const auto& [page, holders] : world.promises.holders_of(*process, extent)) {
            const bool counts =
                std::ranges::any_of(process->map->copies(extent), [&](const host::Copy& copy) {
                  return copy.complete && process->map->view()[copy.donor()].address == donor.address();
                });
            require(!counts || holders[donor.plan().id],
                    "two copies: page {} of {} counts on {}, which forged it", page, process->name,
                    donor.name());
          }
        }
      }
    }
  }
}

}  // namespace farfence::sim
