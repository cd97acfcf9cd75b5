#pragma once

#include <sys/types.h>

#include <vector>

namespace farfence::bench {

using Cpus = std::vector<int>;

// The calling thread's.
Cpus allowed_cpus();

// This process's CPUs, as two machines. The donors get the last quarter; with under four, both get all.
struct Machines {
  Cpus host;
  Cpus donors;

  static Machines divide();
};

// Confines every thread of a process, and so those that it starts later.
void confine_process(pid_t pid, const Cpus& cpus);

// While this lasts, the calling thread and what it starts keep to these CPUs.
class Confinement {
 public:
  explicit Confinement(const Cpus& cpus);
  Confinement(const Confinement&) = delete;
  Confinement& operator=(const Confinement&) = delete;
  ~Confinement();

 private:
  Cpus before_;
};

}  // namespace farfence::bench
