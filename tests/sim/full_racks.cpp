#include "sim/full_racks.h"

#include "sim/model/program.h"
#include "sim/wellbeing.h"

namespace farfence::sim {
namespace {

constexpr Duration kSettleWithin = 40s;
constexpr Duration kTimeToNotice = 7s;  // For a host that has no copy there.

void await(World& world, const std::function<std::string()>& complaint) {
  Stage& stage = world.stage;
  for (const Instant start = stage.now(); !complaint().empty();) {
    require(stage.now() - start < kSettleWithin, "repair: {}:{}", complaint(), describe_loads(world));
    stage.schedule.run_for(10ms + (stage.now() - start) / 8);
    world.stir(0);
  }
}

void settle(World& world, Mischief& mischief) {
  world.stage.schedule.run_for(kTimeToNotice);
  await(world, [&] { return neglected_copies(world); });
  mischief.review_damage();
}

void fill(World& world) {
  for (HostNode& host : world.hosts) host.launch();
  for (Extent end = 1; end <= kExtents; ++end) {
    world.for_each_process([&](Process& process) {
      if (process.program->idle() && !process.has_exited) process.program->commit(0, end);
    });
    world.stage.schedule.run_for(300ms);
  }
  world.stir(30);
  world.stage.schedule.run_for(world.stage.draw(1ms, 1s));
}

void lose_some(World& world, Mischief& mischief) {
  Stage& stage = world.stage;
  const DonorNode& first = stage.pick(world.donors);
  const bool with_its_rack = stage.dice.chance(0.5);
  stage.note(first.name(), with_its_rack ? "a full fleet loses a rack" : "a full fleet loses a donor");
  const Duration absence = stage.dice.chance(0.5) ? stage.draw(5s, 30s) : 0s;
  if (absence != 0s) mischief.send_away(stage.pick(world.hosts), absence);
  for (DonorNode& donor : world.donors) {
    if (with_its_rack ? donor.plan().domain == first.plan().domain : &donor == &first)
      mischief.switch_off(donor);
  }
  if (stage.dice.chance(0.5)) world.stir(10);
  stage.schedule.run_for(absence);
  settle(world, mischief);
  for (DonorNode& donor : world.donors) donor.start();
}

void take_room_away(World& world, Mischief& mischief) {
  Stage& stage = world.stage;
  const DonorNode& donor = stage.pick(world.donors);
  const bool drains = stage.dice.chance(0.5);
  stage.note(donor.name(), drains ? "a donor of a full fleet drains" : "a donor of a full fleet shrinks");
  donor.store()->set_draining(drains);
  if (!drains) FARFENCE_CHECK(donor.store()->resize(stage.between(1, donor.plan().capacity_extents)));
  world.stir(10);
  settle(world, mischief);
  if (drains && stage.dice.chance(0.3)) lose_some(world, mischief);
  donor.store()->set_draining(false);
  FARFENCE_CHECK(donor.store()->resize(donor.plan().capacity_extents));
}

// The rest of the fleet would not have admitted so much, so the lost memory may get no new place.
void lose_one_for_good_and_then_all(World& world, Mischief& mischief) {
  fill(world);
  mischief.destroy(world.donors.back(), /*for_good=*/true);
  world.stage.schedule.run_for(2 * kTimeToNotice);
  mischief.forget_dead_donor();
  for (HostNode& host : world.hosts) mischief.kill_daemon(host, 1ms);  // The next know only the rest.
  world.stage.schedule.run_for(kTimeToNotice);
  for (DonorNode& donor : world.donors) mischief.destroy(donor, /*for_good=*/false);
  world.stir(100);
}

}  // namespace

void upset_full_racks(World& world, Mischief& mischief) {
  Stage& stage = world.stage;
  for (uint32_t left = stage.between(1, 2); left > 0; --left) fill(world);
  for (uint32_t rounds = stage.between(1, 3); rounds > 0; --rounds) {
    fill(world);
    stage.dice.chance(0.6) ? lose_some(world, mischief) : take_room_away(world, mischief);
    settle(world, mischief);
    await(world, [&] { return wasted_room(world); });
    world.for_each_process([](const Process& process) {
      require(process.beyond_saving.none(), "two copies: {} lost pages with one rack", process.name);
    });
  }
  if (stage.dice.chance(0.15)) lose_one_for_good_and_then_all(world, mischief);
}

}  // namespace farfence::sim
