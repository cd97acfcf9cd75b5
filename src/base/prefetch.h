#pragma once

namespace farfence {

// Takes the line from other CPUs' caches too. The compiler's builtin does that only when told of the CPU's
// model.
inline void prefetch_for_write(const void* address) { asm volatile("prefetchw (%0)" : : "r"(address)); }

}  // namespace farfence
