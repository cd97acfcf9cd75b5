// Keys on disk: 64 hexadecimal digits each. No error message shows any of a file's contents.
#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "crypto/page_seal.h"

namespace farfence {

// Writes a new random key, readable by its owner alone. The file appears whole or not at all, and an existing
// one is never replaced.
Result<Key> create_key_file(const std::filesystem::path& path);

// White space and a byte order mark are ignored.
Result<Key> read_key_file(const std::filesystem::path& path);

// Likewise, for a file that may have a second key. The first is the preferred one.
Result<std::vector<Key>> read_cluster_keys(const std::filesystem::path& path);

// Replaces the file in one step. It keeps its owner and its mode, and a link to it stays a link.
Result<> rewrite_key_file(const std::filesystem::path& path, std::span<const Key> keys);

// Names a key without giving it away.
std::string fingerprint_of(const Key& key);

}  // namespace farfence
