#include "host/daemon/processes/process_table.h"

#include <ranges>

#include "base/scheduling.h"
#include "base/thread_room.h"

namespace farfence::host {

ProcessTable::ProcessTable(const StateDir& state, Runs& runs, Fleet& fleet, LinkScheduler& link,
                           PoolThreads& threads)
    : state_(state), runs_(runs), services_{fleet, link, threads, *this, unserved_} {}

// Partitions call back as they end, so they go while the rest still stands.
ProcessTable::~ProcessTable() {
  evictor_search_ = {};
  std::unique_lock lock(mutex_);
  auto watched = std::exchange(watched_, {});
  auto children = std::exchange(children_, {});
  lock.unlock();
}

Result<> ProcessTable::hold_run(int pid, std::shared_ptr<Run> run) {
  if (runs_.spec_of(*run).outlasts_exec == 0) return {};
  return Task::process(pid).and_then([&](Task&& task) { return hold_run(std::move(task), std::move(run)); });
}

Result<> ProcessTable::hold_run(Task process, std::shared_ptr<Run> run) {
  const ProcessId holder = process.id();
  Result<bool> is_new = runs_.add_holder(*run, holder);
  if (!is_new) {
    std::ignore = state_.mend();
    is_new = runs_.add_holder(*run, holder);
  }
  FARFENCE_TRY(is_new);
  if (!*is_new) return {};
  return watch({.pidfd = std::move(process.pidfd), .run = run, .holder = holder}).or_else([&](const auto&) {
    runs_.remove_holder(*run, holder);
  });
}

Result<> ProcessTable::watch(Watched watched) {
  const std::lock_guard lock(mutex_);
  const int fd = watched.pidfd.get();
  const Run& run = watched.process ? *watched.process->origin().run : *watched.run;
  FARFENCE_TRY(tender_of(run).watch(&run, fd, [this, fd] { on_ended(fd); }));
  std::erase_if(newborn_, [&](const auto& child) {
    return !child.owner_before(watched.process) && !watched.process.owner_before(child);
  });
  watched_.emplace(fd, std::move(watched));
  return {};
}

Result<std::unique_ptr<Replicas>> ProcessTable::new_replicas() const try {
  return state_.new_record().map([&](RecordFile&& record) {
    return std::make_unique<Replicas>(std::move(record.mapping), std::move(record.file), services_.fleet);
  });
} catch (const std::bad_alloc&) {
  return fail("{}", kOutOfMappings);
}

Result<std::shared_ptr<ServedProcess>> ProcessTable::start_new(std::shared_ptr<Run> run, Fd userfaultfd,
                                                               ClientLink link, uint64_t arena_address,
                                                               int pid) {
  auto replicas = replicas_.take();
  FARFENCE_TRY(replicas);
  (*replicas)->record.key = random_value<Key>();
  (*replicas)->record.ticket = random_value<uint64_t>() | 1;
  (*replicas)->record.extra_copies = runs_.spec_of(*run).copies_wanted() - kLeastCopies;
  return ServedProcess::start(services_,
                              {.run = std::move(run),
                               .replicas = std::move(*replicas),
                               .arena = std::make_shared<Userfault>(std::move(userfaultfd), arena_address),
                               .link = std::move(link),
                               .pid = pid});
}

Result<> ProcessTable::enrol(const std::shared_ptr<ServedProcess>& process, int pid, Task evictor,
                             const channel::Ready& ready) {
  const ServedProcess::Origin& origin = process->origin();
  ClientRecord& client = origin.replicas->record.client;
  client = {.evictor_inode = evictor.inode,
            .evictor_tid = evictor.tid,
            .pid = pid,
            .run_owner = origin.run->record.owner,
            .run = origin.run->record.token,
            .ready = ready};
  client.ready.arena_address = origin.arena->address_of(0);
  origin.replicas->record.needs |= channel::kLeastFeatures | runs_.spec_of(*origin.run).needs;
  auto task = Task::process(pid);
  FARFENCE_TRY(task);
  FARFENCE_TRY(check_can_retake(evictor, ready));
  FARFENCE_TRY(hold_run(pid, origin.run));
  FARFENCE_TRY(state_.name_record(origin.replicas->file.get(), client));
  process->set_process(pid, std::move(task->pidfd));
  if (Result<> watched = watch({.pidfd = std::move(evictor.pidfd), .process = process}); !watched) {
    end(*process);
    return watched;
  }
  // Last, so that a channel with members proves that its process was enrolled.
  channel::Members& members = origin.link.channel().members;
  members.evictor_tid = client.evictor_tid;
  members.pid = pid;
  std::atomic_ref(members.evictor_inode) = client.evictor_inode;
  process->on_fleet_change();
  return {};
}

void ProcessTable::premake() {
  replicas_.refill();
  links_.refill();
}

void ProcessTable::tend(const std::function<void()>& meanwhile) {
  const auto start = [](Tender& tender, Precedence precedence) {
    return std::jthread([&tender, precedence](const std::stop_token& stopped) {
      begin_thread("tender");
      set_precedence(precedence);
      tender.serve(stopped);
    });
  };
  const std::array threads{start(services_tender_, Precedence::serves_waiters_soon),
                           start(batch_tender_, Precedence::ordinary)};
  meanwhile();
}

bool ProcessTable::has_ends_to_tend() const {
  return restoring_ || services_tender_.has_ends() || batch_tender_.has_ends() ||
         services_.ending.use_count() > 1;
}

bool ProcessTable::has_ended(const Run& run) const {
  if (!run.admitted || runs_.is_tied(run.record.token)) return false;
  if (const auto founder = Task::find(run.record.founder); !founder || *founder) return false;
  const std::lock_guard lock(mutex_);
  return std::ranges::none_of(std::views::values(watched_), [&](const Watched& watched) {
    return (watched.process ? watched.process->origin().run : watched.run).get() == &run &&
           !watched.pidfd.readable();
  });
}

void ProcessTable::on_ended(int pidfd) {
  std::unique_lock lock(mutex_);
  if (const std::shared_ptr<ServedProcess> process = watched_.at(pidfd).process) {
    lock.unlock();  // A partition calls this class under its own lock.
    const std::shared_ptr<Run>& run = process->origin().run;
    const std::string name(runs_.spec_of(*run).name.view());
    const PartitionReport last = process->report();
    lock.lock();
    ended_counts_.add(name, run, last, clock_now());
  }
  const Watched ended = std::move(watched_.extract(pidfd).mapped());
  lock.unlock();
  if (ended.process) {
    const std::lock_guard after_any_look(looking_);
    return end(*ended.process);
  }
  runs_.remove_holder(*ended.run, ended.holder);
}

void ProcessTable::end(ServedProcess& process) const {
  process.mark_ended();
  state_.remove_record(process.origin().replicas->record.client);
}

void ProcessTable::on_fleet_change() {
  for (const auto& child : newborn()) child->on_fleet_change();
  const std::lock_guard lock(mutex_);
  for (const auto& [fd, watched] : watched_) {
    if (watched.process) watched.process->on_fleet_change();
  }
}

std::vector<std::shared_ptr<ServedProcess>> ProcessTable::list() const {
  const std::lock_guard lock(mutex_);
  return living();
}

void ProcessTable::look_at_each(absl::FunctionRef<void(ServedProcess&)> look) {
  const std::lock_guard lock(looking_);
  for (const auto& process : list()) look(*process);
}

std::vector<int> ProcessTable::pids_of(const Run& run) const {
  std::multimap<uint64_t, int, std::greater<>> by_frames;
  for (const auto& process : list()) {
    if (process->origin().run.get() == &run)
      by_frames.emplace(process->frames().reserved() + process->frames().held(), process->pid());
  }
  const auto pids = std::views::values(by_frames);
  return {pids.begin(), pids.end()};
}

Processes::Census ProcessTable::census() const {
  const std::lock_guard lock(mutex_);
  return {living(), ended_counts_.read(clock_now())};
}

std::vector<std::shared_ptr<ServedProcess>> ProcessTable::living() const {
  std::vector<std::shared_ptr<ServedProcess>> processes;
  for (const auto& [fd, watched] : watched_) {
    if (watched.process) processes.push_back(watched.process);
  }
  return processes;
}

}  // namespace farfence::host
