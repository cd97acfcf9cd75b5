#include "host/daemon/sampler/owners.h"

#include "base/side_thread.h"
#include "host/daemon/processes/processes.h"
#include "host/daemon/processes/served_process.h"
#include "host/daemon/sampler/readings.h"

namespace farfence::host {
namespace {

using Family = std::vector<std::shared_ptr<ServedProcess>>;

std::vector<int> those_named(std::string_view name, const Family& family) {
  std::vector<int> pids(family.size());
  std::ranges::transform(family, pids.begin(), &ServedProcess::pid);
  return processes_that(pids, [wanted = std::string(name)](int pid) { return goes_by(wanted, pid); });
}

bool is_a_launcher(const ClientRecord& client) {
  const auto waits = [evictor = client.evictor_tid](int pid) {
    return only_waits_for_children(pid, evictor);
  };
  return !processes_that({client.pid}, waits).empty();
}

}  // namespace

void Owners::review() {
  std::map<const Run*, Family> families;
  for (const auto& process : processes_.list()) families[process->origin().run.get()].push_back(process);
  auto known = std::exchange(helpers_, {});
  for (const auto& [run, family] : families) {
    const CacheRun::Ownership ownership = run->cache->ownership();
    if (const Name name = runs_.spec_of(*run).owner; !name.view().empty()) {
      if (ownership.is_vacant) run->cache->let_own(those_named(name.view(), family), true);
      continue;
    }
    const auto owner = std::ranges::find(family, ownership.owner, &ServedProcess::pid);
    if (owner == family.end()) continue;
    std::set<int>& helpers = helpers_[ownership.owner] = std::move(known[ownership.owner]);
    const size_t before = helpers.size();
    helpers.insert(ownership.rivals.begin(), ownership.rivals.end());
    if (helpers.size() != before && is_a_launcher((*owner)->origin().replicas->record.client))
      run->cache->let_own({ownership.owner}, false);
    std::erase_if(helpers,
                  [&](int pid) { return std::ranges::count(family, pid, &ServedProcess::pid) == 0; });
  }
}

}  // namespace farfence::host
