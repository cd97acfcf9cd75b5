// Who may change the fleet. Every node has the cluster key, so that key only lets a caller ask. An operator
// also has a private key, whose public half each node lists in a file:
//
//   # A comment.
//   x25519:0123...cdef  anything, such as the owner's name
#pragma once

#include <filesystem>
#include <set>

#include "admin/protocol.h"
#include "base/result.h"
#include "wire/transport.h"

namespace farfence::admin {

// Any other command needs an operator's key.
bool is_query(const Json& request);

// As the file has it.
std::string public_key_text(const CallerId& key);

// Makes a private key, and returns the line that lists it.
Result<std::string> create_operator_key(const std::filesystem::path& path);

// The public keys in the file. A missing file lists none.
Result<std::set<std::string>> read_operators(const std::filesystem::path& path);

}  // namespace farfence::admin
