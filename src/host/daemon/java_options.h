// A JVM's defaults sweep its whole heap, which pushes its hot pages out of the cache.
#pragma once

#include <string_view>

namespace farfence::host {

// Whether these options size the young generation, and keep G1 from marking early.
bool suits_far_memory(std::string_view java_options);

// By its command line and environment.
bool is_untuned_jvm(int pid);

}  // namespace farfence::host
