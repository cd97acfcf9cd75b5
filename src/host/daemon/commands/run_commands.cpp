#include "host/daemon/commands/run_commands.h"

#include <absl/strings/numbers.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "admin/container_names.h"
#include "base/names.h"
#include "host/daemon/commands/local_memory.h"
#include "host/daemon/processes/admission.h"
#include "host/daemon/processes/processes.h"
#include "host/daemon/processes/run_members.h"
#include "host/daemon/processes/served_process.h"
#include "host/daemon/stalls/stall_watch.h"

namespace farfence::host {
namespace {

using admin::Json;
using RunList = std::vector<std::shared_ptr<Run>>;

constexpr size_t kMostReplicasNamed = 4;

// Even one of its small processes will do.
RunList runs_with_process(const HostParts& host, int pid) {
  RunMembers members;
  for (const auto& process : host.processes.list())
    members[process->pid()] = process->origin().run->record.token;
  if (!members.contains(pid)) members = find_run_members(std::move(members));
  const auto run = members.contains(pid) ? host.runs.find(members[pid]) : nullptr;
  return run ? RunList{run} : RunList{};
}

// By their own name, or else by their container's or pod's, or else by a process's number.
RunList runs_named(const HostParts& host, const std::string& name) {
  const auto runs_that = [&](auto fits) {
    auto runs = host.runs.all();
    std::erase_if(runs, [&](const auto& run) { return !fits(*run); });
    return runs;
  };
  RunList runs =
      runs_that([&](const Run& run) { return same_name(host.runs.spec_of(run).name.view(), name); });
  if (runs.empty()) {
    runs = runs_that([&](const Run& run) {
      return admin::names_container(name, run.record.container.name.view(), run.record.container.pod.view());
    });
  }
  int pid = 0;
  return runs.empty() && absl::SimpleAtoi(name, &pid) ? runs_with_process(host, pid) : runs;
}

// What names that run alone.
std::string handle_of(const HostParts& host, const Run& run) {
  const auto& [container, pod] = run.record.container;
  if (!pod.view().empty()) return fmt::format("{}/{}", pod.view(), container.view());
  if (!container.view().empty()) return std::string(container.view());
  const std::vector<int> pids = host.processes.pids_of(run);
  return fmt::to_string(pids.empty() ? run.record.founder.pid : pids.front());
}

Json not_one_run(const HostParts& host, const RunList& runs, const std::string& name) {
  if (runs.empty())
    return admin::error(fmt::format("there is no run named '{}'; `farfence top` lists them", name));
  std::vector<std::string> handles;
  for (const auto& run : runs | std::views::take(kMostReplicasNamed))
    handles.push_back(handle_of(host, *run));
  return admin::error(fmt::format("{} runs are named '{}'; name one by its pid or container, such as {}",
                                  runs.size(), name, fmt::join(handles, " or ")));
}

void for_each_looks(const HostParts& host, const Run& run, auto visit) {
  for (const auto& process : host.processes.census().living) {
    if (process->origin().run.get() == &run) visit(process->origin().link.channel().looks);
  }
}

Json describe_looks(const HostParts& host, const Run& run) {
  if (host.runs.spec_of(run).look_ahead == channel::LookAhead::absent) return {};
  const auto sum = [&]<typename T>(std::atomic<T> channel::Looks::* count) {
    T total = 0;
    for_each_looks(host, run, [&](const channel::Looks& looks) { total += looks.*count; });
    return total;
  };
  return {{"on", run.terms.looks_ahead.load()},
          {"made", sum(&channel::Looks::made)},
          {"skipped", sum(&channel::Looks::skipped)},
          {"pages_found", sum(&channel::Looks::pages_found)},
          {"pages_guessed", sum(&channel::Looks::pages_guessed)},
          {"seconds_saved", static_cast<double>(sum(&channel::Looks::microseconds_saved)) / 1e6}};
}

Json explain(const HostParts& host, const Run& run) {
  Json answer = run.cache->explain();
  const uint64_t headroom = host.runs.spec_of(run).headroom_bytes;
  answer["headroom_bytes"] = headroom;
  const bool configured = run.cache->holding().standing;
  answer["has_configured_reservation"] = configured;
  if (const uint64_t left = host.admission.left_to(run.record.owner, &run); !configured)
    answer["reservable_bytes"] =
        std::min(answer.value("reservable_bytes", left), left - std::min(left, headroom));
  answer["outbox_bytes"] = run.cache->holding().in_outboxes * kPageBytes;
  answer["unpaged"] = describe_unpaged(host.runs, run);
  answer["waits"] = host.stalls.explain(run);
  answer["paging_bits_per_second"] = host.runs.spec_of(run).paging_bits_per_second;
  answer["looks"] = describe_looks(host, run);
  answer["compress"] = run.terms.compress.load();
  return answer;
}

}  // namespace

Json explain_run(const HostParts& host, const std::string& name) {
  const RunList runs = runs_named(host, name);
  if (runs.empty()) {
    Json ended = host.cache.explain_ended([&](std::string_view other) { return same_name(other, name); });
    if (!ended.is_null()) return ended;
  }
  return runs.size() == 1 ? explain(host, *runs.front()) : not_one_run(host, runs, name);
}

Json set_run(const HostParts& host, const Json& request) {
  const auto name = request.at("name").get<std::string>();
  const RunList runs = runs_named(host, name);
  if (runs.size() != 1) return not_one_run(host, runs, name);
  Run& run = *runs.front();
  Admission::Change change;
  if (request.contains("reserve_bytes")) change.reserve_bytes = request["reserve_bytes"].get<uint64_t>();
  if (request.contains("reserve_room_bytes"))
    change.reserve_room_bytes = request["reserve_room_bytes"].get<uint64_t>();
  if (request.contains("limit_bytes")) change.limit_bytes = request["limit_bytes"].get<uint64_t>();
  if (request.contains("headroom_bytes")) change.headroom_bytes = request["headroom_bytes"].get<uint64_t>();
  if (request.contains("paging_bits_per_second"))
    change.paging_bits_per_second = request["paging_bits_per_second"].get<uint64_t>();
  if (request.contains("slowdown_thousandths"))
    change.slowdown_thousandths = request["slowdown_thousandths"].get<uint32_t>();
  if (request.contains("look_ahead")) change.looks_ahead = request["look_ahead"].get<bool>();
  if (request.contains("class")) {
    const Json& wanted = request["class"];
    if (wanted != "latency" && wanted != "batch") return admin::error("the class is latency or batch");
    change.run_class = wanted == "latency" ? channel::Class::latency : channel::Class::batch;
  }
  if (const Result<> changed = host.admission.change(run, change); !changed)
    return admin::error(changed.error());
  for_each_looks(host, run, [&](channel::Looks& looks) { looks.wanted = run.terms.looks_ahead.load(); });
  return explain(host, run);
}

}  // namespace farfence::host
