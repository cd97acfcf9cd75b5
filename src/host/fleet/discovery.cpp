#include "host/fleet/discovery.h"

#include <algorithm>

#include "base/names.h"

namespace farfence::host {
namespace {

constexpr Duration kBetweenCalls = 1s;
constexpr Duration kWaitForFirstWord = 200ms;

// A row has no name to make plain, but a donor that has been heard may spell it in the same way.
uint32_t domain_of(const wire::DonorRow& row, std::span<const DonorRecord> donors) {
  const auto alike = std::ranges::find(donors, row.domain_digest, [](const DonorRecord& donor) {
    return wire::digest_of(donor.failure_domain.view());
  });
  return alike == donors.end() ? row.domain_digest : wire::domain_named(alike->failure_domain.view());
}

}  // namespace

Discovery::Discovery(FleetState& state, DonorWatch& watch, HostCopies& copies, HostRoom& room)
    : state_(state), watch_(watch), copies_(copies), room_(room), donors_(state.view.size()) {
  for (size_t index = 0; index < state_.view.size(); ++index) {
    const auto donor = static_cast<DonorIndex>(index);
    if (state_.record.donors[donor].gone) {
      state_.view[donor].health = Health::gone;
    } else {
      move_to(donor, state_.record.donors[donor].address.load());
      state_.view[donor].capacity_extents = state_.record.donors[donor].capacity_extents;
      if (state_.view[donor].capacity_extents != 0)
        state_.view[donor].domain = wire::domain_named(state_.record.donors[donor].failure_domain.view());
    }
  }
  for (const Address seed : state_.options.seeds) {
    if (!find(seed)) add(seed);
  }
  seeds_.insert(state_.options.remembered.begin(), state_.options.remembered.end());
}

void Discovery::add_seed(Address address) {
  const std::lock_guard lock(state_.mutex);
  seeds_.insert(address);
  if (!find(address) && !aliases_.contains(address)) add(address);
  state_.wake();
}

bool Discovery::expects_first_word(Instant now) const {
  const std::lock_guard lock(state_.mutex);
  if (now - kWaitForFirstWord >= first_tick_) return false;
  for (size_t donor = 0; donor < state_.view.size(); ++donor) {
    if (state_.view[donor].silent() && state_.record.donors[donor].capacity_extents == 0) return true;
  }
  return false;
}

bool Discovery::forget(std::string_view name, Address address) {
  const std::lock_guard lock(state_.mutex);
  bool found = false;
  for (size_t donor = 0; donor < state_.view.size(); ++donor) {
    const Health health = state_.view[donor].health;
    if (health == Health::up || health == Health::gone) continue;
    if (state_.record.donors[donor].identity != 0 &&
        !same_name(state_.record.donors[donor].name.view(), name))
      continue;
    if (state_.view[donor].address != address && state_.view[donor].address != Address{}) continue;
    const uint64_t identity = state_.record.donors[donor].identity;
    forgotten_[address] = {.identity = identity != 0 ? identity : donors_[donor].identity_by_hearsay};
    give_up(static_cast<DonorIndex>(donor));
    found = true;
  }
  state_.wake();
  return found;
}

Instant Discovery::tick(Instant now) {
  first_tick_ = std::min(first_tick_, now);
  try_aliases();
  return std::min(call_lost_seeds(now), call_forgotten_donors(now));
}

void Discovery::on_call_answered(Address from) {
  if (forgotten_.contains(from) || (seeds_.contains(from) && watch_.cut_off())) add(from);
}

// A donor that its list lacks is introduced next, and at once.
void Discovery::look_for_stranger(DonorIndex to, std::span<const Address> listed, Instant now) {
  for (size_t other = 0; other < state_.view.size(); ++other) {
    if (!state_.view[other].up() || std::ranges::binary_search(listed, state_.words[other].listens_at))
      continue;
    donors_[to].next_introduced = other;
    return watch_.pulse_of(to).hurry(now);
  }
}

// Donors rescue only among those that they know, and their seeds may not lead to all. So each heartbeat names
// another that is up, in turn.
Address Discovery::next_introduction(DonorIndex to) {
  for (size_t left = state_.view.size(); left != 0; --left) {
    const size_t other = donors_[to].next_introduced++ % state_.view.size();
    if (other != to && state_.view[other].up()) return state_.words[other].listens_at;
  }
  return {};
}

void Discovery::on_directory(DonorIndex from, size_t count, wire::Reader reader, Instant now) {
  const auto addresses = reader.take<Address>(count);
  const auto rows = reader.take<wire::DonorRow>(addresses.size());
  for (size_t index = 0; index < addresses.size(); ++index) {
    const Address address = addresses[index];
    if (address == Address{}) continue;
    if (const auto forgotten = forgotten_.find(address); forgotten != forgotten_.end() && !rows.empty() &&
                                                         rows[index].identity == forgotten->second.identity) {
      forgotten->second.call_at = std::min(forgotten->second.call_at, now);
      continue;
    }
    aliases_.erase(address);  // The list has changed, so another store may be there now.
    const auto donor = find(address) ? find(address) : add(address);
    if (donor && !rows.empty()) take_hearsay(*donor, rows[index]);
  }
  if (count != 0) look_for_stranger(from, addresses, now);
}

// So that room is kept for a donor that this host has never heard, and for the drain of one that it no longer
// hears.
void Discovery::take_hearsay(DonorIndex donor, const wire::DonorRow& row) {
  const uint64_t identity = state_.record.donors[donor].identity;
  LastWord& word = state_.words[donor];
  if (row.identity == 0 || (identity != 0 && (row.identity != identity || row.version <= word.row_version)))
    return;
  word.row_version = row.version;
  word.has_copies_to_move = row.drain == wire::Drain::under_way;
  DonorView view = state_.view[donor];
  view.draining = row.drain != wire::Drain::none;
  view.keeps_room_for_domain = row.keeps_room_for_domain != 0;
  if (identity == 0) {
    donors_[donor].identity_by_hearsay = row.identity;
    view.capacity_extents = row.configured_extents;
    view.domain = domain_of(row, std::span(state_.record.donors).first(state_.view.size()));
  }
  state_.update(donor, view);
}

std::optional<DonorIndex> Discovery::identify(DonorIndex asked, const wire::DonorInfo& info,
                                              uint64_t generation) {
  DonorRecord& record = state_.record.donors[asked];
  if (record.identity == info.identity) {
    record.name = info.name;  // An operator may have changed it.
    return asked;
  }
  const auto known = find_identity(info.identity);
  if (record.identity == 0 && !known) {
    record.name = info.name;
    record.identity = info.identity;
    return asked;
  }

  if (record.identity == 0 && may_be_twin(asked, *known, generation)) return known;

  const Address address = state_.view[asked].address;
  if (record.identity == 0 || (same_name(record.name.view(), info.name.view()) && !known)) {
    give_up(asked);  // The donor itself says that its old store is no more.
  } else {
    move_to(asked, {});  // It may yet turn up elsewhere.
    watch_.pulse_of(asked) = {};
  }
  if (!known) {
    const Restarts restarts = watch_.restarts_of(asked);  // They are the machine's, whatever its store.
    const auto successor = add(address);
    if (!successor) return std::nullopt;
    remember_size(*successor, info);
    watch_.restarts_of(*successor) = restarts;
    return successor;
  }
  // Another address may be forwarded to it, but without its port for bulk traffic.
  const bool is_own_address = address == info.listens_at && generation == state_.view[*known].generation;
  if (state_.view[*known].up() && state_.view[*known].address != Address{} && !is_own_address) {
    aliases_[address] = *known;
    watch_.suspect(*known);
    if (generation != state_.view[*known].generation) add(address);
  } else {
    const Address left = state_.view[*known].address;
    move_to(*known, address);
    watch_.pulse_of(*known) = {};
    // This may be a twin, with the first donor only silent. The more so if it has another name.
    state_.words[*known].directory_digest = 0;
    if (left != Address{} && !same_name(state_.record.donors[*known].name.view(), info.name.view()))
      add(left);
  }
  return known;
}

// Two processes can run on copies of one store, and either may have pages that the other lacks. So an entry
// that answers in another generation stays, without an identity, and no census is complete. Once the known
// donor has answered after it, it cannot be that donor's new address either.
bool Discovery::may_be_twin(DonorIndex asked, DonorIndex known, uint64_t generation) {
  if (generation == state_.view[known].generation) return false;
  Donor& donor = donors_[asked];
  if (std::exchange(donor.twin_generation, generation) != generation) {
    donor.twin_since = state_.last_request;
    watch_.suspect(known);
  }
  const bool proven = state_.words[known].heartbeat > donor.twin_since;
  if (!proven && !state_.view[known].up()) return false;
  if (!proven) aliases_[state_.view[asked].address] = known;
  if (std::exchange(state_.view[asked].health, Health::down) != Health::down) ++state_.revision;
  return true;
}

// What passed for a donor's second address may have been its new one.
void Discovery::try_aliases() {
  std::erase_if(aliases_, [&](const auto& alias) {
    const auto [address, donor] = alias;
    if (state_.view[donor].up()) return false;
    if (const auto entry = find(address)) {
      watch_.pulse_of(*entry).hurry({});
    } else {
      add(address);
    }
    return true;
  });
}

// Only donors tell of donors, so with none up the seeds are the one way back. A seed gets an entry only once
// it answers: a silent one would hold up every census, though its donor has been forgotten.
Instant Discovery::call_lost_seeds(Instant now) {
  if (!watch_.cut_off()) return kNever;
  if (now < seeds_due_) return seeds_due_;
  for (const Address seed : seeds_) {
    if (!find(seed)) call(seed);
  }
  return seeds_due_ = now + kBetweenCalls;
}

// A donor that lists one may have missed the operator's word, or may have heard it return.
Instant Discovery::call_forgotten_donors(Instant now) {
  Instant next = kNever;
  for (auto& [address, forgotten] : forgotten_) {
    if (forgotten.call_at <= now) {
      call(address);
      forgotten.call_at = now + kBetweenCalls;
    }
    next = std::min(next, forgotten.call_at);
  }
  return next;
}

void Discovery::call(Address address) {
  state_.outgoing.add(address, Traffic::control, {.kind = wire::Kind::trial, .id = ++state_.last_request});
}

// Room is kept back for a donor's repair from now on, whether or not it is up.
void Discovery::remember_size(DonorIndex donor, const wire::DonorInfo& info) {
  state_.record.donors[donor].failure_domain = info.failure_domain;
  state_.record.donors[donor].capacity_extents = info.configured_extents;
  DonorView view = state_.view[donor];
  view.domain = wire::domain_named(info.failure_domain.view());
  view.capacity_extents = info.capacity_extents;
  view.keeps_room_for_domain = info.keeps_room_for_domain != 0;
  state_.update(donor, view);
}

std::optional<DonorIndex> Discovery::find(Address address) const {
  const auto found = by_address_.find(address);
  return found == by_address_.end() ? std::nullopt : std::optional(found->second);
}

std::optional<DonorIndex> Discovery::find_identity(uint64_t identity) const {
  for (size_t donor = 0; donor < state_.view.size(); ++donor) {
    if (state_.record.donors[donor].identity == identity && !state_.view[donor].gone()) return donor;
  }
  return std::nullopt;
}

std::optional<DonorIndex> Discovery::add(Address address) {
  forgotten_.erase(address);
  size_t index = 0;
  while (index < state_.view.size() &&
         (!state_.view[index].gone() || copies_.count_on(static_cast<DonorIndex>(index)) != 0)) {
    ++index;
  }
  if (!state_.watching) index = state_.view.size();
  if (index == kMaxDonors) return std::nullopt;
  if (index == state_.view.size()) {
    state_.view.emplace_back();
    state_.words.emplace_back();
    donors_.emplace_back();
  }
  const auto donor = static_cast<DonorIndex>(index);
  state_.view[donor] = {};
  donors_[donor] = {};
  state_.words[donor] = {};
  watch_.reset(donor);
  copies_.reset(donor);
  state_.record.donors[donor].identity = 0;
  state_.record.donors[donor].name = {};
  state_.record.donors[donor].capacity_extents = 0;
  move_to(donor, address);
  state_.record.donors[donor].gone = false;
  state_.record.donor_count = static_cast<uint32_t>(state_.view.size());
  return donor;
}

void Discovery::move_to(DonorIndex donor, Address address) {
  by_address_.erase(state_.view[donor].address);
  if (address != Address{}) by_address_[address] = donor;
  state_.record.donors[donor].address.store(address);
  state_.view[donor].address = address;
  state_.view[donor].health = Health::silent;
  ++state_.revision;
}

void Discovery::give_up(DonorIndex donor) {
  state_.record.donors[donor].gone = true;
  room_.note_loss_of_store();
  move_to(donor, {});
  DonorView view = state_.view[donor];
  view.health = Health::gone;
  view.expected = false;
  state_.update(donor, view);
}

}  // namespace farfence::host
