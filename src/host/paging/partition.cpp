#include "host/paging/partition.h"

#include "host/paging/partition/rebuild.h"
#include "host/paging/partition/serving.h"
#include "host/paging/partition/start.h"
#include "host/paging/partition/upkeep.h"

namespace farfence::host {

struct Partition::Inside {
  explicit Inside(const PartitionParts& parts) : core(parts) {}

  PartitionCore core;
  Serving serving{core};
  Upkeep upkeep{core};
};

Partition::Partition(const PartitionParts& parts) : inside_(std::make_unique<Inside>(parts)) {}

Partition::Partition(const PartitionParts& parts, std::span<const ResidentRun> resident, bool taking_over,
                     Instant now)
    : Partition(parts) {
  taking_over ? take_over({}, now) : start(resident, now);
  while (!is_rebuilt()) rebuild_more();
}

Partition::~Partition() = default;

void Partition::start(std::span<const ResidentRun> resident, Instant now) {
  const PartitionCore::Lock lock(inside_->core.mutex);
  start_partition(inside_->core, resident, now);
}

void Partition::take_over(const Leftovers& leftovers, Instant now) {
  const PartitionCore::Lock lock(inside_->core.mutex);
  take_partition_over(inside_->core, leftovers, now);
}

bool Partition::is_rebuilt() const { return inside_->core.is_rebuilt(); }
bool Partition::rebuild_more() { return recover_more_extents(inside_->core); }
bool Partition::restore_more_copies() { return host::restore_more_copies(inside_->core); }

void Partition::serve(std::span<const Fault> faults, Lane& lane, Instant now) {
  inside_->serving.serve(faults, lane, now);
}

void Partition::maintain(Lane& lane, Instant now) { inside_->upkeep.take_turn(lane, now); }

void Partition::take_reply(Lane& lane, Instant now) {
  if (lane.header.kind == wire::Kind::read && !ReadBack::asked(lane.header))
    return inside_->serving.take_pages(lane, now);
  inside_->upkeep.take_reply(lane, now);
}

void Partition::open_reply(Bytes message, Lane& lane) const {
  wire::Reader reader(message);
  const auto* header = reader.take<wire::Header>();
  lane.header = header != nullptr ? *header : wire::Header{};
  lane.header.id = own_part_of(lane.header.id);
  if (lane.header.kind == wire::Kind::read) return inside_->core.loader.open(reader, lane);
  lane.reply.assign(message.begin(), message.end());
}

std::optional<Inheritance> Partition::on_fork() {
  PartitionCore& core = inside_->core;
  const PartitionCore::Lock lock(core.mutex);
  core.context.gate.close();
  core.context.surroundings.wake_for_upkeep();
  return core.calls.snapshot() != nullptr ? core.calls.snapshot()->hand_over() : std::nullopt;
}

void Partition::trim_record() {
  PartitionCore& core = inside_->core;
  const PartitionCore::Lock lock(core.mutex);
  if (core.context.table.take_lack_of_room()) {
    core.context.map.retry_writes();
    core.context.surroundings.wake_for_upkeep();
  }
  if (!core.context.map.is_restored() || core.calls.in_progress() || core.room.busy()) return;
  core.context.replicas.unback_unused();
  core.context.replicas.table_room.claim(core.context.map.tally().count_committed());
}

void Partition::kill(std::string_view reason, Instant now) {
  PartitionCore& core = inside_->core;
  const PartitionCore::Lock lock(core.mutex);
  core.context.kill_notice.give(reason, now);
}

PartitionReport Partition::report() {
  const PartitionCore::Lock lock(inside_->core.mutex);
  return report_of(inside_->core);
}

Instant Partition::demand_due() const { return inside_->serving.due(); }
Instant Partition::upkeep_due() const { return inside_->upkeep.next_turn(); }
bool Partition::has_hints() const { return inside_->core.plain.has_hints(); }
bool Partition::scans_beside_a_service() const {
  return static_cast<bool>(inside_->core.scans_beside_a_service);
}
bool Partition::is_locked() const { return inside_->core.mutex.is_held(); }
const PageTable& Partition::table() const { return inside_->core.context.table; }

}  // namespace farfence::host
