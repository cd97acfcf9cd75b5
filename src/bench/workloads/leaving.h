#pragma once

#include <nlohmann/json_fwd.hpp>

#include "base/time.h"

namespace farfence::bench {

// Reads and rewrites pages of `bytes` at random. If those barely exceed the cache, dirty pages are always
// leaving, and some are wanted meanwhile. Gives the longest waits in seconds, and how many took over 1 ms,
// each without the time in which this thread waited for a core.
nlohmann::ordered_json time_leaving_pages(uint64_t bytes, uint64_t seed, Duration duration);

}  // namespace farfence::bench
