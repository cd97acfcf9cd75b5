#include "host/paging/fetching/loader.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "host/link/retries.h"
#include "host/paging/fetching/copy_choice.h"
#include "host/paging/fetching/may_load.h"

namespace farfence::host {
namespace {

constexpr Duration kAwaitBatchFor = 5ms;
constexpr Duration kLookAtCapEvery = 20ms;  // It may cease to bind.
constexpr Duration kLongestInQueue = 250ms;

}  // namespace

void Loader::enter_miss(const PageEvent& miss) {
  ++context_.usage.total_misses;
  context_.run.waits.add(WaitFor::worker, std::chrono::duration_cast<Duration>(miss.unread));
  loads_.put(miss.page, {.attempts = static_cast<uint8_t>(miss.asked),
                         .donor = miss.donor,
                         .first_donor = miss.donor,
                         .waited_before = std::chrono::duration_cast<Duration>(miss.earlier),
                         .wanted_at = miss.time,
                         .asked_at = miss.asked ? miss.time : kNever,
                         .due = miss.due});
}

void Loader::await(Page page, bool write, Instant now) {
  if (begin_load(context_, page, {.awaited = true, .write = write}, kArenaPages))
    want(page, {.queued = true, .wanted_at = now, .due = now + kAwaitBatchFor});
  batch_awaited_ = true;
}

void Loader::expedite(Page page, bool write, Instant now) {
  const std::optional<PageWord> before = context_.table.flag_loading(page, {.awaited = true, .write = write});
  if (!before || before->awaited) return;
  // A service's thread waits neither for the queue, which may be a collector's, nor for the bulk pool.
  if (context_.run.latency_class) return want(page, {.speculative = true, .wanted_at = now});
  want(page,
       {.speculative = true, .queued = true, .wanted_at = now, .due = now + demand_read_ahead_after({})});
  if (const auto asked = ahead_.find(page)) on_asked(page, asked->donor, asked->overdue_at);
}

void Loader::want(Page page, const Load& load) {
  context_.count_misses(1);
  ++context_.usage.total_misses;
  loads_.put(page, load);
}

bool Loader::read_ahead(Page page, bool write, uint64_t most_held) {
  if (!begin_load(context_, page, {.write = write}, most_held)) return false;
  if (context_.table.version(page) != 0) {
    ahead_.add(page);
  } else {
    if (fresh_.empty() || fresh_.back().end() != page) fresh_.push_back({page, 0});
    ++fresh_.back().count;
  }
  return true;
}

void Loader::cancel_read_ahead() {
  ahead_.abandon_all();
  for (const PageRange run : std::exchange(fresh_, {})) {
    for (Page page = run.first; page != run.end(); ++page) abandon(page);
  }
}

bool Loader::wants_ahead(Page page) const {
  if (!is_loading(page) || is_fresh(page)) return false;
  if (!is_awaited(page)) return true;
  const auto load = loads_.all().find(page);
  return load != loads_.all().end() && load->second.attempts == 0;
}

void Loader::on_asked(Page page, DonorIndex donor, Instant overdue_at) {
  if (Load* load = load_of(page)) {
    load->attempts = 1;
    load->donor = donor;
    loads_.set_due(page, *load, overdue_at);
  }
}

void Loader::on_queued_again(Page page) {
  if (Load* load = load_of(page); load != nullptr && load->attempts == 1) load->attempts = 0;
}

// Only the lock's holder makes a page awaited that is loading already.
void Loader::abandon(Page page) {
  if (const PageWord word = context_.table.word(page); word.state == PageState::loading && !word.awaited)
    cancel(page);
}

void Loader::cancel(Page page) {
  const auto before = context_.table.change(page, PageState::loading, PageState::installing);
  if (!before) return;
  context_.table.set_state(page, PageState::absent);
  loads_.erase(page);
  if (before->awaited) context_.space.wake({page, 1});
}

bool Loader::blocked() const {
  return std::ranges::any_of(loads_.all(), [&](const auto& entry) {
    return entry.second.asked_at <= entry.second.repeated_at - 1s && is_awaited(entry.first);
  });
}

Instant Loader::waiting_since() const {
  Instant since = kNever;
  for (const auto& [page, load] : loads_.all()) {
    if (is_awaited(page)) since = std::min(since, load.wanted_at);
  }
  return since;
}

Instant Loader::send_demands(Lane& lane, Instant now) {
  if (std::exchange(batch_awaited_, false)) ahead_.begin_batch(lane, now);
  Reads reads(context_);
  const Instant next = loads_.visit_due(now, [&](Page page, Load& load) {
    if (!is_awaited(page)) return loads_.erase(page);  // It could not be mapped.
    loads_.set_due(page, load, retry(page, load, reads, now));
  });
  reads.compose(lane);
  return next;
}

// Returns when the load is next due.
Instant Loader::retry(Page page, Load& load, Reads& reads, Instant now) {
  if (!is_loading(page) || is_fresh(page)) return now + kHedgeAfter;
  // On a link that many scans share, a batch takes long. A thread that jumped the queue would only catch up
  // with it, and be woken by every message from then on.
  if (load.queued && load.attempts == 0) {
    const Instant drained = std::min(ahead_.last_turn() + kAwaitBatchFor, load.wanted_at + kLongestInQueue);
    if (now < drained) return drained;
  }
  if (load.attempts == 0 && context_.is_bound_by(context_.run.fetch_cap)) {
    if (load.paid_at == kNever) load.paid_at = context_.run.fetch_cap.book(1, now);
    if (now < load.paid_at) return std::min(load.paid_at, now + kLookAtCapEvery);
  }
  const Copies order = context_.map.read_order(extent_of(page));
  if (order.empty()) return now + kLongestHedge;  // Repair is about to declare it lost.
  const Copy* next = choose_copy(load, order, now);
  if (next == nullptr) return now + hedge_after(now - load.wanted_at, {});
  const Copy& copy = *next;
  if (load.attempts == 0 && load.speculative && context_.run.latency_class) {
    ask_with_neighbours(copy, page, reads, now);
  } else {
    // A network may limit marked packets, and drop the excess. So every other round of the copies has no
    // mark.
    reads.add(copy.ref, page, /*unmarked=*/load.attempts / order.size() % 2 == 1);
  }
  // After several cuts, the only copies that have the page may have made way for others.
  if (load.attempts >= order.size()) {
    for (const Copy& spare : context_.map.spares(extent_of(page))) reads.add(spare.ref, page);
  }
  load.donor = copy.donor();
  if (load.asked_at == kNever) {
    load.asked_at = now;
    load.first_donor = load.donor;
  }
  if (load.attempts < UINT8_MAX) ++load.attempts;
  return now + hedge_after(now - load.wanted_at, context_.fleet.round_trip(load.donor));
}

// Null if it must wait for the answers to what it has asked.
const Copy* Loader::choose_copy(Load& load, const Copies& order, Instant now) {
  if (load.attempts == 0) return order.data();
  if (load.due == Instant{}) return &copy_after(order, load.donor);  // It was refused.
  context_.fleet.note_late(load.donor);
  const Instant last_asked = std::max(load.wanted_at, load.repeated_at);
  const Copy* copy = copy_to_ask_again(order, load.donor, load.wanted_at, last_asked, context_.fleet, now);
  if (copy != nullptr) load.repeated_at = now;
  // Repeats are scarce, so the next begins the round that has no mark.
  if (copy == nullptr) load.attempts = std::max(load.attempts, static_cast<uint8_t>(order.size()));
  return copy;
}

// A thread that has caught up with its read-ahead would otherwise miss every page. The neighbours stay
// queued, so they are not hedged.
void Loader::ask_with_neighbours(const Copy& copy, Page page, Reads& reads, Instant now) {
  constexpr uint32_t kBlock = 16;
  const Page first = page - page % kBlock;
  for (Page other = first; other != first + kBlock; ++other) {
    if (other != page && (!is_loading(other) || is_fresh(other) || is_awaited(other))) continue;
    reads.add(copy.ref, other);
    if (other != page) context_.book(context_.run.fetch_cap, 1, now);
    context_.link.note_scans_miss();
  }
}

bool Loader::take_failures(const Lane& lane, Instant now) {
  bool due = false;
  for (const OpenedReply::Item& item : lane.read.items) {
    if (item.genuine || !is_loading(item.tag)) continue;
    if (item.status == wire::Status::ok) {
      on_forgery(item);
    } else {
      due |= on_refusal(lane.header, item, now);
    }
  }
  return due;
}

// A refusal only sets repair going. Whether the page is lost is for repair to say.
bool Loader::on_refusal(const wire::Header& header, const wire::PageItem& item, Instant now) {
  const Extent extent = extent_of(item.tag);
  const Copy* copy = context_.map.find(extent, item.copy);
  if (copy == nullptr || !copy->granted) return false;
  if (context_.map.donors().is_current(copy->donor(), header)) {
    if (item.status == wire::Status::no_such_copy) {
      context_.map.remove(extent, item.copy);
    } else if (copy->complete) {
      context_.map.set_complete(extent, item.copy, false);
    }
  }
  Load* const load = load_of(item.tag);
  if (load == nullptr) return false;
  if (load->attempts < context_.map.copies(extent).size()) {
    load->queued = false;
    loads_.set_due(item.tag, *load, {});
    return true;
  }
  // The other copy may only be slow to answer.
  const bool has_source = std::ranges::any_of(context_.map.copies(extent), [&](const Copy& other) {
    const DonorView& donor = context_.map.view()[other.donor()];
    return other.id() != item.copy && other.complete && donor.up() && !donor.ailing();
  });
  if (!has_source && now > load->wanted_at) context_.map.note_waiter(extent, Waiter::read);
  return false;
}

void Loader::on_forgery(const wire::PageItem& item) {
  if (item.version < context_.table.version(item.tag)) return;  // A late answer, which a write may have torn.
  Load* const load = load_of(item.tag);
  if (load == nullptr || !std::exchange(load->logged, true))
    spdlog::warn("a page was damaged at its donor or on the way; trying the other copy");
  const Extent extent = extent_of(item.tag);
  if (context_.map.find(extent, item.copy) == nullptr) return;
  context_.map.note_unread(extent, item.copy, PageSet().set(item.tag % kExtentPages));
  context_.map.agenda().ask_for_read_back(extent, item.copy);
}

// Runs take turns. So no thread waits behind another's whole window, and workers that work side by side are
// seldom in the same page table, whose lock they would fight over for every page.
void Loader::claim_fresh(Delivery& delivery) {
  for (size_t claimed = 0; !fresh_.empty() && claimed < kFreshPagesAtOnce; fresh_.pop_front()) {
    PageRange pages = fresh_.front();
    for (; pages.count != 0 && claimed < kFreshPagesAtOnce; ++pages.first, --pages.count) {
      if (is_fresh(pages.first)) claim_page(pages.first, 0, zeros() + claimed++ * kPageBytes, delivery);
    }
    if (pages.count != 0) fresh_.push_back(pages);
  }
}

void Loader::claim_overtaken(Page first, Delivery& delivery) {
  constexpr Page kMostPages = 16;  // Other faults wait meanwhile.
  for (Page page = first; page < first + kMostPages && is_fresh(page); ++page) {
    expect_write(page);
    claim_page(page, 0, zeros() + (page - first) * kPageBytes, delivery);
  }
}

// The page may have left since, and may even be awaited again.
void Loader::enter_arrival(const PageEvent& arrival) {
  const Page page = arrival.page;
  Arrival how = !arrival.stored ? Arrival::fresh : arrival.awaited ? Arrival::demanded : Arrival::ahead;
  if (const Load* load = how == Arrival::demanded ? loads_.find(page) : nullptr) {
    context_.count_wait(load->waited_before, std::max(arrival.time - load->wanted_at, Duration{}));
    context_.run.waits.add_fetch(load->wanted_at, load->asked_at, arrival.time, load->first_donor,
                                 {.on_link = arrival.earlier, .unread = arrival.unread});
    if (context_.run.latency_class && load->asked_at <= arrival.time)
      context_.fleet.time_read(load->first_donor, load->asked_at, arrival.time, load->attempts == 1);
    if (load->speculative) how = Arrival::ahead;
  }
  if (arrival.awaited && !is_awaited(page)) loads_.erase(page);
  if (arrival.stored) ++context_.pages_read;
  ++context_.usage.total_admitted;
  if (context_.table.take_unlisted(page)) context_.policy.admit(page, how);
}

}  // namespace farfence::host
