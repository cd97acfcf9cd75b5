#pragma once

#include <absl/functional/function_ref.h>

#include "host/paging/process.h"

namespace farfence::host {

// All that a daemon must know of a process's pages before it serves that in place of an earlier one.
struct Leftovers {
  using ResidentIn = absl::FunctionRef<std::optional<std::vector<ResidentRun>>(PageRange)>;

  static Leftovers in(const channel::Channel& channel, uint64_t most_frames);
  // Adds what only the address space can tell, at which it looks at least once. False if a look fails.
  [[nodiscard]] bool complete(ResidentIn resident_in);

  uint64_t frames = 0;  // About so many.
  std::vector<Page> in_outbox;
  std::vector<ResidentRun> resident_in_outbox;
};

}  // namespace farfence::host
