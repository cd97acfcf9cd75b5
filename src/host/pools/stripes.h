#pragma once

#include <cstdint>

namespace farfence::host {

// Some of a process's userfaultfds, each as one bit.
using Stripes = uint64_t;
inline constexpr Stripes kAllStripes = ~Stripes{0};

}  // namespace farfence::host
