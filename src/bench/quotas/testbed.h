#pragma once

#include <memory>
#include <vector>

#include "bench/quotas/program.h"

namespace farfence::bench {

// One program's counts since it started, over all its processes.
struct Progress {
  uint64_t touches = 0;
  uint64_t fetched = 0;  // Pages read from donors, on demand or ahead.
  uint64_t quota = 0;    // In frames, now.
  Duration waited{};     // For pages, by all threads of a program that has a goal.
};

// One host, real or simulated.
class Testbed {
 public:
  virtual ~Testbed() = default;

  // Returns when they have all filled their memory.
  virtual void start(const std::vector<Program>& programs) = 0;
  virtual void run_for(Duration duration) = 0;
  // As by SIGSTOP, for a program with no workers.
  virtual void stop(const std::string& name) = 0;
  // As by SIGKILL. It leaves the list of programs.
  virtual void end(const std::string& name) = 0;
  // In the order of starting.
  [[nodiscard]] virtual std::vector<Progress> progress() const = 0;
  // As from `farfence explain`.
  [[nodiscard]] virtual nlohmann::json explain(const std::string& name) const = 0;
};

struct HostSpec {
  uint64_t cache_frames = 0;
  bool damping = true;
  uint64_t far_bytes = 0;  // That its programs will commit.
};
using TestbedFactory = std::function<std::unique_ptr<Testbed>(const HostSpec&)>;

}  // namespace farfence::bench
