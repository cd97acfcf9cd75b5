#include "sim/reserved_room.h"

#include "host/fleet/reservations.h"
#include "sim/model/program.h"

namespace farfence::sim {
namespace {

void await(World& world, std::string_view what, const std::function<bool()>& done) {
  for (const Instant start = world.stage.now(); !done();) {
    require(world.stage.now() - start < 60s, "progress: {}", what);
    world.stir(5);
    world.stage.schedule.run_for(1ms + (world.stage.now() - start) / 4);
  }
}

// The neighbours go first, and the service takes its room only now and then.
void compete(World& world) {
  for (HostNode& host : world.hosts) {
    if (&host != &world.hosts.front() || host.state().processes.size() < 2) host.launch();
  }
  world.for_each_process([&](Process& process) {
    if (!process.program->idle() || process.has_exited) return;
    if (process.run->reserve_room_bytes == 0 || world.stage.dice.chance(0.3)) {
      process.program->commit(0, world.stage.between(1, kExtents));
    } else {
      process.program->release_one();
    }
  });
  world.stage.schedule.run_for(world.stage.draw(10us, 50ms));
}

void restart_some(World& world, Mischief& mischief) {
  Stage& stage = world.stage;
  for (HostNode& host : world.hosts) {
    if (stage.dice.chance(0.4)) mischief.kill_daemon(host, stage.draw(1ms, 2s));
  }
  const double chance = stage.dice.chance(0.4) ? 1 : 0.2;
  for (DonorNode& donor : world.donors) {
    if (&donor != mischief.dead_donor() && stage.dice.chance(chance))
      mischief.restart_donor(donor, stage.draw(1ms, 30ms));
  }
}

}  // namespace

void keep_reserved_room(World& world, Mischief& mischief) {
  Stage& stage = world.stage;
  HostNode& home = world.hosts.front();
  const Process& service = *home.state().processes.front();
  const host::SharedRoom room = home.daemon()->services().front().run().terms.room;
  host::Reservations& reservations = home.daemon()->fleet.reservations;
  const uint64_t bytes = kExtentBytes * kExtents * stage.between(1, 2);
  if (stage.dice.chance(0.4)) world.hosts.back().launch();
  stage.schedule.run_for(stage.draw(1us, 1s));
  reservations.ask(room, {bytes, service.run->copies_wanted()});
  stage.schedule.run_for(stage.draw(1us, 3ms));
  world.hosts.back().launch();
  await(world, "a reservation of room is not judged", [&] {
    return reservations.report(*room).held != 0 ||
           reservations.report(*room).refusal != channel::Refusal::none;
  });
  if (reservations.report(*room).held == 0) {
    reservations.ask(room, {});
    return stage.note(service.name, "is refused a reservation of room");
  }
  service.run->reserve_room_bytes = bytes;
  stage.note(service.name, "reserves room");

  const uint32_t deadly_round = stage.between(0, 11);
  for (uint32_t round = 0; round < 8; ++round) {
    if (round == deadly_round) {
      mischief.destroy(stage.pick(world.donors), stage.dice.chance(0.7));
    } else {
      restart_some(world, mischief);
    }
    for (uint32_t left = stage.between(4, 12); left > 0; --left) compete(world);
    await(world, "a fault does not end", [&] { return mischief.is_over(); });
    world.stir(20);
    stage.schedule.run_for(stage.draw(10ms, 5s));
    mischief.review_damage();
  }
}

}  // namespace farfence::sim
