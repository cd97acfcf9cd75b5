// A run's terms as users give them: by the flags of `farfence run`, or by a container's annotations.
#pragma once

#include "channel/attach.h"
#include "cli/settings/settings.h"

namespace farfence::cli {

// A run's share of the cache, which `set` can change.
Options share_options();
// All but those that choose a host daemon.
Options run_options();

// The settings have their defaults.
Result<channel::RunSpec> spec_from(const Settings& settings, const std::string& program);

}  // namespace farfence::cli
