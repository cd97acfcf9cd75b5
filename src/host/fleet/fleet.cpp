// The fleet's services to partitions. fleet_watch.cpp keeps its view current.
#include "host/fleet/fleet.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

namespace farfence::host {
namespace {

constexpr unsigned kRepairsAtOnce = 16;
constexpr Duration kLoadGoesStale = 500ms;
constexpr Duration kLongestWaitForFrees = 500ms;
constexpr Duration kCutLasts = 30s;
constexpr Duration kWaitForFirstWord = 200ms;

}  // namespace

Fleet::Fleet(HostRecord& record, FleetOptions options)
    : record_(record),
      options_(std::move(options)),
      outgoing_(options_.incarnation),
      view_(record.donor_count),
      donors_(record.donor_count),
      random_(options_.random_seed),
      last_request_(options_.incarnation << 32) {
  for (size_t index = 0; index < view_.size(); ++index) {
    const auto donor = static_cast<DonorIndex>(index);
    if (record.donors[donor].gone) {
      view_[donor].health = Health::gone;
    } else {
      move_to(donor, record.donors[donor].address.load());
      view_[donor].capacity_extents = record.donors[donor].capacity_extents;
      if (view_[donor].capacity_extents != 0)
        view_[donor].domain = wire::digest_of(record.donors[donor].failure_domain.view());
    }
  }
  for (const Address seed : options_.seeds) {
    if (!find(seed)) add(seed);
  }
  seeds_.insert(options_.remembered.begin(), options_.remembered.end());
}

void Fleet::add_seed(Address address) {
  const std::lock_guard lock(mutex_);
  seeds_.insert(address);
  if (!find(address) && !aliases_.contains(address)) add(address);
  options_.wake();
}

void Fleet::set_own_address(Address address) {
  const std::lock_guard lock(mutex_);
  own_address_ = address;
}

void Fleet::finish_restoring() {
  const std::lock_guard lock(mutex_);
  restoring_ = false;
  for (Donor& donor : donors_) donor.pulse.hurry({});
  options_.wake();
}

FleetView Fleet::view() const {
  const std::lock_guard lock(mutex_);
  return view_;
}

std::vector<DonorReport> Fleet::report() const {
  const std::lock_guard lock(mutex_);
  std::vector<DonorReport> reports;
  for (size_t donor = 0; donor < view_.size(); ++donor) {
    reports.push_back({.name = std::string(record_.donors[donor].name.view()),
                       .identity = record_.donors[donor].identity,
                       .view = view_[donor],
                       .copies = donors_[donor].copies.size(),
                       .round_trip = donors_[donor].pulse.round_trip()});
  }
  return reports;
}

void Fleet::suspect(DonorIndex donor) {
  if (!signals_[donor].suspected.exchange(true)) options_.wake();
}

void Fleet::note_forgery(DonorIndex donor) {
  const std::lock_guard lock(mutex_);
  if (std::exchange(view_[donor].forged, true)) return;
  spdlog::error("donor {} has a forged page, so its copies count only once they have been read back",
                name_of(donor));
  ++revision_;
  options_.wake();
}

bool Fleet::hear_afresh(Instant since, Health worst, Instant now) {
  const std::lock_guard lock(mutex_);
  bool heard = true;
  for (size_t index = 0; index < view_.size(); ++index) {
    Donor& donor = donors_[index];
    const Instant freed = std::min(donor.copies.freed_by(), since + kLongestWaitForFrees);
    if (view_[index].health > worst || donor.pulse.confirmed_at() >= std::max(since, freed)) continue;
    if (view_[index].health == Health::down && donor.pulse.stays_silent(since, now)) continue;
    heard = false;
    if (now >= freed) donor.pulse.hurry(now);
  }
  if (!heard) options_.wake();
  return heard;
}

bool Fleet::has_copies_to_free(bool any) const {
  const std::lock_guard lock(mutex_);
  for (size_t donor = 0; donor < view_.size(); ++donor) {
    if (view_[donor].up() && donors_[donor].own_copies > (any ? 0 : donors_[donor].copies.size()))
      return true;
  }
  return false;
}

bool Fleet::expects_first_word(Instant now) const {
  const std::lock_guard lock(mutex_);
  if (now - kWaitForFirstWord >= first_tick_) return false;
  for (size_t donor = 0; donor < view_.size(); ++donor) {
    if (view_[donor].health == Health::silent && record_.donors[donor].capacity_extents == 0) return true;
  }
  return false;
}

bool Fleet::forget(std::string_view name, Address address) {
  const std::lock_guard lock(mutex_);
  bool found = false;
  for (size_t donor = 0; donor < view_.size(); ++donor) {
    const Health health = view_[donor].health;
    if (health == Health::up || health == Health::gone) continue;
    if (record_.donors[donor].identity != 0 && record_.donors[donor].name.view() != name) continue;
    if (view_[donor].address != address && view_[donor].address != Address{}) continue;
    give_up(static_cast<DonorIndex>(donor));
    found = true;
  }
  options_.wake();
  return found;
}

bool Fleet::may_have_unknown_donors() const {
  const std::lock_guard lock(mutex_);
  return blind_spell_.lasts();
}

void Fleet::forget_unknown_donors() {
  const std::lock_guard lock(mutex_);
  blind_spell_.end(last_tick_);
}

Ceiling Fleet::ceiling(Claim claim) const {
  const std::lock_guard lock(mutex_);
  return ceiling_for(view_, claim);
}

// Copies that were lost with a store show in no donor's load, and those on a draining donor under no ceiling.
// So the hosts' own counts are added up. Those may be seconds old, and would refuse memory that has just been
// freed, so they count only after such a loss, and during a drain.
bool Fleet::leaves_room_for_repair(size_t extents) const {
  const std::lock_guard lock(mutex_);
  if (!has_room_for_partners(view_)) return false;
  bool copies_are_due = last_tick_ < repairs_due_;
  for (size_t donor = 0; donor < view_.size(); ++donor)
    copies_are_due |= view_[donor].health != Health::gone && donors_[donor].has_copies_to_move;
  return !copies_are_due || extents_of_all_hosts() + extents <= extents_within_ceiling(view_);
}

// The hosts' counts lag behind their grants, so the copies are counted too.
bool Fleet::is_overcommitted() const {
  const std::lock_guard lock(mutex_);
  uint64_t others_copies = 0;
  for (size_t donor = 0; donor < view_.size(); ++donor) {
    if (view_[donor].up()) others_copies += donors_[donor].others_copies;
  }
  return std::max(extents_of_all_hosts(), (others_copies / 2) + committed_extents_) > most_extents_admitted();
}

bool Fleet::has_ended_boots() const {
  const std::lock_guard lock(mutex_);
  for (size_t donor = 0; donor < view_.size(); ++donor) {
    if (view_[donor].up() && donors_[donor].keeps_ended_boots) return true;
  }
  return false;
}

// By the fleet as it is, or as it was before a recent loss of a store.
uint64_t Fleet::most_extents_admitted() const {
  const uint64_t admitted = extents_within_ceiling(at_its_best(view_));
  return last_tick_ < repairs_due_ ? std::max(admitted, admitted_before_loss_) : admitted;
}

uint64_t Fleet::extents_of_all_hosts() const {
  uint64_t others = 0;
  for (size_t donor = 0; donor < view_.size(); ++donor) {
    if (view_[donor].up()) others = std::max(others, donors_[donor].others_extents);
  }
  return others + committed_extents_;
}

tl::expected<CopyRef, channel::Refusal> Fleet::place_copy(const PlacementRequest& request, Instant now) {
  const std::lock_guard lock(mutex_);
  return place(view_, request, random_).map([&](DonorIndex donor) {
    Pulse& pulse = donors_[donor].pulse;
    if (now - pulse.confirmed_at() > kLoadGoesStale && pulse.due() > now) {
      pulse.hurry(now);
      options_.wake();
    }
    return register_copy(donor);
  });
}

CopyRef Fleet::new_copy_on(DonorIndex donor) {
  const std::lock_guard lock(mutex_);
  return register_copy(donor);
}

void Fleet::restore_copy(CopyRef copy) {
  const std::lock_guard lock(mutex_);
  donors_[copy.donor].copies.add(copy.id);
  if (view_[copy.donor].generation == 0)
    ++view_[copy.donor].committed_extents;  // Or it has counted the copy.
}

CopyRef Fleet::register_copy(DonorIndex donor) {
  wire::CopyId id = ++record_.last_copy;
  while (donors_[donor].copies.knows(id)) id = ++record_.last_copy;  // A stray may have any name.
  donors_[donor].copies.add(id);
  ++view_[donor].committed_extents;
  return {.id = id, .donor = donor};
}

void Fleet::release_copy(CopyRef copy) {
  const std::lock_guard lock(mutex_);
  donors_[copy.donor].copies.free(copy.id);
  count_release(copy.donor);
}

void Fleet::part_with(CopyRef copy, const Keepers& keepers) {
  const std::lock_guard lock(mutex_);
  donors_[copy.donor].copies.part_with(copy.id, keepers, ++last_request_);
  count_release(copy.donor);
}

// No listing so far has shown it as a stray, so none of them is a census any more.
void Fleet::disown(CopyRef copy) {
  const std::lock_guard lock(mutex_);
  donors_[copy.donor].copies.disown(copy.id);
  last_upheaval_ = ++last_request_;
  count_release(copy.donor);
}

void Fleet::count_release(DonorIndex donor) {
  uint32_t& committed = view_[donor].committed_extents;
  committed -= std::min(committed, 1U);
  options_.wake();
}

void Fleet::note_full(DonorIndex donor, Ceiling ceiling) {
  const std::lock_guard lock(mutex_);
  DonorView& view = view_[donor];
  view.committed_extents = std::max(view.committed_extents, extents_allowed(view, ceiling));
}

void Fleet::ask_for_news(DonorIndex donor) {
  const std::lock_guard lock(mutex_);
  donors_[donor].pulse.hurry(last_tick_);
  options_.wake();
}

void Fleet::note_cut(DonorIndex source, DonorIndex target, Instant now) {
  const std::lock_guard lock(mutex_);
  donors_[source].cuts[target] = now;
}

std::vector<DonorIndex> Fleet::cut_off_from(DonorIndex source, Instant now) {
  const std::lock_guard lock(mutex_);
  std::map<DonorIndex, Instant>& cuts = donors_[source].cuts;
  std::erase_if(cuts, [&](const auto& cut) { return now - cut.second > kCutLasts; });
  const auto targets = std::views::keys(cuts);
  return {targets.begin(), targets.end()};
}

Instant Fleet::balance(Instant now) {
  if (now < next_balance_) return next_balance_;
  next_balance_ = now + kBalanceRound;
  moves_.clear();
  if (!watching_) return next_balance_;
  if (repairs_ != 0) return next_balance_;  // The last round's moves are among them.
  std::vector<size_t> own_copies;
  for (const Donor& donor : donors_) own_copies.push_back(donor.copies.size());
  if (!all_extents_safe()) moves_ = moves_to_make_way(view_, own_copies, random_);
  if (moves_.empty()) moves_ = plan_moves(view_, own_copies, random_);
  if (!moves_.empty()) {
    ++balance_round_;
    ++revision_;
  }
  return next_balance_;
}

std::vector<Move> Fleet::moves() const {
  const std::lock_guard lock(mutex_);
  return moves_;
}

bool Fleet::claim_move(DonorIndex from) {
  const std::lock_guard lock(mutex_);
  const auto move = std::ranges::find(moves_, from, &Move::from);
  if (move == moves_.end()) return false;
  moves_.erase(move);
  return true;
}

void Fleet::enrol(uint64_t first_ticket) {
  const std::lock_guard lock(mutex_);
  strays_.try_emplace(first_ticket);
}

void Fleet::withdraw(uint64_t first_ticket) {
  const std::vector<Stray> unclaimed = [&] {
    const std::lock_guard lock(mutex_);
    return std::move(strays_.extract(first_ticket).mapped());
  }();
  for (const Stray& stray : unclaimed) release_copy(stray.copy);
}

std::vector<Stray> Fleet::take_strays(uint64_t first_ticket) {
  const std::lock_guard lock(mutex_);
  return std::exchange(strays_.at(first_ticket), {});
}

uint64_t Fleet::mark_request() {
  const std::lock_guard lock(mutex_);
  return ++last_request_;
}

uint64_t Fleet::take_census(uint64_t first_ticket, uint64_t request) {
  const std::lock_guard lock(mutex_);
  const uint64_t census = std::max(request, last_upheaval_);
  bool complete = watching_ && strays_.at(first_ticket).empty();
  for (size_t donor = 0; donor < view_.size(); ++donor) {
    if (view_[donor].health == Health::gone) continue;
    complete &= donors_[donor].copies.has_listed_since(census) && !donors_[donor].lists_more;
  }
  if (!complete) options_.wake();
  return complete && !blind_spell_.lasts() ? census : 0;
}

uint32_t Fleet::unsafe_extents() const {
  if (restoring_) return UINT32_MAX;
  int64_t out_of_reach = 0;
  for (size_t donor = 0; donor < view_.size(); ++donor)
    out_of_reach += view_[donor].up() ? 0 : static_cast<int64_t>(donors_[donor].copies.size());
  return static_cast<uint32_t>(std::max<int64_t>(single_extents_, out_of_reach));
}

bool Fleet::begin_asking(DonorIndex donor, Instant now, Instant overdue) {
  Instant next = signals_[donor].next_sync;
  return now >= next && signals_[donor].next_sync.compare_exchange_strong(next, overdue);
}

bool Fleet::repairs_at_bound() const { return repairs_ >= kRepairsAtOnce; }

bool Fleet::begin_repair() {
  if (++repairs_ <= kRepairsAtOnce) return true;
  --repairs_;
  return false;
}

}  // namespace farfence::host
