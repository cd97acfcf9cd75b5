// Asking for pages that a thread waits for. loader_ahead.cpp asks for the rest, and loader_delivery.cpp takes
// the answers.
#include "host/paging/fetching/loader.h"

#include <algorithm>

#include "host/link/retries.h"
#include "host/paging/fetching/copy_choice.h"

namespace farfence::host {
namespace {

// Read-ahead that a thread waits for gets longer, since it queues behind other read-ahead.
constexpr Duration kExpediteAfter = 3ms;
constexpr Duration kAwaitBatchFor = 5ms;
constexpr Duration kLongestInQueue = 250ms;

}  // namespace

Loader::Load* Loader::load_of(Page page) {
  const auto found = loads_.find(page);
  return found == loads_.end() ? nullptr : &found->second;
}

void Loader::begin_loading(Page page, bool write_expected) {
  context_.table.set_state(page, PageState::loading);
  writes_expected().set(page, write_expected);
}

void Loader::demand(Page page, bool write, Instant now) {
  begin_loading(page, false);
  want(page, {.write = write}, now);
  // A service need not declare itself. But a scan's own few misses must not slow the link for it.
  scanning_ = !context_.run.latency_class && context_.policy.headroom() != 0;
  if (context_.run.latency_class || (!scanning_ && !context_.giving_way())) {
    context_.link.note_urgent_read(now);
  } else {
    context_.link.note_scans_miss();
  }
}

void Loader::await(Page page, bool write, Instant now) {
  begin_loading(page, false);
  want(page, {.write = write, .due = now + kAwaitBatchFor}, now);
  batch_awaited_ = true;
}

void Loader::expedite(Page page, bool write, Instant now) {
  if (Load* load = load_of(page)) {
    load->write |= write;
    return;
  }
  Load& load = want(page, {.write = write, .speculative = true}, now);
  // A service's thread waits neither for the queue, which may be a collector's, nor for the bulk pool.
  if (context_.run.latency_class) return;
  load.due = now + kExpediteAfter;
  if (const Flight* flight = flights_.carrying(page)) follow(*flight, load);
}

Loader::Load& Loader::want(Page page, const Load& load, Instant now) {
  wanted_.push_back(page);
  ++context_.usage.total_misses;
  Load& entry = loads_[page] = load;
  entry.wanted_at = now;
  return entry;
}

void Loader::follow(const Flight& flight, Load& load) const {
  load.attempts = 1;
  load.donor = flight.donor;
  load.due = flight.sent_at + kExpediteAfter + 4 * context_.fleet.round_trip(flight.donor);
}

void Loader::cancel(Page page) {
  context_.table.set_state(page, PageState::absent);
  if (loads_.erase(page) != 0) context_.space.wake({page, 1});
}

bool Loader::blocked() const {
  constexpr uint8_t kAttemptsInASecond = 45;
  return std::ranges::any_of(loads_,
                             [](const auto& entry) { return entry.second.attempts >= kAttemptsInASecond; });
}

Instant Loader::waiting_since() const {
  Instant since = kNever;
  for (const auto& [page, load] : loads_) since = std::min(since, load.wanted_at);
  return since;
}

Instant Loader::send_demands(Lane& lane, Instant now) {
  if (std::exchange(batch_awaited_, false)) begin_batch(lane, now);
  std::erase_if(wanted_, [&](Page page) { return !loads_.contains(page); });
  Instant next = kNever;
  for (const Page page : wanted_) {
    Load& load = loads_.at(page);
    if (now >= load.due) let_queue_drain(load);
    if (now >= load.due && is_loading(page)) retry(page, load, now);
    next = std::min(next, std::max(load.due, now + kHedgeAfter / 4));
  }
  std::ranges::stable_sort(asked_, {}, &Asked::donor);
  send_asked(lane);
  return next;
}

// On a link that many scans share, a batch takes long. A thread that jumped the queue would only catch up
// with it, and be woken by every message from then on.
void Loader::let_queue_drain(Load& load) const {
  if (load.attempts == 0 && load.due != Instant{} && !context_.run.latency_class)
    load.due = std::min(asked_ahead_at_ + kAwaitBatchFor, load.wanted_at + kLongestInQueue);
}

void Loader::retry(Page page, Load& load, Instant now) {
  const Copies order = context_.map.read_order(extent_of(page));
  if (order.empty()) {
    load.due = now + kLongestHedge;  // Repair is about to declare it lost.
    return;
  }
  if (load.attempts != 0 && load.due != Instant{}) context_.fleet.suspect(load.donor);
  const Copy& copy = load.attempts == 0 ? order[0] : copy_after(order, load.donor);
  if (load.attempts == 0 && load.speculative && context_.run.latency_class) {
    ask_with_neighbours(copy, page);
  } else {
    ask(copy, page);
  }
  load.donor = copy.donor();
  if (load.attempts < UINT8_MAX) ++load.attempts;
  load.due = now + hedge_after(now - load.wanted_at, context_.fleet.round_trip(load.donor));
}

// A thread that has caught up with its read-ahead would otherwise miss every page. The neighbours stay
// queued, so they are not hedged.
void Loader::ask_with_neighbours(const Copy& copy, Page page) {
  constexpr uint32_t kBlock = 16;
  const Page first = page - page % kBlock;
  for (Page other = first; other != first + kBlock; ++other) {
    if (other != page && (!is_loading(other) || is_fresh(other) || loads_.contains(other))) continue;
    ask(copy, other);
    context_.link.note_scans_miss();
  }
}

void Loader::ask(const Copy& copy, Page page) {
  asked_.push_back({copy.donor(),
                    {.copy = copy.id(),
                     .version = context_.table.version(page),
                     .tag = page,
                     .offset = static_cast<uint16_t>(page % kExtentPages)}});
}

void Loader::send_asked(Lane& lane, std::optional<Flights::Number> flight) {
  const Traffic traffic = flight ? Traffic::bulk : Traffic::urgent;
  const bool holds_up_scan = flight ? asking_for_run_ : scanning_;
  for (std::span rest(asked_); !rest.empty();) {
    const DonorIndex donor = rest.front().donor;
    uint16_t count = 1;
    while (count < std::min(rest.size(), wire::kMaxPagesPerMessage) && rest[count].donor == donor) ++count;
    const wire::Header header{.kind = wire::Kind::read, .count = count, .id = Flights::id_of(donor, flight)};
    if (const Address address = context_.map.view()[donor].address; address != Address{}) {
      wire::Writer& writer = lane.outgoing.add(address, traffic, header)
                                 .put(wire::Read{.holds_up_scan = holds_up_scan ? 1U : 0});
      for (const Asked& asked : rest.first(count)) writer.put(asked.item);
    }
    rest = rest.subspan(count);
  }
  asked_.clear();
}

}  // namespace farfence::host
