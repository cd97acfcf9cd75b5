#include "host/paging/fetching/read_ahead_queue.h"

#include <algorithm>

#include "host/link/retries.h"
#include "host/paging/fetching/copy_choice.h"
#include "wire/short_pages.h"

namespace farfence::host {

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
  const bool has_room = share_.has_room() && flights_.numbers_left();
  return !queued_.empty() && has_room ? context_.within(context_.run.fetch_cap, turn_.earliest()) : kNever;
}

void ReadAheadQueue::take_turn(Lane& lane, Instant now) {
  if (!context_.link.has_come(turn_, rank(), now)) return;
  note_if_busy();
  const size_t turn = context_.link.plan_turn(turn_, queued_.size(), rank(), now);
  for (size_t asked = 0; asked < turn && !queued_.empty() && share_.has_room();)
    asked += ask_next(turn - asked, lane, now);
  ++turns_;
  last_turn_ = now;
}

// Waking a bulk worker takes as long as a short run spends on the link. So unless services need it, the
// worker that took the fault asks for such a run itself, or for the start of a long one if none is under way.
void ReadAheadQueue::begin_batch(Lane& lane, Instant now) {
  constexpr size_t kMostTurns = 3;
  if (context_.link.urgent_reads_about(now)) return;
  const bool is_short = queued_.size() <= kMostTurns * context_.link.pages_per_short_turn(now);
  if (queued_.empty() || (!is_short && flights_.oldest() != nullptr)) return;
  lane.began_batch_at.store(now, std::memory_order_relaxed);
  holds_up_scan_ = is_short;
  for (size_t turns = is_short ? kMostTurns : 1; turns > 0 && next_turn() <= now; --turns)
    take_turn(lane, now);
  holds_up_scan_ = false;
}

std::pair<const Copy&, const Copy&> ReadAheadQueue::choose_copies(const Copies& order, Instant now) const {
  return copies_for_turn(order, turns_, context_.map.view(), context_.fleet, context_.link, now);
}

// Asks one donor for the next pages, and returns how many they were.
size_t ReadAheadQueue::ask_next(size_t most, Lane& lane, Instant now) {
  Flight flight{.socket = &lane.sender};
  flight.pages.reserve(most);
  Copies order;
  items_.clear();
  for (Extent extent = kArenaExtents; !queued_.empty() && items_.size() < most; queued_.pop_front()) {
    const Page page = queued_.front();
    if (!loads_.wants_ahead(page)) continue;
    if (std::exchange(extent, extent_of(page)) != extent_of(page)) order = context_.map.read_order(extent);
    if (order.empty()) {
      loads_.abandon(page);
      continue;
    }
    const Copy& copy = choose_copies(order, now).first;
    if (!items_.empty() && flight.donor != copy.donor()) break;
    if (items_.empty()) {
      flight.donor = copy.donor();
      share_.set_most(context_.link.most_in_flight(context_.fleet.least_round_trip(flight.donor)));
      const size_t share = share_.pages(flight.donor, now);
      flight.part = FlowShare::part_of_one_in(share);
      most = std::min(most, share);
    }
    flight.pages.push_back(page);
    items_.push_back({.copy = copy.id(),
                      .version = context_.table.version(page),
                      .tag = page,
                      .offset = static_cast<uint16_t>(page % kExtentPages)});
  }
  if (items_.empty()) return 0;
  const DonorIndex next = order.empty() ? flight.donor : choose_copies(order, now).second.donor();
  context_.book(context_.run.fetch_cap, items_.size(), now);
  context_.link.book(turn_, {Direction::in, rank(), items_.size(), {&flight.donor, 1}, next}, now);
  send(std::move(flight), lane, now);
  return items_.size();
}

void ReadAheadQueue::send(Flight flight, Lane& lane, Instant now) {
  const DonorIndex donor = flight.donor;
  const size_t per_reply = std::min(context_.link.pages_per_message(Direction::in, now), items_.size());
  flight.ends_at = now + context_.link.time_to_stream(items_.size() - per_reply, now);
  flight.due = flight.ends_at + abandon_read_ahead_after(delay_of(donor, now));
  for (const Instant overdue = overdue_at(flight); const Page page : flight.pages)
    loads_.on_asked(page, donor, overdue);
  const wire::Header header{.kind = wire::Kind::read,
                            .count = static_cast<uint16_t>(items_.size()),
                            .id = Flights::id_of(donor, flights_.add(std::move(flight)))};
  const Address address = context_.map.view()[donor].address;
  if (address == Address{}) return;
  wire::Writer& request = lane.outgoing.add(address, Traffic::bulk, header)
                              .put(wire::Read{.holds_up_scan = holds_up_scan_ ? 1U : 0,
                                              .may_shorten = context_.run.compress ? 1U : 0})
                              .put_all<wire::PageItem>(items_);
  if (per_reply == items_.size()) return;
  request.put(
      wire::Pace{.pages_per_reply = static_cast<uint32_t>(per_reply),
                 .gap_ns = static_cast<uint32_t>(context_.link.time_to_stream(per_reply, now).count())});
}

void ReadAheadQueue::on_reply(const Lane& lane, Instant now) {
  for (const wire::PageItem& item : lane.read.items) turn_.refund(item.omitted_blocks * wire::kBlockBytes);
  const Flights::Number number = Flights::number_in(lane.header.id).value_or(0);
  const Flight* const answered = flights_.find(number);
  if (const auto donor = static_cast<DonorIndex>(lane.header.id); donor < context_.addresses.size()) {
    const DonorWindow::Reply reply = bulk_reply(
        lane, lane.read.items.size(), answered != nullptr ? std::optional(answered->ends_at) : std::nullopt,
        /*was_repeated=*/false, now);
    if (reply.took - lane.reply_times.unread > abandon_read_ahead_after(context_.fleet.round_trip(donor)))
      context_.fleet.note_overdue(donor);
    share_.on_reply(donor, reply, now);
  }
  if (const std::optional<Flight> flight = flights_.answer(number, lane.read.items)) {
    for (const Page page : flight->pages) loads_.abandon(page);  // The donor did not supply these.
  }
}

Duration ReadAheadQueue::delay_of(DonorIndex donor, Instant now) const {
  return std::max(context_.fleet.round_trip(donor), share_.delay(donor, now));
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
  note_if_busy();
  return kNever;
}

}  // namespace farfence::host
