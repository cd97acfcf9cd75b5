#include "host/replicas/extent_map.h"

#include <algorithm>

#include "host/fleet/host_copies.h"

namespace farfence::host {
namespace {

constexpr size_t kExtentsAtOnce = 256;

bool same_health(const DonorView& one, const DonorView& other) {
  return one.has_same_answers(other) && one.domain == other.domain;
}

bool same_for_copies(const DonorView& one, const DonorView& other) {
  return same_health(one, other) && one.generation == other.generation && one.forged == other.forged;
}

bool same_but_for_load(DonorView one, const DonorView& other) {
  one.committed_extents = other.committed_extents;
  one.wanted = other.wanted;
  return one == other;
}

// It counts no further than an extent can need.
size_t domains_up_in(const FleetView& fleet) {
  absl::InlinedVector<uint32_t, kMostCopies> domains;
  for (const DonorView& donor : fleet) {
    if (domains.size() == kMostCopies) break;
    if (donor.up() && std::ranges::count(domains, donor.domain) == 0) domains.push_back(donor.domain);
  }
  return domains.size();
}

// Decides between copies that are equally good to read, so that a group's two donors share its reads.
uint16_t lot_of(Extent extent, DonorIndex donor) { return scramble(uint64_t{extent} << 16 | donor); }

}  // namespace

Copies all_but(Copies copies, wire::CopyId id) {
  copies.erase(std::ranges::remove(copies, id, &Copy::id).begin(), copies.end());
  return copies;
}

ExtentMap::ExtentMap(PartitionRecord& record, Fleet& fleet) : record_(record), fleet_(fleet) {
  refresh();
  std::vector<CopyRef> restored;
  for (Extent extent = 0; extent < kArenaExtents; ++extent) {
    if (!record.groups_used[extent / kGroupExtents]) {
      extent += kGroupExtents - 1;
      continue;
    }
    ExtentRecord& stored = record.extents[extent];
    if (!stored.committed) {
      for (auto& copy : stored.copies) copy = CopyRef{};  // The fleet will find and free them.
      continue;
    }
    open_.insert(open_.end(), extent);
    states()[extent].committed = true;
    for (size_t slot = 0; slot < kMaxCopies; ++slot) {
      const CopyRef copy = stored.copies[slot];
      if (copy.id == 0) continue;
      if (view_[copy.donor].gone()) {
        stored.copies[slot] = CopyRef{};
        continue;
      }
      states()[extent].copies[slot] = {
          .ref = copy, .granted = true, .complete = false, .doubted = stored.written, .all_unread = true};
      if (stored.written && ((stored.suspect_copies >> slot & 1) != 0 || view_[copy.donor].forged))
        suspect_forgery(extent, copy.id);
      restored.push_back(copy);
    }
    note_change(extent);
  }
  fleet.copies.restore(restored);
  groups_.restore(open_);
  if (!open_.empty()) fleet.copies.enrol(first_ticket());
}

void ExtentMap::draw_on(SharedRoom room) {
  if (!std::exchange(run_room_, std::move(room))) run_room_->used += count_committed();
}

ExtentMap::~ExtentMap() {
  count_room(-static_cast<int64_t>(count_committed()));
  fleet_.count_single(-static_cast<int64_t>(totals_.single_copy));
  fleet_.count_unchecked(-static_cast<int64_t>(totals_.unchecked));
  if (wanted() == kLeastCopies) return;
  fleet_.thirds().missing -= static_cast<int64_t>(totals_.missing_third);
  fleet_.thirds().out_of_reach -= out_of_reach_;
}

bool ExtentMap::refresh() {
  const bool changed = take_view() || !walks_.empty();
  for (size_t left = kExtentsAtOnce; left != 0 && !walks_.empty(); --left) {
    Walk& walk = walks_.front();
    if (const auto next = open_.lower_bound(walk.next); next != open_.end()) {
      walk.next = *next + 1;
      catch_up(*next, walk.before);
    } else {
      walks_.pop_front();
    }
  }
  return changed;
}

bool ExtentMap::take_view() {
  const uint64_t fleet_revision = fleet_.revision();
  if (std::exchange(fleet_revision_, fleet_revision) == fleet_revision) return false;
  // First, so that the view has their donors.
  const auto strays = open_.empty() ? std::vector<Stray>() : fleet_.copies.take_strays(first_ticket());
  FleetView before = std::exchange(view_, fleet_.view());
  domains_up_ = domains_up_in(view_);
  before.resize(view_.size());
  for (Walk& walk : walks_) walk.before.resize(view_.size());
  const bool changed = !std::ranges::equal(before, view_, same_but_for_load);
  if (!std::ranges::equal(before, view_, same_for_copies)) walks_.push_back({std::move(before)});
  if (changed) ++revision_;
  take_strays(strays);
  return changed || !strays.empty();
}

void ExtentMap::catch_up(Extent extent, const FleetView& before) {
  for (const Copy& copy : copies(extent)) {
    const DonorView& was = before[copy.donor()];
    const DonorView& is = view_[copy.donor()];
    if (is.forged && !was.forged && copy.granted && written(extent)) suspect_forgery(extent, copy.id());
    if (is.gone() || (!is.up() && !copy.granted)) {
      remove(extent, copy.id());
    } else if (may_have_lost_pages(extent, was, is)) {
      doubt(extent, copy.id());
    } else if (!same_health(was, is)) {
      rely_on_all(extent);
      note_change(extent);
    }
  }
  for (const Copy& spare : spares(extent)) {
    if (view_[spare.donor()].health != before[spare.donor()].health) note_change(extent);
  }
}

// Whether a walk that has yet to come to it will find that it is not complete.
bool ExtentMap::is_undermined(Extent extent, const Copy& copy) const {
  return std::ranges::any_of(walks_, [&](const Walk& walk) {
    const DonorView& was = walk.before[copy.donor()];
    const DonorView& is = view_[copy.donor()];
    return extent >= walk.next &&
           ((is.forged && !was.forged && written(extent)) || may_have_lost_pages(extent, was, is));
  });
}

bool ExtentMap::may_have_lost_pages(Extent extent, const DonorView& was, const DonorView& is) const {
  if (is.generation == was.generation) return false;
  return !is.losses.explain(was.generation, is.generation) ||
         std::ranges::any_of(is.losses.named, [&](const wire::Losses::Named& loss) {
           return loss.generation > was.generation && may_share_pages(extent, loss.ticket);
         });
}

// Whether the ticket is that of this extent, in this process or in any relative.
bool ExtentMap::may_share_pages(Extent extent, uint64_t ticket) const {
  const uint64_t eldest = first_ticket() - record_.fork * wire::kTicketsOfProcess;
  const uint64_t beyond = ticket - wire::ticket_of(eldest, extent);
  return beyond % wire::kTicketsOfProcess == 0 && beyond / wire::kTicketsOfProcess <= fleet_.last_fork();
}

void ExtentMap::doubt(Extent extent, wire::CopyId id) {
  Copy& copy = states()[extent].copies.at(slot_of(extent, id));
  const bool missed_nothing = copy.complete || copy.doubted;
  set_complete(extent, id, false);
  copy.doubted = missed_nothing && written(extent);
}

void ExtentMap::take_strays(const std::vector<Stray>& strays) {
  for (const auto& [extent, copy] : strays) {
    if (committed(extent)) {
      spares_.emplace(extent, copy);
      states()[extent].has_new_stray = true;
      note_change(extent);
    } else {
      fleet_.copies.release(copy);
    }
  }
}

// A donor that answered at another's address may have been granted a copy of the same name.
void ExtentMap::adopt_spares(Extent extent) {
  const auto is_up = [&](const Copy& copy) { return view_[copy.donor()].up(); };
  for (const Copy& spare : spares(extent)) {
    const Copies held = copies(extent);
    const auto clashes = [&](const Copy& copy) {
      return copy.donor() == spare.donor() || copy.id() == spare.id();
    };
    if (view_[spare.donor()].gone()) {
      fleet_.copies.release(spare.ref);
    } else if (is_up(spare) && std::ranges::none_of(held, clashes) &&
               (held.size() < kMaxCopies || !std::ranges::all_of(held, is_up))) {
      make_way(extent, {});
      enter(extent, spare);
      ++revision_;
    } else {
      continue;
    }
    drop_spare(extent, spare.ref);
  }
}

void ExtentMap::drop_spare(Extent extent, CopyRef spare) {
  const auto [first, last] = spares_.equal_range(extent);
  spares_.erase(std::find_if(first, last, [&](const auto& entry) { return entry.second == spare; }));
  note_change(extent);
}

Copies ExtentMap::spares(Extent extent) const {
  Copies found;
  for (auto [spare, end] = spares_.equal_range(extent); spare != end; ++spare)
    found.push_back({.ref = spare->second, .granted = true, .complete = false, .all_unread = true});
  return found;
}

void ExtentMap::make_way(Extent extent, const Copies& keepers) {
  const Copies held = copies(extent);
  if (held.size() < kMaxCopies || give_up_stranded(extent)) return;
  const Copy least_use = std::ranges::max(held, {}, [&](const Copy& copy) {
    return std::tuple(std::ranges::count(keepers, copy.id(), &Copy::id) == 0, !view_[copy.donor()].up(),
                      !copy.complete, copy.granted, copy.failed_pulls);
  });
  if (!least_use.granted) return remove(extent, least_use.id());
  spares_.emplace(extent, vacate(extent, least_use.id()));
  note_change(extent);  // Spares count in the totals.
}

// Spares take room. Without this, an extent whose source no donor can reach would leave one on every donor.
bool ExtentMap::give_up_stranded(Extent extent) {
  if (!walks_.empty()) return false;  // It may be dispensable no longer.
  const Copies up = copies_up(extent);
  const auto stranded =
      std::ranges::find_if(up, [](const Copy& copy) { return copy.dispensable && copy.failed_pulls != 0; });
  const auto source = std::ranges::find(up, true, &Copy::checked);
  if (stranded == up.end() || source == up.end()) return false;
  Copies kept{*source};
  for (const Copy& copy : all_but(up, stranded->id())) {
    if (kept.size() < wanted() && !shares_domain(copy, kept)) kept.push_back(copy);
  }
  if (kept.size() < domains_for_write(extent)) return false;
  give_up(extent, vacate(extent, stranded->id()), kept);
  return true;
}

bool ExtentMap::keep_only(Extent extent, const Copies& kept) {
  const auto is_needless = [&](const Copy& copy) {
    return std::ranges::count(kept, copy.ref, &Copy::ref) == 0 &&
           (kept.size() == wanted() || shares_domain(copy, kept));
  };
  Copies rest;
  std::ranges::copy_if(spares(extent), std::back_inserter(rest), is_needless);
  std::ranges::copy_if(copies(extent), std::back_inserter(rest), is_needless);
  return rest.empty() || give_up_once_proven(extent, rest, kept);
}

bool ExtentMap::give_up_once_proven(Extent extent, const Copies& rest, const Copies& kept) {
  if (!std::ranges::all_of(kept, &Copy::checked)) return false;
  const auto* doubtful =
      std::ranges::find_if(kept, [&](const Copy& copy) { return unread(extent, copy.id()).any(); });
  const bool proven = !written(extent) || doubtful == kept.end();
  if (!proven && std::ranges::any_of(rest, [&](const Copy& copy) { return view_[copy.donor()].up(); })) {
    ask_for_read_back(extent, doubtful->id());
    return false;
  }
  for (const Copy& copy : rest) {
    if (const Copy* held = find(extent, copy.id()); held != nullptr && held->ref == copy.ref) {
      vacate(extent, copy.id());
    } else {
      drop_spare(extent, copy.ref);
    }
    if (proven) {
      give_up(extent, copy.ref, kept);
    } else {
      fleet_.copies.disown(
          copy.ref);  // Most such donors are dead. If this one returns, so does the question.
    }
  }
  return true;
}

// This map's view may be of any age, so the fleet asks the keepers' donors first.
void ExtentMap::give_up(Extent extent, CopyRef copy, const Copies& kept) {
  if (!written(extent)) return fleet_.copies.release(copy);
  Keepers keepers;
  for (const Copy& keeper : kept) keepers.push_back({keeper.donor(), view_[keeper.donor()].generation});
  fleet_.copies.part_with(copy, keepers);
}

void ExtentMap::rely_on_all(Extent extent) {
  for (Copy& copy : states()[extent].copies) copy.dispensable = false;
}

bool ExtentMap::is_current(DonorIndex donor, const wire::Header& reply) const {
  if (reply.stamp == view_[donor].generation && reply.status != wire::Status::not_joined) return true;
  fleet_.suspect(donor);
  return false;
}

void ExtentMap::open(Extent extent) {
  record_.groups_used[extent / kGroupExtents] = true;
  if (open_.empty()) fleet_.copies.enrol(first_ticket());
  open_.insert(extent);
}

void ExtentMap::commit(Extent extent) {
  record_.extents[extent].committed = true;
  states()[extent].committed = true;
  note_change(extent);
}

void ExtentMap::close(Extent extent) {
  record_.extents[extent].committed = false;
  record_.extents[extent].written = false;
  states()[extent].committed = false;
  note_change(extent);
  for (const Copy& copy : copies(extent)) remove(extent, copy.id());
  states()[extent] = {.changed = true};
  for (const Copy& spare : spares(extent)) fleet_.copies.release(spare.ref);
  spares_.erase(extent);
  groups_.close(extent);
  if (open_.erase(extent) != 0 && open_.empty()) fleet_.copies.withdraw(first_ticket());
}

Copies ExtentMap::copies(Extent extent) const {
  Copies found;
  for (const Copy& copy : states()[extent].copies) {
    if (copy.id() != 0) found.emplace_back(copy).complete &= !is_undermined(extent, copy);
  }
  return found;
}

size_t ExtentMap::slot_of(Extent extent, wire::CopyId id) const {
  const auto& copies = states()[extent].copies;
  return static_cast<size_t>(std::ranges::find(copies, id, &Copy::id) - copies.begin());
}

const Copy* ExtentMap::find(Extent extent, wire::CopyId id) const {
  if (extent >= kArenaExtents || id == 0) return nullptr;
  const size_t slot = slot_of(extent, id);
  return slot == kMaxCopies ? nullptr : &states()[extent].copies[slot];
}

Copies ExtentMap::copies_up(Extent extent) const {
  Copies found;
  for (const Copy& copy : states()[extent].copies) {
    if (copy.granted && view_[copy.donor()].up())
      found.emplace_back(copy).complete &= !is_undermined(extent, copy);
  }
  return found;
}

bool ExtentMap::shares_domain(const Copy& copy, std::span<const Copy> others) const {
  return std::ranges::any_of(
      others, [&](const Copy& other) { return view_[other.donor()].domain == view_[copy.donor()].domain; });
}

size_t ExtentMap::domains_of(const Copies& copies) const {
  return std::ranges::count_if(
      copies, [&](const Copy& copy) { return !shares_domain(copy, {copies.data(), &copy}); });
}

size_t ExtentMap::domains_for_write(Extent extent) const {
  const size_t usual = committed(extent) ? std::clamp(domains_up_, kLeastCopies, wanted()) : wanted();
  return states()[extent].makes_do ? kLeastCopies : usual;
}

void ExtentMap::make_do(Extent extent, bool makes_do) {
  const size_t before = domains_for_write(extent);
  states()[extent].makes_do = makes_do;
  if (domains_for_write(extent) < before) ++revision_;
}

bool ExtentMap::any_avoided(const Copies& copies) const {
  return std::ranges::any_of(copies, [&](const Copy& copy) { return view_[copy.donor()].avoided(); });
}

Copies ExtentMap::write_targets(Extent extent) const {
  Copies targets = copies_up(extent);
  if (any_avoided(targets)) {
    Copies sound;
    std::ranges::copy_if(targets, std::back_inserter(sound),
                         [&](const Copy& copy) { return view_[copy.donor()].sound(); });
    if (domains_of(sound) >= domains_for_write(extent)) return sound;
  }
  return domains_of(targets) >= domains_for_write(extent) ? targets : Copies{};
}

Copies ExtentMap::read_order(Extent extent) const {
  Copies order;
  std::array<int, kMaxCopies> penalties{};
  for (const Copy& copy : states()[extent].copies) {
    if (!copy.granted) continue;
    const int penalty = penalty_for_reading(copy) << 24 | fleet_.reluctance_to_read(copy.donor()) << 16 |
                        lot_of(extent, copy.donor());
    size_t place = order.size();
    for (; place > 0 && penalties[place - 1] > penalty; --place) penalties[place] = penalties[place - 1];
    penalties[place] = penalty;
    order.insert(order.begin() + place, copy);
  }
  return order;
}

int ExtentMap::penalty_for_reading(const Copy& copy) const {
  const DonorView& donor = view_[copy.donor()];
  return 4 * int{!donor.up()} + 2 * int{!copy.complete} + int{donor.avoided()};
}

void ExtentMap::publish_best(Extent extent) {
  const Copies order = read_order(extent);
  const bool tied = order.size() > 1 && penalty_for_reading(order[1]) == penalty_for_reading(order[0]);
  CopyRef first = order.empty() ? CopyRef{} : order[0].ref;
  CopyRef second = tied ? order[1].ref : first;
  if (lot_of(extent, second.donor) < lot_of(extent, first.donor))
    std::swap(first, second);  // Suspicion passes.
  std::atomic_ref(states()[extent].best[0]).store(first, std::memory_order_relaxed);
  std::atomic_ref(states()[extent].best[1]).store(second, std::memory_order_relaxed);
}

CopyRef ExtentMap::first_to_read(Extent extent) const {
  const CopyRef first = std::atomic_ref(states()[extent].best[0]);
  const CopyRef second = std::atomic_ref(states()[extent].best[1]);
  return fleet_.reluctance_to_read(second.donor) < fleet_.reluctance_to_read(first.donor) ? second : first;
}

size_t ExtentMap::complete_domains(Extent extent) const {
  Copies complete = copies_up(extent);
  complete.erase(std::ranges::remove(complete, false, &Copy::complete).begin(), complete.end());
  return domains_of(complete);
}

void ExtentMap::enter(Extent extent, const Copy& copy) {
  const size_t slot = slot_of(extent, 0);
  record_.extents[extent].copies.at(slot) = copy.ref;
  states()[extent].copies[slot] = copy;
  groups_.count_copy(extent, copy.donor(), +1);
  states()[extent].setbacks[slot] = copy.granted ? ++last_setback_ : 0;  // A spare may have been here before.
}

void ExtentMap::add(Extent extent, CopyRef copy, bool unchecked) {
  enter(extent, {.ref = copy, .dispensable = true, .unfilled = true, .unchecked = unchecked});
  take_view();  // The fleet chose the donor from a view that may be newer than this one.
}

CopyRef ExtentMap::vacate(Extent extent, wire::CopyId id) {
  const size_t slot = slot_of(extent, id);
  const CopyRef copy = record_.extents[extent].copies.at(slot).exchange({});
  set_forgery(extent, slot, Forgery::none);
  states()[extent].copies[slot] = {};
  groups_.count_copy(extent, copy.donor, -1);
  unread_.erase({extent, id});
  rely_on_all(extent);
  note_change(extent);
  ++revision_;
  return copy;
}

void ExtentMap::remove(Extent extent, wire::CopyId id) {
  // Its grant may have been made, and only the answer lost. Then donors can have filled it.
  const bool may_have_pages =
      !states()[extent].copies.at(slot_of(extent, id)).granted && committed(extent) && written(extent);
  if (may_have_pages) return withdraw(extent, id);
  fleet_.copies.release(vacate(extent, id));
}

void ExtentMap::withdraw(Extent extent, wire::CopyId id) { fleet_.copies.disown(vacate(extent, id)); }

void ExtentMap::set_granted(Extent extent, wire::CopyId id, bool cloned) {
  Copy& copy = states()[extent].copies.at(slot_of(extent, id));
  copy.granted = true;
  // A clone is as good as its original, unless the donor has had a setback since it was asked for.
  copy.complete = !record_.extents[extent].written || (cloned && setbacks(extent, id) == 0);
  copy.dispensable &= !copy.complete && !cloned;
  copy.unfilled &= !copy.complete;
  copy.unchecked &= copy.complete;
  copy.all_unread |= cloned && copies(extent).size() > wanted();  // The parent may be reading its own back.
  note_change(extent);
  ++revision_;
}

void ExtentMap::set_complete(Extent extent, wire::CopyId id, bool complete) {
  const size_t slot = slot_of(extent, id);
  Copy& copy = states()[extent].copies.at(slot);
  copy.complete = complete;
  copy.doubted = false;
  if (complete) {
    copy.failed_pulls = 0;
    copy.unfilled = false;
  } else {
    copy.unchecked = false;
    states()[extent].setbacks[slot] = ++last_setback_;
  }
  rely_on_all(extent);
  note_change(extent);
}

void ExtentMap::set_audited(Extent extent, wire::CopyId id, wire::Depth depth) {
  Copy& copy = states()[extent].copies.at(slot_of(extent, id));
  if (std::exchange(copy.unfilled, false) && view_[copy.donor()].forged) return suspect_forgery(extent, id);
  copy.unchecked = depth == wire::Depth::labels;
  set_complete(extent, id, true);
}

uint16_t ExtentMap::count_failed_pull(Extent extent, wire::CopyId id) {
  return ++states()[extent].copies.at(slot_of(extent, id)).failed_pulls;
}

void ExtentMap::note_write(Page page, const Copies& targets) {
  const Extent extent = extent_of(page);
  State& state = states()[extent];
  for (size_t slot = 0; slot < kMaxCopies; ++slot) {
    Copy& copy = state.copies[slot];
    if (!copy.granted) continue;
    if (std::ranges::count(targets, copy.id(), &Copy::id) != 0) {
      if (copy.dispensable)
        copy.dispensable = domains_of(all_but(targets, copy.id())) >= domains_for_write(extent);
      continue;
    }
    state.setbacks[slot] = ++last_setback_;
    note_unread(extent, copy.id(), PageSet().set(page % kExtentPages));  // It will have to pull that.
    if (!copy.complete && !copy.doubted) continue;
    copy.complete = copy.doubted = copy.unchecked = false;
    note_change(extent);
  }
}

PageSet ExtentMap::unread(Extent extent, wire::CopyId id) const {
  if (find(extent, id)->all_unread) return PageSet().set();
  const auto found = unread_.find({extent, id});
  return found == unread_.end() ? PageSet() : found->second;
}

void ExtentMap::note_unread(Extent extent, wire::CopyId id, const PageSet& pages) {
  Copy& copy = states()[extent].copies.at(slot_of(extent, id));
  copy.all_unread |= pages.all();
  if (!copy.all_unread) unread_[{extent, id}] |= pages;
}

void ExtentMap::note_read(Extent extent, wire::CopyId id, const PageSet& pages) {
  const PageSet left = unread(extent, id) & ~pages;
  states()[extent].copies.at(slot_of(extent, id)).all_unread = false;
  unread_.erase({extent, id});
  if (left.any()) note_unread(extent, id, left);
}

void ExtentMap::set_forgery(Extent extent, size_t slot, Forgery forgery) {
  states()[extent].copies.at(slot).forgery = forgery;
  std::atomic<uint8_t>& recorded = record_.extents[extent].suspect_copies;
  recorded = std::bitset<kMaxCopies>(recorded).set(slot, forgery != Forgery::none).to_ulong();
}

void ExtentMap::suspect_forgery(Extent extent, wire::CopyId id) {
  if (find(extent, id)->forgery != Forgery::none) return;
  set_forgery(extent, slot_of(extent, id), Forgery::suspected);
  note_unread(extent, id);
  set_complete(extent, id, false);
}

void ExtentMap::judge_forgery(Extent extent, wire::CopyId id, bool unmended) {
  set_forgery(extent, slot_of(extent, id), unmended ? Forgery::lasting : Forgery::none);
  note_change(extent);
}

std::optional<CopyOfExtent> ExtentMap::take_read_back() {
  if (to_read_back_.empty()) return std::nullopt;
  return to_read_back_.extract(to_read_back_.begin()).value();
}

uint64_t ExtentMap::setbacks(Extent extent, wire::CopyId id) const {
  return states()[extent].setbacks.at(slot_of(extent, id));
}

void ExtentMap::note_waiter(Extent extent, Waiter waiter) {
  if (waited_for(extent, waiter)) return;
  states()[extent].waiters |= static_cast<uint8_t>(waiter);
  note_change(extent);
}

void ExtentMap::note_change(Extent extent) {
  State& state = states()[extent];
  if (state.waiters != 0) {
    changed_.push_front(extent);
  } else if (!state.changed) {
    changed_.push_back(extent);
  }
  state.changed = true;
  count(state.exposure, -1);
  state.exposure = exposure_of(extent);
  count(state.exposure, +1);
  publish_best(extent);
}

std::optional<Extent> ExtentMap::take_changed() {
  while (!changed_.empty()) {
    const Extent extent = changed_.front();
    changed_.pop_front();
    if (std::exchange(states()[extent].changed, false)) return extent;
  }
  return std::nullopt;
}

ExtentTotals ExtentMap::totals() const {
  ExtentTotals totals = totals_;
  if (walks_.empty()) return totals;
  totals.unchecked = totals.committed;  // The other counts may be behind.
  const auto is_in_doubt = [&](DonorIndex donor) {
    return donor != kMaxDonors && std::ranges::any_of(walks_, [&](const Walk& walk) {
             const DonorView& was = walk.before[donor];
             return was.generation != view_[donor].generation || was.forged != view_[donor].forged;
           });
  };
  for (const auto& [before, count] : std::exchange(totals.by_holders, {})) {
    DonorSet holders = before;
    std::ranges::replace_if(holders, is_in_doubt, DonorIndex{kMaxDonors});
    std::ranges::sort(holders);
    totals.by_holders[holders] += count;
  }
  return totals;
}

ExtentMap::Exposure ExtentMap::exposure_of(Extent extent) const {
  Exposure exposure{.committed = committed(extent), .single = committed(extent) && !safe(extent)};
  exposure.unchecked = exposure.committed && std::ranges::any_of(copies_up(extent), &Copy::unchecked);
  if (exposure.committed) exposure.donors = donors_of(extent);
  if (exposure.committed) exposure.holders = holders_of(extent);
  exposure.missing_third = exposure.committed && wanted() > kLeastCopies && !whole(extent);
  if (exposure.committed && wanted() > kLeastCopies && !exposure.single) {
    const auto is_away = [&](const Copy& copy) { return !view_[copy.donor()].up(); };
    exposure.out_of_reach =
        std::ranges::count_if(copies(extent), is_away) + std::ranges::count_if(spares(extent), is_away);
  }
  if (!exposure.single && !exposure.unchecked) return exposure;
  exposure.sourceless = std::ranges::none_of(copies_up(extent), &Copy::complete);
  const Copies held = copies(extent);
  for (const Copy& copy : held) {
    const auto stands_in = [&](const Copy& other) {
      return other.checked() && other.donor() != copy.donor() && view_[other.donor()].up();
    };
    if (copy.granted && std::ranges::none_of(held, stands_in))
      exposure.sole[exposure.sole_count++] = copy.donor();
  }
  return exposure;
}

// Those with a complete copy, or all holders until one is known to have that.
DonorSet ExtentMap::donors_of(Extent extent) const {
  const auto& copies = states()[extent].copies;
  const bool any_complete = std::ranges::any_of(copies, &Copy::complete);
  DonorSet donors;
  std::ranges::transform(copies, donors.begin(), [&](const Copy& copy) {
    return copy.granted && copy.complete == any_complete ? copy.donor() : DonorIndex{kMaxDonors};
  });
  std::ranges::sort(donors);
  return donors;
}

DonorSet ExtentMap::holders_of(Extent extent) const {
  DonorSet holders;
  std::ranges::transform(states()[extent].copies, holders.begin(), [](const Copy& copy) {
    return copy.checked() ? copy.donor() : DonorIndex{kMaxDonors};
  });
  std::ranges::sort(holders);
  return holders;
}

void ExtentMap::add_to(ExtentTotals& totals, const Exposure& exposure, int sign) {
  if (!exposure.committed) return;
  if ((totals.by_holders[exposure.holders] += sign) == 0) totals.by_holders.erase(exposure.holders);
  if ((totals.by_donors[exposure.donors] += sign) == 0) totals.by_donors.erase(exposure.donors);
  totals.committed += sign;
  totals.single_copy += exposure.single ? sign : 0;
  totals.sourceless += exposure.sourceless ? sign : 0;
  totals.unchecked += exposure.unchecked ? sign : 0;
  totals.missing_third += exposure.missing_third ? sign : 0;
  for (const DonorIndex donor : std::span(exposure.sole).first(exposure.sole_count)) {
    if ((totals.sole_copies[donor] += sign) == 0) totals.sole_copies.erase(donor);
  }
}

void ExtentMap::count(const Exposure& exposure, int sign) {
  if (!exposure.committed) return;
  add_to(totals_, exposure, sign);
  if (wanted() > kLeastCopies) {
    out_of_reach_ += int64_t{sign} * exposure.out_of_reach;
    fleet_.thirds().missing += exposure.missing_third ? sign : 0;
    fleet_.thirds().out_of_reach += int64_t{sign} * exposure.out_of_reach;
  }
  count_room(sign);
  if (exposure.single) fleet_.count_single(sign);
  if (exposure.unchecked) fleet_.count_unchecked(sign);
}

// Until a walk has ended, extents count as they were last judged.
std::optional<ExtentSums> ExtentMap::recount() const {
  ExtentTotals totals;
  ExtentSums sums;
  for (const Extent extent : open_) {
    const Exposure exposure = walks_.empty() ? exposure_of(extent) : states()[extent].exposure;
    add_to(totals, exposure, +1);
    sums += {int{exposure.committed},     int{exposure.single},
             int{exposure.unchecked},     int{exposure.committed && wanted() > kLeastCopies},
             int{exposure.missing_third}, exposure.out_of_reach};
  }
  const bool agree = totals == totals_ && sums.out_of_reach == out_of_reach_;
  return agree ? std::optional(sums) : std::nullopt;
}

bool ExtentMap::has_homeless_extent() const {
  DonorSet none;
  none.fill(kMaxDonors);
  return totals_.by_donors.contains(none);
}

void ExtentMap::count_room(int64_t extents) {
  if (run_room_) run_room_->used += extents;
  fleet_.count_committed(extents);
  if (wanted() > kLeastCopies) fleet_.thirds().wanted += extents;
}

bool ExtentMap::waited_for(Extent extent, Waiter waiter) const {
  return (states()[extent].waiters & static_cast<uint8_t>(waiter)) != 0;
}

}  // namespace farfence::host
