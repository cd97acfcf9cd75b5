// What `farfence set-host` asks of a running host.
#pragma once

#include "host/cache/cache.h"

namespace farfence::host {

// In the words of the host's configuration.
struct CacheChange {
  std::string cache;  // Empty if it stays.
  std::vector<std::string> reserve;
  std::vector<std::string> unreserve;  // Names.
};

// What a change would lead to.
struct Revision {
  CacheOptions cache;
  std::function<Result<>()> save;  // For every later start.
};

using Reviser = std::function<Result<Revision>(const CacheChange&)>;

}  // namespace farfence::host
