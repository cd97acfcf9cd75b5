#pragma once

#include <sched.h>

#include <bitset>
#include <map>
#include <memory>
#include <mutex>

#include "base/side_thread.h"
#include "host/paging/wait.h"

namespace farfence::host {

class Processes;
class ServedProcess;

using CoreSet = std::bitset<CPU_SETSIZE>;
// None if it has ended.
CoreSet cores_allowed_to(int pid);

struct CoreUse {
  Duration used{};
  Duration waited{};  // See CoreWaits.
  CoreSet allowed;
};

// Looks at every served process from outside, by /proc, and keeps what it last saw. A process that is stuck
// in the kernel can hold a reading up for ever. It then keeps its last sample, and the others get new ones.
//
// One thread takes the samples. The rest is safe for any.
class Sampler {
 public:
  struct Round {
    Instant next_due;
    bool has_read_cores = false;  // That costs more, so only some rounds do.
  };

  explicit Sampler(const Processes& processes) : processes_(processes) {}

  Round take_samples(Instant now);

  // Of those seen here and the one that its partition reports. A stopped or frozen process awaits nothing.
  [[nodiscard]] Wait longest_wait(const ServedProcess& process, Wait reported, Instant now) const;
  // Since it began, or was taken over.
  [[nodiscard]] CoreUse core_use(const ServedProcess& process) const;

 private:
  struct Sample;
  using Samples = std::map<uint64_t, std::shared_ptr<const Sample>>;  // By their evictors' inodes.

  // Null until it has one.
  [[nodiscard]] std::shared_ptr<const Sample> sample_of(const ServedProcess& process) const;

  const Processes& processes_;
  Lookers lookers_;  // Its own, since a process that holds up other readers is the one to watch.
  Instant cores_read_at_ = clock_now();

  mutable std::mutex mutex_;  // Not held over /proc.
  Samples samples_;
};

}  // namespace farfence::host
