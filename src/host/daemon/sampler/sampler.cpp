#include "host/daemon/sampler/sampler.h"

#include <bit>

#include "base/processor_time.h"
#include "host/daemon/processes/processes.h"
#include "host/daemon/processes/served_process.h"
#include "host/daemon/sampler/core_waits.h"
#include "host/daemon/sampler/process_waits.h"
#include "host/daemon/sampler/readings.h"
#include "host/daemon/stalls/stop_escort.h"

namespace farfence::host {
namespace {

constexpr Duration kReadCoresEvery = 2s;

const ClientRecord& client_of(const ServedProcess& process) {
  return process.origin().replicas->record.client;
}

}  // namespace

CoreSet cores_allowed_to(int pid) {
  cpu_set_t cores{};
  sched_getaffinity(pid, sizeof cores, &cores);
  return std::bit_cast<CoreSet>(cores);
}

struct Sampler::Sample {
  void renew(ServedProcess& process, bool with_cores, Instant now) {
    const int pid = process.pid();
    waits.look(process, now);
    if (!process.origin().link.channel().orders_settled()) escort.look(pid, client_of(process).evictor_tid);
    process.read_leftover_reports();
    if (!with_cores) return;
    cores.used = processor_time_of(pid).value_or(Duration());
    cores.waited += core_waits.look(pid, process.origin().taking_over);
    cores.allowed = cores_allowed_to(pid);
  }

  ProcessWaits waits;
  StopEscort escort;
  CoreWaits core_waits;
  CoreUse cores;
};

Sampler::Round Sampler::take_samples(Instant now) {
  struct Subject {
    uint64_t key = 0;
    std::weak_ptr<ServedProcess> process;  // A look that is stuck keeps no other from being freed.
    std::shared_ptr<const Sample> last;
  };
  const bool with_cores = now - cores_read_at_ >= kReadCoresEvery;
  if (with_cores) cores_read_at_ = now;
  std::map<int, Subject> by_evictor;  // After an exec, two may have one pid for a moment.
  std::vector<int> evictors;
  Samples samples;
  for (const auto& process : processes_.list()) {
    const ClientRecord& client = client_of(*process);
    evictors.push_back(client.evictor_tid);
    samples[client.evictor_inode] = sample_of(*process);
    by_evictor[client.evictor_tid] = {client.evictor_inode, process, samples[client.evictor_inode]};
  }
  const auto renewed = lookers_.look_into(std::move(evictors), [by_evictor, with_cores, now](int evictor) {
    const Subject& subject = by_evictor.at(evictor);
    const auto sample = subject.last ? std::make_shared<Sample>(*subject.last) : std::make_shared<Sample>();
    if (const auto process = subject.process.lock()) sample->renew(*process, with_cores, now);
    return sample;
  });
  for (const auto& [evictor, sample] : renewed) samples[by_evictor.at(evictor).key] = sample;
  const std::lock_guard lock(mutex_);
  samples_.swap(samples);
  return {now + ProcessWaits::kBetweenLooks, with_cores};
}

std::shared_ptr<const Sampler::Sample> Sampler::sample_of(const ServedProcess& process) const {
  const std::lock_guard lock(mutex_);
  const auto known = samples_.find(client_of(process).evictor_inode);
  return known != samples_.end() ? known->second : nullptr;
}

Wait Sampler::longest_wait(const ServedProcess& process, Wait reported, Instant now) const {
  const auto sample = sample_of(process);
  const Wait longest = sample ? sample->waits.longest(process, reported, now) : reported;
  return longest.since < now - ProcessWaits::kBetweenLooks && is_stopped(process.pid()) ? Wait{} : longest;
}

CoreUse Sampler::core_use(const ServedProcess& process) const {
  const auto sample = sample_of(process);
  return sample ? sample->cores : CoreUse{};
}

}  // namespace farfence::host
