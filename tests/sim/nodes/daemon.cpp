#include "sim/nodes/daemon.h"

#include "host/fleet/reservations.h"
#include "sim/model/program.h"
#include "sim/nodes/donor_node.h"

namespace farfence::sim {
namespace {

constexpr uint64_t kCacheBytes = 2 << 20;

// Unwinds the threads of a daemon that is dead, so that they do nothing more.
struct Killed : std::exception {};

}  // namespace

Daemon::Daemon(Stage& shared, HostState& state)
    : stage(shared),
      host(state),
      fleet(*host.record_file.as<host::HostRecord>(),
            {.host_name = Name::from(host.name),
             .id = stage.network.caller_of(host.id),
             .incarnation = host.incarnation,
             .seeds = kSeeds,
             .random_seed = stage.dice.next(),
             .scatters_up_to = stage.group_extents == 0 ? SIZE_MAX : 0,
             .group_extents = std::max<size_t>(stage.group_extents, 1),
             .restoring = !host.processes.empty(),
             .wake = [this] { fleet_thread_.wake(); }}),
      cache_(host::Cache::create({.bytes = kCacheBytes}).value()),
      fleet_thread_(stage.schedule, stage.dice, [this] { return run_step([this] { return keep_fleet(); }); }),
      fleet_port_(stage.network, host.id, fleet_thread_, [this] { checkpoint(false); }),
      cache_thread_(stage.schedule, stage.dice,
                    [this] { return run_step([this] { return cache_->tick(now()); }); }),
      rebuilder_(stage.schedule, stage.dice, [this] { return run_step([this] { return rebuild(); }); }) {
  for (const auto& process : host.processes) {
    require(open_run(process->run) != nullptr, "reservation: {} loses it at a restart", process->name);
  }
  std::vector<Process*> survivors;
  for (const auto& process : host.processes) survivors.push_back(process.get());
  std::ranges::reverse(survivors);  // A real daemon finds them in no particular order.
  std::ranges::stable_partition(
      survivors, [](Process* process) { return process->record->member.owns_reservation.load(); });
  for (Process* process : survivors) resume(*process, *open_run(process->run), true);
  cache_->finish_restoring();
  fleet_thread_.wake();
  cache_thread_.wake();
  if (restoring_) rebuilder_.wake();
}

Daemon::~Daemon() = default;

Daemon::Run* Daemon::open_run(const std::shared_ptr<channel::RunSpec>& spec) {
  if (const auto open = std::ranges::find(runs_, spec, &Run::spec); open != runs_.end()) return &*open;
  auto opened = cache_->open_run(*spec, {}, now());
  if (!opened) return nullptr;
  Run& run = runs_.emplace_back();
  run.spec = spec;
  run.cache = std::move(*opened);
  run.terms.commit = spec->commit;
  fleet.reservations.restore(run.terms.room, {spec->reserve_room_bytes, spec->copies_wanted()});
  run.terms.on_refusal = [this, spec](channel::Refusal cause, std::string_view reason) {
    require(!stage.has_room_for_all, "progress: {} is refused in a fleet with room: {}", spec->name.view(),
            reason);
    // Any of its processes may be forking too.
    const auto processes = std::ranges::count(host.processes, spec, &Process::run);
    const uint64_t most = processes * (processes > 1 || reason.starts_with("cannot fork") ? 2 : 1) * kExtents;
    require(cause != channel::Refusal::capacity || most * kExtentBytes > spec->reserve_room_bytes,
            "reservation: {} is refused room that it has reserved: {}", spec->name.view(), reason);
  };
  run.terms.latency_class = spec->reserve_bytes != 0;
  run.terms.compress = spec->compress != 0;
  run.terms.skips_unchanged = spec->skips_unchanged != 0;
  cache_thread_.wake();
  return &run;
}

bool Daemon::attach(Process& process) {
  Run* run = open_run(process.run);
  if (run == nullptr) return false;
  process.record_file = Mapping::zeroed(sizeof(host::PartitionRecord));
  auto* record = process.record_file.as<host::PartitionRecord>();
  record->key = std::bit_cast<Key>(std::array<uint64_t, 4>{stage.dice.next()});
  record->ticket = stage.dice.next() | 1;
  record->extra_copies = process.run->copies_wanted() - kLeastCopies;
  resume(process, *run, false);
  return true;
}

void Daemon::resume(Process& process, Run& run, bool taking_over) {
  auto replicas = std::make_unique<host::Replicas>(std::move(process.record_file), Fd(), fleet);
  services_.emplace_back(*this, process, run, std::move(replicas), std::span<host::ResidentRun>(),
                         taking_over);
}

void Daemon::adopt(std::unique_ptr<Process> child, host::Inheritance inheritance) {
  Process& process = *host.processes.emplace_back(std::move(child));
  inheritance.fill(process.channel());
  for (uint32_t slot = 0; slot < inheritance.unwritten.size(); ++slot)
    process.in_outbox[inheritance.unwritten[slot].page] = {.slot = slot};
  if (!inheritance.unwritten.empty()) stage.note(process.name, "inherits pages in its parent's outbox");
  services_.emplace_back(*this, process, *open_run(process.run), std::move(inheritance.record.replicas),
                         inheritance.resident, false);
  if (process.awaits_copies) process.program->await_copies();
  process.program->give_work(30);
}

void Daemon::on_exit(Process& process) {
  const auto service = std::ranges::find_if(services_, [&](auto& one) { return &one.process() == &process; });
  service->release_copies();
  services_.erase(service);
  runs_.remove_if([&](const Run& run) {
    if (std::ranges::any_of(services_, [&](const Service& other) { return &other.run() == &run; }))
      return false;
    require(run.terms.committed_extents == 0, "leak: the run of {} is charged after its end", process.name);
    return true;
  });
}

Instant Daemon::keep_fleet() {
  for (const auto& [from, message] : fleet_port_.take_replies()) fleet.on_reply(from, message, now());
  const Instant due = fleet.tick(fleet_port_, now());
  if (std::exchange(announced_revision_, fleet.revision()) != fleet.revision()) {
    for (Service& service : services_) service.wake_for_upkeep();
  }
  return due;
}

// So slowly that faults, calls, donors' deaths and its own fall into every stage.
Instant Daemon::rebuild() {
  const auto is_restored = [](const Service& service) { return service.process().map->is_restored(); };
  if (restoring_ && std::ranges::all_of(services_, is_restored)) {
    restoring_ = false;
    fleet.finish_restoring();
  }
  std::vector<host::Partition*> left;
  for (const Service& service : services_) {
    if (!service.partition().is_rebuilt()) left.push_back(&service.partition());
  }
  if (left.empty()) return kNever;
  host::Partition& partition = *left[stage.dice.below(left.size())];
  stage.dice.chance(0.2) ? partition.restore_more_copies() : partition.rebuild_more();
  return now() + stage.draw(10us, 5ms);
}

Instant Daemon::run_step(const std::function<Instant()>& step) {
  if (calls_left_ == 0U) return kNever;
  if (stage.now() < host.paused_until) return host.paused_until;
  Instant due = kNever;
  ++steps_under_way_;
  try {
    due = step();
  } catch (const Killed&) {
    stage.note(host.name, "a daemon dies in the middle of a step");
  }
  --steps_under_way_;
  return due == kNever ? kNever : due + host.slept;
}

void Daemon::checkpoint(bool lock_held) {
  if (steps_under_way_ == 0) return;
  if (!lock_held && calls_left_ != 0U && stage.dice.chance(0.03)) {
    workers.on_preemption();
    stage.schedule.preempt_for(stage.draw(5us, 2ms));
  }
  if (calls_left_ && (*calls_left_ == 0 || --*calls_left_ == 0)) throw Killed();
}

}  // namespace farfence::sim
