#pragma once

#include "sim/nodes/daemon.h"

namespace farfence::sim {

// A host machine: its processes, and a daemon that comes and goes. Call these only between steps.
class HostNode {
 public:
  HostNode(Stage& stage, Promises& promises, NodeId id);

  [[nodiscard]] HostState& state() { return state_; }
  [[nodiscard]] const HostState& state() const { return state_; }
  // Null while there is none.
  [[nodiscard]] Daemon* daemon() const { return daemon_.get(); }

  void start_daemon();
  void kill_daemon() { daemon_.reset(); }
  void reboot();

  // Starts a run of one process, if there is a daemon and it agrees.
  void launch();
  // Clears away the processes that have exited, and lets the others fork while there are few.
  void reap();

  bool allows_forks = true;

 private:
  Stage& stage_;
  Promises& promises_;
  HostState state_;
  uint32_t launches_ = 0;
  std::unique_ptr<Daemon> daemon_;
};

}  // namespace farfence::sim
