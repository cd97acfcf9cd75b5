// The process's end of channel/tie.h. One that cannot reach its run's tie goes on without it.
#pragma once

#include "client/evictor/daemon_socket.h"

namespace farfence::client {

// At a program's start. It also closes the descriptor that the last program has left.
void tie_to_run(const Invitation& invitation);
// It takes one, if it has none and one is free.
bool has_place_for_small_heap(const Invitation& invitation);
// Once the process has attached, since the daemon then watches it and its children. But one that has a place
// keeps it, as its early memory stays local.
void untie_from_run();

class TieForExec {
 public:
  explicit TieForExec(const Invitation& invitation);
  TieForExec(const TieForExec&) = delete;
  ~TieForExec();

 private:
  long descriptor_ = -1;
};

}  // namespace farfence::client
