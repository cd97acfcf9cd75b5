// A new daemon takes over what the last one left. It judges no run again, and kills only on proof.
#include <spdlog/spdlog.h>

#include <algorithm>
#include <csignal>
#include <future>

#include "base/proc_files.h"
#include "base/process.h"
#include "base/scheduling.h"
#include "base/side_thread.h"
#include "base/thread_room.h"
#include "host/daemon/processes/process_table.h"
#include "host/daemon/processes/without_evictor.h"
#include "host/state/holes.h"
#include "host/state/numbering.h"

namespace farfence::host {
namespace {

constexpr Duration kStuckAfter = 200ms;
constexpr size_t kTableBytes = size_t{1} << 30;  // Enough addresses for one process's sparse tables.
// More would only wait for each other in the kernel.
size_t restoring_threads() { return std::min(usable_cores(), 4U); }

// Waits for as long as `state-dir` lacks the room. False if the process has ended.
bool fill_holes(const ServedProcess& process, const std::function<void(std::string_view why)>& tell) {
  const Replicas& replicas = *process.origin().replicas;
  for (; !mend_versions(replicas.file.get(), replicas.record); std::this_thread::sleep_for(1s)) {
    const auto evictor = Task::find_evictor(replicas.record.client);
    if (evictor && !*evictor) return false;
    tell("state-dir has no room for its page table");
  }
  return true;
}

// Waits for as long as the process is stuck, or cannot be examined. False if it has ended.
bool complete(Leftovers& leftovers, const ServedProcess& process, const Remains& remains) {
  const Userfault& arena = *process.origin().arena;
  const ClientRecord& client = process.origin().replicas->record.client;
  channel::for_each_stripe(arena.stripes(), [&](Stripe stripe) { remains.await_calls_on(arena.fd(stripe)); });
  for (bool is_first_try = true;; is_first_try = false, std::this_thread::sleep_for(1s)) {
    std::string error;
    const bool is_complete = leftovers.complete([&](PageRange pages) {
      auto runs = arena.resident(client.evictor_tid, pages);
      if (!runs) error = runs.error();
      return runs ? std::optional(std::move(*runs)) : std::nullopt;
    });
    if (is_complete) return true;
    const auto evictor = Task::find_evictor(client);
    if (evictor && (!*evictor || (*evictor)->is_ending())) return false;
    if (is_first_try) spdlog::error("cannot take over process {} yet: {}", client.pid, error);
  }
}

// As by a security module. That is no shortage of the daemon's, so another daemon would fare no better.
bool is_forbidden(const Task& evictor, const channel::Ready& numbers) {
  return std::ranges::any_of(
      std::array{numbers.userfaultfd, numbers.channel, numbers.doorbell}, [&](int number) {
        return !take_descriptor(evictor.pidfd, number) && (errno == EPERM || errno == EACCES);
      });
}

// With this a process keeps its copies and its place in status, as one that is stuck does. It is never
// served.
Result<std::optional<RetakenClient>> stand_in_for(const ClientRecord& client, Result<ClientLink> blank) {
  FARFENCE_TRY(blank);
  blank->channel().members.evictor_inode = client.evictor_inode;
  return RetakenClient{std::make_shared<Userfault>(client.ready.arena_address), std::move(*blank)};
}

// Begins the tasks in order.
void run_side_by_side(size_t count, const std::function<void(size_t)>& task) {
  std::atomic<size_t> next = 0;
  const auto work = [&] {
    for (size_t index = next++; index < count; index = next++) task(index);
  };
  std::vector<std::jthread> helpers;
  try {
    while (helpers.size() + 1 < std::min(count, restoring_threads()) && next < count) {
      require_room_for_thread();
      helpers.emplace_back([&] {
        if (begin_thread("restorer")) work();
      });
    }
  } catch (const std::system_error& error) {
    spdlog::warn("taking processes over with fewer threads: {}", error.what());
  }
  work();
}

}  // namespace

Result<> ProcessTable::restore(
    std::vector<RecordedRun> recorded,
    const std::function<void(int, const std::shared_ptr<Run>&)>& before_taking_over) {
  std::vector<RecordFile> ended;
  auto survivors = find_survivors(ended);
  FARFENCE_TRY(survivors);
  skip_numbers_in_doubt(state_.host());
  // Every reservation is opened before any partition starts to take free frames.
  FARFENCE_TRY(reopen_runs(std::move(recorded), *survivors));
  // Services go first. An owner must join before its relatives.
  const auto is_batch = [](const Survivor& survivor) { return !survivor.run->terms.latency_class; };
  std::ranges::sort(*survivors, {}, [&](const Survivor& survivor) {
    return std::pair(is_batch(survivor), !survivor.partition().member.owns_reservation);
  });
  const auto first_batch = std::ranges::find_if(*survivors, is_batch);
  for (const std::span part :
       {std::span(survivors->begin(), first_batch), std::span(first_batch, survivors->end())}) {
    FARFENCE_TRY(take_over(part, before_taking_over));
    serve_again(part);
  }
  const auto is_through = [](const Survivor& survivor) {
    return !survivor.process ||
           (survivor.obstacle.empty() && survivor.is_served.wait_for(0s) == std::future_status::ready);
  };
  if (std::ranges::all_of(*survivors, is_through)) state_.note_examination();
  rebuild(*survivors);
  for (RecordFile& record : ended) {
    Replicas replicas(std::move(record.mapping), std::move(record.file), services_.fleet);
    bury(replicas);
  }
  restoring_ = false;
  const auto serves = [this](uint64_t evictor_inode) {
    return std::ranges::any_of(list(), [&](const auto& process) {
      return process->origin().replicas->record.client.evictor_inode == evictor_inode;
    });
  };
  evictor_search_ = std::jthread(kill_processes_without_evictor, state_.channel_prefix(), serves);
  return {};
}

// It waits for no process.
Result<> ProcessTable::take_over(
    std::span<Survivor> survivors,
    const std::function<void(int, const std::shared_ptr<Run>&)>& before_taking_over) {
  const Mapping::Stock stock(survivors.size() * kTableBytes);
  std::vector<std::promise<void>> joined(survivors.size());
  std::vector<std::future<void>> relative_joined;
  std::map<const Run*, std::future<void>> latest;
  for (size_t index = 0; index < joined.size(); ++index)
    relative_joined.push_back(std::exchange(latest[survivors[index].run.get()], joined[index].get_future()));
  std::vector<Result<>> outcomes(joined.size());
  run_side_by_side(joined.size(), [&](size_t index) {
    Survivor& survivor = survivors[index];
    const int pid = survivor.partition().client.pid;
    const Result<> outcome = take_over(survivor, [&] {
      if (relative_joined[index].valid()) relative_joined[index].wait();
      before_taking_over(pid, survivor.run);  // Once it is served, it would take what its cgroup cannot hold.
    });
    if (relative_joined[index].valid()) relative_joined[index].wait();  // It may have been given up sooner.
    joined[index].set_value();
    if (!outcome) outcomes[index] = fail("cannot take over process {}: {}", pid, outcome.error());
  });
  for (const Result<>& outcome : outcomes) FARFENCE_TRY(outcome);
  return {};
}

void ProcessTable::serve_again(std::span<Survivor> survivors) const {
  std::vector<std::function<void()>> tasks;
  for (Survivor& survivor : survivors) {
    if (!survivor.process) continue;
    const auto is_served = std::make_shared<std::promise<bool>>();
    survivor.is_served = is_served->get_future();
    const auto tell = [run = survivor.run.get(), pid = survivor.process->pid()](std::string_view why) {
      run->terms.on_refusal(channel::Refusal::host,
                            fmt::format("process {} waits to be taken over: {}", pid, why));
    };
    if (!survivor.obstacle.empty()) {
      tell(survivor.obstacle + "; allow that, and reload the daemon");
      is_served->set_value(false);
      continue;
    }
    tasks.emplace_back([is_served, process = survivor.process, leftovers = std::move(survivor.leftovers),
                        tell, may_have_holes = state_.may_have_been_changed(),
                        &remains = state_.remains()]() mutable {
      set_precedence(Precedence::serves_waiters);  // Those that are served already compete for the cores.
      const bool lives =
          (!may_have_holes || fill_holes(*process, tell)) && complete(leftovers, *process, remains);
      if (lives) process->take_over(leftovers);
      is_served->set_value(lives);
    });
  }
  run_on_the_side(std::move(tasks), restoring_threads(), kStuckAfter);
  for (const Survivor& survivor : survivors) {
    if (survivor.process && survivor.is_served.wait_for(0s) != std::future_status::ready)
      spdlog::warn("process {} cannot be examined, and waits until it can", survivor.process->pid());
  }
}

// However long a process is stuck, the fleet knows its copies on return.
void ProcessTable::rebuild(std::span<const Survivor> survivors) {
  std::vector<std::function<void()>> tasks;
  for (const Survivor& survivor : survivors) {
    if (!survivor.process) continue;
    tasks.emplace_back([process = survivor.process, is_served = survivor.is_served] {
      set_precedence(Precedence::serves_waiters);  // Calls wait for it, and faults for its lock.
      if (is_served.get()) process->rebuild();
    });
  }
  run_on_the_side(std::move(tasks), usable_cores() / 2, kStuckAfter);  // The other cores are for the faults.
  for (const Survivor& survivor : survivors) {
    if (survivor.process) survivor.process->restore_copies();
  }
}

Result<std::vector<ProcessTable::Survivor>> ProcessTable::find_survivors(std::vector<RecordFile>& ended) {
  auto records = state_.existing_records();
  FARFENCE_TRY(records);
  std::vector<Survivor> survivors;
  for (RecordFile& record : *records) {
    const ClientRecord& client = record.mapping.as<PartitionRecord>()->client;
    auto evictor = Task::find_evictor(client);
    if (!evictor) return fail("cannot take over process {}: {}", client.pid, evictor.error());
    if (state_.may_have_been_changed()) mend_entries(record);
    const PartitionRecord& partition = *record.mapping.as<PartitionRecord>();
    const bool is_foreign = state_.may_have_been_changed() && names_unknown_donor(partition, state_.host());
    if (!*evictor) {
      if (is_foreign) state_.remove_record(client);  // Any copies of this boot are freed as strays.
      if (!is_foreign) ended.push_back(std::move(record));
      continue;
    }
    if (partition.latest_version > state_.host().last_version || is_foreign) {
      return fail(
          "the host's file in state-dir is older than the page table of process {}; bring the right one "
          "back, or end the programs and remove that directory",
          client.pid);
    }
    survivors.push_back({std::move(record), std::move(**evictor)});
  }
  return survivors;
}

Result<> ProcessTable::reopen_runs(std::vector<RecordedRun> recorded, std::span<Survivor> survivors) {
  std::multimap<channel::RunToken, Survivor*> by_run;
  for (Survivor& survivor : survivors) by_run.emplace(survivor.partition().client.run, &survivor);
  std::vector<std::shared_ptr<Run>> reopened;
  for (auto& [file, record, holders] : recorded) {
    auto founder =
        record && record->spec.outlasts_exec != 0 && std::ranges::count(holders, record->founder) == 0
            ? Task::find(record->founder).value_or(std::nullopt)
            : std::nullopt;
    if (!record ||
        (holders.empty() && !founder && !by_run.contains(record->token) && !runs_.is_tied(record->token))) {
      file.remove();
      continue;
    }
    reopened.push_back(runs_.reopen(*record, std::move(file)));
    for (const ProcessId holder : holders) {
      auto task = Task::find(holder);
      FARFENCE_TRY(task);
      if (*task) FARFENCE_TRY(hold_run(std::move(**task), reopened.back()));
    }
    // The files that name holders have no second names. A lack of room for them must fail no start.
    if (founder) std::ignore = hold_run(std::move(*founder), reopened.back());
    for (auto [member, end] = by_run.equal_range(record->token); member != end; ++member) {
      const int pid = member->second->partition().client.pid;
      if (std::ranges::count(holders, pid, &ProcessId::pid) == 0)
        std::ignore = hold_run(pid, reopened.back());
    }
  }
  for (Survivor& survivor : survivors) {
    const ClientRecord& client = survivor.partition().client;
    survivor.run = runs_.find(client.run);
    if (survivor.run) continue;
    spdlog::warn("the record of the run of process {} is gone, and its terms with it", client.pid);
    const channel::RunSpec spec{.name = Name::from(fmt::format("process-{}", client.pid))};
    survivor.run = runs_.reopen({.token = client.run, .owner = client.run_owner, .spec = spec}, std::nullopt);
  }
  return {};
}

Result<> ProcessTable::take_over(Survivor& survivor, const std::function<void()>& before_joining) try {
  RecordFile& record = survivor.record;
  Task& evictor = survivor.evictor;
  const ClientRecord client = survivor.partition().client;
  if (state_.may_have_been_changed()) ++record.mapping.as<PartitionRecord>()->checks_voided;
  auto retaken = retake(evictor, client.ready);
  if (!retaken && is_forbidden(evictor, client.ready)) {
    survivor.obstacle = retaken.error();
    retaken = stand_in_for(client, new_link());
  }
  FARFENCE_TRY(retaken);
  auto replicas =
      std::make_unique<Replicas>(std::move(record.mapping), std::move(record.file), services_.fleet);
  // The process can write to its channel, so this must cost no other process anything.
  const bool stale =
      *retaken && (*retaken)->link.channel().version_changes > replicas->record.version_changes;
  // Its evictor is about to give up on the last daemon's answer, and the process may then attach afresh.
  const bool half_enrolled = *retaken && (*retaken)->link.channel().members.evictor_inode == 0;
  if (!*retaken || stale || half_enrolled) {
    if (!evictor.is_ending() && !half_enrolled) {
      spdlog::warn("giving up process {}: {}", client.pid,
                   stale ? "its page table has been overwritten by an old copy"
                         : "it has closed or replaced its evictor's descriptors");
      send_signal(evictor.pidfd, SIGKILL);
    }
    bury(*replicas);
    return {};
  }

  auto task = Task::process(client.pid);
  const uint64_t kib_of_memory = number_in(fmt::format("/proc/{}/status", evictor.tid), "RssAnon:");
  if (evictor.is_ending()) {
    bury(*replicas);
    return {};
  }
  FARFENCE_TRY(task);
  Leftovers& leftovers = survivor.leftovers =
      Leftovers::in((*retaken)->link.channel(), (kib_of_memory / (kPageBytes >> 10)) + channel::kOutboxSlots);
  if (leftovers.frames == 0) leftovers.frames = replicas->record.member.inherited_debt;  // A newborn child.
  before_joining();
  auto process = ServedProcess::make(services_, {.run = survivor.run,
                                                 .replicas = std::move(replicas),
                                                 .arena = std::move((*retaken)->arena),
                                                 .link = std::move((*retaken)->link),
                                                 .pid = client.pid,
                                                 .taking_over = true,
                                                 .frames_taken_over = leftovers.frames});
  FARFENCE_TRY(process);
  (*process)->set_process(client.pid, std::move(task->pidfd));
  FARFENCE_TRY(watch({.pidfd = std::move(evictor.pidfd), .process = *process}));
  survivor.process = std::move(*process);
  return {};
} catch (const std::bad_alloc&) {
  return fail("{}", kOutOfMappings);
}

void ProcessTable::bury(Replicas& replicas) const {
  replicas.release_all();
  state_.remove_record(replicas.record.client);
}

}  // namespace farfence::host
