// Asking for pages. loader_delivery.cpp takes the answers.
#include "host/paging/loader.h"

#include <algorithm>

namespace farfence::host {
namespace {

constexpr Duration kHedgeAfter = 700us;
constexpr Duration kLongestHedge = 40ms;
// Read-ahead that a thread waits for gets longer, since it queues behind other read-ahead.
constexpr Duration kExpediteAfter = 3ms;
constexpr Duration kAwaitBatchFor = 5ms;
constexpr Duration kAbandonAfter = 50ms;
// A lane that awaits more pages than this, and than its part of what a round trip holds, leaves the next turn
// to another.
constexpr size_t kLeastWindow = 20;

}  // namespace

Loader::Load* Loader::loading(Page page) {
  return page < kArenaPages && context_.table.state(page) == PageState::loading ? &loads_.at(page) : nullptr;
}

void Loader::demand(Page page, bool write, Instant now) {
  context_.table.set_state(page, PageState::loading);
  want(page, loads_[page] = {.write = write}, now);
  // A service need not declare itself. But a scan's own few misses must not slow the link for it.
  if (context_.run.latency_class || context_.policy.headroom() == 0) context_.link.note_urgent_read(now);
}

void Loader::read_ahead(Page page, bool write) {
  context_.table.set_state(page, PageState::loading);
  const bool fresh = context_.table.version(page) == 0;
  loads_[page] = {.write = write, .speculative = true};
  (fresh ? fresh_ : ahead_).push_back(page);
}

void Loader::await(Page page, bool write, Instant now) {
  context_.table.set_state(page, PageState::loading);
  loads_[page] = {};
  expedite(page, write, now);
  loads_[page].due = now + kAwaitBatchFor;
}

void Loader::queue_after(Page last, Page page) {
  ahead_.insert(std::find(ahead_.rbegin(), ahead_.rend(), last).base(), page);
}

void Loader::expedite(Page page, bool write, Instant now) {
  Load& load = loads_.at(page);
  load.write |= write;
  if (load.wanted()) return;
  want(page, load, now);
  load.due =
      (load.attempts == 0 ? now : load.sent_at) + kExpediteAfter + 4 * context_.fleet.round_trip(load.donor);
}

void Loader::want(Page page, Load& load, Instant now) {
  load.wanted_at = now;
  wanted_.push_back(page);
  ++context_.usage.total_misses;
}

void Loader::cancel(Page page) {
  const bool wanted = loads_.at(page).wanted();
  erase(page);
  context_.table.set_state(page, PageState::absent);
  if (wanted) context_.space.wake({page, 1});
}

void Loader::cancel_read_ahead() {
  const auto cancel_each = [&](const auto& pages) {
    for (const Page page : pages) {
      if (const Load* load = loading(page); load != nullptr && !load->wanted()) cancel(page);
    }
  };
  cancel_each(std::exchange(ahead_, {}));
  cancel_each(std::exchange(fresh_, {}));
  for (const Expiry& expiry : std::exchange(expiries_, {})) cancel_each(expiry.pages);
}

bool Loader::blocked() const {
  constexpr uint8_t kAttemptsInASecond = 45;
  return std::ranges::any_of(loads_,
                             [](const auto& entry) { return entry.second.attempts >= kAttemptsInASecond; });
}

void Loader::erase(Page page) {
  if (Lane* lane = loads_.extract(page).mapped().bulk) --lane->pages_awaited;
}

Instant Loader::send_demands(Lane& lane, Instant now) {
  std::erase_if(wanted_, [&](Page page) {
    const auto found = loads_.find(page);
    return found == loads_.end() || !found->second.wanted();
  });
  Instant next = kNever;
  for (const Page page : wanted_) {
    Load& load = loads_.at(page);
    if (now >= load.due && loading(page) != nullptr) retry(page, load, now);
    next = std::min(next, std::max(load.due, now + kHedgeAfter / 4));
  }
  std::ranges::stable_sort(asked_, {}, &Asked::donor);
  send_asked(lane);
  return next;
}

void Loader::retry(Page page, Load& load, Instant now) {
  const Copies order = context_.map.read_order(extent_of(page));
  if (order.empty()) {
    load.due = now + kLongestHedge;  // Repair is about to declare it lost.
    return;
  }
  size_t next = 0;
  if (load.attempts != 0) {
    if (load.due != Instant{}) context_.fleet.suspect(load.donor);
    const auto last = std::ranges::find(order, load.donor, &Copy::donor);
    if (last != order.end()) next = static_cast<size_t>(last - order.begin() + 1) % order.size();
  }
  ask(order[next], page, load, now);
  const Duration backoff = std::min((now - load.wanted_at) / 4, kLongestHedge);
  load.due = now + std::max(kHedgeAfter, backoff) + 3 * context_.fleet.round_trip(load.donor);
}

void Loader::ask(const Copy& copy, Page page, Load& load, Instant now) {
  asked_.push_back({copy.donor(),
                    {.copy = copy.id(),
                     .version = context_.table.version(page),
                     .tag = page,
                     .offset = static_cast<uint16_t>(page % kExtentPages)}});
  load.donor = copy.donor();
  load.sent_at = now;
  if (load.attempts < UINT8_MAX) ++load.attempts;
}

void Loader::send_asked(Lane& lane) {
  for (std::span rest(asked_); !rest.empty();) {
    const DonorIndex donor = rest.front().donor;
    uint16_t count = 1;
    while (count < std::min(rest.size(), wire::kMaxPagesPerMessage) && rest[count].donor == donor) ++count;
    const wire::Header header{.kind = wire::Kind::read, .count = count, .id = donor};
    if (const Address address = context_.map.view()[donor].address; address != Address{}) {
      ++lane.reads_unanswered;
      wire::Writer& writer = lane.outgoing.add(address, lane.traffic, header).put(wire::Read{});
      for (const Asked& asked : rest.first(count)) writer.put(asked.item);
    }
    rest = rest.subspan(count);
  }
  asked_.clear();
}

Instant Loader::send_read_ahead(Lane& lane, Instant now) {
  for (; !ahead_.empty(); ++turns_) {
    if (lane.pages_awaited > kLeastWindow + context_.link.pages_in(round_trip_ / kMostBulkLanes))
      return expire_read_ahead(now);
    if (now < next_turn_) break;
    const size_t turn = context_.link.pages_per_turn(now);
    for (size_t asked = 0; asked < turn && !ahead_.empty();) asked += ask_next_ahead(lane, now);
  }
  return std::min(expire_read_ahead(now), ahead_.empty() ? kNever : next_turn_);
}

// Sound copies take turns, so that a scan draws on two donors' links and cores at once.
const Copy& Loader::copy_for_turn(const Copies& order) const {
  const Copy& copy = order[turns_ % order.size()];
  const bool sound =
      copy.complete && context_.map.view()[copy.donor()].up() && !context_.fleet.suspected(copy.donor());
  return sound ? copy : order[0];
}

// Sends one message's worth, and returns how many pages that was.
size_t Loader::ask_next_ahead(Lane& lane, Instant now) {
  Expiry expiry{.sent_at = now};
  const size_t most = context_.link.pages_per_message(now);
  for (size_t index = 0; index < std::min(most, ahead_.size()); ++index) loads_.prefetch(ahead_[index]);
  Copies order;
  for (Extent extent = kArenaExtents; !ahead_.empty() && asked_.size() < most;) {
    const Page page = ahead_.front();
    if (Load* load = loading(page);
        load != nullptr && load->attempts == 0 && context_.table.version(page) != 0) {
      if (std::exchange(extent, extent_of(page)) != extent_of(page)) order = context_.map.read_order(extent);
      if (order.empty()) {
        cancel(page);
        continue;
      }
      const Copy& copy = copy_for_turn(order);
      if (asked_.empty()) {
        round_trip_ = context_.fleet.round_trip(copy.donor());
        expiry.due = now + kAbandonAfter + 4 * round_trip_;
      } else if (asked_.front().donor != copy.donor()) {
        break;
      }
      ask(copy, page, *load, now);
      if (load->wanted()) load->due = now + kExpediteAfter + 4 * round_trip_;
      load->bulk = &lane;
      ++lane.pages_awaited;
      expiry.pages.push_back(page);
    }
    ahead_.pop_front();
  }
  const size_t pages = asked_.size();
  if (pages == 0) return 0;
  next_turn_ =
      context_.link.book(Direction::in, asked_.front().donor, pages, context_.run.latency_class, now);
  send_asked(lane);
  expiries_.push_back(std::move(expiry));
  return pages;
}

Instant Loader::expire_read_ahead(Instant now) {
  for (; !expiries_.empty(); expiries_.pop_front()) {
    const Expiry& expiry = expiries_.front();
    for (const Page page : expiry.pages) {
      const Load* load = loading(page);
      if (load == nullptr || load->sent_at != expiry.sent_at || load->wanted()) continue;
      if (now < expiry.due) return expiry.due;
      context_.fleet.suspect(load->donor);
      cancel(page);
    }
  }
  return kNever;
}

}  // namespace farfence::host
