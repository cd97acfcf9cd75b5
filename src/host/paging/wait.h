#pragma once

#include <string_view>

#include "base/time.h"

namespace farfence::host {

// A wait of one of a process's threads, or by default none. The longer one is the lesser.
struct Wait {
  Instant since = kNever;
  std::string_view for_what;

  bool operator<(const Wait& other) const { return since < other.since; }
};

}  // namespace farfence::host
