// Keys on disk, in hexadecimal digits. No error message shows any of a file's contents.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"
#include "crypto/donor_key.h"

namespace farfence {

// Writes a new random key, readable by its owner alone. The file appears whole or not at all, and an existing
// one is never replaced.
Result<Key> create_key_file(const std::filesystem::path& path);

// White space and a byte order mark are ignored.
Result<Key> read_key_file(const std::filesystem::path& path);

// The trust is in the same file as the cluster key, so that no node can have the one without the other:
//
//   revoked: 0123abcd
//   trusts: 0123...cdef
//   0123...cdef
struct ClusterKeyFile {
  std::vector<Key> keys;  // One or two. The first is the preferred one.
  Trust trust;

  // With a new key. It trusts the admission key beside it, which is made too if there is none.
  static Result<> create(const std::filesystem::path& path);
  static Result<ClusterKeyFile> read(const std::filesystem::path& path);
  // Replaces the file in one step. It keeps its owner and its mode, and a link to it stays a link.
  [[nodiscard]] Result<> rewrite(const std::filesystem::path& path) const;
};

inline std::filesystem::path admission_key_beside(std::filesystem::path cluster_key) {
  return cluster_key.replace_filename("admission.key");
}

// The one line of its file.
std::string text_of(const DonorKey& key);
Result<> create_donor_key_file(const std::filesystem::path& path, const DonorKey& key);
Result<DonorKey> read_donor_key_file(const std::filesystem::path& path);

}  // namespace farfence
