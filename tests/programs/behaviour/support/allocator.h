// Stands for the place in an allocator's library that gives pages back.
#pragma once

#include <sys/mman.h>

#include "pattern.h"

namespace behaviour {

// madvise. Returns a negative errno on failure.
[[gnu::visibility("default")]] int purge(Bytes bytes, int advice = MADV_DONTNEED);

}  // namespace behaviour
