#include "host/replicas/repair.h"

#include <algorithm>
#include <ranges>

#include "host/fleet/balancer.h"
#include "host/fleet/host_room.h"
#include "host/fleet/placer.h"
#include "host/fleet/process_groups.h"
#include "host/replicas/surplus.h"

namespace farfence::host {
namespace {

using channel::Refusal;
using Asking = RepairThrottle::Asking;

constexpr ptrdiff_t kJobsAtOnce = 16;
constexpr size_t kExtentsConsidered = 1024;  // For moves, in one round. Faults wait meanwhile.
constexpr size_t kChangesAtOnce = 128;       // Likewise.
constexpr size_t kGrantsAtOnce = 512;        // For unwritten extents.
constexpr unsigned kFailedPullsForDetour = 2;
constexpr Duration kQueuePoll = 10ms;
constexpr Duration kTurnPoll = 500us;
constexpr Duration kRetry = 200ms;
constexpr Duration kSyncPatience = 30ms;
constexpr Duration kLongestSyncPatience = 500ms;

// Whether they are at least two, and none has yet to be filled.
bool are_complete(const Copies& kept) {
  return kept.size() >= kLeastCopies && std::ranges::all_of(kept, &Copy::complete);
}

}  // namespace

Repair::~Repair() {
  while (!jobs_.empty()) end_job(jobs_.begin()->first);
}

Instant Repair::run(Outgoing& outgoing, Instant now) {
  ceiling_without_source_.reset();
  ceiling_for_third_.reset();
  if (now >= retry_at_) {
    shortage_ = Refusal::none;
    ++turn_;
    for (const Extent extent : std::exchange(parked_, {})) map_.note_change(extent);
    for (size_t left = kChangesAtOnce; left != 0 && !parked_thirds_.empty(); --left)
      map_.note_change(parked_thirds_.take());
    retry_at_ = parked_thirds_.empty() ? kNever : now + kRetry;
  }
  for (size_t left = kChangesAtOnce; left != 0; --left) {
    const std::optional<Extent> extent = map_.agenda().take_changed();
    if (!extent) break;
    reconcile(*extent, now);
  }
  const bool room_for_grants = grants_.pending() <= kGrantsAtOnce / 2;
  for (size_t left = kChangesAtOnce; room_for_grants && left != 0 && !queued_unwritten_.empty(); --left)
    regrant(queued_unwritten_.extract(queued_unwritten_.begin()).value(), now);
  start_jobs(now);
  if (std::exchange(balance_round_, fleet_.balancer.round()) != balance_round_) start_moves(now);
  const Instant next =
      std::min({retry_at_, clearing_.run(now), audits_.send(outgoing, now), send_syncs(outgoing, now)});
  if (map_.has_changed() || (room_for_grants && !queued_unwritten_.empty())) return now;
  return queued_.empty() && queued_thirds_.empty() && queued_unwritten_.empty()
             ? next
             : std::min(next, now + kQueuePoll);
}

// Third copies never stop altogether, since another process's repairs may be stuck.
void Repair::start_jobs(Instant now) {
  start_jobs(queued_, fleet_.repairs, wire::SyncRank::repair, kJobsAtOnce, now);
  start_jobs(queued_thirds_, fleet_.repairs.thirds, wire::SyncRank::third,
             fleet_.repairs.idle() ? kJobsAtOnce : 1, now);
}

// Until the process has the `most` of that rank or a better one. Donors make the others wait for those.
void Repair::start_jobs(ExtentRing& queue, JobBound& bound, wire::SyncRank rank, ptrdiff_t most,
                        Instant now) {
  const auto counts = [&](const auto& entry) { return rank_of(entry.first) <= rank; };
  while (now >= rest_until_ && !queue.empty() && std::ranges::count_if(jobs_, counts) < most &&
         bound.begin()) {
    const Extent extent = queue.take();
    jobs_[extent].counted = &bound;
    reconcile(extent, now);
  }
}

// The copies to end up with: at most as many as are wanted, in different domains, on donors that are up and
// staying.
Copies Repair::keepers(Extent extent) const {
  Copies candidates = map_.copies(extent);
  const wire::CopyId leaving = map_.agenda().leaving(extent);
  std::ranges::sort(candidates, {}, [&](const Copy& copy) {
    return std::tuple(map_.view()[copy.donor()].avoided(), copy.id() == leaving, !copy.complete,
                      !copy.doubted, copy.unchecked, copy.failed_pulls, copy.id());
  });
  Copies kept;
  for (const Copy& copy : candidates) {
    const DonorView& donor = map_.view()[copy.donor()];
    if (!donor.takes_copies() || kept.size() == map_.wanted()) continue;
    if (!map_.donors().shares_domain(copy, kept)) kept.push_back(copy);
  }
  return kept;
}

Copies Repair::to_complete(Extent extent) const {
  const Copies kept = keepers(extent);
  return kept.size() >= (are_complete(kept) ? map_.wanted() : kLeastCopies) ? kept : map_.copies(extent);
}

bool Repair::lacks_only_third(Extent extent) const {
  return map_.wanted() > kLeastCopies && map_.safe(extent) && !map_.whole(extent);
}

// Granted or not.
Copies Repair::within_reach(Extent extent) const {
  Copies up;
  std::ranges::copy_if(map_.copies(extent), std::back_inserter(up),
                       [&](const Copy& copy) { return map_.view()[copy.donor()].up(); });
  return up;
}

void Repair::unqueue(Extent extent) {
  queued_.erase(extent);
  queued_thirds_.erase(extent);
  queued_unwritten_.erase(extent);
}

void Repair::reconcile(Extent extent, Instant now) {
  unqueue(extent);
  if (!map_.committed(extent)) return finish(extent);
  if (map_.agenda().take_news_of_stray(extent) && pages_.revive(extent)) {
    inquest_.close(extent);
    for (const Copy& copy : map_.copies(extent)) {
      map_.set_complete(extent, copy.id(), false);
      map_.note_unread(extent, copy.id());  // It may still have a forgery of a page that was lost.
    }
  }
  adopt_spares(map_, fleet_, extent);
  relieve(extent, now);
  audits_.consider(extent);
  const Copies kept = keepers(extent);
  unplaced_.note_partners(extent, kept);
  if (kept.size() == map_.wanted() && are_complete(kept)) {
    const wire::CopyId leaving = map_.agenda().leaving(extent);
    map_.agenda().clear_waiters(extent);
    if (!map_.donors().any_avoided(kept)) map_.make_do(extent, false);
    finish(extent);
    if (!keep_only(map_, fleet_, extent, kept)) map_.agenda().set_leaving(extent, leaving);
    return;
  }
  if (are_complete(kept)) {
    inquest_.close(extent);
    keep_only(map_, fleet_, extent, kept);
  }
  const Copies copies = map_.copies(extent);
  for (const Copy& copy : copies) {
    if (copy.forgery != Forgery::none && map_.view()[copy.donor()].up())
      map_.agenda().ask_for_read_back(extent, copy.id());
  }
  if (map_.written(extent) && std::ranges::none_of(copies, &Copy::granted)) lose_all(extent, now);

  // A write needs only places to go. The copying can wait to see whether the donor comes back.
  const bool write_lacks_places = map_.agenda().waited_for(extent, Waiter::write) &&
                                  map_.donors().domains_of(map_.write_targets(extent)) < map_.wanted();
  if (write_lacks_places) add_copies(extent, map_.wanted(), now);
  const bool urgent = map_.agenda().waited_for(extent, Waiter::read);
  const bool in_grace =
      std::ranges::any_of(copies, [&](const Copy& copy) { return map_.view()[copy.donor()].in_grace(); });
  if ((in_grace || std::ranges::any_of(kept, &Copy::doubted)) && !urgent) {
    if (!write_lacks_places) unplaced_.erase(extent);
    return end_job(extent);
  }
  const bool can_wait = rank_of(extent) == wire::SyncRank::third;
  if (can_wait && jobs_.contains(extent) && jobs_[extent].counted == &fleet_.repairs && !jobs_[extent].sync)
    end_job(extent);
  if (urgent || jobs_.contains(extent)) return advance(extent, jobs_[extent], now);
  if (!map_.written(extent)) {
    queued_unwritten_.insert(extent);
  } else {
    (can_wait ? queued_thirds_ : queued_).insert(extent);
  }
}

// With nothing to copy, a grant makes a copy complete. So these take no job, and go many to a message.
void Repair::regrant(Extent extent, Instant now) {
  if (!map_.committed(extent) || map_.written(extent)) return reconcile(extent, now);
  add_next_copies(extent, now);
  for (const Copy& copy : map_.copies(extent)) {
    if (copy.granted && !copy.complete && map_.view()[copy.donor()].up())
      grants_.confirm(extent, copy, ceiling_without_source());
  }
}

// Adds a copy to take the place of one on an avoided donor, if that donor would otherwise have work to do.
void Repair::relieve(Extent extent, Instant now) {
  if (!map_.donors().any_avoided(map_.copies(extent))) return;
  const Copies kept = keepers(extent);
  if (kept.size() < kLeastCopies) return;
  bool refused = false;
  for (const Copy& copy : kept | std::views::reverse) {
    const DonorView& donor = map_.view()[copy.donor()];
    const bool to_be_filled = !copy.complete && donor.ailing();
    if (!donor.avoided() || !(to_be_filled || map_.agenda().waited_for(extent, Waiter::write))) break;
    const Copies partners = all_but(kept, copy.id());
    if (grants_.add_spare_copy(extent, partners, ceiling_beside(partners), now) == Refusal::none) return;
    refused = true;
  }
  if (refused) map_.make_do(extent, true);
}

// A host that was forgotten has nothing left to repair, and must not take the room that is kept for that.
// It gets none at all, since a first copy would give it a claim to repair.
Ceiling Repair::ceiling_without_source() {
  if (!ceiling_without_source_)
    ceiling_without_source_ = fleet_.room.is_overcommitted() ? 0 : wire::kFullCeiling;
  return *ceiling_without_source_;
}

Ceiling Repair::ceiling_beside(const Copies& partners) {
  if (partners.size() < kLeastCopies) return wire::kFullCeiling;
  if (!ceiling_for_third_) ceiling_for_third_ = fleet_.room.ceiling_for_third();
  return *ceiling_for_third_;
}

// A third copy waits until the second is complete. So it takes the slot of no complete copy that still
// counts.
void Repair::add_next_copies(Extent extent, Instant now) {
  add_copies(extent, are_complete(keepers(extent)) ? map_.wanted() : kLeastCopies, now);
}

void Repair::add_copies(Extent extent, size_t count, Instant now) {
  const bool has_source = std::ranges::any_of(
      map_.copies(extent), [&](const Copy& copy) { return copy.complete && map_.view()[copy.donor()].up(); });
  for (Copies kept = keepers(extent); kept.size() < count; kept = keepers(extent)) {
    const Ceiling ceiling = has_source ? ceiling_beside(kept) : ceiling_without_source();
    const Refusal refusal = grants_.place(extent, kept, {.ceiling = ceiling, .need = need_of(extent)}, now);
    if (refusal != Refusal::none) return do_without(extent, kept, refusal, ceiling, now);
    unplaced_.erase(extent);
  }
}

// Of its next copy.
wire::Need Repair::need_of(Extent extent) const {
  if (map_.donors().domains_of(within_reach(extent)) >= kLeastCopies) return wire::Need::further;
  const bool awaited =
      map_.agenda().waited_for(extent, Waiter::write) || map_.agenda().waited_for(extent, Waiter::read);
  return awaited ? wire::Need::awaited : wire::Need::second;
}

// No donor that stays can take the next copy now. One that drains will do for a second.
void Repair::do_without(Extent extent, const Copies& kept, Refusal refusal, Ceiling ceiling, Instant now) {
  if (const wire::Need need = need_of(extent); need != wire::Need::further)
    grants_.place(extent, within_reach(extent), {.ceiling = ceiling, .need = need, .despite_drain = true},
                  now);
  if (refusal == Refusal::capacity && ceiling.millionths == wire::kFullCeiling) {
    unplaced_.insert(extent, need_of(extent), kept);
  } else {
    unplaced_.erase(extent);
  }
  const bool is_third = kept.size() >= kLeastCopies;
  if (need_of(extent) == wire::Need::further) map_.make_do(extent, true);
  if (!is_third || map_.agenda().waited_for(extent, Waiter::read)) shortage_ = refusal;
  retry_later(extent, now);
}

void Repair::start_moves(Instant now) {
  std::vector<Move> moves = fleet_.balancer.moves();
  std::erase_if(moves, [&](const Move& move) { return move.group && !map_.groups().has(*move.group); });
  const auto& extents = map_.open_extents();
  for (size_t left = std::min(extents.size(), kExtentsConsidered); left != 0 && !moves.empty(); --left) {
    last_considered_ = next_in_ring(extents, last_considered_);
    start_move(last_considered_, moves, now);
  }
}

// A move only adds a copy. If its job ends early for any reason, that copy is the one too many.
void Repair::start_move(Extent extent, std::vector<Move>& moves, Instant now) {
  const Copies copies = map_.copies(extent);
  if (copies.size() != map_.wanted()) return;
  const auto domain_of = [&](const Copy& copy) { return map_.view()[copy.donor()].domain; };
  const auto move = std::ranges::find_if(moves, [&](const Move& offer) {
    const auto bars_a_domain = [&](const Copy& copy) {
      return copy.donor() != offer.from && offer.domains_with_room.contains(domain_of(copy));
    };
    return std::ranges::count(copies, offer.from, &Copy::donor) != 0 &&
           std::ranges::count_if(copies, bars_a_domain) < std::ssize(offer.domains_with_room) &&
           std::ranges::count(copies, offer.only_room, domain_of) == 0 &&
           (!offer.group || offer.group.get() == &map_.groups().of(extent));
  });
  if (move == moves.end() || !map_.committed(extent) || !map_.whole(extent) || jobs_.contains(extent)) return;
  const Move taken = std::move(*move);
  moves.erase(move);
  const wire::CopyId leaving = std::ranges::find(copies, taken.from, &Copy::donor)->id();
  if (fleet_.balancer.claim_move(taken) &&
      grants_.add_moved_copy(extent, all_but(copies, leaving), taken, now) == Refusal::none) {
    unqueue(extent);  // Or its job would be counted twice.
    jobs_[extent] = {.counted = fleet_.repairs.begin() ? &fleet_.repairs : nullptr};
    map_.agenda().set_leaving(extent, leaving);
  }
}

void Repair::advance(Extent extent, Job& job, Instant now) {
  // A donor that has come back lacks only a few pages, so the filling of its replacement is not waited for.
  if (job.sync && map_.view()[job.sync->donor()].up() &&
      std::ranges::count(to_complete(extent), job.sync->request.copy, &Copy::id) != 0) {
    return;
  }
  job.sync.reset();
  add_next_copies(extent, now);

  Copies lagging;
  for (const Copy& copy : to_complete(extent)) {
    if (!copy.granted) return;
    if (!copy.complete && copy.forgery != Forgery::suspected && map_.view()[copy.donor()].up())
      lagging.push_back(copy);
  }
  if (lagging.empty()) return end_job(extent);
  // They take turns, since one that cannot be completed must not keep the other from being filled.
  start_sync(extent, lagging[turn_ % lagging.size()], job, now);
}

void Repair::start_sync(Extent extent, const Copy& target, Job& job, Instant now) {
  job.sync = std::make_unique<Sync>();
  Sync& sync = *job.sync;
  sync.request.copy = target.id();
  sync.request.ticket = wire::ticket_of(map_.first_ticket(), extent);
  sync.request.depth = target.unfilled ? wire::Depth::pages : wire::Depth::labels;
  pages_.relied_on(extent, sync.request.wanted);
  sync.question = inquest_.question_for(extent, target, turn_);
  if (target.unfilled &&
      (!sync.question.hands_on || map_.unread(extent, sync.question.sources[0].id()).any())) {
    map_.note_unread(extent, target.id());
  }
  std::ranges::transform(sync.question.sources, sync.request.sources.begin(), [&](const Copy& copy) {
    const DonorView& donor = map_.view()[copy.donor()];
    return wire::SyncSource{.address = donor.address, .copy = copy.id(), .generation = donor.generation};
  });
  sync.request.last_version = sync.question.last_version;
  sync.id = own_part_of(sync.request.last_version);  // Never repeated, even by the next daemon.
  sync.started = sync.due = now;
}

wire::SyncRank Repair::rank_of(Extent extent) const {
  if (map_.agenda().waited_for(extent, Waiter::read)) return wire::SyncRank::awaited;
  if (clearing_.holds_up_a_repair(extent)) return wire::SyncRank::repair;
  if (lacks_only_third(extent)) return wire::SyncRank::third;
  return map_.safe(extent) ? wire::SyncRank::move : wire::SyncRank::repair;
}

Instant Repair::send_syncs(Outgoing& outgoing, Instant now) {
  Instant next = kNever;
  for (auto& [extent, job] : jobs_) {
    if (!job.sync) continue;
    Sync& sync = *job.sync;
    if (now >= sync.due) sync.due = ask_for(extent, sync, outgoing, now);
    next = std::min(next, sync.due);
  }
  return next;
}

// Returns when to ask again.
Instant Repair::ask_for(Extent extent, Sync& sync, Outgoing& outgoing, Instant now) {
  const Duration round_trip = fleet_.round_trip(sync.donor());
  sync.request.rank = rank_of(extent);
  if (sync.request.rank != wire::SyncRank::awaited &&
      !fleet_.repairs.begin_asking(sync.donor(), Asking::prompt, now, now + kSyncPatience + 4 * round_trip)) {
    return now + std::max(round_trip, kTurnPoll);
  }
  if (sync.unanswered.count != 0) fleet_.note_unanswered(sync.donor(), sync.unanswered);
  sync.unanswered.add(now);
  outgoing.add(map_.view()[sync.donor()].address, Traffic::bulk, {.kind = wire::Kind::sync, .id = sync.id})
      .put(sync.request);
  return now + std::clamp<Duration>(now - sync.started, kSyncPatience, kLongestSyncPatience) + 4 * round_trip;
}

void Repair::on_reply(const wire::Header& header, wire::Reader reader, Instant now) {
  if (header.kind == wire::Kind::audit) return audits_.on_reply(header, reader);
  const auto found = std::ranges::find_if(
      jobs_, [&](const auto& entry) { return entry.second.sync && entry.second.sync->id == header.id; });
  if (found == jobs_.end()) return;
  const Extent extent = found->first;
  std::unique_ptr<Sync>& sync = found->second.sync;
  if (std::exchange(sync->unanswered, {}).count != 0)
    fleet_.repairs.end_asking(sync->donor(), Asking::prompt);
  if (map_.find(extent, sync->request.copy) == nullptr || !map_.donors().is_current(sync->donor(), header))
    return;

  if (header.status == wire::Status::no_such_copy) {
    map_.remove(extent, sync->request.copy);
  } else if (header.status == wire::Status::working) {
    if (const auto* progress = reader.take<wire::SyncProgress>())
      go_around(extent, *sync, progress->crawling_source, now);
  } else if (const auto* result = reader.take<wire::SyncResult>();
             result && header.status == wire::Status::ok) {
    finish_sync(extent, *std::exchange(sync, nullptr), *result, now);
  }
}

void Repair::finish_sync(Extent extent, const Sync& sync, const wire::SyncResult& result, Instant now) {
  const wire::CopyId target = sync.request.copy;
  ExtentVersions lacking{};
  for (uint32_t offset = 0; offset < kExtentPages; ++offset) {
    if (wire::has_bit(result.lacking, offset)) lacking[offset] = sync.request.wanted[offset];
  }
  const bool lacks_nothing = lacking == ExtentVersions{};
  const bool undisturbed = map_.setbacks(extent, target) == sync.question.setbacks;
  const Copy copy = *map_.find(extent, target);
  if (copy.unfilled && result.sources_asked > 1) map_.note_unread(extent, target);
  if (undisturbed && lacks_nothing && copy.forgery == Forgery::none) {
    if (!sync.question.sources.empty()) fleet_.repairs.count_copy();
    inquest_.close(extent);
    return map_.set_audited(extent, target, sync.request.depth);
  }
  // Other processes poll for a job. One whose syncs keep failing would never leave them any.
  if (fleet_.repairs.at_bound() || fleet_.repairs.thirds.at_bound()) rest_until_ = now + 2 * kQueuePoll;
  end_job(extent);
  retry_later(extent, now);
  if (result.conclusive == 0) {
    // One may have restarted, so that its denials no longer count.
    for (const Copy& source : sync.question.sources) fleet_.suspect(source.donor());
    return find_detour(extent, target, now);
  }
  if (!undisturbed) return;
  if (lacks_nothing) return find_detour(extent, target, now);  // Its forged pages cannot be mended.
  inquest_.note_denial(extent, sync.question, lacking);
  if (inquest_.proves_loss(extent, target)) lose(extent, lacking);
}

// Two donors that this host reaches may be unable to reach each other. A further copy is then tried, and
// whichever is complete first stays.
void Repair::find_detour(Extent extent, wire::CopyId stranded, Instant now) {
  if (map_.count_failed_pull(extent, stranded) % kFailedPullsForDetour != 0) return;
  const Copies copies = map_.read_order(extent);
  const Copy& source = copies.front();
  if (!source.complete || !map_.view()[source.donor()].up()) return;
  fleet_.placer.note_cut(source.donor(), map_.find(extent, stranded)->donor(), now);
  add_detour(extent, source, /*in_reach_only=*/false, now);
}

// A path that crawls is left only for one that is not known to. An extent does that just once, since the
// source may be to blame, and a second sync would only halve its pace. A move can take its time.
void Repair::go_around(Extent extent, const Sync& sync, wire::CopyId crawling_source, Instant now) {
  const auto* source = std::ranges::find(sync.question.sources, crawling_source, &Copy::id);
  if (source == sync.question.sources.end() || !source->complete || map_.view()[source->donor()].avoided() ||
      map_.whole(extent))
    return;
  fleet_.placer.note_cut(source->donor(), sync.donor(), now);
  const Copies kept = keepers(extent);
  const auto was_left = [&](const Copy& copy) {
    return copy.unfilled && std::ranges::count(kept, copy.id(), &Copy::id) == 0;
  };
  if (std::ranges::any_of(within_reach(extent), was_left)) return;
  const wire::CopyId target = sync.request.copy;
  if (add_detour(extent, *source, /*in_reach_only=*/true, now) && map_.find(extent, target) != nullptr)
    map_.count_failed_pull(extent, target);
}

bool Repair::add_detour(Extent extent, const Copy& source, bool in_reach_only, Instant now) {
  Copies partners = keepers(extent);
  partners.erase(std::ranges::remove(partners, false, &Copy::complete).begin(), partners.end());
  if (partners.size() == map_.wanted()) return false;
  if (partners.empty()) partners.push_back(source);
  return grants_.place(extent, partners,
                       {.ceiling = ceiling_beside(partners), .in_reach_only = in_reach_only},
                       now) == Refusal::none;
}

void Repair::lose_all(Extent extent, Instant now) {
  ExtentVersions versions{};
  pages_.relied_on(extent, versions);
  if (versions == ExtentVersions{}) return inquest_.close(extent);
  inquest_.doubt(extent);
  if (!inquest_.proves_loss(extent)) return retry_later(extent, now);
  lose(extent, versions);
}

void Repair::lose(Extent extent, const ExtentVersions& versions) {
  for (uint32_t offset = 0; offset < kExtentPages; ++offset) {
    if (versions[offset] != 0) pages_.lose(first_page_of(extent) + offset, versions[offset]);
  }
}

void Repair::finish(Extent extent) {
  inquest_.close(extent);
  unplaced_.erase(extent);
  end_job(extent);
}

void Repair::end_job(Extent extent) {
  map_.agenda().set_leaving(extent, 0);
  const auto job = jobs_.extract(extent);
  if (job && job.mapped().counted != nullptr) job.mapped().counted->end();
}

void Repair::retry_later(Extent extent, Instant now) {
  if (rank_of(extent) == wire::SyncRank::third) {
    parked_thirds_.insert(extent);
  } else {
    parked_.insert(extent);
  }
  retry_at_ = std::min(retry_at_, now + kRetry);
}

}  // namespace farfence::host
