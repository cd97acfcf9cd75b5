// The preload library loads under glibc 2.28, which lacks these. Each has a null address there, and names no
// version for the loader to demand. journal/older-glibc.md has the rest.
#pragma once

#include <dlfcn.h>
#include <sys/platform/x86.h>
#include <sys/rseq.h>
#include <sys/single_threaded.h>

#pragma weak __libc_single_threaded        // 2.32
#pragma weak __x86_get_cpuid_feature_leaf  // 2.33
#pragma weak _dl_find_object               // 2.35, as are the rest.
#pragma weak __rseq_offset
#pragma weak __rseq_size

asm(R"(
  .irp name, __libc_single_threaded, __x86_get_cpuid_feature_leaf, _dl_find_object, __rseq_offset, __rseq_size
  .symver \name, \name@
  .endr
)");

namespace farfence::client {

inline bool libc_has(auto* symbol) {
  asm("" : "+r"(symbol));  // The compiler takes a declared address for granted.
  return symbol != nullptr;
}

}  // namespace farfence::client
