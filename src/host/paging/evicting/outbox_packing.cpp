// Which of the outbox's pages share a message.
#include <algorithm>

#include "base/dice.h"
#include "host/paging/evicting/outbox.h"

namespace farfence::host {
namespace {

// A turn ends once it has either, so that other workers seal the rest meanwhile.
constexpr size_t kPagesPerTurn = 2 * wire::kMaxPagesPerMessage;
constexpr size_t kMessagesPerTurn = 8;
constexpr size_t kComparisonsPerTurn = 2 * kPagesPerTurn;
constexpr Duration kLongestUnpacedTurn = 80us;
constexpr size_t kLargestWindow = 768;

bool is_zeros(std::span<const std::byte, kPageBytes> page) {
  return page[0] == std::byte{} && std::memcmp(page.data(), page.data() + 1, kPageBytes - 1) == 0;
}

}  // namespace

void Outbox::enqueue(uint32_t slot, Instant now) {
  post(queued_, slot, Slot::Stage::queued, now);
  queued_for(unacknowledged(slot, likely_targets_.of(extent_of(slots_[slot].page))))
      .push_back(queued_.back());
}

std::deque<Outbox::Posting>& Outbox::queued_for(const Copies& copies) {
  uint64_t hash = 0;
  for (const Copy& copy : copies) hash += scramble(copy.donor() + 1);
  std::deque<Posting>& postings = queued_for_[hash];
  while (!postings.empty() && !is_live(postings.front())) postings.pop_front();
  return postings;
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
    if (!shipment.items.empty() && shipment.items.size() < unpaced) return next_sending() != kNever;
    return next_sending() <= now && context_.link.has_come(turn_, rank, now);
  };
  while (shipment.items.size() < kPagesPerTurn && shipment.messages.size() < kMessagesPerTurn &&
         may_go_on()) {
    if (!pack(shipment, rank, lane, now)) break;
  }
  context_.book(context_.run.write_cap, shipment.items.size(), now);
  claim_comparisons(shipment);
  return shipment;
}

void Outbox::claim_comparisons(Shipment& shipment) {
  for (; !uncompared_.empty() && shipment.comparisons.size() < kComparisonsPerTurn; uncompared_.pop_front()) {
    if (!is_live(uncompared_.front())) continue;
    const uint32_t index = uncompared_.front().slot;
    set_stage(index, Slot::Stage::comparing);
    Slot& slot = slots_[index];
    ++slot.readers;
    shipment.comparisons.push_back({{index, slot.page, context_.table.version(slot.page)}});
  }
}

bool Outbox::pack(Shipment& shipment, Rank rank, const Lane& lane, Instant now) {
  // The pages that filled the last messages are still listed.
  while (!queued_.empty() && !is_live(queued_.front())) queued_.pop_front();
  for (size_t index = 0; index < std::min<size_t>(wire::kMaxPagesPerMessage, queued_.size()); ++index) {
    anticipate(queued_[index].slot);
    __builtin_prefetch(&context_.channel.outbox[queued_[index].slot]);
  }
  Targets known(context_.map);
  Copies targets;
  uint32_t oldest = 0;
  for (; targets.empty(); queued_.pop_front()) {
    if (queued_.empty()) return false;
    oldest = queued_.front().slot;
    if (is_live(queued_.front())) targets = unsent(oldest, known);
  }

  Duration least_round_trip = round_trip_ = {};
  absl::InlinedVector<DonorIndex, kMaxCopies> donors;
  for (const Copy& copy : targets) {
    round_trip_ =
        std::max({round_trip_, context_.fleet.round_trip(copy.donor()), share_.delay(copy.donor(), now)});
    least_round_trip = std::max(least_round_trip, context_.fleet.least_round_trip(copy.donor()));
    Shipment::Message& message = shipment.messages.emplace_back();
    message.donor = copy.donor();
    message.address = context_.map.view()[copy.donor()].address;
    donors.push_back(copy.donor());
  }
  // Each goes out twice.
  share_.set_most(std::min(context_.link.most_in_flight(least_round_trip) / 2, kLargestWindow));
  const size_t share = share_at(targets, now);
  const size_t longest = std::min(context_.link.pages_per_write(donors, now), share);
  Packing packing{
      shipment, std::span(shipment.messages).last(donors.size()), &lane.sender, now, share, longest, longest};
  add_to(packing, oldest, targets);

  const auto& items = packing.messages.front().items;
  for (auto& similar = queued_for(targets); !similar.empty() && items.size() < packing.most;
       similar.pop_front()) {
    const Posting& next = similar.front();
    if (is_live(next) && !add_to(packing, next.slot, unsent(next.slot, known))) break;
  }

  context_.link.book(turn_, {Direction::out, rank, items.size(), donors}, now);
  return true;
}

Copies Outbox::unsent(uint32_t index, Targets& known) {
  const Slot& slot = slots_[index];
  if (slot.version == 0 && is_zeros(context_.channel.outbox[index])) {
    context_.table.set_version(slot.page, 0);
    free_frame(index);
    return {};
  }
  if (slot.version == 0 && !context_.table.prepare_version(slot.page)) {
    set_stage(index, Slot::Stage::blocked);
    return {};
  }
  return settle(index, known);
}

bool Outbox::add_to(Packing& packing, uint32_t index, const Copies& targets) {
  const auto has_message = [&](const Copy& copy) {
    return std::ranges::count(packing.messages, copy.donor(), &Shipment::Message::donor) != 0;
  };
  if (targets.size() != packing.messages.size() || !std::ranges::all_of(targets, has_message)) return true;
  Slot& slot = slots_[index];
  Progress& progress = progress_[index];
  if (slot.version == 0) progress = {};
  if (progress.has_new_target(targets)) progress.sendings = {};
  const size_t most = std::min(packing.most, progress.sendings.next_pages(packing.longest));
  if (packing.messages.front().items.size() >= most) return false;
  packing.most = most;

  note_sending(index, targets, packing);
  for (Shipment::Message& message : packing.messages) {
    message.items.push_back(packing.shipment.items.size());
    message.copies.push_back(std::ranges::find(targets, message.donor, &Copy::donor)->id());
  }
  ++slot.readers;
  packing.shipment.items.push_back({.slot = index, .page = slot.page, .version = slot.version});
  return true;
}

void Outbox::note_sending(uint32_t index, const Copies& targets, const Packing& packing) {
  Slot& slot = slots_[index];
  const Instant now = packing.now;
  if (slot.version == 0) {
    slot.version = context_.fleet.next_version();
    context_.table.set_version(slot.page, slot.version);
  }
  slot.resent = slot.first_sent_at != kNever;
  slot.first_sent_at = std::min(slot.first_sent_at, now);
  slot.socket = packing.socket;
  slot.put_off = {};
  Progress& progress = progress_[index];
  progress.sent = {};
  for (const Copy& copy : targets)
    progress.sent.at(context_.map.slot_of(extent_of(slot.page), copy.id())) = copy.id();
  if (in_flight_ == 0 && !slot.resent) waiting_since_ = now;
  slot.sent_at = now;
  progress.sendings.add(now);
  post(sent_, index, Slot::Stage::sent,
       now + resend_write_again_after(now - slot.first_sent_at, round_trip_));
  use_share(slot, packing.share);
}

}  // namespace farfence::host
