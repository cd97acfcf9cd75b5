#include "host/paging/partition/leftovers.h"
#include "sim/model/evictor.h"
#include "sim/model/program.h"
#include "sim/nodes/daemon.h"
#include "sim/promises.h"

namespace farfence::sim {

Service::Service(Daemon& daemon, Process& process, Daemon::Run& run, std::unique_ptr<host::Replicas> replicas,
                 std::span<const host::ResidentRun> resident, bool taking_over)
    : daemon_(daemon),
      process_(process),
      run_(run),
      replicas_(std::move(replicas)),
      membership_(run.cache->join(
          0, process.memory.mapped(), replicas_->record.member, [this] { wake_for_upkeep(); }, daemon.now())),
      partition_(std::make_unique<host::Partition>(
          host::PartitionParts{daemon.fleet, daemon.link, run.terms, *replicas_, process.channel(), *this,
                               *this, *membership_.frames, *membership_.policy,
                               // Arenas are small here, so half of them take a step for each extent.
                               host::Budget(daemon.stage.dice.next() % 2 == 0 ? 1 : host::Budget::kUsual)})) {
  if (taking_over) {
    auto leftovers = host::Leftovers::in(process.channel(), kPages);
    std::ignore = leftovers.complete([&](PageRange pages) { return process.memory.resident(pages); });
    partition_->take_over(leftovers, daemon.now());
    membership_.frames->take_over();
  } else {
    partition_->start(resident, daemon.now());
  }
  process.record = &replicas_->record;
  process.map = &replicas_->map;
  process.bells = {.on_fault = [this] { daemon_.workers.signal(*pool_for_faults_, pooled_.number()); },
                   .on_doorbell = [this] { daemon_.workers.signal(*pool_for_upkeep_, pooled_.number()); }};
  pooled_.start(*partition_, *this);
}

Service::~Service() {
  leave_pools();
  process_.bells = {};
  process_.map = nullptr;
  process_.record_file = std::move(replicas_->mapping);
}

void Service::release_copies() {
  leave_pools();
  replicas_->release_all();
}

// No thread is in the middle of a step, though that of a dead daemon may have left a visit unfinished.
void Service::leave_pools() {
  if (!partition_) return;
  pooled_.close();
  pooled_.stop();
  partition_.reset();
}

host::Stripes Service::read_faults(std::vector<host::Fault>& faults, host::Stripes signalled, Instant now) {
  if (signalled == 0) return 0;
  faults = process_.memory.read_faults();
  if (process_.unreported_child) report_fork();
  if (process_.early_child_knocks) bequeath();
  // A nudge is seen first, and knows less. The report itself follows if the thread does fall asleep.
  for (size_t index = faults.size(); index-- != 0;) {
    const host::Fault& fault = faults[index];
    if (daemon_.stage.dice.chance(0.2))
      faults.insert(faults.begin() + static_cast<long>(index),
                    {.page = fault.page, .write = fault.protection, .nudged = true});
  }
  for (host::Fault& fault : faults) fault.read_at = now;
  if (!faults.empty()) daemon_.checkpoint(false);
  return 0;
}

void Service::report_fork() {
  auto child = std::move(process_.unreported_child);
  process_.program->wake_caller();
  auto inheritance = partition_->on_fork();
  // A real daemon can also die between this report and the child's handshake, which are one step here.
  if (inheritance && daemon_.stage.dice.chance(0.3)) {
    inheritance->record.replicas->release_all();
    inheritance.reset();
  }
  daemon_.stage.note(process_.name, inheritance ? "forks" : "forks without a snapshot");
  if (inheritance) return daemon_.adopt(std::move(child), std::move(*inheritance));
  process_.early_child = std::move(child);
}

void Service::bequeath() {
  process_.early_child_knocks = false;
  process_.program->wake_caller();
  auto inheritance = partition_->on_fork();
  if (!inheritance) return;
  inheritance->leave_out_clean_pages();
  auto child = std::move(process_.early_child);
  for (Page page = 0; page < kPages; ++page) {
    const auto has_page = [&](const host::ResidentRun& run) { return run.pages.contains(page); };
    if (std::ranges::none_of(inheritance->resident, has_page)) child->memory.unmap(page);
  }
  child->beyond_saving |= process_.beyond_saving;
  daemon_.stage.note(child->name, "inherits a later snapshot");
  daemon_.adopt(std::move(child), std::move(*inheritance));
}

Service::Installed Service::install(PageRange pages, const std::byte* contents, bool writable) {
  const bool lock_held = partition_ && partition_->is_locked();
  daemon_.checkpoint(lock_held);
  const Installed installed = process_.memory.install(pages, contents, writable);
  for (uint32_t index = 0; writable && index < installed.pages; ++index)
    process_.in_outbox.erase(pages.first + index);
  daemon_.checkpoint(lock_held);
  return installed;
}

bool Service::unprotect(PageRange pages) {
  const bool lock_held = partition_->is_locked();
  daemon_.checkpoint(lock_held);
  const bool done = process_.memory.unprotect(pages);
  daemon_.checkpoint(lock_held);
  return done;
}

bool Service::poison(Page page) { return process_.memory.poison(page); }

void Service::wake(PageRange pages) {
  daemon_.checkpoint(true);
  process_.memory.wake(pages);
}

// The list may be old by the time that it is used.
std::optional<std::vector<host::ResidentRun>> Service::resident(PageRange pages) {
  std::vector<host::ResidentRun> runs = process_.memory.resident(pages);
  daemon_.checkpoint(partition_->is_locked());
  return runs;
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
