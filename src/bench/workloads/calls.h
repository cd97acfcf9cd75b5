#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>

namespace farfence::bench {

// Times malloc and mmap of `bytes`, then fork and exit with that much written. Gives the median of each, in
// seconds, under its name.
nlohmann::ordered_json time_calls(uint64_t bytes);

// Prints a line, and then answers each `map` or `fork` on its standard input with the call's nanoseconds. It
// maps `bytes`, and writes one page of them.
void answer_with_large_calls(uint64_t bytes);

}  // namespace farfence::bench
