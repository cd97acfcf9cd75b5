// Stands for the place in an allocator's library that gives pages back.
#pragma once

#include <sys/mman.h>

#include "pattern.h"

namespace behaviour {

// madvise. Returns a negative errno on failure.
[[gnu::visibility("default")]] int purge(Bytes bytes, int advice = MADV_DONTNEED);
// As an allocator calls a hook that the program has given it.
[[gnu::visibility("default")]] bool call_hook(void* (*hook)(void*), void* argument);

}  // namespace behaviour
