// The benchmarks' programs in other languages. Their sources are in share/farfence/bench.
#pragma once

#include "bench/harness/process.h"

namespace farfence::bench {

// Gives the command that runs a source file, with the runtime that is on the PATH. Java and Go are first
// compiled into `folder`. A JVM gets a heap of at most `java_heap_bytes`.
Command command_to_run(const std::string& source, const std::filesystem::path& folder,
                       uint64_t java_heap_bytes);

// With the option that `farfence run` advises for a service with that share of the cache, if there is one.
Command suited_to_share(Command program, uint64_t share_bytes);

}  // namespace farfence::bench
