// What a process's sockets tell of whether it serves anybody.
#pragma once

namespace farfence::host {

enum class Reach {
  none,       // It has only pipes, files and local connections.
  connected,  // It has some socket of the network, or cannot be examined.
  listening,  // For TCP or local connections.
};

Reach reach_of(int pid);

}  // namespace farfence::host
