// Which of the outbox's pages share a message.
#include <algorithm>
#include <ranges>

#include "base/dice.h"
#include "host/paging/evicting/outbox.h"

namespace farfence::host {
namespace {

// A turn ends once it has either, so that other workers seal the rest meanwhile.
constexpr size_t kPagesPerTurn = 2 * wire::kMaxPagesPerMessage;
constexpr size_t kMessagesPerTurn = 8;
constexpr Duration kLongestUnpacedTurn = 80us;
constexpr size_t kLongestSearch = 64;

bool is_zeros(std::span<const std::byte, kPageBytes> page) {
  return page[0] == std::byte{} && std::memcmp(page.data(), page.data() + 1, kPageBytes - 1) == 0;
}

// Such pages fill messages of their own. Once out of step for their two donors, all would be sealed twice.
bool begins_a_run(const PageTable& table, Page page) {
  const Page last = page + wire::kMaxPagesPerMessage;
  return last < kArenaPages && table.state(page + 1) == PageState::outbox &&
         table.state(last) == PageState::outbox;
}

uint64_t hash_of_donors(const Copies& copies) {
  uint64_t hash = 0;
  for (const Copy& copy : copies) hash += scramble(copy.donor());
  return hash;
}

}  // namespace

void Outbox::enqueue(uint32_t slot, Instant now) {
  post(queued_, slot, Slot::Stage::queued, now);
  const Copies copies = context_.map.copies(extent_of(slots_[slot].page));
  const Candidate candidate{queued_.back(), hash_of_donors(copies)};
  for (const Copy& copy : copies) candidates_for(copy.donor()).push_back(candidate);
}

std::deque<Outbox::Candidate>& Outbox::candidates_for(DonorIndex donor) {
  std::deque<Candidate>& candidates = queued_for_[donor];
  while (!candidates.empty() && !is_live(candidates.front())) candidates.pop_front();
  return candidates;
}

Shipment Outbox::claim(const Lane& lane, Instant now) {
  Shipment shipment{.compress = context_.run.compress};
  const Rank rank = rank_of(context_.run.latency_class, context_.fork == ForkStage::draining);
  // A busy service's lock is not to be had for every message. Sending them takes about as long as a fast link
  // does.
  const size_t unpaced = context_.run.latency_class && queued_.size() > kPagesPerTurn
                             ? context_.link.pages_in(kLongestUnpacedTurn) / 2
                             : 0;
  const auto may_go_on = [&] {
    if (!shipment.items.empty() && shipment.items.size() < unpaced) return next_turn() != kNever;
    return next_turn() <= now && context_.link.has_come(turn_, rank, now);
  };
  while (shipment.items.size() < kPagesPerTurn && shipment.messages.size() < kMessagesPerTurn &&
         may_go_on()) {
    if (!pack(shipment, rank, lane, now)) break;
  }
  context_.book(context_.run.write_cap, shipment.items.size(), now);
  return shipment;
}

bool Outbox::pack(Shipment& shipment, Rank rank, const Lane& lane, Instant now) {
  const size_t longest = context_.link.pages_per_message(Direction::out, now);
  // The pages that filled the last messages are still listed.
  while (!queued_.empty() && !is_live(queued_.front())) queued_.pop_front();
  for (size_t index = 0; index < std::min(longest, queued_.size()); ++index) {
    anticipate(queued_[index].slot);
    __builtin_prefetch(&context_.channel.outbox[queued_[index].slot]);
  }
  Copies targets;
  uint32_t oldest = 0;
  for (; targets.empty(); queued_.pop_front()) {
    if (queued_.empty()) return false;
    oldest = queued_.front().slot;
    if (is_live(queued_.front())) targets = unsent(oldest, now);
  }

  Duration least_round_trip = round_trip_ = {};
  absl::InlinedVector<DonorIndex, kMaxCopies> donors;
  for (const Copy& copy : targets) {
    round_trip_ = std::max(round_trip_, context_.fleet.round_trip(copy.donor()));
    least_round_trip = std::max(least_round_trip, context_.fleet.least_round_trip(copy.donor()));
    Shipment::Message& message = shipment.messages.emplace_back();
    message.donor = copy.donor();
    message.address = context_.map.view()[copy.donor()].address;
    donors.push_back(copy.donor());
  }
  Packing packing{shipment, std::span(shipment.messages).last(donors.size()), &lane.sender, now, longest,
                  longest};
  add_to(packing, oldest, targets);

  // Pages with all the same donors go first, as they are sealed only once.
  const std::deque<Candidate>& similar = candidates_for(donors.front());
  const uint64_t hash = hash_of_donors(targets);
  for (const Candidate& candidate : similar | std::views::take(kLongestSearch)) {
    if (packing.messages.front().items.size() >= packing.most) break;
    if (candidate.donors == hash && is_live(candidate))
      add_to(packing, candidate.slot, unsent(candidate.slot, now));
  }
  for (const Shipment::Message& message : packing.messages) {
    std::deque<Candidate>& candidates = candidates_for(message.donor);
    for (; !candidates.empty() && message.items.size() < packing.most; candidates.pop_front()) {
      const Candidate& next = candidates.front();
      if (is_live(next) && !add_to(packing, next.slot, unsent(next.slot, now))) break;
    }
  }

  size_t pages = 0;
  for (const Shipment::Message& message : packing.messages) pages += message.items.size();
  context_.link.book(turn_, {Direction::out, rank, (pages + donors.size() - 1) / donors.size(), donors}, now);
  window_.on_sent(context_.link, least_round_trip);
  return true;
}

Copies Outbox::unsent(uint32_t index, Instant now) {
  const Slot& slot = slots_[index];
  if (slot.version == 0 && is_zeros(context_.channel.outbox[index])) {
    context_.table.set_version(slot.page, 0);
    free_frame(index);
    return {};
  }
  Copies missing = settle(index);
  if (!slot.partly_sent) return missing;
  const auto is_sent = [&](const Copy& copy) { return slot.sent_to(copy.id()) != nullptr; };
  missing.erase(std::ranges::remove_if(missing, is_sent).begin(), missing.end());
  if (missing.empty()) finish_sending(index, now);
  return missing;
}

bool Outbox::add_to(Packing& packing, uint32_t index, const Copies& targets) {
  Slot& slot = slots_[index];
  if (!slot.partly_sent && slot.has_new_target(targets)) slot.sendings = {};
  const size_t most = std::min(packing.most, slot.sendings.next_pages(packing.longest));
  absl::InlinedVector<std::pair<Shipment::Message*, wire::CopyId>, kMaxCopies> places;
  for (Shipment::Message& message : packing.messages) {
    const auto* target = std::ranges::find(targets, message.donor, &Copy::donor);
    if (target == targets.end()) continue;
    if (message.items.size() >= most) return false;
    places.emplace_back(&message, target->id());
  }
  if (places.empty()) return true;
  const bool completes = places.size() == targets.size();
  if (!completes && !slot.partly_sent &&
      (partly_sent_ >= window_.pages() || begins_a_run(context_.table, slot.page)))
    return false;

  if (!slot.partly_sent) begin_sending(index, packing.now);
  for (const auto& [message, copy] : places) {
    message->items.push_back(packing.shipment.items.size());
    message->copies.push_back(copy);
    slot.sent.at(context_.map.slot_of(extent_of(slot.page), copy)) = {copy, packing.now, packing.socket};
  }
  ++slot.readers;
  packing.shipment.items.push_back({.slot = index, .page = slot.page, .version = slot.version});
  packing.most = most;
  if (completes) finish_sending(index, packing.now);
  return true;
}

void Outbox::begin_sending(uint32_t index, Instant now) {
  Slot& slot = slots_[index];
  if (slot.version == 0) {
    slot.version = context_.fleet.next_version();
    context_.table.set_version(slot.page, slot.version);
  }
  slot.resent = slot.first_sent_at != kNever;
  slot.first_sent_at = std::min(slot.first_sent_at, now);
  slot.sent = {};
  slot.partly_sent = true;
  ++partly_sent_;
}

void Outbox::finish_sending(uint32_t index, Instant now) {
  Slot& slot = slots_[index];
  if (in_flight_ == 0 && !slot.resent) waiting_since_ = now;
  slot.sent_at = now;
  slot.sendings.add(now);
  post(sent_, index, Slot::Stage::sent,
       now + resend_write_again_after(now - slot.first_sent_at, round_trip_));
}

}  // namespace farfence::host
