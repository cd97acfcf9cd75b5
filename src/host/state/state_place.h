// Where a host keeps its state, which has the key of every process and the token of every run.
//
// Containers mount the socket's folder, and keep that mount when the daemon is upgraded. So a state-dir in
// that folder is kept beside it: /run/farfence/state at /run/farfence-state. A link takes its place, which
// leads nowhere in a container, and by which an earlier release finds the state.
//
// A container may be able to write in that folder. So whatever else is in the link's place counts only if
// identity-dir shows that it is this host's state, and its latest.
#pragma once

#include <filesystem>

#include "base/result.h"
#include "host/state/succession.h"

namespace farfence::host {

struct StatePlace {
  // Changes nothing. Fails if the state is in the socket's folder, and cannot leave it.
  static Result<StatePlace> find(const Places& places);

  // Puts the state at `safe`. It moves in one step, and only while no daemon is using it.
  [[nodiscard]] Result<> settle() const;

  std::filesystem::path present;
  std::filesystem::path safe;
  std::filesystem::path link;  // Empty if state-dir is safe as it is.
  std::filesystem::path identity_dir;
};

}  // namespace farfence::host
