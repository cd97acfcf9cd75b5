#include "host/daemon/commands/local_memory.h"

#include "host/daemon/processes/processes.h"
#include "host/daemon/processes/run_members.h"
#include "host/daemon/processes/served_process.h"
#include "host/daemon/sampler/readings.h"

namespace farfence::host {

void name_container(admin::Json& report, const Run& run) {
  const auto& [name, pod] = run.record.container;
  if (!name.view().empty()) report["container"] = name.view();
  if (!pod.view().empty()) report["pod"] = pod.view();
}

admin::Json describe_unpaged(const Runs& runs, const Run& run) {
  admin::Json listed = admin::Json::array();
  if (const auto unpaged = run.unpaged.load()) {
    for (const auto& [pid, program, bytes, reason] : *unpaged) {
      listed.push_back({{"name", runs.spec_of(run).name.view()},
                        {"pid", pid},
                        {"program", program},
                        {"local_bytes", bytes},
                        {"reason", reason}});
    }
  }
  return listed;
}

admin::Json describe_local_memory(const Runs& runs, const Processes& processes) {
  std::map<int, std::shared_ptr<ServedProcess>> paged;
  RunMembers known;
  for (const auto& process : processes.list()) {
    paged[process->pid()] = process;
    known[process->pid()] = process->origin().run->record.token;
  }

  struct Sums {
    uint64_t processes = 0;
    uint64_t unpaged = 0;
    uint64_t bytes = 0;
  };
  std::map<channel::RunToken, Sums> sums;
  for (const auto& [pid, token] : find_run_members(std::move(known))) {
    const std::optional<uint64_t> bytes = anonymous_bytes_of(pid);
    if (!bytes) continue;
    const auto process = paged.find(pid);
    const uint64_t cached = process == paged.end() ? 0 : process->second->frames().held() * kPageBytes;
    Sums& sum = sums[token];
    ++sum.processes;
    if (process == paged.end()) ++sum.unpaged;
    sum.bytes += std::max(*bytes, cached) - cached;
  }

  admin::Json listed = admin::Json::array();
  for (const auto& run : runs.all()) {
    const Sums& sum = sums[run->record.token];
    listed.push_back({{"name", runs.spec_of(*run).name.view()},
                      {"processes", sum.processes},
                      {"unpaged_processes", sum.unpaged},
                      {"local_bytes", sum.bytes}});
    name_container(listed.back(), *run);
  }
  return {{"runs", std::move(listed)}};
}

}  // namespace farfence::host
