// What a daemon needs of its machine. A start and --check-config both ask here, so they cannot disagree.
//
// Nothing is changed, and a daemon may be running meanwhile. So whether a port or a file is in use is left
// out.
#pragma once

#include "cli/settings/daemon_settings.h"
#include "cli/settings/live_changes.h"

namespace farfence::cli {

// What a host has besides its settings, and may change while it serves.
struct Holdings {
  enum class Start {
    cold,
    as_successor,        // Programs may be waiting, so it waits long for no directory service.
    as_the_last_daemon,  // Also, that one has served with these very settings and changes.
  };
  static Result<Holdings> read(const Settings& settings);

  net::ClusterKeys keys;
  std::shared_ptr<LiveChanges> live;
  Start start = Start::cold;
};

Result<> prepare_start(const Settings& settings, const Holdings& holdings, host::HostOptions& options);
// After `prepare_start`, for what the last daemon may have changed since.
Result<> prepare_takeover(const Settings& settings, const Holdings& holdings, host::HostOptions& options);
// Each also reads the cluster key into the options.
Result<> prepare_start(const Settings& settings, host::HostOptions& options);
Result<> prepare_start(const Settings& settings, donor::DonorOptions& options);

}  // namespace farfence::cli
