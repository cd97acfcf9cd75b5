#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "base/result.h"
#include "host/daemon/cache_change.h"
#include "net/caller.h"
#include "net/resolver.h"

namespace farfence::host {

struct StandingMark;

struct HostOptions {
  std::string name;
  net::ClusterKeys cluster_keys;
  Address listen;  // For operators' queries. Requests to donors leave from the same IP address.
  std::vector<Address> seeds;
  std::vector<net::SeedName> seed_names;
  std::filesystem::path operators_file;
  std::filesystem::path socket_path;
  std::filesystem::path identity_dir;  // Survives a reboot.
  std::filesystem::path state_dir;     // On tmpfs: survives the daemon, but not a reboot.
  CacheOptions cache;                  // At the start.
  Reviser revise;
  bool lacks_users = false;  // Of reservations. An empty revision looks them up again.
  // Those of `set-host`. Only the daemon that has the lock may.
  std::function<void()> drop_outdated_changes = [] {};
  uint64_t link_bits_per_second = 0;  // A ceiling on the rate that is found, or none.
  net::LinkInjection injection;
  channel::Commit commit = channel::Commit::map;
  uint64_t process_commit_limit_bytes = uint64_t{128} << 30;
  uint64_t user_reserve_limit_bytes = UINT64_MAX;  // For each user but root, over all their runs.
  uint64_t user_commit_limit_bytes = UINT64_MAX;   // Likewise.
  unsigned polling_cores = 0;
  bool keeps_cores_awake = false;  // See AwakeCores.
  size_t scatters_up_to = 0;       // See FleetOptions.
  uint64_t group_bytes = uint64_t{16} << 30;
  std::function<std::string_view()> successor = [] { return "off"; };  // For status.
  std::shared_ptr<StandingMark> mark;  // By `prepare_to_succeed`. Keep it only if the daemon outlives that.
};

// Beside a running daemon. Fails if this release could not take its programs over.
Result<> prepare_to_succeed(HostOptions& options);

// Returns only if it cannot start. SIGTERM or SIGINT ends the process, and programs wait for the next daemon.
// SIGUSR1, which is for a machine that shuts down, ends it only once the programs have ended.
// `on_ready` is given the address listened on, once programs can attach.
Result<> run_host(const HostOptions& options, const std::function<void(Address)>& on_ready);

}  // namespace farfence::host
