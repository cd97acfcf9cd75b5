#include "sim/model/evictor.h"
#include "sim/model/program.h"
#include "sim/nodes/daemon.h"
#include "sim/promises.h"

namespace farfence::sim {

Service::Thread::Thread(Service& service, Traffic traffic)
    : actor(service.daemon_.stage.schedule, service.daemon_.stage.dice,
            [&service, this] {
              const Instant due = service.daemon_.run_step([&] { return service.step(*this); });
              service.process_.promises.after_daemon_step(service);
              return due;
            }),
      port(service.daemon_.stage.network, service.daemon_.host.id, actor,
           [&service] { service.daemon_.checkpoint(false); }),
      lane(port, traffic, service.daemon_.fleet.incarnation()) {}

Service::Service(Daemon& daemon, Process& process, Daemon::Run& run, std::unique_ptr<host::Replicas> replicas,
                 std::span<const host::ResidentRun> resident, bool taking_over)
    : daemon_(daemon),
      process_(process),
      run_(run),
      replicas_(std::move(replicas)),
      membership_(run.cache->join(
          0, process.memory.mapped(), replicas_->record.owns_reservation, [this] { wake_bulk_lane(); },
          daemon.stage.now())),
      partition_(std::make_unique<host::Partition>(
          host::PartitionParts{daemon.fleet, daemon.link, run.terms, *replicas_, process.channel(), *this,
                               *this, *membership_.frames, *membership_.policy},
          resident, taking_over, daemon.stage.now())) {
  process.record = &replicas_->record;
  process.bells = {.on_fault = [this] { demand_.actor.wake(); }, .on_doorbell = [this] { wake_bulk_lane(); }};
  wake_demand_lane();
  wake_bulk_lane();
}

Service::~Service() {
  partition_.reset();
  process_.bells = {};
  process_.record_file = std::move(replicas_->mapping);
}

void Service::release_copies() {
  partition_.reset();
  replicas_->release_all();
}

Instant Service::step(Thread& thread) {
  for (const Port::Reply& reply : thread.port.take_replies()) {
    partition_->on_reply(reply.message, thread.lane, daemon_.stage.now());
    process_.promises.after_daemon_step(*this);
  }
  if (&thread == &demand_) return serve_faults();
  return partition_->maintain(thread.lane, daemon_.stage.now());
}

Instant Service::serve_faults() {
  const std::vector<host::Fault> faults = process_.memory.read_faults();
  if (process_.unreported_child) report_fork();
  if (!faults.empty()) daemon_.checkpoint(false);
  if (faults.empty() && !partition_->has_hints() && daemon_.stage.now() < serve_at_) return serve_at_;
  serve_at_ = kNever;
  serving_faults_ = true;
  const Instant due = partition_->serve(faults, demand_.lane, daemon_.stage.now());
  serving_faults_ = false;
  return serve_at_ = std::min(serve_at_, due);
}

void Service::wake_demand_lane() {
  serve_at_ = {};
  demand_.actor.wake();
}

void Service::report_fork() {
  auto child = std::move(process_.unreported_child);
  process_.program->wake_caller();
  auto inheritance = partition_->on_fork();
  daemon_.stage.note(process_.name, inheritance ? "forks" : "forks under a new daemon, in vain");
  if (inheritance) daemon_.adopt(std::move(child), std::move(*inheritance));
}

Service::Installed Service::install(PageRange pages, const std::byte* contents, bool writable) {
  const bool lock_held = serving_faults_ && pages.count == 1;
  daemon_.checkpoint(lock_held);
  const Installed installed = process_.memory.install(pages, contents, writable);
  for (uint32_t index = 0; writable && index < installed.pages; ++index)
    process_.in_outbox.erase(pages.first + index);
  daemon_.checkpoint(lock_held);
  return installed;
}

bool Service::unprotect(Page page) {
  daemon_.checkpoint(true);
  return process_.memory.unprotect(page);
}

bool Service::poison(Page page) { return process_.memory.poison(page); }

void Service::wake(PageRange pages) {
  daemon_.checkpoint(true);
  process_.memory.wake(pages);
}

void Service::ring_evictor() {
  daemon_.checkpoint(true);
  process_.evictor->ring();
}

void Service::wake_caller() {
  daemon_.checkpoint(true);
  process_.program->wake_caller();
}

void Service::stop_process(std::string_view reason) { process_.promises.on_stopped(process_, reason); }

Result<host::ChildRecord> Service::expect_child() {
  return host::ChildRecord{
      std::make_unique<host::Replicas>(Mapping::zeroed(sizeof(host::PartitionRecord)), Fd(), daemon_.fleet),
      daemon_.stage.dice.next()};
}

}  // namespace farfence::sim
