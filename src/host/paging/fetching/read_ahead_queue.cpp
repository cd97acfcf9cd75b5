#include "host/paging/fetching/read_ahead_queue.h"

#include <algorithm>

#include "host/link/retries.h"
#include "host/paging/fetching/copy_choice.h"

namespace farfence::host {
namespace {

bool is_stream(size_t pages, const LinkScheduler::Slot& slot) {
  return pages > slot.pages_per_message || slot.delay != Duration{};
}

}  // namespace

void ReadAheadQueue::add_after(Page last, Page page) {
  queued_.insert(std::ranges::find(queued_.rbegin(), queued_.rend(), last).base(), page);
}

void ReadAheadQueue::abandon_all() {
  for (const Page page : std::exchange(queued_, {})) loads_.abandon(page);
  while (const auto flight = flights_.remove_oldest()) {
    for (const Page page : flight->pages) loads_.abandon(page);
  }
}

Instant ReadAheadQueue::next_turn() const {
  const bool has_room =
      flights_.pages() < context_.link.most_in_flight(least_round_trip_) && flights_.numbers_left();
  return !queued_.empty() && has_room ? turn_.earliest() : kNever;
}

void ReadAheadQueue::take_turn(Lane& lane, Instant now) {
  while (!queued_.empty() && !loads_.wants_ahead(queued_.front())) queued_.pop_front();
  if (queued_.empty()) return;
  // One worker maps a whole stream. So the end of a batch, which its reader waits for, is shared among
  // several.
  const size_t tapered = std::max(queued_.size() / 3, context_.link.pages_per_short_slot(now));
  const size_t wanted =
      context_.link.urgent_reads_about(now) ? queued_.size() : std::min(queued_.size(), tapered);
  std::optional<LinkScheduler::Slot> slot = context_.link.take_slot(turn_, rank(), wanted, now);
  if (!slot) return;
  while (slot->pages != 0 && !queued_.empty()) ask_next(*slot, lane, now);
  ++turns_;
  last_turn_ = now;
}

// Waking a bulk worker takes as long as a short run spends on the link. So unless services need it, the
// worker that took the fault asks for such a run itself, or for the start of a long one if none is under way.
void ReadAheadQueue::begin_batch(Lane& lane, Instant now) {
  constexpr size_t kMostTurns = 3;
  if (context_.link.urgent_reads_about(now)) return;
  const bool is_short = queued_.size() <= kMostTurns * context_.link.pages_per_short_slot(now);
  if (queued_.empty() || (!is_short && flights_.pages() != 0)) return;
  lane.began_batch_at.store(now, std::memory_order_relaxed);
  holds_up_scan_ = is_short;
  for (size_t turns = is_short ? kMostTurns : 1; turns > 0 && next_turn() <= now; --turns)
    take_turn(lane, now);
  holds_up_scan_ = false;
}

std::pair<const Copy&, const Copy&> ReadAheadQueue::choose_copies(const Copies& order, Instant now) const {
  return copies_for_turn(order, turns_, context_.map.view(), context_.fleet, context_.link, now);
}

// Asks one donor for the next pages, and takes them out of the slot.
void ReadAheadQueue::ask_next(LinkScheduler::Slot& slot, Lane& lane, Instant now) {
  Flight flight{.socket = &lane.sender};
  flight.pages.reserve(slot.pages);
  Copies order;
  items_.clear();
  for (Extent extent = kArenaExtents; !queued_.empty() && items_.size() < slot.pages; queued_.pop_front()) {
    const Page page = queued_.front();
    if (!loads_.wants_ahead(page)) continue;
    if (std::exchange(extent, extent_of(page)) != extent_of(page)) order = context_.map.read_order(extent);
    if (order.empty()) {
      loads_.abandon(page);
      continue;
    }
    const Copy& copy = choose_copies(order, now).first;
    if (!items_.empty() && flight.donor != copy.donor()) break;
    flight.donor = copy.donor();
    flight.pages.push_back(page);
    items_.push_back({.copy = copy.id(),
                      .version = context_.table.version(page),
                      .tag = page,
                      .offset = static_cast<uint16_t>(page % kExtentPages)});
  }
  if (items_.empty()) return;
  const DonorIndex donor = flight.donor;
  const Duration length = slot.per_page * std::ssize(items_);
  flight.ends_at = now + (is_stream(items_.size(), slot) ? slot.delay + length : Duration{});
  flight.due = flight.ends_at + abandon_read_ahead_after(context_.fleet.round_trip(donor));
  for (const Instant overdue = overdue_at(flight); const Page page : flight.pages)
    loads_.on_asked(page, donor, overdue);
  least_round_trip_ = context_.fleet.least_round_trip(donor);
  const DonorIndex next = order.empty() ? donor : choose_copies(order, now).second.donor();
  context_.link.book_credit(turn_, {Direction::in, rank(), items_.size(), {&donor, 1}, next}, now);
  send(std::move(flight), slot, lane);
  slot.pages -= items_.size();
  slot.delay += length;
}

void ReadAheadQueue::send(Flight flight, const LinkScheduler::Slot& slot, Lane& lane) {
  const DonorIndex donor = flight.donor;
  const wire::Header header{.kind = wire::Kind::read,
                            .count = static_cast<uint16_t>(items_.size()),
                            .id = Flights::id_of(donor, flights_.add(std::move(flight)))};
  const Address address = context_.map.view()[donor].address;
  if (address == Address{}) return;
  wire::Writer& request = lane.outgoing.add(address, Traffic::bulk, header)
                              .put(wire::Read{.holds_up_scan = holds_up_scan_ ? 1U : 0})
                              .put_all<wire::PageItem>(items_);
  if (!is_stream(items_.size(), slot)) return;
  request.put(wire::Pace{.pages_per_reply = slot.pages_per_message,
                         .delay_ns = static_cast<uint32_t>(slot.delay.count()),
                         .gap_ns = static_cast<uint32_t>(slot.per_page.count() * slot.pages_per_message)});
}

void ReadAheadQueue::on_reply(const Lane& lane) {
  const std::optional<Flights::Number> number = Flights::number_in(lane.header.id);
  if (const std::optional<Flight> flight =
          number ? flights_.answer(*number, lane.read.items) : std::nullopt) {
    for (const Page page : flight->pages) loads_.abandon(page);  // The donor did not supply these.
  }
}

Instant ReadAheadQueue::overdue_at(const Flight& flight) const {
  return flight.ends_at + demand_read_ahead_after(context_.fleet.round_trip(flight.donor));
}

std::optional<ReadAheadQueue::Asked> ReadAheadQueue::find(Page page) const {
  const Flight* const flight = flights_.carrying(page);
  return flight != nullptr ? std::optional(Asked{flight->donor, overdue_at(*flight)}) : std::nullopt;
}

Instant ReadAheadQueue::expire(Instant now) {
  while (const Flight* oldest = flights_.oldest()) {
    const Duration round_trip = context_.fleet.round_trip(oldest->donor);
    const Instant due =
        oldest->overtaken ? oldest->ends_at + resend_overtaken_after(round_trip) : oldest->due;
    if (now < due) return due;
    const Flight flight = *flights_.remove_oldest();
    if (flight.overtaken) {
      queued_.insert(queued_.begin(), flight.pages.begin(), flight.pages.end());
      for (const Page page : flight.pages) loads_.on_queued_again(page);
    } else {
      context_.fleet.note_overdue(flight.donor);
      for (const Page page : flight.pages) loads_.abandon(page);
    }
  }
  return kNever;
}

}  // namespace farfence::host
