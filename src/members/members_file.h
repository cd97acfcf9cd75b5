#pragma once

#include <filesystem>
#include <thread>

#include "base/result.h"
#include "members/members.h"
#include "net/cluster_keys.h"

namespace farfence {

// Keeps a node's list of members on disk, so that it outlasts a reboot.
//
// Only its own thread writes there, so a slow, full or read-only disk holds nothing up. It tries again until
// it succeeds, and leaves the last list in place meanwhile. A damaged file, or another fleet's, is ignored.
class MembersFile {
 public:
  // Adds the members in the file.
  MembersFile(std::filesystem::path path, net::ClusterKeys keys, Members& members);

 private:
  using Fingerprints = std::vector<std::string>;

  // Returns the keys that the file was written under.
  Fingerprints load();
  [[nodiscard]] Result<> save(const Fingerprints& keys) const;
  void keep_saved(std::pair<uint64_t, Fingerprints> saved, const std::stop_token& stop);

  const std::filesystem::path path_;
  const net::ClusterKeys keys_;
  Members& members_;
  std::jthread writer_;
};

}  // namespace farfence
