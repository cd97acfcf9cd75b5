// Chooses the settings that make a JVM or Node suit far memory, where its user has chosen none.
// journal/collectors.md has the measurements.
#pragma once

#include <cstdint>
#include <span>

#include "client/os/message.h"

namespace farfence::client {

// Null-terminated, as main is given them.
using TextList = const char* const*;

// What a runtime cannot see for itself.
struct Surroundings {
  uint64_t share_bytes = 0;  // A service's part of the cache. Zero for a job, or if it is not stated.
  uint64_t machine_bytes = 0;
  bool in_memory_cgroup = false;  // The runtime would size its heap by that, as if no page could leave.
};

struct RuntimeSettings {
  std::string_view variable;  // From which the runtime reads options.
  BoundedText<128> options;   // Each has a space before it. Empty if there are none to give.
};

// `program` is the last part of the executable's path.
bool is_runtime(std::string_view program);
RuntimeSettings choose_runtime_settings(std::string_view program, TextList arguments, TextList environment,
                                        const Surroundings& surroundings);

bool asks_for_zgc(std::string_view program, TextList arguments, TextList environment);

}  // namespace farfence::client
