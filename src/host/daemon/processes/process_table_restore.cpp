// A new daemon takes over what the last one left. It judges no run again, and kills only on proof.
#include <fcntl.h>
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
#include "host/state/numbering.h"

namespace farfence::host {
namespace {

// A move to another file system makes holes of the parts that back_extents gave memory, and are still zero.
bool fill_holes(const RecordFile& stored) {
  const PartitionRecord& record = *stored.mapping.as<PartitionRecord>();
  const auto fill = [&](auto part) {
    const off_t start = std::as_bytes(part).data() - stored.mapping.bytes().data();
    return fallocate(stored.file.get(), 0, start, static_cast<off_t>(part.size_bytes())) == 0;
  };
  if (!fill(stored.mapping.bytes().first(offsetof(PartitionRecord, extents)))) return false;
  for (Extent group = 0; group < kArenaExtents; group += kGroupExtents) {
    if (!record.groups_used[group / kGroupExtents]) continue;
    if (!fill(std::span(record.extents).subspan(group, kGroupExtents))) return false;
    for (Extent first = group, end = group; first < group + kGroupExtents; first = ++end) {
      while (end < group + kGroupExtents && record.extents[end].committed) ++end;
      if (end != first &&
          !fill(std::span(record.versions).subspan(first_page_of(first), first_page_of(end - first))))
        return false;
    }
  }
  return true;
}

// Waits for as long as the process is stuck, or cannot be examined. Nothing if it has ended.
std::optional<Leftovers> complete(Leftovers leftovers, const ClientRecord& client, const Userfault& arena,
                                  const Remains& remains) {
  channel::for_each_stripe(arena.stripes(), [&](Stripe stripe) { remains.await_calls_on(arena.fd(stripe)); });
  for (bool is_first_try = true;; is_first_try = false, std::this_thread::sleep_for(1s)) {
    std::string error;
    const bool is_complete = leftovers.complete([&](PageRange pages) {
      auto runs = arena.resident(client.evictor_tid, pages);
      if (!runs) error = runs.error();
      return runs ? std::optional(std::move(*runs)) : std::nullopt;
    });
    const auto evictor = Task::find_evictor(client);
    if (evictor && (!*evictor || (*evictor)->is_ending())) return std::nullopt;
    if (evictor && is_complete) return leftovers;
    if (is_first_try)
      spdlog::error("cannot take over process {} yet: {}", client.pid, is_complete ? evictor.error() : error);
  }
}

// Is ready on return, unless that takes a long wait.
template <typename Work>
auto begin_on_the_side(Work work) {
  constexpr Duration kPatience = 200ms;
  const auto task = std::make_shared<std::packaged_task<std::invoke_result_t<Work>()>>(std::move(work));
  auto outcome = task->get_future().share();
  SideThread([task] { (*task)(); }).await_end(kPatience);
  return outcome;
}

// Begins the tasks in order.
void run_side_by_side(size_t count, size_t threads, const std::function<void(size_t)>& task) {
  std::atomic<size_t> next = 0;
  const auto work = [&] {
    for (size_t index = next++; index < count; index = next++) task(index);
  };
  std::vector<std::jthread> helpers;
  try {
    while (helpers.size() + 1 < std::min(count, threads) && next < count) {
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
  FARFENCE_TRY(serve_again(*survivors, before_taking_over));
  state_.note_examination();
  // The other cores are for the faults.
  run_side_by_side(survivors->size(), usable_cores() / 2,
                   [&](size_t index) { rebuild((*survivors)[index]); });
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

// Each is served as soon as it is taken over, so services go first, and the smallest of them. An owner must
// join before its relatives.
Result<> ProcessTable::serve_again(
    std::span<Survivor> survivors,
    const std::function<void(int, const std::shared_ptr<Run>&)>& before_taking_over) {
  std::ranges::sort(survivors, {}, [](const Survivor& survivor) {
    const PartitionRecord& record = survivor.partition();
    return std::tuple(!survivor.run->terms.latency_class, !record.member.owns_reservation,
                      record.stored_pages.load());
  });
  std::vector<std::promise<void>> joined(survivors.size());
  std::vector<std::future<void>> relative_joined;
  std::map<const Run*, std::future<void>> latest;
  for (size_t index = 0; index < joined.size(); ++index)
    relative_joined.push_back(std::exchange(latest[survivors[index].run.get()], joined[index].get_future()));
  std::vector<Result<>> outcomes(joined.size());
  run_side_by_side(joined.size(), usable_cores(), [&](size_t index) {
    Survivor& survivor = survivors[index];
    const int pid = survivor.partition().client.pid;
    const Result<> outcome = take_over(survivor, [&] {
      if (relative_joined[index].valid()) relative_joined[index].wait();
      before_taking_over(pid, survivor.run);  // Once it is served, it would take what its cgroup cannot hold.
    });
    if (relative_joined[index].valid()) relative_joined[index].wait();  // It may have been given up sooner.
    joined[index].set_value();
    if (!outcome) outcomes[index] = fail("cannot take over process {}: {}", pid, outcome.error());
    if (survivor.process && !survivor.is_stuck) survivor.process->take_over(*survivor.leftovers.get());
  });
  for (const Result<>& outcome : outcomes) FARFENCE_TRY(outcome);
  return {};
}

// However long the process is stuck, the fleet knows its copies on return.
void ProcessTable::rebuild(const Survivor& survivor) {
  if (!survivor.process) return;
  if (survivor.is_stuck) {
    const SideThread meanwhile([process = survivor.process, leftovers = survivor.leftovers] {
      if (!leftovers.get()) return;
      process->take_over(*leftovers.get());
      process->rebuild();
    });
  } else {
    begin_on_the_side([process = survivor.process] { process->rebuild(); });
  }
  survivor.process->restore_copies();
}

Result<std::vector<ProcessTable::Survivor>> ProcessTable::find_survivors(std::vector<RecordFile>& ended) {
  auto records = state_.existing_records();
  FARFENCE_TRY(records);
  std::vector<Survivor> survivors;
  for (RecordFile& record : *records) {
    const ClientRecord& client = record.mapping.as<PartitionRecord>()->client;
    auto evictor = Task::find_evictor(client);
    if (!evictor) return fail("cannot take over process {}: {}", client.pid, evictor.error());
    if (!*evictor) {
      ended.push_back(std::move(record));
      continue;
    }
    const PartitionRecord& partition = *record.mapping.as<PartitionRecord>();
    if (partition.latest_version > state_.host().last_version ||
        (state_.may_have_been_changed() && names_unknown_donor(partition, state_.host()))) {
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
    if (!record || (holders.empty() && !by_run.contains(record->token) && !runs_.is_tied(record->token))) {
      file.remove();
      continue;
    }
    reopened.push_back(runs_.reopen(*record, std::move(file)));
    for (const ProcessId holder : holders) {
      auto task = Task::find(holder);
      FARFENCE_TRY(task);
      if (*task) FARFENCE_TRY(hold_run(std::move(**task), reopened.back()));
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
  if (state_.may_have_been_changed() && !fill_holes(record))
    return fail_errno("state-dir cannot hold its page table");
  auto retaken = retake(evictor, client.ready);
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

  auto arena = std::move((*retaken)->arena);
  const uint64_t kib_of_memory = number_in(fmt::format("/proc/{}/status", evictor.tid), "RssAnon:");
  const Leftovers first_look =
      Leftovers::in((*retaken)->link.channel(), (kib_of_memory / (kPageBytes >> 10)) + channel::kOutboxSlots);
  survivor.leftovers = begin_on_the_side([first_look, client, arena, &remains = state_.remains()] {
    return complete(first_look, client, *arena, remains);
  });
  survivor.is_stuck = survivor.leftovers.wait_for(0s) != std::future_status::ready;
  auto task = Task::process(client.pid);
  if (evictor.is_ending() || (!survivor.is_stuck && !survivor.leftovers.get())) {
    bury(*replicas);
    return {};
  }
  FARFENCE_TRY(task);
  before_joining();
  auto process = ServedProcess::make(
      services_, {.run = survivor.run,
                  .replicas = std::move(replicas),
                  .arena = std::move(arena),
                  .link = std::move((*retaken)->link),
                  .pid = client.pid,
                  .taking_over = true,
                  .frames_taken_over = (survivor.is_stuck ? first_look : *survivor.leftovers.get()).frames});
  FARFENCE_TRY(process);
  (*process)->set_process(client.pid, std::move(task->pidfd));
  FARFENCE_TRY(watch({.pidfd = std::move(evictor.pidfd), .process = *process}));
  if (survivor.is_stuck) spdlog::warn("process {} cannot be examined, and waits until it can", client.pid);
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
