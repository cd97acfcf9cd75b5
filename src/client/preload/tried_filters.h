// The library sees what a seccomp filter forbids only as the program installs it. For filters that are there
// already, as in a container, the launcher tries the calls that looks make, and says so in a variable.
#pragma once

#include "client/os/kernel_files.h"
#include "client/traps/call_filter.h"

namespace farfence::client {

// How many there were.
inline constexpr const char* kTriedFiltersVariable = "FARFENCE_TRIED_FILTERS";

inline std::optional<uint64_t> count_foreign_filters() {
  const std::optional<uint64_t> all = own_status_number("\nSeccomp_filters:");
  return all ? std::optional(*all - count_own_filters()) : std::nullopt;
}

}  // namespace farfence::client
