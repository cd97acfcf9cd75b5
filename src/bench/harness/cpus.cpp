#include "bench/harness/cpus.h"

#include <sched.h>

#include "bench/harness/process.h"

namespace farfence::bench {
namespace {

// It fails only for a thread that has ended, since the CPUs are some of our own.
void confine_thread(pid_t thread, const Cpus& cpus) {
  cpu_set_t set{};
  for (const int cpu : cpus) CPU_SET(cpu, &set);
  sched_setaffinity(thread, sizeof set, &set);
}

}  // namespace

Cpus allowed_cpus() {
  cpu_set_t set{};
  sched_getaffinity(0, sizeof set, &set);
  Cpus cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &set)) cpus.push_back(cpu);
  }
  return cpus;
}

Machines Machines::divide() {
  const Cpus all = allowed_cpus();
  if (all.size() < 4) return {all, all};
  const auto border = all.end() - (std::ssize(all) / 4);
  return {{all.begin(), border}, {border, all.end()}};
}

void confine_process(pid_t pid, const Cpus& cpus) {
  confine_thread(pid, cpus);
  for (const pid_t thread : threads_of(pid)) confine_thread(thread, cpus);
}

Confinement::Confinement(const Cpus& cpus) : before_(allowed_cpus()) { confine_thread(0, cpus); }

Confinement::~Confinement() { confine_thread(0, before_); }

}  // namespace farfence::bench
