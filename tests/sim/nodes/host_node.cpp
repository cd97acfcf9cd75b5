#include "sim/nodes/host_node.h"

#include "sim/model/program.h"

namespace farfence::sim {
namespace {

constexpr size_t kMostProcesses = 3;

}  // namespace

HostNode::HostNode(Stage& stage, Promises& promises, NodeId id)
    : stage_(stage), promises_(promises), state_{.id = id, .name = fmt::format("host{}", id)} {
  reboot();
}

void HostNode::start_daemon() {
  if (daemon_) return;
  ++state_.incarnation;
  daemon_ = std::make_unique<Daemon>(stage_, state_);
}

void HostNode::reboot() {
  kill_daemon();
  state_.processes.clear();
  state_.record_file = Mapping::zeroed(sizeof(host::HostRecord));
  state_.record_file.as<host::HostRecord>()->boot.home = state_.id + 1;
  stage_.network.note_boot(state_.id);
  start_daemon();
}

void HostNode::launch() {
  if (!daemon_ || state_.processes.size() >= kMostProcesses) return;
  const std::string name = fmt::format("{}/p{}", state_.name, ++launches_);
  auto spec = std::make_shared<channel::RunSpec>(channel::RunSpec{.name = Name::from(name)});
  if (stage_.dice.chance(0.4)) spec->reserve_bytes = stage_.between(40, 100) * kPageBytes;
  if (stage_.dice.chance(0.8)) spec->limit_bytes = spec->reserve_bytes + stage_.between(64, 120) * kPageBytes;
  spec->compress = launches_ % 3 == 0 ? 1 : 0;
  spec->skips_unchanged = launches_ % 4 != 0 ? 1 : 0;
  if (stage_.has_third_copies && stage_.dice.chance(0.7)) spec->copies = 3;
  if (stage_.commits_on_touch && stage_.dice.chance(0.8)) spec->commit = channel::Commit::touch;
  auto process = std::make_unique<Process>(stage_, promises_, state_.id, name, spec);
  if (!daemon_->attach(*process)) return stage_.note(name, "is refused a reservation");
  stage_.trace("{} reserves {} frames, limit {}", name, spec->reserve_bytes / kPageBytes,
               spec->limit_bytes / kPageBytes);
  process->program->commit(0, stage_.between(2, kExtents));
  state_.processes.push_back(std::move(process));
}

void HostNode::reap() {
  state_.processes.remove_if([&](const auto& process) {
    if (process->has_exited && daemon_) daemon_->on_exit(*process);
    return process->has_exited;
  });
  for (const auto& process : state_.processes) {
    process->program->may_fork = allows_forks && state_.processes.size() < kMostProcesses;
  }
}

}  // namespace farfence::sim
