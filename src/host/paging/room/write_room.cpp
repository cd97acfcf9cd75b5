#include "host/paging/room/write_room.h"

#include <algorithm>

#include "host/fleet/balancer.h"
#include "host/paging/fetching/zero_pages.h"

namespace farfence::host {
namespace {

using channel::Refusal;

constexpr Extent kMostAtOnce = 64;
constexpr Extent kBehindForEachAhead = 4;
constexpr size_t kMostBorrowed = 4;
constexpr size_t kMostRemembered = 1024;
constexpr Duration kRestAfterRefusal = 100ms;
constexpr Duration kSparingFor = 1s;
// A write that waits is looked at far more often. So it has gone, or this daemon was paused.
constexpr Duration kNeedLasts = 1s;

}  // namespace

bool WriteRoom::await(const Fault& fault, Instant now) {
  const auto [entry, is_new] = needs_.try_emplace(extent_of(fault.page));
  Need& need = entry->second;
  if (is_new || now - need.looked_at > kNeedLasts) {
    need = {.since = now};
    news_ = true;
    if (!context_.committed(fault.page)) look_ahead_of(fault.page);
  }
  need.looked_at = now;
  return need.asked_at < look_at(fault, now).since + kLeastWait || !need.hopeless;
}

bool WriteRoom::await_home(const Fault& fault, Instant now) {
  if (now - std::exchange(home_.looked_at, now) > kNeedLasts) {
    home_ = {.since = now,
             .looked_at = now,
             .refusal = Refusal::replicas,
             .cause = "some of its memory has lost every copy, and no donor can take that"};
  }
  if (!home_.hopeless && now - home_.since >= kPatienceWithOutage) {
    const ExtentMap& map = context_.map;
    home_.since = now;
    home_.hopeless = std::ranges::any_of(map.open_extents(), [&](Extent extent) {
      return map.agenda().waited_for(extent, Waiter::write) && map.copies(extent).empty();
    });
  }
  return now < look_at(fault, now).since + kLeastWait || !home_.hopeless;
}

WriteRoom::Write& WriteRoom::look_at(const Fault& fault, Instant now) {
  Write& write = writes_[{fault.thread, fault.page}];
  if (now - write.looked_at > kNeedLasts) write = {};
  write.since = std::min(write.since, now);
  write.looked_at = now;
  return write;
}

bool WriteRoom::fail(const Fault& fault, Instant now) {
  if (signalled_) return false;
  const Extent extent = extent_of(fault.page);
  const bool has_room = context_.committed(fault.page);
  const Need& need = has_room ? home_ : needs_.at(extent);
  if (!has_room) given_up_[extent] |= need.in_outage;
  Write& write = writes_.at({fault.thread, fault.page});
  write.since = kNever;
  const std::string reason = "cannot write to more memory: " + need.cause;
  if (std::exchange(write.signalled, true)) {
    context_.kill_notice.give(reason, now);  // It blocks or ignores the signal, or is in a system call.
    return true;
  }
  if (context_.run.on_refusal) context_.run.on_refusal(need.refusal, reason);
  channel::RefusedWrite& notice = context_.channel.refused_write;
  notice.thread = fault.thread;
  notice.page = fault.page;
  notice.reason = decltype(notice.reason)::from(reason);
  notice.untold = signalled_ = news_ = true;
  context_.surroundings.ring_evictor();
  failed_ = fault;
  return true;
}

void WriteRoom::keep(Extent first, Extent end) {
  std::erase_if(granted_ahead_, [&](Extent extent) { return extent >= first && extent < end; });
  std::erase_if(borrowed_, [&](const auto& entry) { return entry.first >= first && entry.first < end; });
}

void WriteRoom::forget(Extent first, Extent end) {
  if (first < end) given_up_.erase(given_up_.lower_bound(first), given_up_.lower_bound(end));
}

void WriteRoom::look_ahead_of(Page page) {
  const Extent extent = extent_of(page);
  if (context_.run.commit != channel::Commit::touch || std::exchange(looked_ahead_of_, extent) == extent)
    return;
  const auto is_filled = [&](Extent other) {
    return context_.map.committed(other) &&
           (context_.table.holds_any(other) || context_.table.written(other));
  };
  Extent behind = 0;
  while (behind < std::min(extent, kMostAtOnce * kBehindForEachAhead) && is_filled(extent - behind - 1))
    ++behind;
  const Extent lead = (behind + 1) / kBehindForEachAhead;
  const Extent end = std::min(extent + 1 + lead, kArenaExtents);
  Extent next = extent + 1;
  while (next < end && context_.map.committed(next)) ++next;
  if (next - (extent + 1) > lead / 2) return;
  for (; next < end && context_.channel.writable.test(first_page_of(next)); ++next) {
    if (!context_.map.committed(next)) news_ |= ahead_.insert(next).second;
  }
}

// A spinning thread's first write passes for a read, so one page is not enough.
bool WriteRoom::note_read(Page page, Instant now) {
  const Extent extent = extent_of(page);
  if (!lacks_room(extent) || now < sparing_until_ || !context_.channel.ends.both_have(channel::kZeroPages))
    return false;
  if (context_.table.frames_in(extent) > 1 && read_.size() + borrowed_.size() < kMostBorrowed)
    news_ |= read_.emplace(extent, page).second;
  return true;
}

bool WriteRoom::lacks_room(Extent extent) const {
  return !context_.map.committed(extent) && context_.channel.on_touch.test(extent);
}

Instant WriteRoom::step(Instant now) {
  std::erase_if(needs_, [&](const auto& entry) {
    return now - entry.second.looked_at > kNeedLasts || !lacks_room(entry.first);
  });
  std::erase_if(writes_, [&](const auto& entry) { return now - entry.second.looked_at > kNeedLasts; });
  if (signalled_ && !context_.channel.refused_write.untold) {
    signalled_ = false;
    context_.space.wake({failed_.page, 1});
  }
  if (const auto verdict = busy() ? ask(now) : std::nullopt)
    end(*verdict, verdict == Refusal::host ? Charge::kNoRoomForState : charge_.cause_of(*verdict), now);
  if (!borrowed_.empty()) use_borrowed_room();
  return !has_work() ? kNever : now + (!borrowed_.empty() ? 50us : busy() ? 1ms : 10ms);
}

// One extent at a time, since faults wait meanwhile. A page that is being mapped may be writable.
void WriteRoom::use_borrowed_room() {
  const auto [extent, read] = *borrowed_.begin();
  const bool is_its_own = context_.table.may_have_changed(extent) || !context_.map.committed(extent);
  if (!is_its_own) show_zero_pages_in_extent_of(context_, read);
  if (!is_its_own && !give_back_if_unwritten(extent)) return;
  borrowed_.erase(extent);
}

bool WriteRoom::give_back_if_unwritten(Extent extent) {
  if (!context_.map.committed(extent) || context_.table.may_have_changed(extent)) return false;
  for (Page page = first_page_of(extent); page < first_page_of(extent + 1); ++page) {
    if (const PageState state = context_.table.state(page); is_in_call(state) || is_newer_here(state))
      return false;
  }
  release(extent);
  context_.table.count_change();
  charge_.review();
  return true;
}

void WriteRoom::begin(Instant now) {
  if (busy() || !charge_.counts_are_whole()) return;
  choose(now);
  if (!busy()) return;
  asked_at_ = now;
  if (const Result<> allowed = charge_.expect(asked_.size()); !allowed)
    return end(Refusal::limit, allowed.error(), now);
  step(now);
}

void WriteRoom::choose(Instant now) {
  if (now < sparing_until_) {
    ahead_.clear();
    read_.clear();
    const auto first =
        std::ranges::min_element(needs_, {}, [](const auto& entry) { return entry.second.ask_at; });
    if (first != needs_.end() && first->second.ask_at <= now) asked_.push_back(first->first);
  } else {
    for (const auto& [extent, need] : needs_) {
      if (asked_.size() < kMostAtOnce) asked_.push_back(extent);
      ahead_.erase(extent);
    }
    while (!ahead_.empty() && asked_.size() < kMostAtOnce)
      asked_.push_back(ahead_.extract(ahead_.begin()).value());
  }
  std::erase_if(asked_, [&](Extent extent) { return !lacks_room(extent); });
  std::erase_if(read_, [&](const auto& entry) {
    return !asked_.empty() || !lacks_room(entry.first) || context_.fork != ForkStage::none;
  });
  for (const auto& [extent, page] : read_) {
    context_.table.forget_changes(extent);
    asked_.push_back(extent);
  }
  std::ranges::sort(asked_);
}

std::optional<Refusal> WriteRoom::ask(Instant now) {
  if (!commitment_)
    commitment_.emplace(context_.map, context_.replicas.grants, context_.fleet, asked_, charge_.claim());
  // At every step, since a call may have released them meanwhile.
  const bool is_backed =
      context_.replicas.back(asked_, context_.map.tally().count_committed() + asked_.size());
  return is_backed ? commitment_->step(now) : Refusal::host;
}

void WriteRoom::end(Refusal verdict, const std::string& cause, Instant now) {
  commitment_.reset();
  for (const Extent extent : asked_) {
    if (verdict == Refusal::none) given_up_.erase(extent);
    auto read = read_.extract(extent);
    if (verdict != Refusal::none || !context_.channel.on_touch.test(extent)) {
      release(extent);
    } else if (read && !needs_.contains(extent)) {
      borrowed_.insert(std::move(read));
    } else if (!needs_.contains(extent)) {
      context_.table.forget_changes(extent);
      granted_ahead_.push_back(extent);
      if (granted_ahead_.size() > kMostRemembered) granted_ahead_.pop_front();
    }
  }
  std::erase_if(needs_, [&](const auto& entry) { return !lacks_room(entry.first); });
  std::erase_if(writes_, [&](const auto& entry) { return !lacks_room(extent_of(entry.first.second)); });
  if (verdict != Refusal::none) {
    sparing_until_ = now + kSparingFor;
    const auto entry = asked_.size() == 1 ? needs_.find(asked_.front()) : needs_.end();
    if (entry != needs_.end() && !give_back_unused()) {
      entry->second.refusal = verdict;
      entry->second.cause = cause;
      note_refusal(entry->first, entry->second, now);
    }
  }
  asked_.clear();
  ++verdicts_;
  context_.table.count_change();
  charge_.expect_nothing();
}

void WriteRoom::note_refusal(Extent extent, Need& need, Instant now) {
  Fleet& fleet = context_.fleet;
  need.asked_at = asked_at_;
  need.ask_at = now + kRestAfterRefusal;
  need.in_outage = need.refusal == Refusal::replicas;
  if (need.refusal == Refusal::capacity) {
    std::ignore =
        fleet.balancer.spread_room(fleet.room.ceiling_if_even(charge_.claim()), context_.map.wanted());
    need.in_outage = fleet.room.is_short_by_an_outage();
  }
  if (const auto earlier = given_up_.find(extent);
      earlier != given_up_.end() && (earlier->second || !need.in_outage)) {
    need.hopeless = true;
  } else if (need.refusal == Refusal::replicas) {
    need.hopeless = now - need.since >= kPatienceWithOutage;
  } else {
    const bool awaits_return = need.in_outage && now - need.since < kPatienceWithOutage - kPatience;
    need.refused_since = awaits_return ? kNever : std::min(need.refused_since, now);
    need.hopeless = need.refused_since <= now - kPatience;
  }
}

bool WriteRoom::give_back_unused() {
  bool any = false;
  for (const auto& [extent, read] : std::exchange(borrowed_, {})) any |= give_back_if_unwritten(extent);
  for (const Extent extent : std::exchange(granted_ahead_, {})) {
    if (!context_.map.committed(extent) || context_.table.holds_any(extent) ||
        context_.table.may_have_changed(extent))
      continue;
    release(extent);
    any = true;
  }
  return any;
}

void WriteRoom::release(Extent extent) {
  if (context_.map.open_extents().contains(extent)) context_.map.close(extent);
  context_.replicas.unback_closed(extent, extent + 1);
}

Instant WriteRoom::waiting_since() const {
  Instant since = kNever;
  for (const auto& [extent, need] : needs_) since = std::min(since, need.since);
  return since;
}

}  // namespace farfence::host
