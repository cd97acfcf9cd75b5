// Follows the names of seeds. One may not resolve yet, or come to mean other addresses.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "base/result.h"
#include "wire/address.h"

namespace farfence::net {

struct SeedName {
  std::string text;  // "host:port".
  // The node that calls it. A donor listens on one address, and a seed that never answers holds up the proof
  // of a loss. So a name that has addresses of this one's family stands for no others.
  std::optional<Ip> called_from;
  std::vector<Address> addresses;  // What it last resolved to.
  std::function<void(const std::vector<Address>&)> on_change;

  // Returns the addresses that it did not have before. May block.
  Result<std::vector<Address>> resolve();
};

// A thread that passes each new address of a name to `on_found`. It tries a name once a second until it has
// resolved, and then every five.
std::jthread keep_resolving(std::vector<SeedName> names, std::function<void(Address)> on_found);

}  // namespace farfence::net
