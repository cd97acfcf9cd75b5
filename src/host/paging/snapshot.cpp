#include "host/paging/snapshot.h"

#include <algorithm>

#include "host/replicas/commitment.h"

namespace farfence::host {

using channel::Refusal;

Snapshot::Snapshot(Context& context, Loader& loader, Eviction& eviction, ChildRecord child, Claim claim,
                   Instant now)
    : context_(context),
      loader_(loader),
      eviction_(eviction),
      child_(std::move(child)),
      claim_(claim),
      last_progress_(now) {
  child_.replicas->record.key = context.replicas.record.key;
  child_.replicas->record.ticket = context.replicas.record.ticket;
}

Snapshot::~Snapshot() {
  context_.frozen = false;
  if (child_.replicas) child_.replicas->release_all();
  context_.surroundings.stop_expecting_child(child_.ticket);
}

std::optional<Refusal> Snapshot::step(Outgoing& outgoing, Instant now) {
  ExtentMap& clones = child_.replicas->map;
  clones.refresh();
  const size_t unsafe = hasten_repair();
  // A further failure sets repair back, but only repair that stands still is a reason to refuse.
  if (unsafe < std::exchange(last_unsafe_, unsafe) || unsafe == 0) last_progress_ = now;
  if (unsafe != 0) {
    start_again();
    return now - last_progress_ > Commitment::kPatience ? std::optional(Refusal::replicas) : std::nullopt;
  }
  if (stage_ == Stage::repairing) {
    if (refused_at_ && !context_.fleet.hear_afresh(*refused_at_, Health::up, now)) return std::nullopt;
    stage_ = Stage::draining;
  }
  if (stage_ == Stage::draining) {
    if (eviction_.busy() || context_.table.count(PageState::outbox) != 0) return std::nullopt;
    start_cloning();
    // The clones count as complete only if the originals are, by a view no older than the child's.
    context_.map.refresh();
    if (hasten_repair() != 0) start_again();
  }
  if (stage_ == Stage::cloning) {
    child_.replicas->grants.send(outgoing, now);
    if (!child_.replicas->grants.idle()) return std::nullopt;
    if (!std::ranges::all_of(clones.open_extents(), [&](Extent extent) { return clones.safe(extent); })) {
      start_again();
      const bool donors_steady = context_.map.revision() == revision_at_cloning_;
      if (donors_steady && refused_at_) return Refusal::capacity;
      if (donors_steady) refused_at_ = now;
      return std::nullopt;
    }
    loader_.cancel_read_ahead();
    context_.frozen = true;
    stage_ = Stage::freezing;
  }
  if (stage_ != Stage::freezing || context_.table.count(PageState::installing) != 0 ||
      !context_.surroundings.one_demand_lane())
    return std::nullopt;
  for (const Extent extent : clones.open_extents()) clones.commit(extent);
  stage_ = Stage::ready;
  return Refusal::none;
}

// Returns how many extents are short of complete copies, and puts the first few ahead of other repairs.
size_t Snapshot::hasten_repair() {
  constexpr size_t kHastenedAtOnce = 16;
  size_t unsafe = 0;
  for (const Extent extent : context_.map.open_extents()) {
    if (!context_.map.safe(extent) && ++unsafe <= kHastenedAtOnce) {
      context_.map.note_waiter(extent, ExtentMap::Waiter::read);
    }
  }
  return unsafe;
}

void Snapshot::start_cloning() {
  const uint32_t ceiling = context_.fleet.ceiling(claim_);
  Replicas& child = *child_.replicas;
  for (const Extent extent : context_.map.open_extents()) {
    child.map.open(extent);
    context_.table.copy_versions(extent, child.record);
    for (const Copy& copy : context_.map.copies(extent)) {
      if (copy.complete && context_.map.view()[copy.donor()].up())
        child.grants.add_clone(extent, copy, ceiling);
    }
  }
  revision_at_cloning_ = context_.map.revision();
  stage_ = Stage::cloning;
}

void Snapshot::start_again() {
  child_.replicas->release_all();
  context_.frozen = false;
  stage_ = Stage::repairing;
}

void Snapshot::on_grant_reply(const wire::Header& header, wire::Reader reader) {
  if (stage_ == Stage::cloning) child_.replicas->grants.on_reply(header, reader);
}

std::optional<Inheritance> Snapshot::hand_over() {
  if (stage_ != Stage::ready) return std::nullopt;
  Inheritance inheritance{.record = {.replicas = std::move(child_.replicas), .ticket = child_.ticket}};
  for (const Extent extent : context_.map.open_extents())
    context_.table.list_resident(extent, inheritance.resident);
  context_.frozen = false;
  stage_ = Stage::handed_over;
  return inheritance;
}

}  // namespace farfence::host
