// A key on disk: 64 hexadecimal digits. No error message shows any of a file's contents.
#pragma once

#include <filesystem>

#include "base/result.h"
#include "crypto/page_seal.h"

namespace farfence {

// Writes a new random key, readable by its owner alone. The file appears whole or not at all, and an existing
// one is never replaced.
Result<Key> create_key_file(const std::filesystem::path& path);

// White space and a byte order mark are ignored.
Result<Key> read_key_file(const std::filesystem::path& path);

}  // namespace farfence
