#include "host/pools/pool.h"

#include <thread>

namespace farfence::host {
namespace {

constexpr Duration kWatchIdleFor = 1s;
constexpr Duration kHelpFor = 1ms;
constexpr Duration kRetireAfter = 3s;  // Off duty.
// While polling. Asking for signals takes a microsecond, in which hints go unseen.
constexpr Duration kListenEvery = 3us;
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

  // 3. Processes with a hint or a fault join the queue, and the next one in it gets a turn.
  look_for_work(worker, now);
  if (now >= next_due_.load(std::memory_order_relaxed) && take_turn(worker, now)) return true;

  // 4. With nothing of its own to do, it maps pages that another worker has asked for.
  return help_out(worker, now);
}

// The pages of a short batch come faster than one worker maps them, and its reader waits for them all.
bool Pool::help_out(Worker& worker, Instant now) {
  return std::ranges::any_of(roster_.workers(), [&](Worker* other) {
    return now - other->lane_.began_batch_at.load(std::memory_order_relaxed) < kHelpFor &&
           other->visiting_ != nullptr && take_reply(worker, *other, now);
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
  PoolMember* member = nullptr;
  {
    Rings rings;
    const std::unique_lock socket(socket_owner.socket_mutex_, std::try_to_lock);
    const std::optional<Bytes> reply = socket ? socket_owner.receive() : std::nullopt;
    if (!reply) return false;
    std::unique_lock lock(mutex_);
    const auto found = members_.find(asker_of(*reply));
    if (found == members_.end()) return true;
    member = found->second;
    if (!admits(*member)) {
      member->keep_reply(*reply);
      member->turn_owed_ = true;
      return true;
    }
    begin_visit(worker, *member, now, rings);
    lock.unlock();
    member->open_reply(*reply, worker.lane_);
  }
  member->take_reply(worker.lane_, now);
  end_visit(worker, *member, now);
  return true;
}

void Pool::look_for_work(Worker& worker, Instant now) {
  Signals hinted;
  ++worker.scans_;
  watched_.scan([&](const PoolMember& member) { hinted.push_back({member.number_}); });
  ++worker.scans_;
  make_ready(hinted);
  if (worker.polling_ && now - worker.listened_at_ < kListenEvery) return;
  worker.listened_at_ = now;
  make_ready(system_.take_signals());
}

void Pool::make_ready(const Signals& signals) {
  if (signals.empty()) return;
  const std::lock_guard lock(mutex_);
  for (const auto [number, signalled] : signals) {
    if (const auto member = members_.find(number); member != members_.end())
      make_ready(*member->second, signalled);
  }
}

bool Pool::take_turn(Worker& worker, Instant now) {
  PoolMember* member = nullptr;
  Stripes signalled = 0;
  {
    Rings rings;
    const std::lock_guard lock(mutex_);
    while ((member = static_cast<PoolMember*>(queue_.take_next(now))) != nullptr && !admits(*member))
      member->turn_owed_ = true;
    publish();
    if (member == nullptr) return false;
    signalled = std::exchange(member->signalled_, 0);
    if (worker.polling_ && !member->watched_) watched_.add(*member);
    begin_visit(worker, *member, now, rings);
  }
  member->take_turn(worker.lane_, signalled, now);
  end_visit(worker, *member, now);
  return true;
}

bool Pool::admits(const PoolMember& member) {
  return member.visitors_ < member.most_visitors_ && member.held_up_visitors_ == 0;
}

void Pool::begin_visit(Worker& worker, PoolMember& member, Instant now, Rings& rings) {
  set_held_up(worker, false, now, rings);
  worker.visiting_ = &member;
  worker.lane_.outgoing.set_asker(member.number_);
  ++member.visitors_;
  member.visited_at_ = now;
  if (roster_.any_asleep_on_duty() && queue_.next_due() <= now) roster_.wake_one(now, rings);
}

void Pool::end_visit(Worker& worker, PoolMember& member, Instant began) {
  const Instant now = system_.now();
  worker.worked_at_ = now;
  worker.seen_at_.store(now, std::memory_order_relaxed);
  Rings rings;
  const std::lock_guard lock(mutex_);
  set_held_up(worker, false, now, rings);
  worker.visiting_ = nullptr;
  --member.visitors_;
  const Duration cost = std::min(now - began, settings_.patience);
  TurnQueue::charge(member, cost);
  load_.add(cost, member.latency_class());
  visits_.store(visits() + 1, std::memory_order_relaxed);
  queue_.set_timer(member, member.due());
  give_owed_turn(member);
  follow_load(now, rings);
}

Pool::Rest Pool::rest(Worker& worker, bool may_spin) {
  const Instant now = system_.now();
  // A worker that goes on polling or lingering needs no lock.
  const auto polls = [&] { return may_spin && worker.on_duty_ && worth_polling_; };
  if (polls() && worker.polling_ && now < window_ends_.load(std::memory_order_relaxed)) return {};
  const bool lingers = may_spin && worker.on_duty_ && now - worker.worked_at_ < settings_.linger;
  if (lingers && !worker.polling_ && !worth_polling_) return {};

  Rings rings;
  const std::lock_guard lock(mutex_);
  set_held_up(worker, false, now, rings);
  follow_load(now, rings);
  roster_.set_polling(worker, polls());
  if (worker.polling_) return {};
  if (!worker.on_duty_) {
    roster_.set_asleep(worker, true);
    if (roster_.all_asleep() && queue_.next_due() != kNever) roster_.wake_one(now, rings);
    const Instant retire_at = worker.duty_changed_at_ + kRetireAfter;
    if (now < retire_at) return {.sleep = true, .until = retire_at};
    roster_.retire(worker);
    return {.retire = true};
  }
  if (roster_.polling() == 0) stop_watching([](const PoolMember&) { return true; });
  if (queue_.next_due() <= now) return {};
  roster_.set_asleep(worker, true);
  return {.sleep = true, .listen = true, .until = std::min(queue_.next_due(), next_look_at_sockets(now))};
}

// Nobody sleeps on the socket of a worker that is held up. Replies to it thin out with time.
Instant Pool::next_look_at_sockets(Instant now) const {
  Instant next = kNever;
  for (const Worker* worker : roster_.workers()) {
    if (worker->held_up_) next = std::min(next, now + (now - worker->seen_at_.load()) / 2);
  }
  return next;
}

void Pool::follow_load(Instant now, Rings& rings) {
  if (now < load_.window_ends()) return;
  adjust_patience();
  load_.close_window(roster_.wanted(), now);
  window_ends_.store(load_.window_ends(), std::memory_order_relaxed);
  worth_polling_ = settings_.polls && load_.worth_a_core();
  const auto [most, margin] = load_.includes_a_service() ? settings_.beside_services : settings_.staffing;
  roster_.want(std::clamp(load_.threads_needed(margin), 1U, most), now, rings);
  if (roster_.short_handed()) system_.on_short_handed();
  stop_watching([&](const PoolMember& member) { return now - member.visited_at_ > kWatchIdleFor; });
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
}

void Pool::supervise(Instant now) {
  if (now < supervise_at_.load(std::memory_order_relaxed)) return;
  supervise_at_.store(now + patience_.load() / 2, std::memory_order_relaxed);
  for (Worker* worker : roster_.workers()) {
    const auto is_overdue = [&] {
      return !worker->asleep_ && !worker->held_up_ && now - worker->seen_at_.load() > patience_.load();
    };
    if (!is_overdue()) continue;
    Rings rings;
    const std::lock_guard lock(mutex_);
    if (is_overdue()) set_held_up(*worker, true, now, rings);
  }
}

void Pool::set_held_up(Worker& worker, bool held_up, Instant now, Rings& rings) {
  if (worker.held_up_ == held_up) return;
  if (PoolMember* const member = worker.visiting_) member->held_up_visitors_ += held_up ? 1 : -1;
  roster_.set_held_up(worker, held_up, now, rings);
  if (held_up) roster_.wake_one(now, rings);
  reliefs_ += held_up ? 1 : 0;
  if (roster_.short_handed()) system_.on_short_handed();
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
  watched_.remove_if([&](const PoolMember& one) { return &one == &member; });
  for (Worker* worker : roster_.workers()) {
    if (worker->visiting_ == &member) users.push_back(worker);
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
  if (roster_.all_asleep()) roster_.wake_one(system_.now(), rings);
}

void Pool::limit_visitors(PoolMember& member, unsigned most) {
  const std::lock_guard lock(mutex_);
  if (!members_.contains(member.number_)) return;
  member.most_visitors_ = most;
  if (most == 0) watched_.remove_if([&](const PoolMember& one) { return &one == &member; });
  give_owed_turn(member);
}

unsigned Pool::visitors(const PoolMember& member) {
  const std::lock_guard lock(mutex_);
  return member.visitors_;
}

void Pool::make_ready(PoolMember& member, Stripes signalled) {
  member.signalled_ |= signalled;
  queue_.make_ready(member);
  publish();
}

void Pool::give_owed_turn(PoolMember& member) {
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
