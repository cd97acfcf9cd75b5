#include "host/paging/evicting/outbox.h"

#include <algorithm>
#include <numeric>

#include "base/prefetch.h"

namespace farfence::host {
namespace {

constexpr Duration kStalledAfter = 2ms;
constexpr Duration kRedirectAfter = 1ms;  // A change of the map. By then nearly all pages have been stored.
constexpr Duration kResendPutOffAfter = 100ms;  // The donor may have had no room to keep it.

}  // namespace

Outbox::Outbox(Context& context)
    : context_(context), postings_(channel::kOutboxSlots), free_(channel::kOutboxSlots) {
  std::iota(free_.rbegin(), free_.rend(), 0);
}

void Outbox::anticipate(uint32_t slot) const {
  prefetch_for_write(&slots_[slot]);
  prefetch_for_write(&progress_[slot].sendings);
  prefetch_for_write(&progress_[slot].acknowledgements);
}

uint32_t Outbox::lend() {
  constexpr size_t kLookAhead = 8;
  if (free_.size() >= kLookAhead) prefetch_for_write(&slots_[free_[free_.size() - kLookAhead]]);
  const uint32_t slot = free_.back();
  free_.pop_back();
  slots_[slot] = {.stage = Slot::Stage::lent};
  return slot;
}

bool Outbox::lend_exactly(uint32_t slot) {
  if (std::erase(free_, slot) == 0) return false;
  slots_[slot] = {.stage = Slot::Stage::lent};
  return true;
}

void Outbox::fill(uint32_t slot, Page page, Instant now) {
  context_.channel.outbox_pages[slot].store(page + 1, std::memory_order_release);
  context_.table.set_state(page, PageState::outbox);
  slots_[slot].page = page;
  slot_of_.insert(page, slot);
  share_.set_busy(true);
  const bool compare =
      context_.run.skips_unchanged && odds_.favour_next() && context_.table.originals.may_have(page);
  compare ? post(uncompared_, slot, Slot::Stage::uncompared, now) : enqueue(slot, now);
}

void Outbox::hand_back(uint32_t slot) {
  context_.channel.outbox_pages[slot].store(0, std::memory_order_release);
  set_stage(slot, Slot::Stage::free);
  if (slots_[slot].readers == 0) free_.push_back(slot);
}

// In order, which lets whoever writes them send neighbours together.
std::vector<Page> Outbox::pages() const {
  std::vector<Page> pages = slot_of_.pages();
  std::ranges::sort(pages);
  return pages;
}

const std::byte* Outbox::contents(Page page) const {
  return context_.channel.outbox[slot_of_.at(page)].data();
}

void Outbox::withdraw(Page page) {
  hand_back(slot_of_.extract(page));
  share_.set_busy(!slot_of_.empty());
}

void Outbox::free_frame(uint32_t slot) {
  withdraw(slots_[slot].page);
  if (slots_[slot].shown) return context_.admit(slots_[slot].page, false, Arrival::demanded);
  context_.table.set_state(slots_[slot].page, PageState::absent);
}

void Outbox::set_stage(uint32_t slot, Slot::Stage stage) {
  const Slot::Stage before = std::exchange(slots_[slot].stage, stage);
  postings_[slot] = ++last_posting_;
  in_flight_ += int{stage == Slot::Stage::sent} - int{before == Slot::Stage::sent};
  if (stage != Slot::Stage::sent) share_.release(std::exchange(slots_[slot].part, 0));
  if (before == Slot::Stage::blocked) blocked_.erase(slot);
  if (stage == Slot::Stage::blocked) blocked_.insert(slot);
}

void Outbox::post(std::deque<Posting>& queue, uint32_t slot, Slot::Stage stage, Instant due) {
  set_stage(slot, stage);
  queue.push_back({.slot = slot, .posting = postings_[slot], .due = due});
}

bool Outbox::is_live(const Posting& posting) const { return postings_[posting.slot] == posting.posting; }

Instant Outbox::next_turn() const { return uncompared_.empty() ? next_sending() : Instant{}; }

Instant Outbox::next_sending() const {
  return !queued_.empty() && share_.has_room() ? context_.within(context_.run.write_cap, turn_.earliest())
                                               : kNever;
}

bool Outbox::stalled(Instant now) const {
  if (in_flight_ == 0) return !blocked_.empty() && blocked_.size() == slot_of_.size();
  return !acknowledged_ && now - waiting_since_ >= kStalledAfter + 2 * round_trip_;
}

Copies Outbox::unacknowledged(uint32_t slot, const Copies& targets) const {
  if (slots_[slot].version == 0) return targets;
  Copies missing;
  for (const Copy& target : targets) {
    const bool acknowledged =
        std::ranges::any_of(progress_[slot].acknowledgements, [&](const Acknowledgement& from) {
          return from.copy == target.id() &&
                 from.generation == context_.map.view()[target.donor()].generation;
        });
    if (!acknowledged) missing.push_back(target);
  }
  return missing;
}

Copies Outbox::settle(uint32_t index, Targets& known) {
  const Slot& slot = slots_[index];
  const Extent extent = extent_of(slot.page);
  const Copies& targets = known.of(extent);
  if (targets.empty()) {
    context_.map.note_waiter(extent, Waiter::write);
    set_stage(index, Slot::Stage::blocked);
    return {};
  }
  if (context_.map.donors().any_avoided(targets)) context_.map.note_waiter(extent, Waiter::write);
  Copies missing = unacknowledged(index, targets);
  if (missing.empty()) {
    // Otherwise a read could be sent to a donor for a version that it was never given.
    FARFENCE_CHECK(slot.version != 0 && slot.version == context_.table.version(slot.page));
    context_.map.note_write(slot.page, targets);
    free_frame(index);
    ++context_.pages_written;
    acknowledged_ = true;
  }
  return missing;
}

bool Outbox::is_put_off_by(uint32_t slot, const Copy& copy) const {
  return progress_[slot].went_to(copy.id()) && slots_[slot].put_off[progress_[slot].place_of(copy.id())];
}

bool Outbox::overtaken(uint32_t slot, const Copies& missing) const {
  return std::ranges::all_of(missing, [&](const Copy& copy) {
    if (!progress_[slot].went_to(copy.id())) return false;
    const auto latest = acknowledged_up_to_.find(std::pair(copy.donor(), slots_[slot].socket));
    return latest != acknowledged_up_to_.end() && latest->second > slots_[slot].sent_at;
  });
}

Instant Outbox::review(Instant now) {
  likely_targets_.forget();
  Targets targets(context_.map);
  if (acknowledged_ || slot_of_.empty()) last_stall_.until = std::min(last_stall_.until, now);
  if (std::exchange(acknowledged_, false)) waiting_since_ = now;
  if (std::exchange(map_revision_, context_.map.revision()) != map_revision_) {
    while (!blocked_.empty()) enqueue(*blocked_.begin(), now);
    if (in_flight_ != 0) redirect_at_ = std::min(redirect_at_, now + kRedirectAfter);
  }
  if (now >= redirect_at_) redirect(now);
  bool timed_out = false;
  Instant next = kNever;
  for (; !sent_.empty(); sent_.pop_front()) {
    if (!is_live(sent_.front())) continue;
    const uint32_t slot = sent_.front().slot;
    const bool overdue = now >= sent_.front().due;
    const Instant resend_at = slots_[slot].sent_at + resend_overtaken_after(round_trip_);
    next = now < resend_at ? resend_at : sent_.front().due;
    if (!overdue && now < resend_at) break;
    const Copies missing = settle(slot, targets);
    if (missing.empty()) continue;
    Copies unheard;
    std::ranges::remove_copy_if(missing, std::back_inserter(unheard),
                                std::bind_front(&Outbox::is_put_off_by, this, slot));
    if (unheard.empty() && now < slots_[slot].sent_at + kResendPutOffAfter) {
      if (!overdue) break;
      post(sent_, slot, Slot::Stage::sent, now + resend_write_after(round_trip_));
      continue;
    }
    if (unheard.empty()) progress_[slot].sendings = {};  // None of them was lost on the way.
    bool goes_first = false;
    if (!overtaken(slot, unheard)) {
      if (!overdue) break;
      for (const Copy& copy : unheard) {
        context_.fleet.note_unanswered(copy.donor(), progress_[slot].sendings);
        share_.on_timeout(copy.donor(), slots_[slot].sent_at, now);
      }
      if (!unheard.empty() && last_stall_.until != kNever)
        last_stall_ = {unheard.front().donor(), std::max(slots_[slot].sent_at, waiting_since_), kNever};
      goes_first = !std::exchange(timed_out, true);
    }
    enqueue(slot, now);
    // A donor is judged by repeats of one page, and a shrunken window takes seconds to get round all of them.
    if (goes_first) {
      queued_.push_front(queued_.back());
      queued_.pop_back();
    }
  }

  if (sent_.empty()) next = kNever;
  if (in_flight_ != 0 && !stalled(now))
    next = std::min(next, waiting_since_ + kStalledAfter + 2 * round_trip_);
  return std::min(next, redirect_at_);
}

// A slow donor's round trip, and so its timeout, can be long. Pages that have new targets do not wait for it.
void Outbox::redirect(Instant now) {
  redirect_at_ = kNever;
  Targets targets(context_.map);
  for (const Posting& posting : sent_) {
    const Slot& slot = slots_[posting.slot];
    if (!is_live(posting) || now - slot.sent_at < kRedirectAfter) continue;
    if (progress_[posting.slot].has_new_target(settle(posting.slot, targets))) enqueue(posting.slot, now);
  }
}

void Outbox::finish(const Shipment& shipment, Instant now) {
  turn_.refund(shipment.bytes_saved);
  for (const Shipment::Item& item : shipment.items) stop_reading(item.slot);
  for (const Shipment::Comparison& comparison : shipment.comparisons) {
    stop_reading(comparison.slot);
    if (slots_[comparison.slot].stage != Slot::Stage::comparing) continue;
    const bool stored = is_stored(comparison);
    odds_.note(stored);
    stored ? free_frame(comparison.slot) : enqueue(comparison.slot, now);
  }
}

void Outbox::stop_reading(uint32_t slot) {
  if (--slots_[slot].readers == 0 && slots_[slot].stage == Slot::Stage::free) free_.push_back(slot);
}

bool Outbox::is_stored(const Shipment::Comparison& comparison) const {
  const Page page = comparison.page;
  return context_.table.originals.has(page, comparison.seal) &&
         context_.table.version(page) == comparison.version && context_.map.whole(extent_of(page));
}

void Outbox::anticipate_reply(const Lane& lane, wire::Reader reader) const {
  for (const wire::PageItem& item : reader.take<wire::PageItem>(lane.header.count)) {
    if (item.tag >= slots_.size()) continue;
    anticipate(item.tag);
    prefetch_for_write(&context_.channel.outbox_pages[item.tag]);
  }
}

void Outbox::on_reply(const Lane& lane, wire::Reader reader, Instant now) {
  const wire::Header& header = lane.header;
  if (!context_.hear(header, Direction::out)) return;
  const auto items = reader.take<wire::PageItem>(header.count);
  Targets targets(context_.map);
  time_reply(lane, items, now);
  for (const wire::PageItem& item : items) {
    if (item.tag >= slots_.size()) continue;
    Slot& slot = slots_[item.tag];
    if (slot.stage < Slot::Stage::queued || slot.version == 0 || slot.version != item.version) continue;
    const Extent extent = extent_of(slot.page);
    const Copy* copy = context_.map.find(extent, item.copy);
    if (copy == nullptr || copy->donor() != header.id ||
        !context_.map.donors().is_current(copy->donor(), header))
      continue;

    Progress& progress = progress_[item.tag];
    if (item.status == wire::Status::no_such_copy) {
      context_.map.remove(extent, item.copy);
      targets.forget();
    } else if (item.status == wire::Status::working) {
      if (progress.went_to(item.copy)) slot.put_off.set(progress.place_of(item.copy));
    } else if (item.status == wire::Status::ok) {
      progress.acknowledgements.at(context_.map.slot_of(extent, item.copy)) = {item.copy, header.stamp};
      // Of a page that was sent twice, either sending may have been answered.
      if (progress.went_to(item.copy) && !slot.resent) {
        Instant& latest = acknowledged_up_to_[{copy->donor(), slot.socket}];
        latest = std::max(latest, slot.sent_at);
      }
      const Copies missing = settle(item.tag, targets);
      if (slot.stage == Slot::Stage::sent) use_share(slot, share_at(missing, now));
    }
  }
}

size_t Outbox::share_at(const Copies& targets, Instant now) const {
  size_t share = SIZE_MAX;
  for (const Copy& copy : targets) share = std::min(share, share_.pages(copy.donor(), now));
  return share;
}

void Outbox::use_share(Slot& slot, size_t share) {
  share_.release(std::exchange(slot.part, FlowShare::part_of_one_in(share)));
  share_.use(slot.part);
}

// A donor that is later than its heartbeats explain is looked into, though nothing need be sent again.
void Outbox::time_reply(const Lane& lane, std::span<const wire::PageItem> items, Instant now) {
  const auto donor = static_cast<DonorIndex>(lane.header.id);
  const auto awaited = std::ranges::find_if(items, [&](const wire::PageItem& item) {
    return item.tag < slots_.size() && slots_[item.tag].version == item.version &&
           slots_[item.tag].stage >= Slot::Stage::queued;
  });
  const Slot* const slot = awaited != items.end() ? &slots_[awaited->tag] : nullptr;
  const bool is_timed = slot != nullptr && slot->put_off.none();
  const DonorWindow::Reply reply =
      bulk_reply(lane, items.size(), is_timed ? std::optional(slot->sent_at) : std::nullopt,
                 is_timed && slot->resent, now);
  if (reply.took - lane.reply_times.unread > resend_write_after(context_.fleet.round_trip(donor)))
    context_.fleet.note_overdue(donor);
  share_.on_reply(donor, reply, now);
}

}  // namespace farfence::host
