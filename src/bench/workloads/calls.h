#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>

namespace farfence::bench {

// Times malloc and mmap of `bytes`, then fork and exit with that much written. Gives the median of each, in
// seconds, under its name.
nlohmann::ordered_json time_calls(uint64_t bytes);

}  // namespace farfence::bench
