#include "host/replicas/extent_map.h"

#include <algorithm>
#include <bit>
#include <map>

#include "host/fleet/host_copies.h"
#include "host/fleet/process_groups.h"
#include "host/replicas/alike.h"

namespace farfence::host {
namespace {

constexpr size_t kExtentsAtOnce = 256;

// Decides between copies that are equally good to read, so that a group's two donors share its reads.
uint16_t lot_of(Extent extent, DonorIndex donor) { return scramble(uint64_t{extent} << 16 | donor); }

}  // namespace

Copies all_but(Copies copies, wire::CopyId id) {
  copies.erase(std::ranges::remove(copies, id, &Copy::id).begin(), copies.end());
  return copies;
}

struct ExtentMap::Sets {
  ProcessGroups groups;
  absl::btree_set<Extent> open;
  absl::btree_set<Extent> making_do;
  std::multimap<Extent, CopyRef> spares;
  std::map<CopyOfExtent, PageSet> unread;  // Of copies that have some, but not all.
};

ExtentMap::ExtentMap(PartitionRecord& record, Fleet& fleet)
    : record_(record), fleet_(fleet), sets_(new Sets{.groups = fleet.groups_for(record)}) {
  refresh();
  restore_before(0);
}

void ExtentMap::restore(Extent extent) {
  if (extent >= restored_before_ && enter_recorded(extent)) note_committed({&extent, 1});
}

// False if there is nothing to enter.
bool ExtentMap::enter_recorded(Extent extent) {
  if (!record_.groups_used[extent / kGroupExtents] || sets_->open.contains(extent)) return false;
  ExtentRecord& stored = record_.extents[extent];
  if (record_.committing.load().contains(first_page_of(extent)) &&
      std::ranges::any_of(stored.copies, [](CopyRef copy) { return copy.id != 0; }))
    stored.committed = true;
  if (!stored.committed) {
    for (auto& copy : stored.copies) copy = CopyRef{};  // The fleet will find and free them.
    return false;
  }
  prepare(extent);
  if (sets_->open.empty()) fleet_.copies.enrol(first_ticket());
  sets_->open.insert(sets_->open.end(), extent);
  routes_.set_committed(extent, true);
  for (size_t slot = 0; slot < kMaxCopies; ++slot) {
    const CopyRef copy = stored.copies[slot];
    if (copy.id == 0) continue;
    FARFENCE_CHECK(copy.donor < view().size());
    if (view()[copy.donor].gone()) {
      stored.copies[slot] = CopyRef{};
      continue;
    }
    states()[extent].copies[slot] = {.ref = copy,
                                     .generation = view()[copy.donor].generation,
                                     .granted = true,
                                     .complete = false,
                                     .doubted = stored.written,
                                     .all_unread = true};
    if (stored.written && ((stored.suspect_copies >> slot & 1) != 0 || view()[copy.donor].forged))
      suspect_forgery(extent, copy.id);
  }
  confirm_if_unchanged(extent);
  return true;
}

// As `note_change` for each, but that Repair is spared those for which it would find nothing to do.
void ExtentMap::note_committed(std::span<const Extent> extents) {
  Alike is_at_rest(*this, [&](Extent extent) { return needs_nothing(extent); });
  for (const Extent extent : extents) {
    if (is_at_rest(extent)) {
      set_proof(extent, circumstances(extent));
    } else {
      record_check(extent);
      agenda_.add_changed(extent);
    }
    publish_best(extent);
  }
  tally_.review(extents);
}

bool ExtentMap::needs_nothing(Extent extent) const {
  const auto stays = [&](const Copy& copy) {
    return copy.checked() && view()[copy.donor()].sound() && view()[copy.donor()].keeps_copies();
  };
  return settled(extent) && std::ranges::all_of(copies(extent), stays) &&
         !sets_->making_do.contains(extent) && !sets_->spares.contains(extent);
}

uint64_t ExtentMap::likeness(Extent extent) const {
  const State& state = states()[extent];
  if (donors_.has_walks() || sets_->making_do.contains(extent) || sets_->spares.contains(extent)) return 0;
  uint64_t likeness = committed(extent) ? 3 : 2;
  for (const Copy& copy : state.copies) {
    if (copy.doubted || copy.unchecked || copy.forgery != Forgery::none) return 0;
    const uint64_t stage = copy.id() == 0 ? 0 : 4 + (2 * int{copy.granted}) + int{copy.complete};
    likeness = (((likeness * kMaxDonors) + copy.donor()) * 8) + stage;
  }
  static_assert(kMaxCopies * std::bit_width((kMaxDonors * 8) - 1) + 2 <= 64);
  return likeness;
}

void ExtentMap::restore_before(Extent end) {
  if (is_restored()) return;
  std::vector<Extent> entered;
  while (!is_restored()) {
    const Extent extent = restored_before_;
    if (!record_.groups_used[extent / kGroupExtents]) {
      restored_before_ += kGroupExtents - (extent % kGroupExtents);
      continue;
    }
    if (extent >= end) break;
    if (enter_recorded(extent)) entered.push_back(extent);
    ++restored_before_;
  }
  note_committed(entered);
  constexpr Extent kWorthTheFleetsLock = 512;
  if (is_restored() || restored_before_ - registered_before_ >= kWorthTheFleetsLock) register_restored();
  if (!is_restored()) return;
  sets_->groups.restore(sets_->open);
  set_committing({});
}

void ExtentMap::register_restored() {
  std::vector<CopyRef> restored;
  for (auto extent = sets_->open.lower_bound(std::exchange(registered_before_, restored_before_));
       extent != sets_->open.end() && *extent < restored_before_; ++extent) {
    for (const CopyRef copy : record_.extents[*extent].copies) {
      if (copy.id != 0) restored.push_back(copy);
    }
  }
  fleet_.copies.restore(restored);
}

ExtentMap::~ExtentMap() = default;

ProcessGroups& ExtentMap::groups() { return sets_->groups; }

const absl::btree_set<Extent>& ExtentMap::open_extents() const {
  FARFENCE_CHECK(is_restored());
  return sets_->open;
}

bool ExtentMap::refresh() {
  const bool changed = take_view() || donors_.has_walks();
  for (size_t left = kExtentsAtOnce; left != 0 && donors_.has_walks(); --left) {
    KnownDonors::Walk& walk = donors_.oldest_walk();
    if (const auto next = sets_->open.lower_bound(walk.next); next != sets_->open.end()) {
      walk.next = *next + 1;
      catch_up(*next, walk.before);
    } else {
      donors_.end_oldest_walk();
    }
  }
  return changed;
}

bool ExtentMap::take_view() {
  if (!donors_.take_news()) return false;
  // First, so that the view has their donors.
  const auto strays = sets_->open.empty() ? std::vector<Stray>() : fleet_.copies.take_strays(first_ticket());
  const bool changed = donors_.take_view();
  if (changed) ++revision_;
  take_strays(strays);
  return changed || !strays.empty();
}

void ExtentMap::catch_up(Extent extent, const FleetView& before) {
  bool changed = follow_generations(extent);
  for (const Copy& copy : copies(extent)) {
    const DonorView& was = before[copy.donor()];
    const DonorView& is = view()[copy.donor()];
    if (is.forged && !was.forged && copy.granted && written(extent)) suspect_forgery(extent, copy.id());
    if (is.gone() || (!is.up() && !copy.granted)) {
      remove(extent, copy.id());
    } else if (!same_health(was, is)) {
      rely_on_all(extent);
      changed = true;
    }
  }
  for (const Copy& spare : spares(extent))
    changed |= view()[spare.donor()].health != before[spare.donor()].health;
  if (changed) note_change(extent);
}

// Returns whether there is a change to note. The record is asked only about a donor that this daemon hears
// for the first time. Any later generation is compared exactly.
bool ExtentMap::follow_generations(Extent extent) {
  bool changed = false;
  for (Copy& copy : states()[extent].copies) {
    if (copy.id() == 0) continue;
    if (donors_.may_have_lost_pages(extent, copy)) {
      if (copy.generation != 0) set_proof(extent, 0);
      set_incomplete(extent, copy, /*doubted=*/(copy.complete || copy.doubted) && written(extent));
      changed = true;
    }
    copy.generation = view()[copy.donor()].generation;
  }
  if (changed) confirm_if_unchanged(extent);
  return changed;
}

// Zero unless every copy is granted, and its donor has been heard.
uint64_t ExtentMap::circumstances(Extent extent) const {
  uint64_t hash = record_.checks_voided.load(std::memory_order_relaxed);
  for (const Copy& copy : states()[extent].copies) {
    if (copy.id() == 0) continue;
    if (!copy.granted || copy.generation == 0) return 0;
    hash = scramble(scramble(hash + copy.id()) + copy.generation);
  }
  return hash;
}

// If its copies have lost nothing and missed nothing, no donor need be asked.
void ExtentMap::confirm_if_unchanged(Extent extent) {
  const uint64_t recorded = record_.extents[extent].proved_under.load(std::memory_order_relaxed);
  if (recorded == 0 || recorded != circumstances(extent)) return;
  for (Copy& copy : states()[extent].copies) {
    copy.complete = copy.granted;
    copy.doubted = false;
  }
}

// A copy that is only in doubt leaves the record as it is, since its donor's generation decides that.
void ExtentMap::record_check(Extent extent) {
  if (!committed(extent)) return;
  const auto counts = [&](const Copy& copy) { return copy.id() == 0 || judged(extent, copy).checked(); };
  const auto may_lack_pages = [&](const Copy& copy) {
    return copy.id() != 0 && !copy.checked() && !copy.doubted && written(extent);
  };
  const auto& copies = states()[extent].copies;
  if (std::ranges::all_of(copies, counts)) set_proof(extent, circumstances(extent));
  if (std::ranges::any_of(copies, may_lack_pages)) set_proof(extent, 0);
}

void ExtentMap::set_proof(Extent extent, uint64_t hash) {
  record_.extents[extent].proved_under.store(hash, std::memory_order_release);
}

void ExtentMap::take_strays(const std::vector<Stray>& strays) {
  for (const auto& [extent, copy] : strays) {
    restore(extent);
    if (committed(extent)) {
      sets_->spares.emplace(extent, copy);
      agenda_.note_stray(extent);
      note_change(extent);
    } else {
      fleet_.copies.release(copy);
    }
  }
}

void ExtentMap::make_spare(Extent extent, wire::CopyId id) {
  sets_->spares.emplace(extent, vacate(extent, id));
  note_change(extent);  // Spares count in the totals.
}

void ExtentMap::enter_spare(Extent extent, const Copy& spare) {
  enter(extent, spare);
  sets_->groups.count_copy(extent, spare.donor(), +1);
  ++revision_;
}

void ExtentMap::drop_spare(Extent extent, CopyRef spare) {
  const auto [first, last] = sets_->spares.equal_range(extent);
  sets_->spares.erase(std::find_if(first, last, [&](const auto& entry) { return entry.second == spare; }));
  note_change(extent);
}

Copies ExtentMap::spares(Extent extent) const {
  Copies found;
  for (auto [spare, end] = sets_->spares.equal_range(extent); spare != end; ++spare) {
    found.push_back({.ref = spare->second,
                     .generation = view()[spare->second.donor].generation,
                     .granted = true,
                     .complete = false,
                     .all_unread = true});
  }
  return found;
}

void ExtentMap::rely_on_all(Extent extent) {
  for (Copy& copy : states()[extent].copies) copy.dispensable = false;
}

void ExtentMap::open(Extent extent) {
  record_.groups_used[extent / kGroupExtents].store(true, std::memory_order_release);
  const size_t before = sets_->open.size();
  if (before == 0) fleet_.copies.enrol(first_ticket());
  sets_->open.insert(sets_->open.end(), extent);
  if (sets_->open.size() != before) prepare(extent);
}

void ExtentMap::prepare(Extent extent) {
  touch_for_writing(states()[extent]);
  routes_.set_committed(extent, false);
  tally_.prepare(extent);
}

void ExtentMap::commit(std::span<const Extent> extents) {
  for (const Extent extent : extents) {
    record_.extents[extent].committed.store(true, std::memory_order_release);
    routes_.set_committed(extent, true);
  }
  note_committed(extents);
}

void ExtentMap::close(std::span<const Extent> extents) {
  for (const Extent extent : extents) {
    record_.extents[extent].committed.store(false, std::memory_order_release);
    record_.extents[extent].written.store(false, std::memory_order_release);
    routes_.set_committed(extent, false);
    routes_.publish(extent, {}, {});
  }
  sets_->groups.close(extents);
  tally_.review(extents);
  const bool was_enrolled = !sets_->open.empty();
  std::vector<CopyRef> released;
  for (const Extent extent : extents) {
    ExtentRecord& stored = record_.extents[extent];
    for (size_t slot = 0; slot < kMaxCopies; ++slot) {
      const CopyRef copy = slots(extent)[slot].ref;
      if (copy.id == 0) continue;
      stored.copies[slot].store({}, std::memory_order_release);
      sets_->unread.erase({extent, copy.id});
      released.push_back(copy);
    }
    stored.suspect_copies.store(0, std::memory_order_release);
    states()[extent] = {};
    agenda_.add_changed(extent);
    agenda_.forget(extent);
    for (const Copy& spare : spares(extent)) released.push_back(spare.ref);
    sets_->spares.erase(extent);
    sets_->making_do.erase(extent);
    sets_->open.erase(extent);
  }
  ++revision_;
  fleet_.copies.release(released);
  if (was_enrolled && sets_->open.empty()) fleet_.copies.withdraw(first_ticket());
}

// A part at a time, since all processes need the fleet's lock.
void ExtentMap::close_between(Extent first, Extent end) {
  while (true) {
    std::vector<Extent> part;
    for (auto at = open_extents().lower_bound(first);
         at != sets_->open.end() && *at < end && part.size() < kExtentsAtOnce; ++at)
      part.push_back(*at);
    if (part.empty()) return;
    close(part);
  }
}

Copy ExtentMap::judged(Extent extent, Copy copy) const {
  copy.complete = copy.complete && !donors_.undermines(extent, copy);
  return copy;
}

Copies ExtentMap::copies(Extent extent) const {
  Copies found;
  for (const Copy& copy : states()[extent].copies) {
    if (copy.id() != 0) found.push_back(judged(extent, copy));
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
    if (copy.granted && view()[copy.donor()].up()) found.push_back(judged(extent, copy));
  }
  return found;
}

size_t ExtentMap::domains_for_write(Extent extent) const {
  const size_t usual =
      committed(extent) ? std::clamp(donors_.domains_up(), kLeastCopies, wanted()) : wanted();
  return sets_->making_do.contains(extent) ? kLeastCopies : usual;
}

void ExtentMap::make_do(Extent extent, bool makes_do) {
  if (!makes_do) return void(sets_->making_do.erase(extent));
  const size_t before = domains_for_write(extent);
  sets_->making_do.insert(extent);
  if (domains_for_write(extent) < before) ++revision_;
}

Copies ExtentMap::write_targets(Extent extent) const {
  Copies targets = copies_up(extent);
  if (donors_.any_avoided(targets)) {
    Copies sound;
    std::ranges::copy_if(targets, std::back_inserter(sound),
                         [&](const Copy& copy) { return view()[copy.donor()].sound(); });
    if (donors_.domains_of(sound) >= domains_for_write(extent)) return sound;
  }
  return donors_.domains_of(targets) >= domains_for_write(extent) ? targets : Copies{};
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
  const DonorView& donor = view()[copy.donor()];
  return 4 * int{!donor.up()} + 2 * int{!copy.complete} + int{donor.avoided()};
}

void ExtentMap::publish_best(Extent extent) {
  const Copies order = read_order(extent);
  const bool tied = order.size() > 1 && penalty_for_reading(order[1]) == penalty_for_reading(order[0]);
  CopyRef first = order.empty() ? CopyRef{} : order[0].ref;
  CopyRef second = tied ? order[1].ref : first;
  if (lot_of(extent, second.donor) < lot_of(extent, first.donor))
    std::swap(first, second);  // Suspicion passes.
  routes_.publish(extent, first, second);
}

size_t ExtentMap::complete_domains(Extent extent) const {
  Copies complete = copies_up(extent);
  complete.erase(std::ranges::remove(complete, false, &Copy::complete).begin(), complete.end());
  return donors_.domains_of(complete);
}

void ExtentMap::enter(Extent extent, const Copy& copy) {
  FARFENCE_CHECK(is_restored());
  const size_t slot = slot_of(extent, 0);
  set_proof(extent, 0);  // It may be a spare that was here when they were checked.
  record_.extents[extent].copies.at(slot).store(copy.ref, std::memory_order_release);
  states()[extent].copies[slot] = copy;
  states()[extent].copies[slot].setbacks =
      copy.granted ? next_setback() : 0;  // A spare may have been here before.
}

void ExtentMap::add(std::span<const Extent> extents, CopyRef first, std::optional<Original> original) {
  take_view();  // The fleet chose the donor from a view that may be newer than this one.
  const auto [generation, unchecked] = original.value_or(Original{view()[first.donor].generation});
  for (CopyRef copy = first; const Extent extent : extents) {
    enter(extent, {.ref = copy,
                   .generation = generation,
                   .dispensable = true,
                   .unfilled = true,
                   .unchecked = unchecked});
    ++copy.id;
  }
  sets_->groups.count_copies(extents, first.donor, +1);
}

CopyRef ExtentMap::vacate(Extent extent, wire::CopyId id) {
  const size_t slot = slot_of(extent, id);
  const CopyRef copy = record_.extents[extent].copies.at(slot).exchange({});
  set_forgery(extent, slot, Forgery::none);
  states()[extent].copies[slot] = {};
  if (is_restored()) sets_->groups.count_copy(extent, copy.donor, -1);
  sets_->unread.erase({extent, id});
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
  std::ignore = follow_generations(extent);  // The change is noted below, or when the extent is committed.
  Copy& copy = states()[extent].copies.at(slot_of(extent, id));
  copy.granted = true;
  // A clone is as good as its original, unless the donor has had a setback since that was judged.
  copy.complete = !record_.extents[extent].written || (cloned && copy.setbacks == 0);
  copy.dispensable &= !copy.complete && !cloned;
  copy.unfilled &= !copy.complete;
  copy.unchecked &= copy.complete;
  copy.all_unread |= cloned && copies(extent).size() > wanted();  // The parent may be reading its own back.
  if (committed(extent)) note_change(extent);
  ++revision_;
}

void ExtentMap::set_complete(Extent extent, wire::CopyId id, bool complete) {
  Copy& copy = states()[extent].copies.at(slot_of(extent, id));
  if (complete) {
    copy.complete = true;
    copy.doubted = copy.unfilled = false;
    copy.failed_pulls = 0;
    rely_on_all(extent);
  } else {
    set_incomplete(extent, copy, /*doubted=*/false);
  }
  note_change(extent);
}

void ExtentMap::set_incomplete(Extent extent, Copy& copy, bool doubted) {
  copy.complete = copy.unchecked = false;
  copy.doubted = doubted;
  copy.setbacks = next_setback();
  rely_on_all(extent);
}

void ExtentMap::set_audited(Extent extent, wire::CopyId id, wire::Depth depth) {
  Copy& copy = states()[extent].copies.at(slot_of(extent, id));
  if (std::exchange(copy.unfilled, false) && view()[copy.donor()].forged) return suspect_forgery(extent, id);
  copy.unchecked = depth == wire::Depth::labels;
  set_complete(extent, id, true);
}

uint16_t ExtentMap::count_failed_pull(Extent extent, wire::CopyId id) {
  return ++states()[extent].copies.at(slot_of(extent, id)).failed_pulls;
}

void ExtentMap::note_write(Page page, const Copies& targets) {
  const Extent extent = extent_of(page);
  // No copy may bear an earlier generation than one in which it has taken a write.
  if (donors_.has_walks() && follow_generations(extent)) note_change(extent);
  for (Copy& copy : states()[extent].copies) {
    if (!copy.granted) continue;
    if (std::ranges::count(targets, copy.id(), &Copy::id) != 0) {
      if (copy.dispensable)
        copy.dispensable = donors_.domains_of(all_but(targets, copy.id())) >= domains_for_write(extent);
      continue;
    }
    copy.setbacks = next_setback();
    note_unread(extent, copy.id(), PageSet().set(page % kExtentPages));  // It will have to pull that.
    set_proof(extent, 0);
    if (!copy.complete && !copy.doubted) continue;
    copy.complete = copy.doubted = copy.unchecked = false;
    note_change(extent);
  }
}

PageSet ExtentMap::unread(Extent extent, wire::CopyId id) const {
  if (find(extent, id)->all_unread) return PageSet().set();
  const auto found = sets_->unread.find({extent, id});
  return found == sets_->unread.end() ? PageSet() : found->second;
}

void ExtentMap::note_unread(Extent extent, wire::CopyId id, const PageSet& pages) {
  Copy& copy = states()[extent].copies.at(slot_of(extent, id));
  copy.all_unread |= pages.all();
  if (!copy.all_unread) sets_->unread[{extent, id}] |= pages;
}

void ExtentMap::note_read(Extent extent, wire::CopyId id, const PageSet& pages) {
  const PageSet left = unread(extent, id) & ~pages;
  states()[extent].copies.at(slot_of(extent, id)).all_unread = false;
  sets_->unread.erase({extent, id});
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

uint64_t ExtentMap::setbacks(Extent extent, wire::CopyId id) const {
  return states()[extent].copies.at(slot_of(extent, id)).setbacks;
}

void ExtentMap::note_waiter(Extent extent, Waiter waiter) {
  if (agenda_.waited_for(extent, waiter)) return;
  agenda_.add_waiter(extent, waiter);
  note_change(extent);
}

void ExtentMap::note_change(Extent extent) {
  record_check(extent);
  agenda_.add_changed(extent);
  tally_.review(extent);
  publish_best(extent);
}

}  // namespace farfence::host
