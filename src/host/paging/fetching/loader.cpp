#include "host/paging/fetching/loader.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "host/link/retries.h"
#include "host/paging/fetching/copy_choice.h"

namespace farfence::host {
namespace {

constexpr Duration kAwaitBatchFor = 5ms;
constexpr Duration kLongestInQueue = 250ms;

constexpr size_t kFreshPagesAtOnce = 64;

const std::byte* zeros() {
  static const Mapping kZeros = Mapping::zeroed(kFreshPagesAtOnce * kPageBytes);
  return kZeros.as<std::byte>();
}

using Fate = Delivery::Item::Fate;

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
  load.due = now + demand_read_ahead_after({});
  if (const auto asked = ahead_.find(page)) on_asked(page, asked->donor, asked->overdue_at);
}

Loader::Load& Loader::want(Page page, const Load& load, Instant now) {
  wanted_.push_back(page);
  ++context_.usage.total_misses;
  Load& entry = loads_[page] = load;
  entry.wanted_at = now;
  return entry;
}

void Loader::read_ahead(Page page, bool write) {
  begin_loading(page, write);
  if (context_.table.version(page) != 0) return ahead_.add(page);
  if (fresh_.empty() || fresh_.back().end() != page) fresh_.push_back({page, 0});
  ++fresh_.back().count;
}

void Loader::cancel_read_ahead() {
  ahead_.abandon_all();
  for (const PageRange run : std::exchange(fresh_, {})) {
    for (Page page = run.first; page != run.end(); ++page) abandon(page);
  }
}

bool Loader::wants_ahead(Page page) const {
  const auto load = loads_.find(page);
  return is_loading(page) && !is_fresh(page) && (load == loads_.end() || load->second.attempts == 0);
}

void Loader::on_asked(Page page, DonorIndex donor, Instant overdue_at) {
  if (Load* load = load_of(page)) {
    load->attempts = 1;
    load->donor = donor;
    load->due = overdue_at;
  }
}

void Loader::on_queued_again(Page page) {
  if (Load* load = load_of(page); load != nullptr && load->attempts == 1) load->attempts = 0;
}

void Loader::abandon(Page page) {
  if (is_loading(page) && !loads_.contains(page)) cancel(page);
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
  if (std::exchange(batch_awaited_, false)) ahead_.begin_batch(lane, now);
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
    load.due = std::min(ahead_.last_turn() + kAwaitBatchFor, load.wanted_at + kLongestInQueue);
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

void Loader::send_asked(Lane& lane) {
  for (std::span rest(asked_); !rest.empty();) {
    const DonorIndex donor = rest.front().donor;
    uint16_t count = 1;
    while (count < std::min(rest.size(), wire::kMaxPagesPerMessage) && rest[count].donor == donor) ++count;
    const wire::Header header{.kind = wire::Kind::read, .count = count, .id = donor};
    if (const Address address = context_.map.view()[donor].address; address != Address{}) {
      wire::Writer& writer = lane.outgoing.add(address, Traffic::urgent, header)
                                 .put(wire::Read{.holds_up_scan = scanning_ ? 1U : 0});
      for (const Asked& asked : rest.first(count)) writer.put(asked.item);
    }
    rest = rest.subspan(count);
  }
  asked_.clear();
}

void Loader::open(wire::Reader reader, Lane& lane) const {
  OpenedReply& reply = lane.read;
  reply.items.clear();
  const size_t count = std::min<size_t>(lane.header.count, wire::kMaxPagesPerMessage);
  for (const wire::PageItem& item : reader.take<wire::PageItem>(count)) {
    const auto* sealed = item.status == wire::Status::ok ? reader.take<wire::SealedPage>() : nullptr;
    std::byte* const plain = &reply.plain[reply.items.size() * kPageBytes];
    const bool genuine = sealed != nullptr && context_.sealer.open(item.tag, item.version, *sealed, plain);
    reply.items.push_back(
        {item, genuine,
         sealed != nullptr && !genuine && page_checksum(*sealed, item.version) == sealed->checksum});
  }
}

void Loader::claim(Lane& lane, Delivery& delivery, Instant now) {
  if (!context_.hear(lane.header, Direction::in)) return;
  const bool is_ahead = ReadAheadQueue::asked(lane.header);
  if (is_ahead && context_.frozen()) return ahead_.on_reply(lane);
  for (size_t index = 0; index < lane.read.items.size(); ++index) {
    const OpenedReply::Item& item = lane.read.items[index];
    if (!is_loading(item.tag)) continue;
    if (item.status != wire::Status::ok) {
      on_refusal(lane.header, item, now);
    } else if (!item.genuine) {
      on_forgery(item);
    } else if (item.version == context_.table.version(item.tag)) {
      claim_page(item.tag, &lane.read.plain[index * kPageBytes], delivery);
    }
  }
  if (is_ahead) ahead_.on_reply(lane);
}

// A refusal only sets repair going. Whether the page is lost is for repair to say.
void Loader::on_refusal(const wire::Header& header, const wire::PageItem& item, Instant now) {
  const Extent extent = extent_of(item.tag);
  const Copy* copy = context_.map.find(extent, item.copy);
  if (copy == nullptr || !copy->granted) return;
  if (context_.map.is_current(copy->donor(), header)) {
    if (item.status == wire::Status::no_such_copy) {
      context_.map.remove(extent, item.copy);
    } else if (copy->complete) {
      context_.map.set_complete(extent, item.copy, false);
    }
  }
  Load* const load = load_of(item.tag);
  if (load == nullptr) return;
  if (load->attempts < context_.map.copies(extent).size()) {
    load->due = {};
    retry_ = true;
  } else if (now > load->wanted_at) {
    context_.map.note_waiter(extent, ExtentMap::Waiter::read);
  }
}

void Loader::on_forgery(const wire::PageItem& item) {
  if (item.version < context_.table.version(item.tag)) return;  // A late answer, which a write may have torn.
  Load* const load = load_of(item.tag);
  if (load == nullptr || !std::exchange(load->logged, true))
    spdlog::warn("a page was damaged at its donor or on the way; trying the other copy");
  const Extent extent = extent_of(item.tag);
  if (context_.map.find(extent, item.copy) == nullptr) return;
  context_.map.note_unread(extent, item.copy, PageSet().set(item.tag % kExtentPages));
  context_.map.ask_for_read_back(extent, item.copy);
}

// Runs take turns. So no thread waits behind another's whole window, and workers that work side by side are
// seldom in the same page table, whose lock they would fight over for every page.
void Loader::claim_fresh(Delivery& delivery) {
  for (size_t claimed = 0; !fresh_.empty() && claimed < kFreshPagesAtOnce; fresh_.pop_front()) {
    PageRange pages = fresh_.front();
    for (; pages.count != 0 && claimed < kFreshPagesAtOnce; ++pages.first, --pages.count) {
      if (is_fresh(pages.first)) claim_page(pages.first, zeros() + claimed++ * kPageBytes, delivery);
    }
    if (pages.count != 0) fresh_.push_back(pages);
  }
}

void Loader::claim_overtaken(Page first, Delivery& delivery) {
  constexpr Page kMostPages = 16;  // Other faults wait meanwhile.
  for (Page page = first; page < first + kMostPages && is_fresh(page); ++page) {
    expect_write(page);
    claim_page(page, zeros() + (page - first) * kPageBytes, delivery);
  }
}

void Loader::claim_page(Page page, const std::byte* contents, Delivery& delivery) {
  const Load* const load = load_of(page);
  const bool likely = writes_expected().test(page) || (load != nullptr && load->write);
  context_.table.set_state(page, PageState::installing);
  delivery.items.push_back({.page = page,
                            .version = context_.table.version(page),
                            .contents = contents,
                            .writable = likely && context_.may_dirty(page)});
}

void Loader::finish(const Delivery& delivery, Instant now) {
  for (const Delivery::Item& item : delivery.items) {
    if (item.fate == Fate::refused) {
      cancel(item.page);
      context_.space.wake({item.page, 1});  // Zeros are waited for without a Load.
      continue;
    }
    const auto load = loads_.extract(item.page);
    if (load) context_.count_wait(now - load.mapped().wanted_at);
    if (item.version != 0) ++context_.pages_read;
    // Repair may have given the page up while it was on its way.
    const bool only_copy = context_.table.version(item.page) == kLostVersion;
    if (only_copy) context_.table.set_version(item.page, item.version);
    if (only_copy && context_.channel.holds.forking) context_.sole_copy_under_fork = true;
    const Arrival unasked = item.version != 0 ? Arrival::ahead : Arrival::fresh;
    context_.admit(item.page, item.writable || only_copy || item.fate == Fate::was_present,
                   load && !load.mapped().speculative ? Arrival::demanded : unasked);
    if (item.fate == Fate::was_present) context_.space.wake({item.page, 1});
  }
}

}  // namespace farfence::host
