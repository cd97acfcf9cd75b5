// Making mappings, and asking the kernel about them.
#pragma once

#include <sys/mman.h>

#include "support/pattern.h"

namespace behaviour {

inline constexpr int kReadWrite = PROT_READ | PROT_WRITE;
inline constexpr int kAnonymous = MAP_PRIVATE | MAP_ANONYMOUS;

// The run's limit, from QUOTA_BYTES. Zero in a native run.
size_t quota_bytes();

// Returns `result`, or throws if it is negative. For calls that are not the subject of a case.
long must(long result);

// These throw on failure.
Bytes map(size_t size, int protection = kReadWrite, int flags = 0);
Bytes map_filled(size_t size, Version version);
// Far from other mappings, so that reading ahead in this one brings none of their pages back.
Bytes map_apart(size_t size);
void map_over(Bytes bytes, int protection = kReadWrite);
void unmap(Bytes bytes);
void protect(Bytes bytes, int protection);
void advise(Bytes bytes, int advice);

// An unnamed file in the working directory, holding a copy of `contents`.
int file_holding(Bytes contents, int flags = 0);

size_t resident_pages(Bytes bytes);
// Those of them that have the kernel's page of zeros, and so no frame. None if /proc does not say.
size_t zero_pages(Bytes bytes);
size_t mapping_count();
// Whether a userfaultfd serves the address.
bool is_far(const void* address);

// Whether the access raises SIGSEGV. A write that succeeds changes nothing.
bool read_faults(Bytes bytes);
bool write_faults(Bytes bytes);

}  // namespace behaviour
