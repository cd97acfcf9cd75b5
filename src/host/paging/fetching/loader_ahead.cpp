// Asking for read-ahead. Its books are kept by the message, since a scan brings a page every microsecond.
#include <algorithm>

#include "host/link/retries.h"
#include "host/paging/fetching/copy_choice.h"
#include "host/paging/fetching/loader.h"

namespace farfence::host {

void Loader::read_ahead(Page page, bool write) {
  begin_loading(page, write);
  if (context_.table.version(page) != 0) return ahead_.push_back(page);
  if (fresh_.empty() || fresh_.back().end() != page) fresh_.push_back({page, 0});
  ++fresh_.back().count;
}

void Loader::queue_after(Page last, Page page) {
  ahead_.insert(std::ranges::find(ahead_.rbegin(), ahead_.rend(), last).base(), page);
}

void Loader::cancel_read_ahead() {
  for (const Page page : std::exchange(ahead_, {})) abandon(page);
  for (const PageRange run : std::exchange(fresh_, {})) {
    for (Page page = run.first; page != run.end(); ++page) abandon(page);
  }
  while (const auto flight = flights_.remove_oldest()) {
    for (const Page page : flight->pages) abandon(page);
  }
}

void Loader::abandon(Page page) {
  if (is_loading(page) && !loads_.contains(page)) cancel(page);
}

Instant Loader::next_turn() const {
  const bool has_room =
      flights_.pages() < context_.link.most_in_flight(least_round_trip_) && flights_.numbers_left();
  return !ahead_.empty() && has_room ? turn_.earliest() : kNever;
}

void Loader::take_turn(Lane& lane, Instant now) {
  if (!context_.link.has_come(turn_, rank_of(context_.run.latency_class, false), now)) return;
  const size_t turn = context_.link.pages_per_turn(now);
  for (size_t asked = 0; asked < turn && !ahead_.empty();) asked += ask_next_ahead(lane, now);
  ++turns_;
  asked_ahead_at_ = now;
}

// Waking a bulk worker takes as long as a short run spends on the link. So unless services need it, the
// worker that took the fault asks for such a run itself, or for the start of a long one if none is under way.
void Loader::begin_batch(Lane& lane, Instant now) {
  constexpr size_t kMostTurns = 3;
  if (context_.link.urgent_reads_about(now)) return;
  const bool is_short = ahead_.size() <= kMostTurns * context_.link.pages_per_turn(now);
  if (ahead_.empty() || (!is_short && flights_.pages() != 0)) return;
  lane.began_batch_at.store(now, std::memory_order_relaxed);
  asking_for_run_ = is_short;
  for (size_t turns = is_short ? kMostTurns : 1; turns > 0 && next_turn() <= now; --turns)
    take_turn(lane, now);
  asking_for_run_ = false;
}

std::pair<const Copy&, const Copy&> Loader::choose_copies(const Copies& order, Instant now) const {
  return copies_for_turn(order, turns_, context_.map.view(), context_.fleet, context_.link, now);
}

// Sends one message's worth, and returns how many pages that was.
size_t Loader::ask_next_ahead(Lane& lane, Instant now) {
  Flight flight{.socket = &lane.sender, .sent_at = now};
  const size_t most = context_.link.pages_per_message(Direction::in, now);
  Copies order;
  for (Extent extent = kArenaExtents; !ahead_.empty() && asked_.size() < most; ahead_.pop_front()) {
    const Page page = ahead_.front();
    Load* const load = load_of(page);
    if (!is_loading(page) || context_.table.version(page) == 0 || (load != nullptr && load->attempts != 0))
      continue;
    if (std::exchange(extent, extent_of(page)) != extent_of(page)) order = context_.map.read_order(extent);
    if (order.empty()) {
      cancel(page);
      continue;
    }
    const Copy& copy = choose_copies(order, now).first;
    if (!asked_.empty() && flight.donor != copy.donor()) break;
    flight.donor = copy.donor();
    flight.pages.push_back(page);
    ask(copy, page);
    if (load != nullptr) follow(flight, *load);
  }
  const size_t pages = asked_.size();
  if (pages == 0) return 0;
  least_round_trip_ = context_.fleet.least_round_trip(flight.donor);
  flight.due = now + abandon_read_ahead_after(context_.fleet.round_trip(flight.donor));
  const DonorIndex next = order.empty() ? flight.donor : choose_copies(order, now).second.donor();
  context_.link.book(
      turn_, {Direction::in, rank_of(context_.run.latency_class, false), pages, {&flight.donor, 1}, next},
      now);
  send_asked(lane, flights_.add(std::move(flight)));
  return pages;
}

Instant Loader::expire_read_ahead(Instant now) {
  while (const Flight* oldest = flights_.oldest()) {
    const Duration round_trip = context_.fleet.round_trip(oldest->donor);
    const Instant due =
        oldest->overtaken ? oldest->sent_at + resend_overtaken_after(round_trip) : oldest->due;
    if (now < due) return due;
    const Flight flight = *flights_.remove_oldest();
    if (flight.overtaken) {
      ahead_.insert(ahead_.begin(), flight.pages.begin(), flight.pages.end());
      for (const Page page : flight.pages) {
        if (Load* load = load_of(page); load != nullptr && load->attempts == 1) load->attempts = 0;
      }
    } else {
      context_.fleet.note_overdue(flight.donor);
      for (const Page page : flight.pages) abandon(page);
    }
  }
  return kNever;
}

}  // namespace farfence::host
