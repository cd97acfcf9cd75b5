// Keeps the fleet's view current: heartbeats, discovery, and which store answers at which address.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/dice.h"
#include "host/fleet/fleet.h"

namespace farfence::host {
namespace {

constexpr Duration kGrace = wire::kDonorDownAfter;
// Hosts add a part of this, each its own, or all their sync requests would reach the donors in one burst.
constexpr Duration kGraceSpread = 250ms;
constexpr Duration kRestAfterFrees = 100ms;
constexpr Duration kBetweenCallsToSeeds = 1s;
constexpr Duration kLongestRepair = 10min;

}  // namespace

Instant Fleet::tick(Sender& sender, Instant now) {
  Instant next = now + kRestWithout;
  {
    const std::lock_guard lock(mutex_);
    first_tick_ = std::min(first_tick_, now);
    last_tick_ = now;
    watching_ = !restoring_;
    if (trials_.cut_off()) cut_off_at_ = now;
    blind_spell_.on_tick(unsafe_extents() == 0, now);
    try_aliases();
    for (size_t donor = 0; donor < view_.size(); ++donor) settle_partings(static_cast<DonorIndex>(donor));
    for (size_t donor = 0; donor < view_.size(); ++donor) {
      if (view_[donor].health != Health::gone)
        next = std::min(next, watch(static_cast<DonorIndex>(donor), now));
    }
    next = std::min({next, call_lost_seeds(now), balance(now)});
  }
  outgoing_.flush(sender);
  return next;
}

Instant Fleet::watch(DonorIndex index, Instant now) {
  const Instant next_trial = trials_.tick(index, now);
  Donor& donor = donors_[index];
  DonorView view = view_[index];
  if (suspected(index)) donor.pulse.hurry(now);
  // Others keep room for the extents that this host last told of, even after it has stopped.
  const auto extents = static_cast<uint64_t>(committed_extents_);
  if (extents < donor.extents_told - donor.extents_told / 8)
    donor.pulse.hurry(donor.pulse.confirmed_at() + kRestAfterFrees);
  if (now >= donor.pulse.due()) {
    donor.extents_told = extents;
    donor.pulse.on_sent(++last_request_, now);
    if (view.address != Address{}) {
      outgoing_.add(view.address, Traffic::urgent, {.kind = wire::Kind::heartbeat, .id = last_request_})
          .put(wire::Heartbeat{.name = options_.host_name,
                               .listens_at = own_address_,
                               .role = wire::Role::host,
                               .leaving = leaving_ ? 1U : 0U,
                               .home = record_.boot.home,
                               .unsafe_extents = unsafe_extents(),
                               .extents = restoring_ ? wire::kNotCounted : extents,
                               .copies_repaired = copies_repaired_,
                               .directory_digest = donor.directory_digest,
                               .other_donor = next_introduction(index)});
    }
  }
  const Instant silent_since =
      std::min(donor.pulse.silent(now) ? donor.pulse.unanswered_since() : kNever, trials_.silent_from(index));
  if (silent_since <= now) {
    const Duration grace = kGrace + kGraceSpread * Dice(options_.random_seed).below(1000) / 1000;
    // The grace starts again when a host that was cut off gets back in touch, or it would repair everything.
    const bool past_grace = donor.absences.on_silence(std::max(silent_since, cut_off_at_), now) > grace;
    view.health = past_grace ? Health::down : Health::silent;
    // One that died short of memory would otherwise hold the whole fleet's ceiling down until it returned.
    if (past_grace && donor.pulse.silent(now) && record_.donors[index].identity != 0) {
      view.capacity_extents = record_.donors[index].capacity_extents;
      view.coming_extents = 0;
    }
    update(index, view);
  }
  // Until every partition is restored, their copies would pass for strays.
  const Instant next_list =
      view.up() && watching_ ? donor.copies.send(view.address, outgoing_, last_request_, now) : kNever;
  return std::min({donor.pulse.due(), next_trial, next_list});
}

void Fleet::settle_partings(DonorIndex donor) {
  using Word = CopyRegister::Word;
  donors_[donor].copies.settle_partings([&](const Keeper& keeper, uint64_t request) {
    const DonorView& view = view_[keeper.donor];
    if (!view_[donor].up() || !view.up() || view.generation != keeper.generation) return Word::failed;
    if (donors_[keeper.donor].last_answered > request) return Word::given;
    donors_[keeper.donor].pulse.hurry({});
    return Word::awaited;
  });
}

void Fleet::on_reply(Address from, Bytes message, Instant now) {
  const std::lock_guard lock(mutex_);
  wire::Reader reader(message);
  const auto* header = reader.take<wire::Header>();
  const auto donor = find(from);
  if (header == nullptr) return;
  if (!donor) {
    if (header->kind == wire::Kind::trial && seeds_.contains(from) && trials_.cut_off()) add(from);
    return;
  }
  if (header->kind == wire::Kind::trial)
    trials_.on_answer(*donor, *header, reader.rest().size() / kPageBytes, now);
  if (header->status != wire::Status::ok) {
    if (header->kind == wire::Kind::heartbeat) on_refusal(*donor, header->status);
    return;
  }
  if (header->kind == wire::Kind::heartbeat) {
    on_heartbeat(*donor, *header, reader, now);
  } else if (header->kind == wire::Kind::list && header->stamp == view_[*donor].generation) {
    on_list(*donor, *header, reader, now);
  } else if (header->kind == wire::Kind::free) {
    donors_[*donor].copies.on_freed(now);
  } else if (header->kind == wire::Kind::farewell && header->stamp == view_[*donor].generation) {
    spdlog::info("donor {} is stopping", name_of(*donor));
    donors_[*donor].pulse.on_farewell(now);
  }
}

void Fleet::on_refusal(DonorIndex donor, wire::Status status) {
  if (!std::exchange(donors_[donor].refuses, true))
    spdlog::error("a donor refuses this host: {}; see `farfence status`", wire::why_host_is_refused(status));
}

void Fleet::on_heartbeat(DonorIndex asked, const wire::Header& header, wire::Reader& reader, Instant now) {
  const auto* info = reader.take<wire::DonorInfo>();
  if (info == nullptr || info->identity == 0) return;
  const Duration rest = donors_[asked].copies.size() != 0 ? kRestWithCopies : kRestWithout;
  if (!donors_[asked].pulse.on_answer(header.id, now, rest)) return;
  if (identify(asked, *info, header.stamp) != asked) return;

  if (trials_.cut_off()) cut_off_at_ = now;
  blind_spell_.on_answer(asked, *info, now);
  trials_.set_busy(asked, info->busy != 0);
  remember_size(asked, *info);
  update(asked, {.address = view_[asked].address,
                 .generation = header.stamp,
                 .losses = info->losses,
                 .domain = view_[asked].domain,
                 .health = trials_.silent_from(asked) <= now ? view_[asked].health : Health::up,
                 .ailment = view_[asked].ailment,
                 .late = view_[asked].late,
                 .draining = info->draining != 0,
                 .forged = view_[asked].forged && view_[asked].generation == header.stamp,
                 .capacity_extents = info->capacity_extents,
                 .coming_extents = info->coming_extents,
                 .committed_extents = view_[asked].committed_extents});
  view_[asked].committed_extents = info->committed_extents;
  signals_[asked].round_trip = donors_[asked].pulse.round_trip();
  signals_[asked].least_round_trip = donors_[asked].pulse.least_round_trip();
  signals_[asked].suspected = false;
  donors_[asked].last_answered = header.id;
  if (view_[asked].up()) donors_[asked].absences.on_return(now);
  donors_[asked].refuses = false;
  if (watching_) donors_[asked].copies.on_heartbeat(*info, header.stamp);
  donors_[asked].directory_digest = info->directory_digest;
  donors_[asked].others_extents = info->others_extents;
  donors_[asked].keeps_ended_boots = info->ended_extents != 0;
  donors_[asked].own_copies = info->callers_copies;
  donors_[asked].others_copies =
      info->committed_extents - std::min(info->callers_copies, info->committed_extents);
  donors_[asked].has_copies_to_move = info->draining != 0 && info->committed_extents != 0;
  donors_[asked].listens_at = info->listens_at;
  donors_[asked].lists_more = info->lists_more != 0;
  if (donors_[asked].lists_more) donors_[asked].pulse.hurry(now);
  on_directory(header.count, reader);
  if (header.count != 0) look_for_stranger(asked, reader.take<Address>(header.count), now);
}

// A donor that its list lacks is introduced next, and at once.
void Fleet::look_for_stranger(DonorIndex to, std::span<const Address> listed, Instant now) {
  for (size_t other = 0; other < view_.size(); ++other) {
    if (!view_[other].up() || std::ranges::binary_search(listed, donors_[other].listens_at)) continue;
    donors_[to].next_introduced = other;
    return donors_[to].pulse.hurry(now);
  }
}

// Donors rescue only among those that they know, and their seeds may not lead to all. So each heartbeat names
// another that is up, in turn.
Address Fleet::next_introduction(DonorIndex to) {
  for (size_t left = view_.size(); left != 0; --left) {
    const size_t other = donors_[to].next_introduced++ % view_.size();
    if (other != to && view_[other].up()) return donors_[other].listens_at;
  }
  return {};
}

void Fleet::on_directory(size_t count, wire::Reader reader) {
  const auto addresses = reader.take<Address>(count);
  const auto sizes = reader.take<wire::DonorSize>(addresses.size());
  for (size_t index = 0; index < addresses.size(); ++index) {
    const Address address = addresses[index];
    if (address == Address{}) continue;
    aliases_.erase(address);  // The list has changed, so another store may be there now.
    const auto donor = find(address) ? find(address) : add(address);
    if (!donor || record_.donors[*donor].identity != 0 || sizes.empty() || sizes[index] == wire::DonorSize())
      continue;
    DonorView view = view_[*donor];
    view.capacity_extents = sizes[index].configured_extents;
    view.domain = sizes[index].domain_digest;
    update(*donor, view);
  }
}

// Hands the strays to the processes whose extents they are.
void Fleet::on_list(DonorIndex donor, const wire::Header& header, wire::Reader reader, Instant now) {
  CopyRegister& copies = donors_[donor].copies;
  for (const wire::Holding& found :
       copies.on_list(header.id, reader.take<wire::Holding>(header.count), now)) {
    const uint64_t first_ticket = found.ticket / wire::kTicketsOfProcess * wire::kTicketsOfProcess;
    const auto process = strays_.find(first_ticket);
    if (process == strays_.end() || found.copy == 0 || found.copy >= 2 * wire::kFirstRescue) {
      copies.free(found.copy);
      continue;
    }
    process->second.push_back(
        {.extent = static_cast<Extent>((found.ticket - first_ticket) / wire::kTicketStep),
         .copy = {.id = found.copy, .donor = donor}});
    ++revision_;
  }
}

// Returns the entry for the store that answered. If it is not `asked`, that entry is asked next.
std::optional<DonorIndex> Fleet::identify(DonorIndex asked, const wire::DonorInfo& info,
                                          uint64_t generation) {
  DonorRecord& record = record_.donors[asked];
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

  const Address address = view_[asked].address;
  if (record.identity == 0 || (record.name == info.name && !known)) {
    give_up(asked);  // The donor itself says that its old store is no more.
  } else {
    move_to(asked, {});  // It may yet turn up elsewhere.
    donors_[asked].pulse = {};
  }
  if (!known) {
    const auto successor = add(address);
    if (successor) remember_size(*successor, info);
    return successor;
  }
  if (view_[*known].up() && view_[*known].address != Address{}) {
    aliases_[address] = *known;
    suspect(*known);
    if (generation != view_[*known].generation) add(address);
  } else {
    const Address left = view_[*known].address;
    move_to(*known, address);
    donors_[*known].pulse = {};
    // This may be a twin, with the first donor only silent. The more so if it has another name.
    donors_[*known].directory_digest = 0;
    if (left != Address{} && record_.donors[*known].name != info.name) add(left);
  }
  return known;
}

// Two processes can run on copies of one store, and either may have pages that the other lacks. So an entry
// that answers in another generation stays, without an identity, and no census is complete. Once the known
// donor has answered after it, it cannot be that donor's new address either.
bool Fleet::may_be_twin(DonorIndex asked, DonorIndex known, uint64_t generation) {
  if (generation == view_[known].generation) return false;
  Donor& donor = donors_[asked];
  if (std::exchange(donor.twin_generation, generation) != generation) {
    donor.twin_since = last_request_;
    suspect(known);
  }
  const bool proven = donors_[known].last_answered > donor.twin_since;
  if (!proven && !view_[known].up()) return false;
  if (!proven) aliases_[view_[asked].address] = known;
  if (std::exchange(view_[asked].health, Health::down) != Health::down) ++revision_;
  return true;
}

// What passed for a donor's second address may have been its new one.
void Fleet::try_aliases() {
  std::erase_if(aliases_, [&](const auto& alias) {
    const auto [address, donor] = alias;
    if (view_[donor].up()) return false;
    if (const auto entry = find(address)) {
      donors_[*entry].pulse.hurry({});
    } else {
      add(address);
    }
    return true;
  });
}

// Only donors tell of donors, so with none up the seeds are the one way back. A seed gets an entry only once
// it answers: a silent one would hold up every census, though its donor has been forgotten.
Instant Fleet::call_lost_seeds(Instant now) {
  if (!trials_.cut_off()) return kNever;
  if (now < seeds_due_) return seeds_due_;
  for (const Address seed : seeds_) {
    if (!find(seed)) outgoing_.add(seed, Traffic::urgent, {.kind = wire::Kind::trial, .id = ++last_request_});
  }
  return seeds_due_ = now + kBetweenCallsToSeeds;
}

// Room is kept back for a donor's repair from now on, whether or not it is up.
void Fleet::remember_size(DonorIndex donor, const wire::DonorInfo& info) {
  record_.donors[donor].failure_domain = info.failure_domain;
  record_.donors[donor].capacity_extents = info.configured_extents;
  DonorView view = view_[donor];
  view.domain = wire::digest_of(info.failure_domain.view());
  view.capacity_extents = info.capacity_extents;
  update(donor, view);
}

std::optional<DonorIndex> Fleet::find(Address address) const {
  const auto found = by_address_.find(address);
  return found == by_address_.end() ? std::nullopt : std::optional(found->second);
}

std::optional<DonorIndex> Fleet::find_identity(uint64_t identity) const {
  for (size_t donor = 0; donor < view_.size(); ++donor) {
    if (record_.donors[donor].identity == identity && view_[donor].health != Health::gone) return donor;
  }
  return std::nullopt;
}

std::optional<DonorIndex> Fleet::add(Address address) {
  size_t index = 0;
  while (index < view_.size() && (view_[index].health != Health::gone || donors_[index].copies.size() != 0)) {
    ++index;
  }
  if (!watching_) index = view_.size();
  if (index == kMaxDonors) return std::nullopt;
  if (index == view_.size()) {
    view_.emplace_back();
    donors_.emplace_back();
  }
  const auto donor = static_cast<DonorIndex>(index);
  view_[donor] = {};
  donors_[donor] = {};
  trials_.reset(donor);
  record_.donors[donor].identity = 0;
  record_.donors[donor].name = {};
  record_.donors[donor].capacity_extents = 0;
  move_to(donor, address);
  record_.donors[donor].gone = false;
  record_.donor_count = static_cast<uint32_t>(view_.size());
  return donor;
}

void Fleet::move_to(DonorIndex donor, Address address) {
  by_address_.erase(view_[donor].address);
  if (address != Address{}) by_address_[address] = donor;
  record_.donors[donor].address.store(address);
  view_[donor].address = address;
  view_[donor].health = Health::silent;
  ++revision_;
}

void Fleet::give_up(DonorIndex donor) {
  record_.donors[donor].gone = true;
  admitted_before_loss_ = most_extents_admitted();
  repairs_due_ = last_tick_ + kLongestRepair;
  move_to(donor, {});
  DonorView view = view_[donor];
  view.health = Health::gone;
  update(donor, view);
}

void Fleet::update(DonorIndex donor, const DonorView& view) {
  if (view == view_[donor]) return;
  if (view.health != view_[donor].health && record_.donors[donor].identity != 0) {
    constexpr std::array kWords{"up", "silent", "down", "gone"};
    spdlog::info("donor {} is {}", name_of(donor), kWords[static_cast<size_t>(view.health)]);
  }
  if (view.generation != view_[donor].generation || view.health == Health::gone)
    last_upheaval_ = last_request_;
  // A donor that is out of reach may answer at an address that it had before.
  if (view.health == Health::down) {
    for (Donor& other : donors_) other.directory_digest = 0;
  }
  view_[donor] = view;
  ++revision_;
}

}  // namespace farfence::host
