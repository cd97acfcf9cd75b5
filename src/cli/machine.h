// What a host needs of its machine. Every error names its remedy.
#pragma once

#include "base/result.h"

namespace farfence::cli {

Result<> check_kernel();
Result<> check_userfaultfd();

}  // namespace farfence::cli
