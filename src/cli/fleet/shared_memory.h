#pragma once

#include <map>

#include "cli/fleet/survey.h"

namespace farfence::cli {

// Donors on one tmpfs, cgroup or machine each count that pool's free memory in their capacity. This divides
// it among those that are to grow at once, in proportion to what each has yet to take.
class SharedMemory {
 public:
  explicit SharedMemory(const std::vector<Node>& donors);

  // For one of those donors.
  [[nodiscard]] uint64_t capacity_of(const Node& donor) const;

 private:
  std::map<std::string, uint64_t> wanted_;  // In bytes, by pool.
};

}  // namespace farfence::cli
