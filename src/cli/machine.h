// What a daemon needs of its machine. Every error names its remedy.
#pragma once

#include "base/result.h"

namespace farfence::cli {

// Tells what this kernel costs, if it is not the best.
Result<std::string> check_kernel();
Result<> check_userfaultfd();
// Whether this machine, and this process's cgroups, allow that much memory.
Result<> check_memory(uint64_t bytes);

}  // namespace farfence::cli
