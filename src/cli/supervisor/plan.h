// What a supervised daemon serves with. The first goes by its files alone. A successor takes whatever in them
// is valid, and for the rest has what the last daemon had. It waits long for no file and no name server.
#pragma once

#include "cli/commands/start_checks.h"
#include "cli/supervisor/legacy.h"

namespace farfence::cli {

struct Plan {
  // Keeps the post's legacy up to date from now on. Call the result once the daemon serves.
  std::function<void()> bequeath(const Post& post);

  Settings settings;
  Holdings holdings;
  host::HostOptions options;
  bool has_fallen_back = false;  // On the legacy, for something that was not valid.
  std::optional<Legacy> proven;  // If that has other settings.
};

// Returns when this process holds the turn. `flags` are those of its command line.
// It makes the checks of a start beforehand. That shows that it could take over, and saves it time.
Result<Plan> stand_by(const Settings& flags, const Post& post, const std::function<void()>& on_turn);

}  // namespace farfence::cli
