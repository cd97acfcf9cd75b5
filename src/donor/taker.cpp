#include "donor/taker.h"

#include <algorithm>
#include <utility>

namespace farfence::donor {

namespace {

// Rescues leave this part of a donor free, for the repairs that hosts order.
constexpr uint32_t kKeptFreeOneIn = 256;

int64_t kept_free(const Store& store) { return std::max(store.capacity_extents() / kKeptFreeOneIn, 1U); }

int64_t free_room(const Store& store) {
  return int64_t{store.capacity_extents()} - store.committed_extents();
}

}  // namespace

int64_t room_for_rescues(const Store& store) { return free_room(store) - kept_free(store); }

wire::Wanted Taker::wanted(Instant now, std::optional<CallerId> except) const {
  wire::Wanted total = rescuers_wants.total(now);
  const auto* first = std::ranges::find_if(wire::kNeeds, [&](wire::Need need) { return total[need] != 0; });
  if (first != wire::kNeeds.end()) total[*first] += kept_free(store_);
  return total += hosts_wants.total(now, except);
}

bool Taker::second_lacks_room(Instant now, int64_t taken) const {
  const uint64_t seconds = wanted(now).before(wire::Need::further);
  return seconds != 0 && std::cmp_less(free_room(store_) - taken, seconds);
}

bool Taker::has_room_for(const wire::Offer& offer, Instant now) const {
  return room_for_rescues(store_) > 0 &&
         (offer.is_third == 0 || (!store_.draining() && !second_lacks_room(now, 1)));
}

wire::Surveyed Taker::describe(const wire::Absentee& host, Instant now) const {
  const auto room = static_cast<uint32_t>(std::max<int64_t>(room_for_rescues(store_), 0));
  return {.failure_domain = failure_domain_,
          .room_extents = store_.draining() ? 0 : room,
          .host = progress_.state_of(host.id, now),
          .pages_pulled = syncer_.pages_pulled(),
          .room_despite_drain = store_.draining() && store_.committed_extents() != 0 ? room : 0};
}

bool Taker::add_rescue(const wire::Absentee& host, const wire::Offer& offer) {
  const std::lock_guard lock(mutex_);
  wire::CopyId clone_of = 0;
  if (offer.shared_digest != 0) {
    if (first_tickets_.size() > store_.capacity_extents()) first_tickets_.clear();
    uint64_t& first = first_tickets_[{host.id, offer.shared_digest}];
    for (const wire::Holding& held : store_.holdings_with(host.id, {&first, 1})) {
      if (syncer_.is_filling({host.id, held.copy})) return false;
      if (wire::is_rescue(held.copy) && held.digest == offer.shared_digest) clone_of = held.copy;
    }
    if (clone_of == 0) first = offer.ticket;
  }
  store_.add_rescue(host, offer.ticket, clone_of);
  return true;
}

wire::OfferAnswer Taker::take(const wire::Absentee& host, const wire::Offer& offer, Address source,
                              Instant now) {
  wire::OfferAnswer answer{.owner = host.id, .copy = offer.copy};
  const bool welcome = !wire::looks_after(progress_.state_of(host.id, now), offer.ticket);
  if (welcome && offer.wants_rescue != 0 && has_room_for(offer, now) && !add_rescue(host, offer))
    answer.pulling = 1;

  wire::Sync sync{.ticket = offer.ticket,
                  .rank = offer.is_third != 0 ? wire::SyncRank::third : wire::SyncRank::rescue};
  sync.sources[0] = {.address = source, .copy = offer.copy};
  PageSet lacking = PageSet().set();
  // A rescue comes last, and so gets the pages if there is one.
  for (const wire::Holding& held : store_.holdings_with(host.id, {&offer.ticket, 1})) {
    const auto versions = store_.versions({host.id, held.copy});
    sync.copy = held.copy;
    for (uint32_t offset = 0; offset < kExtentPages; ++offset) {
      const bool is_news = offer.versions[offset] > versions[offset];
      if (!is_news) lacking.reset(offset);
      // Only its host can tell that a page with a later version is the right one. So in a host's own copy
      // nothing is overwritten.
      const bool has_place = wire::is_rescue(held.copy) || versions[offset] == 0;
      sync.wanted[offset] = is_news && has_place ? offer.versions[offset] : 0;
    }
  }
  answer.lacking = bits_of(lacking);
  if (welcome && std::ranges::max(sync.wanted) != 0) answer.pulling = syncer_.top_up(host.id, sync) ? 1 : 0;
  return answer;
}

}  // namespace farfence::donor
