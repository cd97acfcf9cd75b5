#include "host/paging/evicting/eviction.h"

#include <algorithm>
#include <utility>

#include "host/paging/parents_copies.h"

namespace farfence::host {
namespace {

using channel::Action;

// However many pages are stuck, these stay too, so that an instruction that touches several can finish.
constexpr uint64_t kWorkingPages = RightOfWay::kTurns * RightOfWay::kPagesEach;
constexpr size_t kLongestSearch = 8192;
constexpr Duration kRetryPinned = 100ms;
constexpr Duration kCostOfRetry = 2us;  // For each page.
constexpr Duration kRetryUnwritable = 20ms;
constexpr Duration kRetryRefill = 5ms;

constexpr Duration kSheddingEndsAfter = 100ms;  // Without an order. No fault waits for pages that stay.
constexpr Duration kBetweenFaultsWhileGivingWay = 1ms;
constexpr uint64_t kForfeitedForEachPage = 3;
constexpr uint64_t kMostForfeited = 64;  // A fault may wait until so many pages have left.
// In a hurry, pages leave by the block until this many are left to go, which take 50 ms at worst.
constexpr uint32_t kNeighbours = 128;
constexpr uint64_t kLeftForReplacementOrder = 2048;

// A busy process keeps as many frames in hand as it uses while an order queues, is carried out and is
// written.
constexpr Duration kTimeToFree = 8ms;
constexpr uint64_t kLargestBatch = 128;        // That an order waits for.
constexpr Duration kPressureLasts = 200ms;     // After a fault has waited for a frame, batches are smaller.
constexpr unsigned kMostScatteredSteps = 160;  // Keeps the lock's hold short.
constexpr size_t kLeastRun = 16;
constexpr uint64_t kLeastToOverlap = 16;  // Pages that are worth an order beside another.
// Stopping and waking the threads takes as long as a hundred moves in a pause do: see channel/pause.h.
constexpr unsigned kStepsForPause = 384;

// Dirty pages. More gain nothing, and keep their frames for longer.
constexpr uint64_t kWorthATest = 32;
constexpr uint64_t kWorthAPause = 160;
constexpr Duration kLongestGathering = 20ms;

}  // namespace

void Eviction::restore() {
  for (size_t index = 0; index < orders_.size(); ++index)
    restore(context_.channel.orders[index], orders_[index]);
  for (const auto& slot : context_.channel.outbox_pages) {
    if (const Page page = slot - 1; context_.committed(page)) departures_.note(page);
  }
}

void Eviction::restore(const channel::Order& order, OrderBooks& books) {
  books.issued = order.issued;
  last_number_ = std::max(last_number_, books.issued);
  books.busy = order.settled != books.issued;
  if (!books.busy) return;
  ++busy_;
  std::vector<Victim>& victims = books.victims;
  for (const channel::Step step :
       std::span(order.steps).first(std::min(order.step_count, channel::kOrderSteps))) {
    if (step.action == Action::discard || !step.pages.within_arena()) return;
    for (Page page = step.pages.first; page < step.pages.end() && victims.size() < channel::kOrderPages;
         ++page) {
      const Victim victim{page, step.action == Action::move, order.pages[victims.size()].slot};
      if ((victim.dirty && !context_.committed(page)) || context_.table.state(page) != PageState::absent)
        return;
      if (victim.dirty && !outbox_.lend_exactly(victim.slot)) return;
      context_.table.set_state(page, victim.dirty ? PageState::moving : PageState::dropping);
      victims.push_back(victim);
    }
  }
}

bool Eviction::settle(Instant now) {
  context_.usage.outbox_slots =
      outbox_memory_.trim(outbox_.free_slots(), outbox_.capacity(), context_.surroundings);
  const uint32_t before = busy_;
  for (size_t index = 0; index < orders_.size(); ++index) {
    channel::Order& order = context_.channel.orders[index];
    OrderBooks& books = orders_[index];
    if (books.busy && order.done.load(std::memory_order_acquire) == books.issued) settle(order, books, now);
  }
  return busy_ != before;
}

void Eviction::settle(channel::Order& order, OrderBooks& books, Instant now) {
  if (books.is_examination) enter(examiner_.finish(), now);
  const size_t pinned_before = pinned_.size();
  std::vector<Page> made_clean;
  std::vector<Page> dropped;
  std::vector<Page> awaited;
  dropped.reserve(books.victims.size());
  for (size_t index = 0; index < books.victims.size(); ++index) {
    const auto [page, dirty, slot, flushed, wanted] = books.victims[index];
    const channel::Outcome outcome = order.pages[index].outcome;
    if (wanted && dirty) awaited.push_back(page);
    if (!flushed) departures_.note(page);
    if (outcome == channel::Outcome::returned && dirty) {
      outbox_.hand_back(slot);
      context_.admit(page, /*dirty=*/true, Arrival::demanded);
    } else if (outcome != channel::Outcome::gone) {
      if (dirty) outbox_.hand_back(slot);
      set_aside(page, dirty || context_.table.version(page) == kLostVersion, pinned_);
      retry_pinned_at_ = std::min(retry_pinned_at_, now + kRetryPinned);
    } else if (dirty) {
      outbox_.fill(slot, page, now);
      if (flushed) made_clean.push_back(page);
    } else {
      dropped.push_back(page);
      context_.table.anticipate_word(page);
    }
  }
  if (!books.victims.empty()) {
    in_vain_ = pinned_.size() - pinned_before == books.victims.size();
    if (in_vain_) retry_pinned_at_ = now + kRetryPinned;
  }
  books.victims.clear();
  order.settled.store(books.issued, std::memory_order_release);
  books.busy = false;
  --busy_;
  // No page may be mapped again sooner: a new daemon would settle the order again, and take it for unmapped.
  for (const Page page : dropped) context_.table.set_state(page, PageState::absent);
  for (const Page page : made_clean) show_if_reserved(page);
  for (const Page page : awaited) context_.space.wake({page, 1});
}

Eviction::Wish Eviction::want_back(Page page, Instant now) {
  const std::pair sought(context_.table.state(page) == PageState::moving, page);
  for (size_t index = 0; index < orders_.size(); ++index) {
    OrderBooks& books = orders_[index];
    const auto victim = std::ranges::lower_bound(books.victims, sought, {}, &Victim::rank);
    if (victim == books.victims.end() || victim->rank() != sought) continue;
    if (channel::Order& order = context_.channel.orders[index]; order.done == books.issued) {
      settle(order, books, now);
      context_.surroundings.wake_for_faults();
      return Wish::settled;
    }
    if (victim->dirty && (victim->flushed || !admits_recall(now))) return Wish::waits;
    if (!std::exchange(victim->wanted, true)) {
      if (victim->dirty) context_.channel.wanted.add(victim->slot);
      context_.surroundings.ring_returner();
    }
    return victim->dirty ? Wish::made : Wish::waits;
  }
  return Wish::waits;
}

void Eviction::enter(Examiner::Findings findings, Instant now) {
  if (findings.free.empty() && findings.held.empty()) return;
  in_vain_ = findings.free.empty();
  has_examined_ |= !in_vain_;
  exhausted_ &= in_vain_;
  readmit(findings.free, &PagePolicy::put_back);
  pinned_.insert(pinned_.end(), findings.held.begin(), findings.held.end());
  if (!findings.held.empty()) retry_pinned_at_ = std::min(retry_pinned_at_, now + kRetryPinned);
  if (in_vain_) retry_pinned_at_ = now + kRetryPinned;
}

bool Eviction::may_examine() const {
  return examiner_.has_victims() && !examiner_.is_examining() && may_order();
}

void Eviction::examine_victims(Instant now) {
  if (!may_examine()) return;
  const size_t index = free_order();
  enter(examiner_.begin_for_victims(index), now);
  if (examiner_.is_examining()) announce(index, /*is_examination=*/true);
}

void Eviction::order_examined_before_fork(Instant now) {
  if (!std::exchange(has_examined_, false) || context_.fork != ForkStage::draining || !may_order() ||
      context_.channel.holds.forking)
    return;
  choose_victims(std::min<uint64_t>(std::max<int64_t>(shortfall(now), 0), spare_pages()), now);
  put_back_passed_over();
  if (!victims_.empty()) issue_victims();
}

bool Eviction::awaits_order() const {
  for (size_t index = 0; index < orders_.size(); ++index) {
    if (orders_[index].busy && context_.channel.orders[index].done != orders_[index].issued) return true;
  }
  return false;
}

// An outbox that has stalled is only late, for as long as its pages have donors to go to.
bool Eviction::will_free_frames(Instant now) const {
  if (outbox_.short_of_replicas()) return false;
  return context_.table.count(PageState::outbox) != 0 || awaiting_outbox_ ||
         (!short_of_replicas() && !is_stuck(now));
}

bool Eviction::awaits_process() const {
  return awaits_order() || context_.channel.drops.turn == channel::Drops::Turn::process;
}

// By the orders that queue, the process sees that it needs more evictors. Those of dirty pages may also share
// a test for holders, so more queue then. Clean and dirty victims are ordered apart, so two must be free.
bool Eviction::may_order() const {
  const uint64_t evictors = uint64_t{1} + context_.channel.assistants.load(std::memory_order_relaxed);
  return busy_ < (context_.channel.wanted.returner != 0
                      ? channel::kOrders - 1
                      : std::min<uint64_t>(evictors + 2, channel::kOrders - 1));
}

// A flush is no eviction, so a reservation gets the page back at once. It is clean once it is written back.
void Eviction::show_if_reserved(Page page) {
  if (context_.table.mapped() >= eviction_floor(context_.frames.reserved()) ||
      context_.channel.writable.test(page))
    return;
  if (context_.space.install({page, 1}, outbox_.contents(page), /*writable=*/false).pages != 0)
    outbox_.show(page);
}

// The wait is about as long as a pass, so that passes take half of the evictor's time at most.
void Eviction::hasten_retry(Instant now) {
  in_vain_ = false;
  if (!pinned_.empty())
    retry_pinned_at_ = std::min(retry_pinned_at_, now + static_cast<int64_t>(pinned_.size()) * kCostOfRetry);
}

uint64_t Eviction::unreserved_frames() const {
  const uint64_t target = context_.frames.target();
  return target - std::min(target, eviction_floor(context_.frames.reserved()));
}

uint64_t Eviction::frames_to_keep_free() const {
  const uint64_t target = context_.frames.target();
  return std::max(eviction_slack(target) + context_.policy.headroom(),
                  std::min({turnover_.frames_in(kTimeToFree), target / 8, unreserved_frames()}));
}

// How many pages may be chosen, at most. Those that were left to children still fill the reservation.
uint64_t Eviction::spare_pages() const {
  const PageTable& table = context_.table;
  const uint64_t resident = table.mapped() + table.count(PageState::shared_dirty);
  return std::min(minus_or_zero(resident, eviction_floor(context_.frames.reserved())),
                  minus_or_zero(table.queued(), kWorkingPages));
}

// Frames to free, beyond those that are on their way out.
int64_t Eviction::shortfall(Instant now) const {
  const uint64_t quota = std::min(context_.frames.target(), context_.frames.allowance());
  const PageTable& table = context_.table;
  const uint64_t staying = table.held() - table.count(PageState::dropping) - table.count(PageState::moving) -
                           outbox_.expected(now);
  return static_cast<int64_t>(staying + std::min(frames_to_keep_free(), quota / 2)) -
         static_cast<int64_t>(quota);
}

// A job that rewrites its memory in order has its pages tested by the block, if two of those can be under
// way.
bool Eviction::moves_blocks() const {
  return last_moved_runs_ && !context_.run.latency_class &&
         std::min({frames_to_keep_free(), unreserved_frames(), outbox_.capacity()}) >=
             2 * channel::kBlockPages;
}

bool Eviction::awaits_slots_for_block(Instant now) const {
  const uint64_t used = channel::kOutboxSlots - outbox_.free_slots().size();
  return moves_blocks() && used + channel::kBlockPages > outbox_.capacity() && !outbox_.stalled(now) &&
         !short_of_replicas();
}

// Each order costs several wake-ups. But a service with a small quota needs what is left of its slack.
uint64_t Eviction::pages_worth_an_order(Instant now) const {
  if (moves_blocks()) return channel::kBlockPages;
  const uint64_t smallest = context_.run.latency_class ? 0 : eviction_slack(0) / 2;
  const uint64_t parts = uint64_t{pausing() ? 2U : 4U} * (now < pressed_until_ ? 2 : 1);
  const uint64_t largest = pausing() ? kStepsForPause : kLargestBatch;
  return std::clamp(std::min(frames_to_keep_free(), unreserved_frames()) / parts, smallest, largest);
}

// A test for holders, and a pause, cost nearly as much for one page as for dozens. So soon after one, clean
// victims go ahead until the dirty ones are worth another. See journal/gathered-pages.md.
bool Eviction::gathers_dirty_pages(Instant now) const {
  return now - last_moves_at_ < kLongestGathering && !last_moved_runs_ && context_.fork == ForkStage::none &&
         !context_.table.inherited.is_counting() &&
         gathered_.size() < std::min(pages_worth_an_order(now), pausing() ? kWorthAPause : kWorthATest);
}

int64_t Eviction::frames_until_due(Instant now) const {
  if (awaits_slots_for_block(now)) return kLargestBatch;
  // Otherwise each few slots that come free would cost an order.
  if (outbox_.expected(now) > outbox_.capacity() * 3 / 4) return kLargestBatch;
  // Between pauses, short orders of clean pages keep frames free for the time that the dirty ones take.
  const uint64_t batch = pages_worth_an_order(now) / (pausing() && gathers_dirty_pages(now) ? 4 : 1);
  const int64_t attainable = std::min(shortfall(now), static_cast<int64_t>(spare_pages()));
  // An examination is about to yield better victims.
  const uint64_t overlap =
      std::max(kLeastToOverlap, examiner_.is_examining() ? frames_to_keep_free() / 2 : 0);
  return static_cast<int64_t>(busy() ? std::max(batch, overlap) : batch) - attainable;
}

bool Eviction::admits_fault(Instant now) {
  // Otherwise a busy child would load a page into each frame that it is meant to give up.
  const bool sheds =
      context_.fork == ForkStage::none && !short_of_replicas() && now - last_order_ < kSheddingEndsAfter;
  if (sheds && !context_.table.inherited.may_load(context_.table, context_.frames)) return false;
  if (context_.run.latency_class || !context_.giving_way() || !must_shrink()) return true;
  if (context_.free_frames() == 0) return true;  // It must be seen to starve.
  if (now < next_admission_) return false;
  next_admission_ = now + kBetweenFaultsWhileGivingWay;
  return true;
}

// A process that took each page back before it was written would never give up a frame.
bool Eviction::admits_recall(Instant now) const {
  if (context_.fork != ForkStage::none || short_of_replicas()) return true;
  if (!context_.run.latency_class && context_.giving_way()) return false;
  return context_.forfeited == 0 || context_.free_frames() != 0 || outbox_.stalled(now);
}

// It is over its quota, and has more pages that can leave than it needs to get on.
bool Eviction::must_shrink() const {
  const PageTable& table = context_.table;
  const uint64_t leaving = table.count(PageState::moving) + table.count(PageState::outbox);
  return table.held() > context_.frames.target() && spare_pages() + leaving > eviction_slack(0) &&
         !in_vain_ && !short_of_replicas() && context_.fork == ForkStage::none;
}

// While it must shrink, each page that comes in costs it further frames. So however fast it faults, it gets
// back only a quarter of the frames that it frees.
void Eviction::follow_quota() {
  FrameAccount& frames = context_.frames;
  const uint64_t admitted =
      context_.usage.total_admitted - std::exchange(total_admitted_, context_.usage.total_admitted);
  const uint64_t most =
      must_shrink() ? std::min(context_.allowance_but_for(frames.target()), kMostForfeited) : 0;
  context_.forfeited = std::min(context_.forfeited + kForfeitedForEachPage * admitted, most);

  const uint64_t held = context_.table.held();
  const uint64_t paid = std::min(context_.forfeited, context_.allowance_but_for(held));
  const uint64_t unneeded = context_.allowance_but_for(std::max(frames.target(), held + eviction_slack(0)));
  const uint64_t wanted = frames_to_keep_free();
  if (const uint64_t surplus = std::max(paid, unneeded); surplus != 0) {
    frames.give_back(surplus);
    context_.forfeited -= std::min(context_.forfeited, surplus);
  } else if (context_.free_frames() < wanted) {
    frames.ask(2 * wanted - context_.free_frames());
  }
}

Instant Eviction::evict(bool pressed, Instant now) {
  turnover_.advance(now);
  if (pressed) pressed_until_ = now + kPressureLasts;
  examiner_.note_dirty_pages();
  const Instant look_at_shared_at = examiner_.look_at_shared(now);
  examine_victims(now);
  context_.usage.frameless = context_.table.count(PageState::shared_dirty);
  review_rationing(context_);
  follow_quota();
  context_.table.inherited.review(context_.table, context_.frames);
  // However slow a pass that frees nothing, a fault that waits must see its end.
  if (now >= retry_pinned_at_ && in_vain_ && (busy() || pressed)) {
    retry_pinned_at_ = now + kRetryPinned;
  } else if (now >= retry_pinned_at_) {
    readmit(pinned_, &PagePolicy::keep);
    retry_pinned_at_ = kNever;
  }
  if (awaiting_outbox_ && outbox_.stalled(now)) {
    retry_unwritable_at_ = now + kRetryUnwritable;  // They would only be set aside again.
  } else if (awaiting_outbox_ || now >= retry_unwritable_at_) {
    retry_unwritable(now);
  }
  if (may_order()) order_probes(now);
  const PageTable& table = context_.table;
  if (is_due(now) ||
      (!busy() && !awaits_slots_for_block(now) && (pressed || table.held() > context_.frames.target()))) {
    const auto wanted = static_cast<uint64_t>(std::max<int64_t>(shortfall(now), 0));
    const uint64_t spare = spare_pages();
    exhausted_ = spare == 0;
    choose_victims(std::min(wanted, spare), now);
    put_back_passed_over();
    if (!victims_.empty()) {
      last_order_ = now;
      if (std::ranges::any_of(victims_, &Victim::dirty)) last_moves_at_ = now;
      turnover_.add(victims_.size());
      context_.channel.wanted.drops_in_pieces = drops_in_pieces(now);
      issue_victims();
      if (is_due(now)) return now;  // One order at a time keeps the lock's holds short.
    } else if (!exhausted_ && wanted != 0 && !examiner_.is_full() &&
               (may_move_more() || seeks_clean_pages(now))) {
      return now;  // The search was cut short.
    }
  }
  if (may_examine()) return now;
  return std::min({retry_pinned_at_, retry_unwritable_at_, look_at_shared_at,
                   departures_.are_wanted() ? now + kRetryRefill : kNever});
}

bool Eviction::must_stay(Page page) const {
  return is_in_call(context_.table.state(page)) || context_.right_of_way.covers(page) ||
         context_.fetched == page;
}

bool Eviction::may_move_more() const {
  return outbox_.has_room() && context_.table.inherited.may_move_more(context_.table, context_.frames);
}

// A busy child makes copies as fast as they leave, so its shared pages get as many turns as those.
std::optional<Page> Eviction::next_victim(bool shared_first) {
  InheritedPages& inherited = context_.table.inherited;
  if (shared_first && copies_in_turn_ > 0) {
    if (const auto shared = next_shared_page()) return shared;
  }
  if (context_.table.queued() <= kWorkingPages) return std::nullopt;
  const auto copy =
      inherited.has_many_copies(context_.frames) ? inherited.next_copy(context_.table) : std::nullopt;
  if (!copy || must_stay(*copy)) return context_.policy.choose_victim();
  context_.policy.forget(*copy);
  return copy;
}

std::optional<Page> Eviction::next_shared_page() {
  while (context_.table.queued() > kWorkingPages && passed_over_.size() < kLongestSearch) {
    const auto page = context_.policy.choose_victim();
    if (!page) break;
    if (!context_.table.inherited.is_own(*page)) {
      --copies_in_turn_;
      return page;
    }
    passed_over_.push_back(*page);
  }
  copies_in_turn_ = 0;
  put_back_passed_over();
  return std::nullopt;
}

std::optional<Page> Eviction::next_gathered() {
  while (!gathered_.empty() && context_.table.queued() > kWorkingPages) {
    const Page page = gathered_.front();
    gathered_.pop_front();
    // One that has left and come back is the policy's again.
    if (context_.table.state(page) == PageState::dirty && context_.table.take_unlisted(page)) return page;
  }
  return std::nullopt;
}

// Some may have been chosen since, as a child's copies or as neighbours.
void Eviction::put_back_passed_over() {
  for (const Page page : std::exchange(passed_over_, {})) {
    if (is_queued(context_.table.state(page))) context_.policy.put_back(page);
  }
}

void Eviction::choose_victims(uint64_t count, Instant now) {
  count = std::min<uint64_t>(count, moves_blocks() ? channel::kBlockPages : channel::kOrderPages);
  const bool clean_only = seeks_clean_pages(now);
  const bool shared_first = copies_in_turn_ >= kNeighbours;
  const InheritedPages& inherited = context_.table.inherited;
  const bool by_block = leaves_by_block() && !inherited.has_many_copies(context_.frames);
  const unsigned most_steps = by_block    ? channel::kOrderSteps - kNeighbours
                              : pausing() ? kStepsForPause
                                          : kMostScatteredSteps;
  const uint64_t most_drops = by_block ? most_steps : most_separate_drops();
  bool gathers = gathers_dirty_pages(now);
  bool any_dirty = false;
  unsigned steps = 0;
  for (size_t seen = 0; seen < kLongestSearch && victims_.size() < count; ++seen) {
    if (steps >= most_steps || (steps >= most_drops && !any_dirty)) return;
    if (!may_move_more() && !clean_only) return;
    if (shared_first && copies_in_turn_ == 0 && !victims_.empty()) return;
    auto page = gathers ? std::nullopt : next_gathered();
    if (!page) page = next_victim(shared_first);
    if (!page && std::exchange(gathers, false)) continue;
    if (!page) {
      exhausted_ = true;
      return;
    }
    context_.anticipate_departure(context_.policy.likely_victim());
    if (must_stay(*page)) {
      passed_over_.push_back(*page);
      continue;
    }
    const bool dirty = context_.table.state(*page) == PageState::dirty;
    const bool no_replicas = dirty && context_.map.write_targets(extent_of(*page)).empty();
    if (no_replicas || (dirty && (clean_only || !outbox_.has_room()))) {
      if (no_replicas) context_.map.note_waiter(extent_of(*page), Waiter::write);
      set_aside(*page, true, unwritable_);
      awaiting_outbox_ |= !no_replicas && !outbox_.short_of_replicas();
      retry_unwritable_at_ = std::min(retry_unwritable_at_, now + wait_for_unwritable());
      continue;
    }
    if (dirty && examiner_.must_examine(*page)) {
      if (examiner_.is_full()) return passed_over_.push_back(*page);
      examiner_.add_victim(*page);
      continue;
    }
    if (dirty && gathers) {
      context_.table.set_state(*page, PageState::dirty, /*unlisted=*/true);
      gathered_.push_back(*page);
      gathers = gathers_dirty_pages(now);
      if (!gathers && victims_.size() + gathered_.size() > count) return;  // They leave together, next time.
      continue;
    }
    const bool continues = !victims_.empty() && victims_.back().dirty == dirty &&
                           (victims_.back().page + 1 == *page || victims_.back().page == *page + 1);
    if (inherited.has_many_copies(context_.frames) && inherited.is_own(*page)) ++copies_in_turn_;
    if (!take(*page, dirty ? PageState::dirty : PageState::clean)) {
      passed_over_.push_back(*page);
      continue;
    }
    const bool is_copied = dirty && !context_.channel.writable.test(*page);  // Each step of those has a test.
    steps += (continues ? 0 : 1) + (by_block || is_copied ? take_neighbours(*page, count) : 0);
    any_dirty |= dirty;
  }
}

// Before Linux 6.16 each drop flushes too. The slack must then be enough for every evictor to have an order.
uint64_t Eviction::most_separate_drops() const {
  constexpr uint64_t kLeast = 32;
  const uint64_t assistants = context_.channel.assistants.load(std::memory_order_relaxed);
  return std::max(frames_to_keep_free() / (assistants + 4), kLeast);
}

// Passing over the dirty pages can cost a process its best clean ones, so a short stall is left to the slack.
bool Eviction::seeks_clean_pages(Instant now) const {
  const uint64_t target = context_.frames.target();
  return outbox_.stalled(now) && (short_of_replicas() || context_.table.held() > target ||
                                  context_.free_frames() <= eviction_slack(target) / 2);
}

// Each piece's TLB flush interrupts every running thread, so this is only for a scan by one of them. Nor may
// it slow a job whose frames a reservation waits for.
bool Eviction::drops_in_pieces(Instant now) const {
  constexpr Duration kAloneAfter = 100ms;
  return context_.scanning && now - context_.last_thread_since > kAloneAfter &&
         context_.link.urgent_reads_about(now) && !context_.giving_way();
}

// Speed matters more than which pages go first if a reservation waits, or if most are about to go.
bool Eviction::leaves_by_block() const {
  const uint64_t held = context_.table.held();
  const uint64_t target = context_.frames.target();
  return held > target + kLeftForReplacementOrder && (context_.giving_way() || held > 2 * target);
}

// Pages are removed by the run, and sent by the extent. Returns how many steps these add, at most.
unsigned Eviction::take_neighbours(Page page, uint64_t count) {
  const bool may_write = !short_of_replicas() && !context_.map.write_targets(extent_of(page)).empty();
  const Page first = page - page % kNeighbours;
  unsigned steps = 0;
  PageState last = PageState::absent;
  for (Page next = first; next < first + kNeighbours && victims_.size() < count; ++next) {
    const PageState state = must_stay(next) ? PageState::absent : context_.table.state(next);
    if ((state == PageState::clean || (state == PageState::dirty && may_write && may_move_more())) &&
        take(next, state)) {
      context_.policy.forget(next);
      steps += state != last ? 1 : 0;
    }
    last = state;
  }
  return steps;
}

void Eviction::order_probes(Instant now) {
  const PageTable& table = context_.table;
  while (victims_.size() < channel::kOrderSteps && spare_pages() != 0 && outbox_.has_room() &&
         !short_of_replicas()) {
    const auto page = context_.policy.choose_probe(now);
    if (!page) break;
    const PageState state = table.state(*page);
    if (is_in_call(state) || must_stay(*page) ||
        (state == PageState::dirty && context_.map.write_targets(extent_of(*page)).empty()) ||
        !take(*page, state)) {
      context_.policy.keep(*page);
    }
  }
  if (!victims_.empty()) issue_victims();
}

bool Eviction::take(Page page, PageState state) {
  FARFENCE_CHECK(is_mapped(state));  // One in the outbox would be dropped as clean.
  const bool dirty = is_mapped_dirty(state);
  if (dirty && examiner_.must_examine(page)) return false;
  if (!context_.table.change(page, state, dirty ? PageState::moving : PageState::dropping)) return false;
  context_.habits.on_departure(page, dirty);
  victims_.push_back({.page = page, .dirty = dirty, .slot = dirty ? outbox_.lend() : 0});
  if (dirty) context_.channel.wanted.remove(victims_.back().slot);
  outbox_memory_.note_lending(outbox_.free_slots());
  return true;
}

// No fault on a clean page may wait for the dirty ones' moves and their test.
void Eviction::issue_victims() {
  std::ranges::sort(victims_, {}, &Victim::rank);
  const auto clean = static_cast<size_t>(std::ranges::count(victims_, false, &Victim::dirty));
  if (clean != 0) issue(std::span(victims_).first(clean));
  if (clean != victims_.size()) issue(std::span(victims_).subspan(clean));
  victims_.clear();
}

size_t Eviction::free_order() const {
  return std::ranges::find(orders_, false, &OrderBooks::busy) - orders_.begin();
}

void Eviction::issue(std::span<const Victim> victims) {
  const size_t free = free_order();
  channel::Order& order = context_.channel.orders.at(free);
  uint32_t steps = 0;
  channel::Step step{};
  for (size_t index = 0; index < victims.size(); ++index) {
    const Victim& victim = victims[index];
    const Action action = victim.dirty ? Action::move : Action::drop;
    if (index == 0 || step.action != action || step.pages.end() != victim.page) {
      step = {.action = action, .pages = {victim.page, 0}};
      ++steps;
    }
    ++step.pages.count;
    order.steps.at(steps - 1) = step;
    order.pages[index] = {.slot = victim.slot, .outcome = {}};
  }
  for (const channel::Step& each : std::span(order.steps).first(steps)) {
    if (each.action == Action::move) context_.table.inherited.release(each.pages, context_.space);
  }
  if (step.action == Action::move) {
    last_moved_runs_ = victims.size() >= kLeastRun * steps;
    context_.channel.wanted.may_test_blocks = !context_.run.latency_class;
  }
  order.step_count = steps;
  orders_[free].victims.assign(victims.begin(), victims.end());
  announce(free);
}

void Eviction::announce(size_t index, bool is_examination) {
  orders_[index].is_examination = is_examination;
  orders_[index].busy = true;
  orders_[index].issued = ++last_number_;
  ++busy_;
  context_.channel.orders[index].issued.store(last_number_, std::memory_order_release);
  context_.order_to_announce = true;
}

void Eviction::order_discard(PageRange pages) {
  context_.channel.orders[0].steps[0] = {.action = Action::discard, .pages = pages};
  context_.channel.orders[0].step_count = 1;
  announce(0);
}

PageRange Eviction::order_examination(PageRange pages) {
  examiner_.note_dirty_pages();
  while (pages.count != 0 && !examiner_.is_examining()) pages = examiner_.begin_for_flush(pages, /*order=*/0);
  if (examiner_.is_examining()) announce(0, /*is_examination=*/true);
  return pages;
}

PageRange Eviction::order_flush(PageRange pages) {
  Page page = pages.first;
  for (; page < pages.end() && victims_.size() < channel::kOrderSteps; ++page) {
    if (!context_.table.holds_any(extent_of(page))) {
      page = first_page_of(extent_of(page) + 1) - 1;
      continue;
    }
    const PageState state = context_.table.state(page);
    if (is_in_call(state) || (is_mapped_dirty(state) && !outbox_.has_room())) break;
    if (is_mapped_dirty(state) && take(page, state) && state == PageState::dirty)
      context_.policy.forget(page);
  }
  for (Victim& victim : victims_) victim.flushed = true;
  context_.habits.forget();  // A program that makes memory read-only has ended some phase of writing.
  if (!victims_.empty()) issue_victims();
  return {page, page < pages.end() ? pages.end() - page : 0};
}

void Eviction::set_aside(Page page, bool dirty, std::vector<Page>& list) {
  context_.table.set_state(page, dirty ? PageState::stuck_dirty : PageState::stuck_clean);
  list.push_back(page);
}

// Readmitting costs time for each page, so a long list waits longer.
Duration Eviction::wait_for_unwritable() const {
  return kRetryUnwritable + Duration(context_.table.mapped() * 100);
}

// Pages that still have nowhere to go stay aside, or writes would meanwhile take the frames left for reads.
void Eviction::retry_unwritable(Instant now) {
  std::vector<Page> stranded;
  std::erase_if(unwritable_, [&](Page page) {
    if (context_.table.state(page) != PageState::stuck_dirty ||
        !context_.map.write_targets(extent_of(page)).empty())
      return false;
    context_.map.note_waiter(extent_of(page), Waiter::write);
    stranded.push_back(page);
    return true;
  });
  readmit(unwritable_, std::exchange(awaiting_outbox_, false) ? &PagePolicy::put_back : &PagePolicy::keep);
  unwritable_ = std::move(stranded);
  retry_unwritable_at_ = unwritable_.empty() ? kNever : now + wait_for_unwritable();
}

void Eviction::readmit(std::vector<Page>& list, void (PagePolicy::*requeue)(Page)) {
  for (const Page page : list) {
    const PageState state = context_.table.state(page);
    if (state != PageState::stuck_clean && state != PageState::stuck_dirty) continue;
    context_.table.set_state(page, state == PageState::stuck_dirty ? PageState::dirty : PageState::clean);
    (context_.policy.*requeue)(page);
  }
  list.clear();
}

}  // namespace farfence::host
