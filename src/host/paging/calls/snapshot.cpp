#include "host/paging/calls/snapshot.h"

#include <algorithm>

#include "host/fleet/process_groups.h"

namespace farfence::host {

using channel::Refusal;

namespace {

// A page that is left in the outbox is written twice, and makes its donors copy the extent. But a busy link
// can take seconds to drain it.
constexpr Duration kLongestDrain = 5ms;

// Both are in rising order.
std::vector<ResidentRun> without(std::span<const ResidentRun> runs, std::span<const PageRange> gaps) {
  std::vector<ResidentRun> rest;
  rest.reserve(runs.size());
  for (const auto& [pages, dirty, zeros] : runs) {
    for (Page first = pages.first; first < pages.end();) {
      while (!gaps.empty() && gaps.front().end() <= first) gaps = gaps.subspan(1);
      const PageRange gap = gaps.empty() ? PageRange{pages.end(), 0} : gaps.front();
      if (gap.first > first)
        rest.push_back({{first, std::min(gap.first, pages.end()) - first}, dirty, zeros});
      first = gap.end();
    }
  }
  return rest;
}

}  // namespace

void Inheritance::fill(channel::Channel& channel) const {
  for (const auto& [extent, words] : used) {
    for (size_t word = 0; word < words.size(); ++word)
      channel.used.words[(extent * words.size()) + word].store(words[word], std::memory_order_relaxed);
  }
  std::ranges::copy(on_touch, channel.on_touch.words.begin());
  InheritedPages::mark_guarded(channel.guarded, resident);
  for (size_t slot = 0; slot < unwritten.size(); ++slot) {
    channel.outbox[slot] = unwritten[slot].contents;
    channel.outbox_pages[slot] = unwritten[slot].page + 1;
  }
}

Snapshot::Snapshot(Context& context, Loader& loader, const Outbox& outbox, Eviction& eviction,
                   RepairWait& repair_wait, ChildRecord child, Advance advance, Instant now)
    : context_(context),
      loader_(loader),
      outbox_(outbox),
      eviction_(eviction),
      repair_wait_(repair_wait),
      child_(std::move(child)),
      advance_(std::move(advance)) {
  stage_ = ForkStage::repairing;
  child_.replicas->record.key = context.replicas.record.key;
  child_.replicas->record.ticket = context.replicas.record.ticket;
  child_.replicas->record.extra_copies = context.replicas.record.extra_copies;
  child_.replicas->map.tally().draw_on(context.run.room);
  advance_.offer_to(child_.replicas->map.tally());
  repair_wait.avoid_crowded_donors(now);
}

Snapshot::~Snapshot() {
  repair_wait_.on_end_of_snapshot();
  stage_ = ForkStage::none;
  context_.table.stop_copying();
  if (child_.replicas) child_.replicas->release_all();
  context_.surroundings.stop_expecting_child(child_.ticket);
}

std::optional<Refusal> Snapshot::step(Outgoing& outgoing, Budget& budget, Instant now) {
  child_.replicas->map.refresh();
  if (stage_ == ForkStage::repairing) {
    if (const auto verdict = repair_wait_.step(now); verdict != Refusal::none) return verdict;
    claim_.resize(context_.map.tally().count_committed());  // First writes have gone on until now.
    stage_ = ForkStage::copying;
    next_ = 0;
  }
  if (stage_ == ForkStage::copying) {
    if (!copy_versions(budget)) return Refusal::host;
    if (budget.ran_out()) return std::nullopt;
    stage_ = ForkStage::draining;
    drain_until_ = now + kLongestDrain;
  }
  if (stage_ == ForkStage::draining) {
    if (eviction_.busy() || (context_.table.count(PageState::outbox) != 0 && now < drain_until_))
      return std::nullopt;
    start_cloning();
  }
  if (stage_ == ForkStage::cloning) {
    if (const auto verdict = clone(outgoing, budget, now); verdict != Refusal::none) return verdict;
    loader_.cancel_read_ahead();
    stage_ = ForkStage::freezing;
  }
  if (!context_.surroundings.has_one_visitor() || context_.table.in_calls() != 0) return std::nullopt;
  if (!repair_wait_.has_enough(child_.replicas->map.tally().totals())) return on_clones_missing(now);
  stage_ = ForkStage::frozen;
  frozen_at_ = now;
  return Refusal::none;
}

ExtentTotals Snapshot::clone_totals() {
  if (stage_ != ForkStage::frozen) return {};
  child_.replicas->map.refresh();
  return child_.replicas->map.tally().totals();
}

bool Snapshot::clones_are_safe() {
  ExtentMap& clones = child_.replicas->map;
  clones.refresh();
  return std::ranges::all_of(clones.open_extents(),
                             [&](Extent extent) { return repair_wait_.has_enough(clones, extent); });
}

bool Snapshot::clones_hold_up_a_drain() {
  ExtentMap& clones = child_.replicas->map;
  clones.refresh();
  const auto is_leaving = [&](const Copy& clone) { return clones.view()[clone.donor()].draining; };
  return std::ranges::any_of(clones.open_extents(), [&](Extent extent) {
    return std::ranges::any_of(clones.copies(extent), is_leaving);
  });
}

std::vector<Extent> Snapshot::walk_on(Budget& budget) {
  const auto& open = context_.map.open_extents();
  std::vector<Extent> extents;
  auto at = open.lower_bound(next_);
  const auto can_afford = [&](Extent extent) {
    const bool has_versions = context_.table.written(extent) || open.size() <= kManyExtents;
    return stage_ == ForkStage::copying && has_versions ? budget.spend(Budget::kForVersions)
                                                        : budget.spend_in_range();
  };
  for (; at != open.end() && can_afford(*at); ++at) extents.push_back(*at);
  next_ = at != open.end() ? *at : 0;
  return extents;
}

bool Snapshot::copy_versions(Budget& budget) {
  PartitionRecord& record = child_.replicas->record;
  const std::vector<Extent> extents = walk_on(budget);
  const size_t count = context_.map.open_extents().size();
  std::vector<Extent> written;
  std::ranges::copy_if(extents, std::back_inserter(written),
                       [&](Extent extent) { return context_.table.written(extent); });
  if (!child_.replicas->back(extents, count) || !back_versions(record, written)) return false;
  for (const Extent extent : extents) context_.table.copy_versions(extent, record);
  if (count > kManyExtents) unmap_versions(record, written);
  return true;
}

// One walk asks for the clones, and a second commits them.
std::optional<Refusal> Snapshot::clone(Outgoing& outgoing, Budget& budget, Instant now) {
  ExtentMap& clones = child_.replicas->map;
  Grants& grants = child_.replicas->grants;
  const bool all_asked_for = clones.open_extents().size() == context_.map.open_extents().size();
  if (!all_asked_for && !ask_for_clones(budget)) return start_again(now);
  const size_t count = context_.map.tally().count_committed();
  grants.send(outgoing, now);
  if (budget.ran_out()) return std::nullopt;
  if (!grants.idle()) return await_clones(now);
  if (count != 0 && clones.tally().totals().committed == 0 && !claim_.leaves_room_for_repair())
    return on_clones_missing(now);
  const std::vector<Extent> extents = walk_on(budget);
  if (!repair_wait_.has_enough(context_.map, extents)) return start_again(now);
  if (!repair_wait_.has_enough(clones, extents)) return on_clones_missing(now);
  clones.commit(extents);
  claim_.resize(count - clones.tally().count_committed());  // The others count as the run's own now.
  return budget.ran_out() ? std::nullopt : std::optional(Refusal::none);
}

// The clones count as complete only if the originals are, by a view no older than the child's.
bool Snapshot::ask_for_clones(Budget& budget) {
  Replicas& child = *child_.replicas;
  const std::vector<Extent> extents = walk_on(budget);
  for (const Extent extent : extents) child.map.open(extent);
  child.map.groups().inherit(extents, context_.map.groups());
  child.grants.add_clones(extents, context_.map, claim_.ceiling());
  const bool has_changed = context_.map.refresh();
  if (!repair_wait_.has_enough(context_.map, extents)) return false;
  return !has_changed || std::ranges::all_of(extents, [&](Extent extent) {
    const Copies originals = context_.map.copies(extent);
    const auto is_good = [&](const Copy& clone) {
      const auto* original = std::ranges::find(originals, clone.donor(), &Copy::donor);
      return original != originals.end() && original->complete;
    };
    return std::ranges::all_of(child.map.copies(extent), is_good);
  });
}

std::optional<Refusal> Snapshot::await_clones(Instant now) {
  Standstill& standstill = repair_wait_.standstill();
  standstill.step(now);
  if (child_.replicas->grants.take_news_of_progress()) standstill.end();
  return standstill.too_long() ? std::optional(Refusal::replicas) : std::nullopt;
}

std::optional<Refusal> Snapshot::on_clones_missing(Instant now) {
  start_again(now);
  if (context_.map.revision() != revision_at_cloning_) return std::nullopt;  // A donor failed, not refused.
  return repair_wait_.on_refused_clones(now) ? std::nullopt : std::optional(Refusal::capacity);
}

void Snapshot::start_cloning() {
  context_.table.stop_copying();
  Replicas& child = *child_.replicas;
  // Afresh for each attempt, or a late clone from an earlier one could pass for a copy of the child's.
  child.record.fork = context_.fleet.next_fork();
  unwritten_.resize(context_.table.count(PageState::outbox));
  auto unwritten = unwritten_.begin();
  for (const Page page : outbox_.pages()) {
    unwritten->page = page;
    std::copy_n(outbox_.contents(page), kPageBytes, unwritten++->contents.begin());
  }
  revision_at_cloning_ = context_.map.revision();
  stage_ = ForkStage::cloning;
}

std::nullopt_t Snapshot::start_again(Instant now) {
  repair_wait_.renew_hope(now);
  child_.replicas->release_all();
  stage_ = ForkStage::repairing;
  return std::nullopt;
}

void Snapshot::on_grant_reply(const wire::Header& header, wire::Reader reader) {
  if (stage_ == ForkStage::cloning) child_.replicas->grants.on_reply(header, reader);
}

std::optional<Inheritance> Snapshot::hand_over() {
  if (stage_ != ForkStage::frozen) return std::nullopt;
  const auto has_no_clone = [&](Extent extent) {
    return context_.map.committed(extent) && !child_.replicas->map.committed(extent);
  };
  if (context_.channel.commits_on_touch && std::ranges::any_of(context_.map.open_extents(), has_no_clone)) {
    stage_ = ForkStage::none;
    return std::nullopt;
  }
  Inheritance inheritance{.record = {.replicas = std::move(child_.replicas), .ticket = child_.ticket}};
  inheritance.on_touch.assign(context_.channel.on_touch.words.begin(), context_.channel.on_touch.words.end());
  for (Extent extent = 0; (extent = context_.next_occupied(extent, kArenaExtents)) < kArenaExtents;
       ++extent) {
    context_.table.list_resident(extent, inheritance.resident);
    if (!context_.table.holds_any(extent) && !context_.table.written(extent)) continue;
    auto& words = inheritance.used.emplace_back(extent, Inheritance::Bits{}).second;
    std::copy_n(&context_.channel.used.words[extent * words.size()], words.size(), words.begin());
  }
  const auto left_out = context_.channel.left_out_of_fork;
  inheritance.resident = without(inheritance.resident, left_out);
  for (const Page page : outbox_.pages()) {
    const auto has_page = [&](PageRange pages) { return pages.contains(page); };
    if (outbox_.shown(page) && std::ranges::none_of(left_out, has_page))
      append_resident(inheritance.resident, page, false);
  }
  inheritance.unwritten = std::move(unwritten_);
  stage_ = ForkStage::handed_over;
  return inheritance;
}

}  // namespace farfence::host
