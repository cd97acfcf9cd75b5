// Follows the names of seeds. One may not resolve yet, or come to mean another address.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "wire/transport.h"

namespace farfence::net {

struct SeedName {
  std::string text;                // "host:port".
  std::optional<Address> address;  // What it last resolved to.
};

// A thread that passes each new address of a name to `on_found`. It tries a name once a second until it has
// resolved, and then every five.
std::jthread keep_resolving(std::vector<SeedName> names, std::function<void(Address)> on_found);

}  // namespace farfence::net
