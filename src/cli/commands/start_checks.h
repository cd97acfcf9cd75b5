// What a daemon needs of its machine. A start and --check-config both ask here, so they cannot disagree.
//
// Nothing is changed, and a daemon may be running meanwhile. So whether a port or a file is in use is left
// out.
#pragma once

#include "cli/settings/daemon_settings.h"

namespace farfence::cli {

// Each also reads the cluster key into the options.
Result<> prepare_start(const Settings& settings, host::HostOptions& options);
Result<> prepare_start(const Settings& settings, donor::DonorOptions& options);
// After `prepare_start`, for what the last daemon may have changed since: keys, and live settings.
Result<> prepare_takeover(const Settings& settings, host::HostOptions& options);

}  // namespace farfence::cli
