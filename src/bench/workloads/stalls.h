#pragma once

#include <sys/types.h>

#include <nlohmann/json_fwd.hpp>
#include <vector>

namespace farfence::bench {

// Writes `bytes`, forks three times and unmaps them, while another thread misses in `reader_bytes` of its
// own. For each of "steady", "fork" and "munmap", gives that thread's longest access and the longest call, in
// seconds, and the cores that the daemons and the added threads burnt.
nlohmann::ordered_json time_stalls(uint64_t bytes, uint64_t reader_bytes, uint64_t seed,
                                   const std::vector<pid_t>& daemons);

}  // namespace farfence::bench
