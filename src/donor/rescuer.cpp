#include "donor/rescuer.h"

#include <algorithm>

#include "base/dice.h"

namespace farfence::donor {

using wire::Holding;

namespace {

// At this pace a round of 2 TiB takes 41 s, if all its hosts are away.
constexpr Duration kSurveyInterval = 20ms;
constexpr Duration kRest = 1s;  // Between rounds.
// Rescues leave this part of a donor free, for the repairs that hosts order.
constexpr uint32_t kKeptFreeOneIn = 256;

}  // namespace

// Negative if hosts' repairs have begun to use what is kept for them.
int64_t Rescuer::room() const {
  const int64_t capacity = store_.capacity_extents();
  return capacity - std::max<int64_t>(capacity / kKeptFreeOneIn, 1) - store_.committed_extents();
}

wire::Surveyed Rescuer::describe(const wire::Absentee& host, Instant now) const {
  const bool takes = !store_.draining() && store_.boot_of(host.id).value_or(host.boot) == host.boot;
  return {.failure_domain = failure_domain_,
          .room_extents = takes ? static_cast<uint32_t>(std::max<int64_t>(room(), 0)) : 0,
          .hears_host = sightings_.heard_lately(host.id, now) ? 1U : 0U};
}

void Rescuer::take(const wire::Absentee& host, std::span<const uint64_t> tickets, Instant now) {
  const std::lock_guard lock(taken_mutex_);
  for (const uint64_t ticket : tickets) {
    if (room() <= 0) return;
    const CopyKey key{
        host.id, wire::kFirstRescue | Dice(store_.generation(), ++last_serial_).next() % wire::kFirstRescue};
    sightings_.unless_heard_since(host.id, now - wire::kHostAwayAfter, [&] {
      if (store_.add_rescue(host, key.copy, ticket)) taken_[key] = now;
    });
  }
}

Instant Rescuer::tick(Instant now, Sender& sender) {
  if (now < due_) return due_;
  if (survey_ && !ask_peers(now, sender)) {
    conclude(sender);
    survey_.reset();
  }
  if (!survey_ && begin_survey(now)) ask_peers(now, sender);
  return due_ = now + (survey_ ? kSurveyInterval : kRest);
}

// False at the end of a round.
bool Rescuer::begin_survey(Instant now) {
  for (const OwnerSummary& owner : store_.owners()) {
    if (owner.id < surveyed_.owner) continue;
    if (!sightings_.away(owner.id, now)) {
      const std::lock_guard lock(taken_mutex_);
      taken_.erase(taken_.lower_bound({owner.id, 0}), taken_.upper_bound({owner.id, UINT64_MAX}));
      continue;
    }
    auto own = store_.holdings_after({owner.id, owner.id == surveyed_.owner ? surveyed_.copy : 0});
    if (own.empty()) continue;
    surveyed_ = {owner.id, own.back().copy};
    // An extent that was never written needs no rescue.
    std::erase_if(own, [](const Holding& held) {
      return !wire::names_one_extent(held.ticket) || (held.digest == 0 && !wire::is_rescue(held.copy));
    });
    survey_ = Survey{.host = {.id = owner.id, .name = owner.name, .boot = owner.boot}, .own = std::move(own)};
    survey_id_ = now.time_since_epoch().count();
    std::map<Address, Peer> peers;
    for (const Directory::Entry& entry : directory_.entries())
      peers[entry.address].unanswered_since = peers_[entry.address].unanswered_since;
    peers_ = std::move(peers);
    return true;
  }
  surveyed_ = {};
  peers_.clear();
  return false;
}

// Returns whether an answer is still to be waited for.
bool Rescuer::ask_peers(Instant now, Sender& sender) {
  std::vector<uint64_t> tickets;
  for (const Holding& own : survey_->own) tickets.push_back(own.ticket);
  if (tickets.empty()) return false;
  bool waiting = false;
  for (auto& [address, peer] : peers_) {
    if (peer.answer) continue;
    peer.unanswered_since = std::min(peer.unanswered_since, now);
    waiting |= now - peer.unanswered_since < wire::kDonorDownAfter;
    send(sender, address, wire::Kind::survey, tickets);
  }
  return waiting;
}

void Rescuer::send(Sender& sender, Address to, wire::Kind kind, std::span<const uint64_t> tickets) {
  writer_.clear().put(
      wire::Header{.kind = kind, .count = static_cast<uint16_t>(tickets.size()), .id = survey_id_});
  sender.send(to, Traffic::bulk, writer_.put(survey_->host).put_all(tickets).bytes(), {});
}

void Rescuer::on_reply(Address from, const wire::Header& header, wire::Reader rest) {
  const auto peer = peers_.find(from);
  const auto* answer = rest.take<wire::Surveyed>();
  if (peer == peers_.end() || answer == nullptr) return;
  peer->second.unanswered_since = kNever;
  if (!survey_ || header.id != survey_id_ || peer->second.answer) return;
  peer->second.answer = *answer;
  for (const Holding& holding : rest.take<Holding>(header.count))
    survey_->others.insert({holding.ticket, {holding, from, answer->failure_domain}});
}

void Rescuer::conclude(Sender& sender) {
  const auto hears_host = [](const auto& peer) {
    return peer.second.answer && peer.second.answer->hears_host != 0;
  };
  if (std::ranges::any_of(peers_, hears_host)) return;  // The host does its own repairs.
  std::map<Address, std::vector<uint64_t>> asked;
  for (const Holding& own : survey_->own) {
    std::vector<Holder> others;
    for (auto [other, end] = survey_->others.equal_range(own.ticket); other != end; ++other)
      others.push_back(other->second);
    const CopyKey key{survey_->host.id, own.copy};
    if (wire::is_rescue(own.copy) && (yield_room(key, own, others) || !fill(key, own, others))) continue;
    if (own.digest == 0 || has_second(own, others)) continue;
    if (const auto taker = choose_taker(own.ticket, others)) asked[*taker].push_back(own.ticket);
  }
  for (const auto& [taker, tickets] : asked) send(sender, taker, wire::Kind::rescue, tickets);
}

// Pulls every page of which another holder has a later version. Returns whether there is none left.
bool Rescuer::fill(const CopyKey& rescue, const Holding& own, std::span<const Holder> others) {
  std::vector<wire::SyncSource> sources;
  uint64_t state = own.digest;
  for (const Holder& other : others) {
    if (other.holding.digest == 0 || other.holding.digest == own.digest) continue;
    sources.push_back({other.address, other.holding.copy});
    state += scramble(other.holding.digest);
  }
  return sources.empty() || syncer_.catch_up(rescue, state, own.ticket, sources);
}

// Only while the host's own copy has every page of the rescue, and the host cannot be counting on it.
bool Rescuer::yield_room(const CopyKey& rescue, const Holding& own, std::span<const Holder> others) {
  const auto has_it_all = [&](const Holder& other) {
    return !wire::is_rescue(other.holding.copy) && (own.digest == 0 || other.holding.digest == own.digest);
  };
  if (room() >= 0 || std::ranges::none_of(others, has_it_all)) return false;
  const std::lock_guard lock(taken_mutex_);
  const auto taken = taken_.extract(rescue);
  if (taken) sightings_.unless_heard_since(rescue.owner, taken.mapped(), [&] { store_.free(rescue); });
  return !taken.empty();
}

// Whether another failure domain has the same pages, or a rescue that will fetch them.
bool Rescuer::has_second(const Holding& own, std::span<const Holder> others) const {
  return std::ranges::any_of(others, [&](const Holder& other) {
    return other.failure_domain != failure_domain_ &&
           (other.holding.digest == own.digest || wire::is_rescue(other.holding.copy));
  });
}

// The ticket decides, so two holders whose copies differ choose the same donor if it will do for both.
std::optional<Address> Rescuer::choose_taker(uint64_t ticket, std::span<const Holder> others) {
  const auto merit = [&](const auto& entry) {
    const auto& [address, peer] = entry;
    const bool able = peer.answer && peer.answer->room_extents != 0 &&
                      peer.answer->failure_domain != failure_domain_ &&
                      std::ranges::count(others, address, &Holder::address) == 0;
    return std::tuple(
        able, able && std::ranges::count(others, peer.answer->failure_domain, &Holder::failure_domain) == 0,
        scramble(ticket ^ scramble(std::bit_cast<uint64_t>(address))));
  };
  const auto best = std::ranges::max_element(peers_, {}, merit);
  if (best == peers_.end() || !std::get<0>(merit(*best))) return std::nullopt;
  --best->second.answer->room_extents;
  return best->first;
}

}  // namespace farfence::donor
