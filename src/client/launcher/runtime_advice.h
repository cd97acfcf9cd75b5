// Tells the user of a JVM or Node which options suit far memory. None is ever set here, since only the
// runtime knows what it has been given already. See journal/runtimes-get-advice.md.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace farfence::client {

// What a runtime cannot see for itself.
struct Surroundings {
  uint64_t share_bytes = 0;       // A service's part of the cache. Zero for a job, or if it is not stated.
  bool in_memory_cgroup = false;  // The runtime sizes its heap by that, as if no page could leave.
};

// Empty if there is none to give.
std::string runtime_advice(const std::vector<std::string>& command, const Surroundings& surroundings);

}  // namespace farfence::client
