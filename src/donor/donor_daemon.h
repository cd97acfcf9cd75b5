#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "base/result.h"
#include "net/caller.h"
#include "net/resolver.h"

namespace farfence::donor {

inline constexpr uint64_t kMaxCapacityBytes = uint64_t{32} << 40;

// cli/settings/daemon_settings.cpp makes these, and checks them.
struct DonorOptions {
  std::string name;
  std::string failure_domain;
  net::ClusterKeys cluster_keys;
  Key identity_key{};  // For its handshakes, and new at each start. Its donor's key vouches for it.
  Address listen;
  std::vector<Address> seeds;
  std::vector<net::SeedName> seed_names;
  std::filesystem::path operators_file;
  std::filesystem::path store_path;  // A file on tmpfs.
  std::filesystem::path identity_dir;
  uint64_t capacity_bytes = 0;
  uint64_t link_bits_per_second = 0;  // A ceiling on the rate that is found, or none.
  net::LinkInjection injection;
  bool polls = false;  // Whether its urgent thread spins while reads keep coming.
  bool frees_ended_boots = false;
  bool keeps_room_for_domain = false;
  bool unbacked = false;  // For tests: memory is taken only as pages are written.
};

uint64_t memory_needed(const DonorOptions& options);

// Whether the store would open. Changes nothing.
Result<> check_store(const DonorOptions& options);

// Serves until SIGTERM or SIGINT, and leaves the store in place.
// `on_ready` is given the address listened on, once requests are served.
Result<> run_donor(const DonorOptions& options, const std::function<void(Address)>& on_ready);

}  // namespace farfence::donor
