#include "host/daemon/processes/processes.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <csignal>

#include "base/process.h"
#include "base/scheduling.h"
#include "host/daemon/processes/without_evictor.h"

namespace farfence::host {

Processes::Processes(const StateDir& state, Runs& runs, Fleet& fleet, LinkScheduler& link,
                     PoolThreads& threads)
    : state_(state), runs_(runs), services_{fleet, link, threads, *this, unserved_} {}

// Partitions call back as they end, so they go while the rest still stands.
Processes::~Processes() {
  evictor_search_ = {};
  std::unique_lock lock(mutex_);
  auto watched = std::exchange(watched_, {});
  auto children = std::exchange(children_, {});
  lock.unlock();
}

Result<> Processes::restore(const std::function<void(int, const std::shared_ptr<Run>&)>& on_taken_over) {
  auto records = state_.existing_records();
  FARFENCE_TRY(records);
  // Every reservation is opened before any partition starts to take free frames.
  std::vector<std::tuple<Mapping, Task, std::shared_ptr<Run>>> survivors;
  for (Mapping& record : *records) {
    ClientRecord& client = record.as<PartitionRecord>()->client;
    auto evictor = Task::find_evictor(client);
    if (!evictor) return fail("cannot take over process {}: {}", client.pid, evictor.error());
    if (!*evictor) {
      state_.remove_record(client);
      continue;
    }
    if (client.channel_version != channel::kProtocolVersion) {
      return fail(
          "cannot take over process {}: its library speaks protocol {}, but this daemon speaks {}; start the "
          "earlier daemon, or end the process",
          client.pid, client.channel_version, channel::kProtocolVersion);
    }
    auto run = runs_.join(client.run, client.run_spec, client.run_owner);
    if (!run) {
      return fail("cannot take over process {}: {}; start the daemon with its earlier settings", client.pid,
                  run.error().reason);
    }
    survivors.emplace_back(std::move(record), std::move(**evictor), std::move(*run));
  }
  // Each is served as soon as it is taken over, so services go first, and the quickest of them. An owner
  // must join before its relatives.
  std::ranges::sort(survivors, {}, [](const auto& survivor) {
    const PartitionRecord& record = *std::get<Mapping>(survivor).template as<PartitionRecord>();
    return std::tuple(!std::get<2>(survivor)->terms.latency_class, !record.owns_reservation,
                      std::count(record.groups_used.begin(), record.groups_used.end(), true));
  });
  for (auto& [record, evictor, run] : survivors) {
    const int pid = record.as<PartitionRecord>()->client.pid;
    FARFENCE_TRY(take_over(std::move(record), std::move(evictor), run));
    on_taken_over(pid, run);
  }
  evictor_search_ =
      std::jthread(kill_processes_without_evictor, state_.channel_name(), [this](uint64_t inode) {
        return std::ranges::any_of(list(),
                                   [&](const auto& one) { return one->origin().link.inode() == inode; });
      });
  return {};
}

Result<> Processes::take_over(Mapping record, Task evictor, std::shared_ptr<Run> run) {
  const ClientRecord client = record.as<PartitionRecord>()->client;
  auto retaken = retake(evictor, client.ready);
  if (!retaken && (errno == EMFILE || errno == ENFILE || errno == ENOMEM || errno == EPERM) &&
      !evictor.ended()) {
    return fail("cannot take over process {}: {}", client.pid, retaken.error());
  }
  // Otherwise it is ending, or has tampered with its descriptors. That must not keep its neighbours waiting.
  const auto give_up = [&](const std::string& cause) {
    spdlog::warn("giving up process {}: {}", client.pid, cause);
    send_signal(evictor.pidfd, SIGKILL);
    state_.remove_record(client);
    return Result<>();
  };
  if (!retaken) return give_up(retaken.error());

  auto replicas = std::make_unique<Replicas>(std::move(record), Fd(), services_.fleet);
  auto arena = std::make_shared<Userfault>(std::move(retaken->userfaultfd), client.ready.arena_address);
  auto resident = arena->resident(evictor.tid, replicas->map.open_extents());
  if (!resident) {
    replicas->release_all();
    return give_up(resident.error());
  }
  auto process = ServedProcess::start(services_, {.run = run,
                                                  .replicas = std::move(replicas),
                                                  .arena = std::move(arena),
                                                  .link = std::move(retaken->link),
                                                  .resident = std::move(*resident),
                                                  .pid = client.pid,
                                                  .taking_over = true});
  if (!process) return fail("cannot take over process {}: {}", client.pid, process.error());
  (*process)->set_process(client.pid, open_pidfd(client.pid));
  hold_run(client.pid, std::move(run));
  watch({.pidfd = std::move(evictor.pidfd), .process = *process});
  (*process)->on_fleet_change();
  return {};
}

void Processes::hold_run(int pid, std::shared_ptr<Run> run) {
  if (Fd pidfd = open_pidfd(pid)) watch({.pidfd = std::move(pidfd), .run = std::move(run)});
}

void Processes::watch(Watched watched) {
  const std::lock_guard lock(mutex_);
  const int fd = watched.pidfd.get();
  const Run& run = watched.process ? *watched.process->origin().run : *watched.run;
  watched_.emplace(fd, std::move(watched));
  tender_of(run).watch(&run, fd, [this, fd] { on_ended(fd); });
}

Result<std::unique_ptr<Replicas>> Processes::new_replicas() const {
  return state_.new_record().map([&](StateDir::Unnamed&& record) {
    return std::make_unique<Replicas>(std::move(record.mapping), std::move(record.file), services_.fleet);
  });
}

Result<std::shared_ptr<ServedProcess>> Processes::start_new(std::shared_ptr<Run> run, Fd userfaultfd,
                                                            ClientLink link, uint64_t arena_address,
                                                            int pid) {
  auto replicas = replicas_.take();
  FARFENCE_TRY(replicas);
  (*replicas)->record.key = random_value<Key>();
  (*replicas)->record.ticket = random_value<uint64_t>() | 1;
  return ServedProcess::start(services_,
                              {.run = std::move(run),
                               .replicas = std::move(*replicas),
                               .arena = std::make_shared<Userfault>(std::move(userfaultfd), arena_address),
                               .link = std::move(link),
                               .pid = pid});
}

Result<> Processes::enrol(const std::shared_ptr<ServedProcess>& process, int pid, Task evictor,
                          const channel::Ready& ready) {
  const ServedProcess::Origin& origin = process->origin();
  ClientRecord& client = origin.replicas->record.client;
  client = {.channel_version = channel::kProtocolVersion,
            .evictor_inode = evictor.inode,
            .evictor_tid = evictor.tid,
            .pid = pid,
            .run_owner = origin.run->owner,
            .run = origin.run->token,
            .run_spec = runs_.spec_of(*origin.run),
            .ready = ready};
  client.ready.arena_address = origin.arena->address_of(0);
  FARFENCE_TRY(state_.name_record(std::exchange(origin.replicas->unnamed_file, {}).get(), client));
  process->set_process(pid, open_pidfd(pid));
  hold_run(pid, origin.run);
  watch({.pidfd = std::move(evictor.pidfd), .process = process});
  process->on_fleet_change();
  return {};
}

void Processes::premake() {
  replicas_.refill();
  links_.refill();
}

void Processes::tend(int stop) {
  const auto start = [](Tender& tender, Precedence precedence) {
    return std::jthread([&tender, precedence](const std::stop_token& stopped) {
      pthread_setname_np(pthread_self(), "tender");
      set_precedence(precedence);
      tender.serve(stopped);
    });
  };
  const std::array threads{start(services_tender_, Precedence::serves_waiters_soon),
                           start(batch_tender_, Precedence::ordinary)};
  for (pollfd signal{.fd = stop, .events = POLLIN}; poll(&signal, 1, -1) <= 0;) {
  }
}

bool Processes::has_ends_to_tend() const { return services_tender_.has_ends() || batch_tender_.has_ends(); }

void Processes::on_ended(int pidfd) {
  std::unique_lock lock(mutex_);
  const Watched ended = std::move(watched_.extract(pidfd).mapped());
  lock.unlock();
  if (!ended.process) return;
  ended.process->mark_ended();
  state_.remove_record(ended.process->origin().replicas->record.client);
}

void Processes::on_fleet_change() {
  const std::lock_guard lock(mutex_);
  for (const auto& [fd, watched] : watched_) {
    if (watched.process) watched.process->on_fleet_change();
  }
}

std::vector<std::shared_ptr<ServedProcess>> Processes::list() const {
  const std::lock_guard lock(mutex_);
  std::vector<std::shared_ptr<ServedProcess>> processes;
  for (const auto& [fd, watched] : watched_) {
    if (watched.process) processes.push_back(watched.process);
  }
  return processes;
}

}  // namespace farfence::host
