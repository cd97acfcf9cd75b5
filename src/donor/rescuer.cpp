#include "donor/rescuer.h"

#include <algorithm>
#include <ranges>

#include "base/dice.h"

namespace farfence::donor {

using wire::Holding;
using wire::HostState;

namespace {

// At this pace a round of 2 TiB takes 41 s, if all its hosts are away and nothing is to be offered.
constexpr Duration kSurveyInterval = 20ms;
constexpr Duration kOfferInterval = 1ms;  // An offer is as large as two pages.
constexpr Duration kRest = 1s;            // Between rounds.
constexpr Duration kPatience = 4s;        // With takers that show no progress.
constexpr Duration kAnswersLast = 1s;     // As grounds for freeing a rescue.

}  // namespace

// The first round begins anywhere, so that a donor that keeps restarting comes to every host.
Rescuer::Rescuer(const Name& failure_domain, Address address, Store& store, const Directory& directory,
                 const HostProgress& progress, const Syncer& syncer, const Taker& taker, const Demand& demand)
    : domain_(wire::domain_named(failure_domain.view())),
      address_(address),
      store_(store),
      directory_(directory),
      progress_(progress),
      syncer_(syncer),
      taker_(taker),
      demand_(demand),
      surveyed_{.owner = {static_cast<uint8_t>(store.generation({}))}} {}

Instant Rescuer::tick(Instant now, Sender& sender) {
  if (now < due_) return due_;
  if (survey_ && !survey_->own.empty() && !ask_peers(now, sender)) conclude(now);
  if (!offers_.empty()) {
    send_offer(offers_.front(), sender);
    offers_.pop_front();
    return due_ = now + kOfferInterval;
  }
  if (!survey_ || survey_->own.empty()) {
    if (!begin_survey(now)) {
      end_round(now);
      return due_ = now + kRest;
    }
    if (!survey_->own.empty()) ask_peers(now, sender);
  }
  return due_ = now + kSurveyInterval;
}

// False at the end of a round.
bool Rescuer::begin_survey(Instant now) {
  for (const OwnerSummary& owner : store_.owners()) {
    const HostState state = progress_.state_of(owner.id, now);
    if (owner.id < surveyed_.owner || state == HostState::coping) continue;
    auto own = store_.holdings_after({owner.id, owner.id == surveyed_.owner ? surveyed_.copy : 0});
    if (own.empty()) continue;
    surveyed_ = {owner.id, own.back().copy};
    // An extent that was never written needs no rescue.
    std::erase_if(own, [&](const Holding& held) {
      return (held.digest == 0 && !wire::is_rescue(held.copy)) || wire::looks_after(state, held.ticket);
    });
    survey_ = Survey{.host = {.id = owner.id, .name = owner.name, .home = owner.home},
                     .began = now,
                     .own = std::move(own)};
    std::map<Address, Peer> peers;
    for (const Directory::Entry& entry : directory_.entries()) {
      peers[entry.address] = peers_[entry.address];
      peers[entry.address].answer.reset();
    }
    peers_ = std::move(peers);
    return true;
  }
  return false;
}

void Rescuer::end_round(Instant now) {
  std::erase_if(doubts_, [&](const auto& entry) { return entry.second.offered < round_began_; });
  round_began_ = now;
  std::erase_if(unplaced_, [](const auto& entry) { return entry.second.in_this_round == 0; });
  for (auto& [lack, count] : unplaced_) count = {.in_the_last = count.in_this_round};
  surveyed_ = {};
  survey_.reset();
}

// Each is divided among the donors that would do for it.
wire::Wanted Rescuer::wanted_of(const Peer& peer, Instant now) const {
  wire::Wanted total;
  for (const auto& [lack, count] : unplaced_) {
    const auto would_do = [&, &served = lack.second](const Peer& other) {
      return !served.contains(other.domain) && other.unanswered_since > now - wire::kDonorDownAfter;
    };
    if (!would_do(peer)) continue;
    wire::Wanted wanted;
    wanted[lack.first] = std::max(count.in_this_round, count.in_the_last);
    total += wanted.divided_among(std::ranges::count_if(peers_ | std::views::values, would_do));
  }
  return total;
}

// Returns whether an answer is still to be waited for.
bool Rescuer::ask_peers(Instant now, Sender& sender) {
  const wire::Header header{
      .kind = wire::Kind::survey, .count = static_cast<uint16_t>(survey_->own.size()), .id = survey_id()};
  std::vector<uint64_t> tickets(survey_->own.size());
  std::ranges::transform(survey_->own, tickets.begin(), &Holding::ticket);
  // A peer's silence counts only while it is being asked.
  const bool was_asking = now - std::exchange(asked_at_, now) < wire::kDonorDownAfter;
  bool waiting = false;
  for (auto& [address, peer] : peers_) {
    if (peer.answer && peer.answer->host == HostState::coping) return false;
    if (peer.answer) continue;
    peer.unanswered_since = was_asking ? std::min(peer.unanswered_since, now) : now;
    waiting |= now - peer.unanswered_since < wire::kDonorDownAfter;
    // Ever more seldom, since it may only be behind.
    if (peer.asked_at >= survey_->began && now - peer.asked_at < (peer.asked_at - survey_->began) / 4)
      continue;
    peer.asked_at = now;
    writer_.clear().put(header).put(survey_->host).put_all<uint64_t>(tickets);
    writer_.put(wanted_of(peer, now));
    sender.send(address, Traffic::bulk, writer_.bytes(), {});
  }
  return waiting;
}

void Rescuer::on_surveyed(Address from, const wire::Header& header, wire::Reader rest, Instant now) {
  const auto found = peers_.find(from);
  const auto* answer = rest.take<wire::Surveyed>();
  if (found == peers_.end() || answer == nullptr) return;
  Peer& peer = found->second;
  peer.unanswered_since = kNever;
  if (!survey_ || header.id != survey_id() || peer.answer) return;
  peer.answer = *answer;
  peer.domain = wire::domain_named(answer->failure_domain.view());
  if (std::exchange(peer.pages_pulled, answer->pages_pulled) != answer->pages_pulled) peer.pulled_at = now;
  for (const Holding& holding : rest.take<Holding>(header.count))
    survey_->others.insert({holding.ticket, {holding, from, peer.domain}});
}

// A donor that has just started takes the word of one that has waited.
HostState Rescuer::host_state(Instant now) const {
  HostState state = progress_.state_of(survey_->host.id, now);
  for (const auto& [address, peer] : peers_) {
    if (peer.answer) state = std::max(state, peer.answer->host);
  }
  return state;
}

void Rescuer::conclude(Instant now) {
  const std::vector<Holding> batch = std::exchange(survey_->own, {});
  const HostState state = host_state(now);
  if (state == HostState::unknown || state == HostState::coping) {
    surveyed_.copy = UINT64_MAX;  // On to the next host.
    return;
  }
  const bool fresh = now - survey_->began < kAnswersLast;
  for (const Holding& own : batch) {
    if (wire::looks_after(state, own.ticket)) continue;
    std::vector<Holder> others;
    for (auto [other, end] = survey_->others.equal_range(own.ticket); other != end; ++other)
      others.push_back(other->second);
    if (fresh && wire::is_rescue(own.copy) && is_dispensable(own, others, now) &&
        store_.free_unlisted_rescue({survey_->host.id, own.copy})) {
      continue;
    }
    if (own.digest != 0) plan_offers(own, others, state, now);
  }
}

// It is empty, or one copy too many, or a third whose room a second wants. A second goes only for those of
// the hosts that are running, whose writes wait.
bool Rescuer::is_dispensable(const Holding& rescue, std::span<const Holder> others, Instant now) const {
  const CallerId& host = survey_->host.id;
  if (syncer_.is_filling({host, rescue.copy})) return false;
  const auto held = store_.holdings_with(host, {&rescue.ticket, 1});
  if (held.empty() || held.back().digest != rescue.digest) return false;  // It has grown since the survey.
  if (rescue.digest == 0) return true;
  Domains domains;
  bool in_hosts_own = false;
  for (const Holder& other : others) {
    // Of two rescues only one may count on the other. A host's own copies have lower ids than any.
    if (other.holding.digest != rescue.digest || other.holding.copy >= rescue.copy) continue;
    domains.insert(other.domain);
    in_hosts_own |= !wire::is_rescue(other.holding.copy);
  }
  return domains.size() >= wire::copies_wanted(rescue.ticket) ||
         (domains.size() >= kLeastCopies && taker_.second_lacks_room(now)) ||
         (in_hosts_own && room_for_rescues(store_) < 0 && demand_.some_host_repairs());
}

void Rescuer::plan_offers(const Holding& own, std::span<const Holder> others, HostState host, Instant now) {
  Domains equal{domain_};
  for (const Holder& other : others) {
    if (other.holding.digest == own.digest) equal.insert(other.domain);
  }
  const bool enough = equal.size() >= wire::copies_wanted(own.ticket);
  std::set<Address> partners;
  for (const Holder& other : others) {
    // A rescue that is no longer needed is still filled, since only its digest can show that it may go.
    const bool wanted = enough ? wire::is_rescue(other.holding.copy) : !equal.contains(other.domain);
    if (wanted && other.holding.digest != own.digest) partners.insert(other.address);
  }
  // The copies of a host that runs differ whenever it writes.
  const bool is_third = host == HostState::keeps_two || equal.size() >= kLeastCopies;
  const std::optional<Address> taker =
      enough ? std::nullopt : seek_taker(own, others, std::move(equal), is_third, now);
  if (taker) partners.insert(*taker);
  for (const Address to : partners) offers_.push_back({own, to, to == taker, is_third});
}

// One rescue is made at a time. `served` are the domains that have all the pages.
std::optional<Address> Rescuer::seek_taker(const Holding& own, std::span<const Holder> others, Domains served,
                                           bool is_third, Instant now) {
  const auto [entry, is_new] =
      doubts_.try_emplace({survey_->host.id, own.copy}, Doubt{.hope = now, .offered = now});
  Doubt& doubt = entry->second;
  doubt.domains_needed = wire::copies_wanted(own.ticket) - served.size();
  // A third copy waits for one round, in which every second one is offered.
  if (is_new && is_third) return std::nullopt;
  std::erase_if(doubt.held, [&](const auto& held) { return served.contains(held.first); });
  bool none_to_fill = true;
  for (const Holder& other : others) {
    if (served.contains(other.domain)) continue;
    if (doubt.held[other.domain].all()) {
      served.insert(other.domain);
    } else {
      none_to_fill = false;
    }
  }
  // The last offer has been answered by now, however long a round takes.
  const bool in_vain = std::exchange(doubt.offered, now) - doubt.hope >= kPatience;
  if (in_vain) {
    doubt.hope = now;
    doubt.held.clear();
  }
  if (!in_vain && !none_to_fill) return std::nullopt;
  if (in_vain && none_to_fill) ++doubt.takers_tried;
  // In a large fleet, all that this donor has of one process goes to one taker.
  const bool scatters = peers_.size() < wire::kMostDonorsToScatterOver;
  uint64_t seed = scatters ? own.ticket : own.ticket / wire::kTicketsOfProcess;
  if (store_.is_read_only({survey_->host.id, own.copy})) seed = own.digest;  // And so do clones.
  seed += doubt.takers_tried;
  if (!none_to_fill) ++doubt.takers_tried;  // This one gets a single offer.
  const std::optional<Address> taker = choose_taker(seed, others, served);
  const bool is_second = !is_third && served.size() < kLeastCopies;
  if (!taker && none_to_fill)
    ++unplaced_[{is_second ? wire::Need::second : wire::Need::further, served}].in_this_round;
  return taker;
}

// The seed decides, so two holders whose copies differ choose the same donor if it will do for both.
// One that has an outdated copy is a last resort, and for a second copy so is one that drains.
std::optional<Address> Rescuer::choose_taker(uint64_t seed, std::span<const Holder> others,
                                             const Domains& served) {
  const auto merit = [&](const auto& entry) {
    const auto& [address, peer] = entry;
    const auto is_its_rescue = [&](const Holder& other) {
      return other.address == address && wire::is_rescue(other.holding.copy);
    };
    const bool stays = peer.answer && peer.answer->room_extents != 0;
    const bool makes_do = peer.answer && peer.answer->room_despite_drain != 0 && served.size() < kLeastCopies;
    const bool able =
        (stays || makes_do) && !served.contains(peer.domain) && std::ranges::none_of(others, is_its_rescue);
    return std::tuple(able, stays, std::ranges::count(others, address, &Holder::address) == 0,
                      able && std::ranges::count(others, peer.domain, &Holder::domain) == 0,
                      scramble(seed ^ scramble(address.digest())));
  };
  const auto best = std::ranges::max_element(peers_, {}, merit);
  if (best == peers_.end() || !std::get<0>(merit(*best))) return std::nullopt;
  wire::Surveyed& answer = *best->second.answer;
  answer.room_extents != 0 ? --answer.room_extents : --answer.room_despite_drain;
  return best->first;
}

void Rescuer::send_offer(const PlannedOffer& planned, Sender& sender) {
  writer_.clear().put(wire::Header{.kind = wire::Kind::offer}).put(survey_->host);
  writer_.put(wire::Offer{
      .listens_at = address_,
      .copy = planned.own.copy,
      .ticket = planned.own.ticket,
      .wants_rescue = planned.wants_rescue ? 1U : 0U,
      .versions = store_.versions({survey_->host.id, planned.own.copy}),
      .shared_digest = store_.is_read_only({survey_->host.id, planned.own.copy}) ? planned.own.digest : 0,
      .is_third = planned.is_third ? 1U : 0U});
  sender.send(planned.to, Traffic::bulk, writer_.bytes(), {});
}

void Rescuer::on_offer_answered(Address from, wire::Reader rest, Instant now) {
  const auto* answer = rest.take<wire::OfferAnswer>();
  if (answer == nullptr) return;
  const auto doubt = doubts_.find({answer->owner, answer->copy});
  const auto peer = peers_.find(from);
  if (doubt == doubts_.end() || peer == peers_.end()) return;
  // These pages may be far back in its queue.
  if (answer->pulling != 0 && now - peer->second.pulled_at < kPatience) doubt->second.hope = now;
  doubt->second.held[peer->second.domain] |= ~pages_in(answer->lacking);
  if (doubt->second.is_settled()) doubts_.erase(doubt);
}

bool Rescuer::Doubt::is_settled() const {
  std::array<PageSet, kMostCopies> in_so_many{PageSet().set()};  // Domains, or more.
  for (const auto& [domain, pages] : held) {
    for (size_t count = domains_needed; count != 0; --count)
      in_so_many[count] |= in_so_many[count - 1] & pages;
  }
  return in_so_many[domains_needed].all();
}

}  // namespace farfence::donor
