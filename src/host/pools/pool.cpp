#include "host/pools/pool.h"

#include <thread>

namespace farfence::host {
namespace {

constexpr Duration kWatchIdleFor = 1s;
constexpr Duration kInUseFor = 100ms;
constexpr Duration kExpectReplyFor = 300us;
constexpr Duration kHelpFor = 1ms;
constexpr Duration kRetireAfter = 3s;  // Off duty.
// While polling. Asking for signals takes a microsecond, in which hints go unseen.
constexpr Duration kListenEvery = 3us;
constexpr Duration kListenWhenBusyEvery = 20us;
// On a host that is short of cores every worker is held up now and then, and more threads would not help.
// So beyond these spares, one is added only for a worker that is blocked.
constexpr unsigned kSpareWorkers = 2;

}  // namespace

// The first of these that has work makes the step's one visit.
bool Pool::step(Worker& worker) {
  const Instant now = system_.now();
  report_for_work(worker, now);

  // 1. Replies come first, since each may end a miss. Off duty, a worker takes only its own.
  if (take_reply(worker, worker, now)) return true;
  if (!worker.on_duty_) return false;

  // 2. Nobody else is reading the sockets of workers that are held up.
  supervise(now);
  if (roster_.any_held_up()) {
    for (Worker* other : roster_.workers()) {
      if (other->held_up_ && take_reply(worker, *other, now)) return true;
    }
  }

  // 3. A process with a hint, a fault or a timer gets a turn.
  if (!leaves_turns_to_another(worker, now) && take_turn(worker, look_for_work(worker, now), now))
    return true;

  // 4. With nothing of its own to do, it maps pages that another worker has asked for.
  return help_out(worker, now);
}

// A poller that expects a reply keeps itself free for it, if another has nothing to do.
bool Pool::leaves_turns_to_another(Worker& worker, Instant now) const {
  if (worker.unanswered_ == 0) return false;
  if (now - worker.asked_at_ > kExpectReplyFor) {
    const std::lock_guard socket(worker.socket_mutex_);
    worker.unanswered_ = 0;
    return false;
  }
  return worker.polling_ && std::ranges::any_of(roster_.workers(), [](const Worker* other) {
           return other->polling_ && other->visiting_ == 0 && other->unanswered_ == 0;
         });
}

// A reply would otherwise wait for the end of the other's visit. And the pages of a short batch come faster
// than one worker maps them.
bool Pool::help_out(Worker& worker, Instant now) {
  return std::ranges::any_of(roster_.workers(), [&](Worker* other) {
    const bool expects_reply = (worker.polling_ && other->unanswered_ != 0) ||
                               now - other->lane_.began_batch_at.load(std::memory_order_relaxed) < kHelpFor;
    return expects_reply && other->visiting_ != 0 && take_reply(worker, *other, now);
  });
}

void Pool::report_for_work(Worker& worker, Instant now) {
  worker.seen_at_.store(now, std::memory_order_relaxed);
  if (!worker.asleep_ && !worker.held_up_) return;
  Rings rings;
  const std::lock_guard lock(mutex_);
  roster_.set_asleep(worker, false);
  set_held_up(worker, false, now, rings);
}

bool Pool::take_reply(Worker& worker, Worker& socket_owner, Instant now) {
  std::unique_lock socket(socket_owner.socket_mutex_, std::try_to_lock);
  const std::optional<Bytes> reply = socket ? socket_owner.receive() : std::nullopt;
  if (!reply) return false;
  if (socket_owner.unanswered_ != 0) --socket_owner.unanswered_;
  const uint32_t number = asker_of(*reply);
  PoolMember* member = enter_at_once(worker, number);
  if (member == nullptr) {
    Rings rings;
    std::unique_lock lock(mutex_);
    member = find(number);
    if (member == nullptr) return true;
    if (!admits(*member)) {
      worker.visiting_ = number;
      lock.unlock();
      member->keep_reply(*reply);
      worker.visiting_ = 0;
      return true;
    }
    enter(worker, *member, now, rings);
  } else if (!worker.polling_) {
    wake_for_due_turn(now);
  }
  worker.lane_.reply_times = socket_owner.reply_times_;
  member->open_reply(*reply, worker.lane_);
  socket.unlock();
  worker.lane_.outgoing.set_asker(number);
  member->take_reply(worker.lane_, now);
  end_visit(worker, *member, now);
  return true;
}

// Replies may keep a worker from a turn whose timer it has set, and which no sleeper knows of.
void Pool::wake_for_due_turn(Instant now) {
  constexpr Duration kTimeToWake = 100us;
  if (now < next_due_.load(std::memory_order_relaxed) || !roster_.any_asleep_on_duty() ||
      now - woke_for_turn_at_.load() < kTimeToWake) {
    return;
  }
  woke_for_turn_at_ = now;
  Rings rings;
  const std::lock_guard lock(mutex_);
  roster_.wake_one(now, rings);
}

Pool::Signals Pool::look_for_work(Worker& worker, Instant now) {
  Signals found;
  ++worker.scans_;
  if (const PoolMember* hinted = watched_.take_next(worker.scan_from_, now))
    found.push_back({hinted->number_});
  ++worker.scans_;
  if (worker.polling_ && now - worker.listened_at_ < (found.empty() ? kListenEvery : kListenWhenBusyEvery))
    return found;
  worker.listened_at_ = now;
  for (const Signal& signal : system_.take_signals()) {
    auto* const same = std::ranges::find(found, signal.number, &Signal::number);
    (same != found.end() ? *same : found.emplace_back(signal)).stripes |= signal.stripes;
  }
  return found;
}

bool Pool::take_turn(Worker& worker, const Signals& found, Instant now) {
  const bool others_wait = now >= next_due_.load(std::memory_order_relaxed);
  if (found.empty() && !others_wait) return false;
  PoolMember* member = found.size() == 1 && !others_wait ? enter_at_once(worker, found[0].number) : nullptr;
  Stripes signalled = member != nullptr ? found[0].stripes : 0;
  if (member == nullptr) member = enter_next(worker, found, signalled, now);
  if (member == nullptr) return false;
  if (worker.polling_ && !member->watched_ && member->takes_hints()) {
    const std::lock_guard lock(mutex_);
    if (worker.polling_ && !member->watched_ && member->most_visitors_ != 0) watched_.add(*member);
    member->visited_at_ = now;
  }
  worker.lane_.outgoing.set_asker(member->number_);
  worker.pages_asked_ = 0;
  member->take_turn(worker.lane_, signalled, now);
  if (worker.polling_) note_batch(worker.pages_asked_, now);
  end_visit(worker, *member, now);
  return true;
}

// A batch's replies come all together, however light the load is.
void Pool::note_batch(size_t pages, Instant now) {
  constexpr size_t kPagesForEachWorker = 12;
  const size_t helpers = std::min(pages / kPagesForEachWorker, batches_need_until_.size());
  for (std::atomic<Instant>& until : std::span(batches_need_until_).first(helpers)) until = now + kInUseFor;
}

// The worker says where it goes before it trusts what it knows. So `close` sees it, or it sees the closing.
PoolMember* Pool::enter_at_once(Worker& worker, uint32_t number) {
  worker.visiting_ = number;
  if (worker.known_closings_ == closings_) {
    const auto known = worker.known_.find(number);
    if (known != worker.known_.end() && known->second->visitors_.try_enter()) return known->second;
  }
  worker.visiting_ = 0;
  return nullptr;
}

PoolMember* Pool::enter_next(Worker& worker, const Signals& found, Stripes& signalled, Instant now) {
  Rings rings;
  const std::lock_guard lock(mutex_);
  for (const auto [number, stripes] : found) {
    if (PoolMember* const member = find(number)) make_ready(*member, stripes);
  }
  PoolMember* member = nullptr;
  while ((member = static_cast<PoolMember*>(queue_.take_next(now))) != nullptr && !admits(*member))
    member->turn_owed_ = true;
  publish();
  if (member == nullptr) return nullptr;
  signalled = std::exchange(member->signalled_, 0);
  enter(worker, *member, now, rings);
  return member;
}

PoolMember* Pool::find(uint32_t number) const {
  const auto found = members_.find(number);
  return found != members_.end() ? found->second : nullptr;
}

bool Pool::admits(const PoolMember& member) {
  return member.visitors_.count() < member.most_visitors_ && member.blocked_visitors_ == 0;
}

void Pool::enter(Worker& worker, PoolMember& member, Instant now, Rings& rings) {
  set_held_up(worker, false, now, rings);
  worker.visiting_ = member.number_;
  member.visitors_.enter();
  if (std::exchange(worker.known_closings_, closings_) != closings_) worker.known_.clear();
  if (worker.known_.try_emplace(member.number_, &member).second) member.known_ = true;
  if (roster_.any_asleep_on_duty() && queue_.next_due() <= now) roster_.wake_one(now, rings);
}

void Pool::end_visit(Worker& worker, PoolMember& member, Instant began) {
  constexpr auto kRelaxed = std::memory_order_relaxed;
  const Instant now = system_.now();
  const Duration cost = std::min(now - began, settings_.patience);
  worker.worked_at_ = now;
  worker.seen_at_.store(now, kRelaxed);
  worker.busy_.store(worker.busy_.load(kRelaxed) + cost, kRelaxed);
  ++worker.visits_;  // Also the fence between the member's new due time and the look at its timer.
  member.visited_at_.store(now, kRelaxed);
  member.count_visit(cost, now);
  if (now >= next_due_.load(kRelaxed)) TurnQueue::charge(member, cost);  // Time that nobody wanted is free.
  if ((!WatchList::set_timer(member) && member.timer_is_late()) || !member.visitors_.try_leave()) {
    const std::lock_guard lock(mutex_);
    member.visitors_.leave();
    queue_.update_timer(member);
    review_entry(member);
  }
  worker.visiting_.store(0, std::memory_order_release);
  follow_load_unless_locked(now);
}

void Pool::follow_load_unless_locked(Instant now) {
  if (now < window_ends_.load(std::memory_order_relaxed)) return;
  Rings rings;
  if (const std::unique_lock lock(mutex_, std::try_to_lock); lock) follow_load(now, rings);
}

Pool::Rest Pool::rest(Worker& worker, bool may_spin, bool is_overloaded) {
  const Instant now = system_.now();
  follow_load_unless_locked(now);
  // A worker that goes on polling or lingering needs no lock.
  const auto polls = [&] {
    const bool no_other_polls = roster_.polling() == (worker.polling_ ? 1 : 0);
    return worker.on_duty_ && worth_polling_ &&
           (may_spin || (settings_.keeps_a_poller && no_other_polls && !is_overloaded));
  };
  if (polls() && worker.polling_) return {};
  const bool lingers = may_spin && worker.on_duty_ && now - worker.worked_at_ < settings_.linger;
  if (lingers && !worker.polling_ && !worth_polling_) return {};

  Rings rings;
  const std::lock_guard lock(mutex_);
  set_held_up(worker, false, now, rings);
  roster_.set_polling(worker, polls());
  if (worker.polling_) return {};
  if (roster_.polling() == 0) stop_watching([](const PoolMember&) { return true; });
  if (!worker.on_duty_) {
    roster_.set_asleep(worker, true);
    if (roster_.all_asleep() && (queue_.next_due() < roster_.next_waking() || !roster_.any_listens()))
      roster_.wake_one(now, rings);
    const Instant retire_at = worker.duty_changed_at_ + kRetireAfter;
    if (now < retire_at) return {.sleep = true, .until = retire_at};
    roster_.retire(worker);
    return {.retire = true};
  }
  queue_.update_first_timer();
  publish();
  return queue_.next_due() <= now ? Rest() : fall_asleep_on_duty(worker, now);
}

// A signal or a timer wakes only one sleeper, who wakes another if work is left.
Pool::Rest Pool::fall_asleep_on_duty(Worker& worker, Instant now) {
  const Instant due = std::min(queue_.next_due(), next_look_at_sockets(now));
  worker.listens_ = !roster_.any_listens();
  worker.wakes_at_ = due < roster_.next_waking() ? due : kNever;
  roster_.set_asleep(worker, true);
  return {.sleep = true, .listen = worker.listens_, .until = worker.wakes_at_};
}

// Nobody sleeps on the socket of a worker that is held up. Replies to it thin out with time.
Instant Pool::next_look_at_sockets(Instant now) const {
  Instant next = kNever;
  for (const Worker* worker : roster_.workers()) {
    if (worker->held_up_) next = std::min(next, now + (now - worker->seen_at_.load()) / 2);
  }
  return next;
}

Load::Totals Pool::totals() const {
  Load::Totals totals;
  for (const Worker* worker : roster_.workers()) {
    totals.busy += worker->busy_.load(std::memory_order_relaxed);
    totals.visits += worker->visits_.load(std::memory_order_relaxed);
  }
  return totals;
}

Pool::Staffing Pool::staffing_at(Instant now) const {
  if (std::ranges::none_of(of_services_, [&](const Pool* pool) { return now < pool->in_use_until_.load(); }))
    return settings_.staffing;
  return marks_work_ ? settings_.behind_services : settings_.beside_services;
}

void Pool::follow_load(Instant now, Rings& rings) {
  constexpr double kFewestVisitsInUse = 50;
  if (now < load_.window_ends()) return;
  adjust_patience();
  const Load::Totals so_far = totals();
  load_.close_window(so_far, roster_.wanted(), now);
  window_ends_.store(load_.window_ends(), std::memory_order_relaxed);
  worth_polling_ = load_.visits_per_second() >= settings_.polls_from;
  if (load_.visits_per_second() >= kFewestVisitsInUse) in_use_until_ = now + kInUseFor;
  const auto [most, margin] = staffing_at(now);
  saturated_ = saturated_.load() + (so_far.busy - std::exchange(busy_counted_, so_far.busy)) / most;
  const auto for_batches = 1 + static_cast<unsigned>(std::ranges::count_if(
                                   batches_need_until_, [&](Instant until) { return now < until; }));
  roster_.want(std::min(std::max(load_.threads_needed(margin), for_batches), most), now, rings);
  if (roster_.short_handed()) system_.on_short_handed();
  stop_watching([&](const PoolMember& member) {
    return !member.takes_hints() || now - member.visited_at_.load() > kWatchIdleFor;
  });
}

// When the machine itself is slow, as under a busy hypervisor, relieving every worker only adds wake-ups.
void Pool::adjust_patience() {
  constexpr unsigned kTooManyReliefs = 2;
  constexpr int kMostStretch = 20;
  const Duration patience = patience_;
  const Duration wanted =
      std::exchange(reliefs_, 0) >= kTooManyReliefs ? 2 * patience : patience - patience / 64;
  if (const Duration next = std::clamp(wanted, settings_.patience, kMostStretch * settings_.patience);
      next != patience)
    patience_ = next;
}

// Each member that is no longer watched gets a turn, in which it tells its process so.
template <typename Predicate>
void Pool::stop_watching(Predicate&& unwanted) {
  watched_.remove_if([&](PoolMember& member) {
    if (!unwanted(member)) return false;
    make_ready(member, 0);
    return true;
  });
  publish();
}

void Pool::supervise(Instant now) {
  if (now < supervise_at_.load(std::memory_order_relaxed)) return;
  supervise_at_.store(now + patience_.load() / 2, std::memory_order_relaxed);
  for (Worker* worker : roster_.workers()) {
    const auto is_overdue = [&] {
      if (worker->held_up_) return now >= worker->look_again_at_.load();
      return !worker->asleep_ && now - worker->seen_at_.load() > patience_.load();
    };
    if (!is_overdue()) continue;
    const uint32_t visiting = worker->visiting_;
    const bool blocked = visiting != 0 && worker->is_blocked();
    Rings rings;
    const std::lock_guard lock(mutex_);
    if (!is_overdue()) continue;
    // It may have taken the member's signals, or sent a read whose timer it has yet to set.
    if (PoolMember* const member = worker->held_up_ ? nullptr : find(visiting))
      make_ready(*member, kAllStripes);
    publish();
    set_held_up(*worker, true, now, rings);
    if (blocked) set_blocked_in(*worker, visiting);
    worker->look_again_at_ =
        blocked ? kNever : now + std::max(now - worker->seen_at_.load(), patience_.load());
  }
}

void Pool::set_held_up(Worker& worker, bool held_up, Instant now, Rings& rings) {
  if (worker.held_up_ == held_up) return;
  if (!held_up) set_blocked_in(worker, 0);
  roster_.set_held_up(worker, held_up, now, rings);
  if (held_up) roster_.wake_one(now, rings);
  reliefs_ += held_up ? 1 : 0;
  if (roster_.short_handed()) system_.on_short_handed();
}

void Pool::set_blocked_in(Worker& worker, uint32_t number) {
  const uint32_t before = std::exchange(worker.blocked_in_, number);
  if (PoolMember* const member = find(number != 0 ? number : before)) {
    member->blocked_visitors_ += number != 0 ? 1 : -1;
    review_entry(*member);
  }
}

bool Pool::needs_worker() {
  std::unique_lock lock(mutex_);
  if (!roster_.short_handed() || roster_.employed() >= Roster::kMostWorkers / 2) return false;
  if (roster_.employed() < roster_.wanted() + kSpareWorkers) return true;
  const unsigned beyond_spares = roster_.employed() - roster_.wanted() - kSpareWorkers;
  lock.unlock();
  const auto is_blocked = [](const Worker* worker) { return worker->held_up_ && worker->is_blocked(); };
  return std::ranges::count_if(roster_.workers(), is_blocked) > beyond_spares;
}

bool Pool::is_asleep() const {
  return std::ranges::all_of(roster_.workers(), [](const Worker* worker) { return worker->asleep_.load(); });
}

void Pool::add(Worker& worker) {
  Rings rings;
  const std::lock_guard lock(mutex_);
  roster_.add(worker, system_.now(), rings);
}

void Pool::add(PoolMember& member, uint32_t number) {
  const std::lock_guard lock(mutex_);
  member.number_ = number;
  members_[number] = &member;
  queue_.add(member);
}

std::vector<Worker*> Pool::close(PoolMember& member) {
  std::vector<Worker*> users;
  const std::lock_guard lock(mutex_);
  members_.erase(member.number_);
  member.most_visitors_ = 0;
  review_entry(member);
  if (std::exchange(member.known_, false)) ++closings_;
  watched_.remove_if([&](const PoolMember& one) { return &one == &member; });
  for (Worker* worker : roster_.workers()) {
    if (worker->visiting_ == member.number_) users.push_back(worker);
  }
  return users;
}

void Pool::remove(PoolMember& member) {
  for (const Worker* worker : roster_.workers()) {
    for (const uint32_t scans = worker->scans_; scans % 2 != 0 && worker->scans_ == scans;)
      std::this_thread::yield();
  }
  const std::lock_guard lock(mutex_);
  queue_.remove(member);
  member.number_ = 0;
  publish();
}

void Pool::wake(PoolMember& member, Stripes signalled) {
  Rings rings;
  const std::lock_guard lock(mutex_);
  if (member.number_ == 0) return;
  make_ready(member, signalled);
  publish();
  if (roster_.all_asleep() || signalled != 0) roster_.wake_one(system_.now(), rings);
}

void Pool::limit_visitors(PoolMember& member, unsigned most) {
  Rings rings;
  const std::lock_guard lock(mutex_);
  if (!members_.contains(member.number_)) return;
  member.most_visitors_ = most;
  if (most == 0) watched_.remove_if([&](const PoolMember& one) { return &one == &member; });
  const bool owed = member.turn_owed_;
  review_entry(member);
  if (owed && roster_.all_asleep()) roster_.wake_one(system_.now(), rings);
}

unsigned Pool::visitors(const PoolMember& member) {
  const std::lock_guard lock(mutex_);
  return member.visitors_.count();
}

void Pool::make_ready(PoolMember& member, Stripes signalled) {
  member.signalled_ |= signalled;
  queue_.make_ready(member);
}

void Pool::review_entry(PoolMember& member) {
  member.visitors_.set_restricted(member.most_visitors_ != UINT_MAX || member.blocked_visitors_ != 0);
  if (member.turn_owed_ && admits(member)) {
    member.turn_owed_ = false;
    queue_.make_ready(member);
  }
  publish();
}

void Pool::publish() {
  const Instant due = queue_.next_due();
  if (next_due_.load(std::memory_order_relaxed) != due) next_due_.store(due, std::memory_order_relaxed);
}

}  // namespace farfence::host
