#include "host/paging/calls/snapshot.h"

#include <algorithm>

namespace farfence::host {

using channel::Refusal;

namespace {

// A page that is left in the outbox is written twice, and makes its donors copy the extent. But a busy link
// can take seconds to drain it.
constexpr Duration kLongestDrain = 5ms;

}  // namespace

void Inheritance::fill_outbox(channel::Channel& channel) const {
  for (size_t slot = 0; slot < unwritten.size(); ++slot) {
    channel.outbox[slot] = unwritten[slot].contents;
    channel.outbox_pages[slot] = unwritten[slot].page + 1;
  }
}

Snapshot::Snapshot(Context& context, Loader& loader, const Outbox& outbox, Eviction& eviction,
                   const Repair& repair, ChildRecord child, Claim claim, Instant now)
    : context_(context),
      loader_(loader),
      outbox_(outbox),
      eviction_(eviction),
      child_(std::move(child)),
      claim_(claim),
      repair_wait_(context.map, repair, now) {
  stage_ = ForkStage::repairing;
  child_.replicas->record.key = context.replicas.record.key;
  child_.replicas->record.ticket = context.replicas.record.ticket;
}

Snapshot::~Snapshot() {
  stage_ = ForkStage::none;
  if (child_.replicas) child_.replicas->release_all();
  context_.surroundings.stop_expecting_child(child_.ticket);
}

std::optional<Refusal> Snapshot::step(Outgoing& outgoing, Instant now) {
  ExtentMap& clones = child_.replicas->map;
  clones.refresh();
  if (stage_ != ForkStage::repairing && !all_safe()) start_again(now);
  if (stage_ == ForkStage::repairing) {
    if (room_) {
      if (const auto verdict = room_->step(now); verdict != Refusal::none) return verdict;
      room_.reset();
      repair_wait_.renew_hope(now);
    }
    if (const auto verdict = repair_wait_.step(now); verdict != Refusal::none) return verdict;
    stage_ = ForkStage::draining;
    drain_until_ = now + kLongestDrain;
  }
  if (stage_ == ForkStage::draining) {
    if (eviction_.busy() || (context_.table.count(PageState::outbox) != 0 && now < drain_until_))
      return std::nullopt;
    start_cloning();
    // The clones count as complete only if the originals are, by a view no older than the child's.
    context_.map.refresh();
    if (!all_safe()) start_again(now);
  }
  if (stage_ == ForkStage::cloning) {
    child_.replicas->grants.send(outgoing, now);
    if (!child_.replicas->grants.idle()) return await_clones(now);
    const auto& extents = clones.open_extents();
    if (!std::ranges::all_of(extents, [&](Extent extent) { return clones.safe(extent); }) ||
        (!extents.empty() && !context_.fleet.room.leaves_room_for_repair(extents.size()))) {
      return on_clones_missing(now);
    }
    loader_.cancel_read_ahead();
    stage_ = ForkStage::freezing;
  }
  if (stage_ != ForkStage::freezing || context_.table.in_calls() != 0 ||
      !context_.surroundings.has_one_visitor())
    return std::nullopt;
  for (const Extent extent : clones.open_extents()) clones.commit(extent);
  stage_ = ForkStage::frozen;
  frozen_at_ = now;
  return Refusal::none;
}

ExtentTotals Snapshot::clone_totals() {
  if (stage_ != ForkStage::frozen) return {};
  child_.replicas->map.refresh();
  return child_.replicas->map.totals();
}

bool Snapshot::clones_are_safe() {
  ExtentMap& clones = child_.replicas->map;
  clones.refresh();
  return std::ranges::all_of(clones.open_extents(), [&](Extent extent) { return clones.safe(extent); });
}

bool Snapshot::clones_hold_up_a_drain() {
  ExtentMap& clones = child_.replicas->map;
  clones.refresh();
  const auto is_leaving = [&](const Copy& clone) { return clones.view()[clone.donor()].draining; };
  return std::ranges::any_of(clones.open_extents(), [&](Extent extent) {
    return std::ranges::any_of(clones.copies(extent), is_leaving);
  });
}

bool Snapshot::all_safe() const {
  const ExtentMap& map = context_.map;
  return std::ranges::all_of(map.open_extents(), [&](Extent extent) { return map.safe(extent); });
}

std::optional<Refusal> Snapshot::await_clones(Instant now) {
  Standstill& standstill = repair_wait_.standstill();
  standstill.step(now);
  if (child_.replicas->grants.take_news_of_progress()) standstill.end();
  return standstill.too_long() ? std::optional(Refusal::replicas) : std::nullopt;
}

// Other processes may take the room that is made, but not for ever.
std::optional<Refusal> Snapshot::on_clones_missing(Instant now) {
  constexpr unsigned kMostRefusals = 8;
  start_again(now);
  if (context_.map.revision() != revision_at_cloning_) return std::nullopt;  // A donor failed, not refused.
  if (++refusals_ > kMostRefusals) return Refusal::capacity;
  room_.emplace(context_.map, context_.replicas.grants, context_.fleet, claim_, now);
  return std::nullopt;
}

void Snapshot::start_cloning() {
  const Ceiling ceiling = context_.fleet.room.ceiling(claim_);
  Replicas& child = *child_.replicas;
  // Afresh for each attempt, or a late clone from an earlier one could pass for a copy of the child's.
  child.record.fork = context_.fleet.next_fork();
  for (const Extent extent : context_.map.open_extents()) {
    child.map.open(extent);
    context_.table.copy_versions(extent, child.record);
    for (const Copy& copy : context_.map.copies(extent)) {
      if (copy.complete && context_.map.view()[copy.donor()].up())
        child.grants.add_clone(extent, copy, ceiling);
    }
  }
  unwritten_.resize(context_.table.count(PageState::outbox));
  auto unwritten = unwritten_.begin();
  for (const Page page : outbox_.pages()) {
    unwritten->page = page;
    std::copy_n(outbox_.contents(page), kPageBytes, unwritten++->contents.begin());
  }
  revision_at_cloning_ = context_.map.revision();
  stage_ = ForkStage::cloning;
}

void Snapshot::start_again(Instant now) {
  repair_wait_.renew_hope(now);
  child_.replicas->release_all();
  stage_ = ForkStage::repairing;
}

void Snapshot::on_grant_reply(const wire::Header& header, wire::Reader reader) {
  if (stage_ == ForkStage::cloning) child_.replicas->grants.on_reply(header, reader);
}

std::optional<Inheritance> Snapshot::hand_over() {
  if (stage_ != ForkStage::frozen) return std::nullopt;
  Inheritance inheritance{.record = {.replicas = std::move(child_.replicas), .ticket = child_.ticket}};
  for (const Extent extent : context_.map.open_extents())
    context_.table.list_resident(extent, inheritance.resident);
  for (const Page page : outbox_.pages()) {
    if (outbox_.shown(page)) append_resident(inheritance.resident, page, false);
  }
  inheritance.unwritten = std::move(unwritten_);
  stage_ = ForkStage::handed_over;
  return inheritance;
}

}  // namespace farfence::host
