#include "allocator.h"

#include <cerrno>

namespace behaviour {

// Not a tail call, which would seem to come from the caller.
int purge(Bytes bytes, int advice) { return madvise(bytes.data(), bytes.size(), advice) == 0 ? 0 : -errno; }

bool call_hook(void* (*hook)(void*), void* argument) { return hook(argument) == nullptr; }

}  // namespace behaviour
