#include "sim/returns.h"

namespace farfence::sim {
namespace {

void work_a_little(World& world) {
  world.stir(100);
  world.stage.schedule.run_for(world.stage.draw(5ms, 50ms));
}

// The host then hears of several donors at about the same moment, or between two looks at an extent.
void upset_the_rest(World& world, Mischief& mischief, Duration time) {
  HostNode& host = world.stage.pick(world.hosts);
  const uint64_t choice = world.stage.dice.below(4);
  if (choice == 0) return mischief.send_away(host, time);
  if (choice == 1) return mischief.drain(world.stage.pick(world.donors));
  mischief.isolate(host, time);
}

}  // namespace

void return_beside_changes_of_health(World& world, Mischief& mischief) {
  Stage& stage = world.stage;
  for (uint32_t rounds = stage.between(2, 4); rounds > 0; --rounds) {
    mischief.review_damage();
    DonorNode& donor = stage.pick(world.donors);
    work_a_little(world);
    if (world.promises.damaged.none() && donor.store() != nullptr) {
      const bool is_old = stage.dice.chance(0.7);
      if (is_old) mischief.back_up(donor);
      work_a_little(world);
      const Duration absence = stage.draw(500ms, 2500ms);
      upset_the_rest(world, mischief, absence);
      stage.schedule.run_for(absence / 2);
      is_old ? mischief.restore(donor, absence / 4) : mischief.corrupt(donor, absence / 4);
    }
    stage.schedule.run_for(stage.draw(3s, 6s));
  }
}

}  // namespace farfence::sim
