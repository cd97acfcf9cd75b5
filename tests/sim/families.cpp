#include "sim/families.h"

#include "sim/model/program.h"

namespace farfence::sim {

void fork_often(World& world) {
  constexpr size_t kMostRelatives = 10;
  Stage& stage = world.stage;
  HostNode& host = world.hosts.front();
  auto& processes = host.state().processes;
  host.allows_forks = false;
  for (uint32_t round = 0; round < 300; ++round) {
    host.reap();
    const auto is_forking = [](const auto& process) { return process->program->is_forking(); };
    size_t relatives = processes.size() + std::ranges::count_if(processes, is_forking);
    world.for_each_process([&](Process& process) {
      if (!process.program->idle()) return;
      const uint64_t choice = stage.dice.below(10);
      if (choice < 4 && relatives < kMostRelatives) {
        ++relatives;
        process.program->flush_and_fork(stage.between(1, kExtents));
      } else if (choice < 6) {
        process.program->commit(0, kExtents);
      } else if (choice < 7) {
        process.program->release_one();
      } else if (choice < 8 || &process == processes.front().get()) {
        process.program->give_work(4);
      } else {
        process.has_exited = true;
      }
    });
    stage.schedule.run_for(stage.draw(10us, 30ms));
  }
}

void rewrite_during_a_pause(World& world) {
  Stage& stage = world.stage;
  const Process& process = *world.hosts.front().state().processes.front();
  Program& parent = *process.program;
  const auto finish = [&] {
    for (const Instant start = stage.now(); !parent.idle() && !process.has_exited;
         stage.schedule.run_for(50ms))
      require(stage.now() - start < 30s, "progress: a parent waits for{}", parent.what_it_waits_for());
  };
  finish();
  parent.commit(0, kExtents);
  finish();
  parent.touch_everything(/*write=*/true);
  finish();
  parent.flush_and_fork(kExtents);
  finish();
  // A child begins with work of its own. Any new room that it asked for during the pause would be one too
  // many.
  const auto& relatives = world.hosts.front().state().processes;
  const auto is_at_work = [](const auto& relative) {
    return !relative->has_exited && !relative->program->idle();
  };
  for (const Instant start = stage.now(); std::ranges::any_of(relatives, is_at_work);
       stage.schedule.run_for(50ms))
    require(stage.now() - start < 30s, "progress: a child does not finish its work");
  stage.pick(world.donors).paused_until = stage.now() + stage.between(1, 120) * 100ms;
  parent.touch_everything(/*write=*/true);
  finish();
}

}  // namespace farfence::sim
