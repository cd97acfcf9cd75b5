// What the daemons can be told, and which combinations make sense.
#pragma once

#include "cli/settings/settings.h"
#include "donor/donor_daemon.h"
#include "host/daemon/host_daemon.h"

namespace farfence::cli {

// How to reach the fleet: for daemons and operators alike.
Options fleet_options();
Options host_options();
Options donor_options();

struct Seeds {
  std::vector<Address> addresses;
  std::vector<net::SeedName> names;
};

// Complains of each name that does not resolve, and goes on: one seed is enough.
Seeds resolve_seeds(const Settings& settings, std::optional<Ip> called_from = {}, Duration patience = 1min);

// The path that the option names, or else `file` in the cluster key's directory.
std::filesystem::path beside_cluster_key(const Settings& settings, std::string_view name, const char* file);

// These touch neither the machine nor the key file, and leave the cluster key and the reservations' users
// unset.
Result<host::CacheOptions> cache_from(const Settings& settings);
Result<host::HostOptions> host_from(const Settings& settings);
Result<donor::DonorOptions> donor_from(const Settings& settings);

}  // namespace farfence::cli
