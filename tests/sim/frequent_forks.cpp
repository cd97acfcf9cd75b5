#include "sim/frequent_forks.h"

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
        process.program->flush_and_fork();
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

}  // namespace farfence::sim
