// As linked.cpp, but the library comes by dlopen.
#include <dlfcn.h>

#include "farfence.h"
#include "support/paged.h"

namespace {

template <typename Function>
Function* find(const char* name) {
  return reinterpret_cast<Function*>(dlsym(dlopen(FARFENCE_LIBRARY, RTLD_NOW), name));
}

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming): the linker's names.
extern "C" void* __real_mmap(void* address, size_t bytes, int protection, int flags, int fd, off_t offset);

extern "C" void* __wrap_mmap(void* address, size_t bytes, int protection, int flags, int fd, off_t offset) {
  if (address != nullptr) return __real_mmap(address, bytes, protection, flags, fd, offset);
  const farfence_options options{.limit_bytes = behaviour::quota_bytes()};
  find<decltype(farfence_attach)>("farfence_attach")(&options);
  const auto obtain =
      find<decltype(farfence_allocate)>(protection == PROT_NONE ? "farfence_reserve" : "farfence_allocate");
  return obtain(bytes, &address) == FARFENCE_OK ? address : MAP_FAILED;
}
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)
