#include "host/cache/cache.h"

#include <nlohmann/json.hpp>

#include "base/names.h"
#include "host/cache/control/steering.h"

namespace farfence::host {
namespace {

constexpr uint64_t kSmallestCacheBytes = 2 << 20;
constexpr Duration kBusyTick = 10ms;
constexpr Duration kQuietTick = 50ms;

struct Parts {
  explicit Parts(const CacheOptions& options)
      : books{.ledger = Ledger(options.bytes / kPageBytes, options.fence)}, steering(books, options) {}

  LockedLedger books;
  std::mutex steering_mutex;
  Steering steering;
  uint64_t joined = 0;  // Seeds each process's sampling.
};

class OpenRun final : public CacheRun {
 public:
  OpenRun(Parts& parts, SteeredRun& steered) : parts_(parts), steered_(steered), run_(*steered.run) {}
  ~OpenRun() override {
    const std::scoped_lock steering_lock(parts_.steering_mutex);
    parts_.steering.remove(steered_);
    const std::scoped_lock lock(parts_.books.mutex);
    parts_.books.ledger.close(run_);
  }

  [[nodiscard]] Result<bool> reservation_in_hand() const override {
    const std::scoped_lock lock(parts_.books.mutex);
    if (!run_.refusal.empty()) return tl::unexpected(run_.refusal);
    return !run_.gathering();
  }

  void displace_neighbours(uint64_t spare) override {
    const std::scoped_lock lock(parts_.books.mutex);
    parts_.books.ledger.displace_neighbours(run_, spare);
  }

  Result<> change(const channel::RunSpec& spec, Instant now) override {
    const std::scoped_lock lock(parts_.books.mutex);
    return parts_.books.ledger.change(run_, spec, now);
  }

  void take_standing() override {
    const std::scoped_lock lock(parts_.books.mutex);
    parts_.books.ledger.take_standing(run_);
  }

  void give_up_standing() override {
    const std::scoped_lock lock(parts_.books.mutex);
    parts_.books.ledger.give_up_standing(run_);
  }

  [[nodiscard]] Holding holding_of(Part part) const override {
    const std::scoped_lock steering_lock(parts_.steering_mutex);
    const std::scoped_lock lock(parts_.books.mutex);
    const bool has_reservation = !part || (run_.owner != nullptr && run_.owner->pid == *part);
    Holding holding{.proven = steered_.tenant.proven,
                    .reserved = has_reservation ? with_slack(run_.reservation) : 0,
                    .promised = run_.promised(),
                    .headroom = run_.stated_headroom,
                    .limit = run_.stated_limit,
                    .slowdown_thousandths = run_.slowdown_thousandths,
                    .turn = run_.reservations_turn,
                    .latency = run_.latency(),
                    .standing = run_.standing > 0};
    uint64_t largest = 0;
    for (Account* account : steered_.accounts) {
      const Member& member = account->member();
      if (part && member.pid != *part) continue;
      ++holding.processes;
      holding.in_hidden_cgroup |= run_.cgroups_of(member).is_guess;
      holding.held += std::max(member.notice.held.load(), member.shared());
      const uint64_t shared = account->pages_shared();
      holding.inherited += shared;
      holding.frameless += member.notice.frameless;
      holding.allowance += member.allowance;
      holding.empty += minus_or_zero(member.allowance, minus_or_zero(member.notice.mapped, shared));
      if (!has_reservation) holding.reserved += std::min(with_slack(member.reserved), member.allowance);
      holding.valued += std::min(member.valued, member.earned);
      holding.pins += std::min(member.pins, member.notice.held.load());
      holding.free_to_copy += member.free_to_copy;
      holding.unmapped += minus_or_zero(member.notice.held, member.notice.mapped + member.notice.in_outbox);
      holding.in_outboxes += member.notice.in_outbox;
      holding.outboxes += member.notice.outbox_slots;
      holding.headroom_wanted +=
          run_.is_relative(member) ? member.demand + member.shared() : with_slack(member.pins);
      if (member.allowance > largest) holding.scanning = member.scanning;
      largest = std::max(largest, member.allowance);
    }
    holding.free_to_copy = std::min(holding.free_to_copy, run_.childrens_debt());
    holding.headroom_wanted = std::min(holding.headroom_wanted, holding.headroom);
    return holding;
  }

  void confine(Part part, Room room) override {
    const std::scoped_lock lock(parts_.books.mutex);
    parts_.books.ledger.confine(run_, part, std::move(room));
  }

  [[nodiscard]] Ownership ownership() const override {
    const std::scoped_lock lock(parts_.books.mutex);
    if (run_.owner == nullptr) return {.is_vacant = run_.reservation != 0 && !run_.divided};
    Ownership ownership{.owner = run_.owner->pid};
    if (2 * run_.owner->notice.held >= run_.reservation) return ownership;
    for (const Member& member : run_.members) {
      const bool could_use =
          member.demand > member.target || member.notice.held >= enough_to_own(run_.reservation);
      if (&member != run_.owner && !member.is_copy() && run_.could_own(member) && could_use)
        ownership.rivals.push_back(member.pid);
    }
    return ownership;
  }

  void let_own(const std::vector<int>& pids, bool may) override {
    const std::scoped_lock lock(parts_.books.mutex);
    for (Member& member : run_.members) {
      if (std::ranges::count(pids, member.pid) != 0) member.may_own = may;
    }
    parts_.books.ledger.choose_owner(run_);
  }

  Membership join(int pid, uint64_t inherited, MemberRecord& record, std::function<void()> wake,
                  Instant now) override {
    std::unique_lock steering_lock(parts_.steering_mutex);
    Member& member = [&]() -> Member& {
      const std::scoped_lock lock(parts_.books.mutex);
      return parts_.books.ledger.join(run_, pid, inherited, record, std::move(wake), now);
    }();

    auto account = std::make_unique<Account>(
        parts_.books, member, ++parts_.joined, [this](Account* closed) { leave(closed); }, now);
    steered_.accounts.push_back(account.get());
    steering_lock.unlock();  // The account needs it to close, if there is no memory for the policy.
    auto policy = account->make_policy();
    return {std::move(account), std::move(policy)};
  }

  [[nodiscard]] nlohmann::json explain() const override {
    const std::scoped_lock lock(parts_.steering_mutex);
    return parts_.steering.explain(steered_);
  }

 private:
  void leave(Account* account) {
    const std::scoped_lock lock(parts_.steering_mutex);
    std::erase(steered_.accounts, account);
  }

  Parts& parts_;
  SteeredRun& steered_;
  RunEntry& run_;
};

class HostCache final : public Cache {
 public:
  explicit HostCache(const CacheOptions& options) : parts_(options) {}

  Result<> add_standing(const StandingReservation& standing) {
    Ledger& ledger = parts_.books.ledger;
    if (std::ranges::any_of(ledger.runs(),
                            [&](const RunEntry& run) { return same_name(run.name, standing.name); }))
      return fail("there are two standing reservations named {}", standing.name);
    if (ledger.fenced()) FARFENCE_TRY(ledger.check_room({}, frames_in(standing.bytes)));
    set_standing(standing.name, standing.bytes);
    return {};
  }

  void resize(uint64_t bytes) override {
    const std::scoped_lock lock(parts_.books.mutex);
    parts_.books.ledger.resize(bytes / kPageBytes);
  }

  void set_standing(const std::string& name, uint64_t bytes) override {
    const std::scoped_lock lock(parts_.books.mutex);
    if (parts_.books.ledger.fenced()) parts_.books.ledger.set_standing(name, frames_in(bytes));
  }

  uint64_t bytes() override {
    const std::scoped_lock lock(parts_.books.mutex);
    return parts_.books.ledger.frames() * kPageBytes;
  }

  Result<std::unique_ptr<CacheRun>> open_run(const channel::RunSpec& spec, const Applicant& applicant,
                                             Instant now) override {
    const std::scoped_lock steering_lock(parts_.steering_mutex);
    const std::scoped_lock lock(parts_.books.mutex);
    const auto run = parts_.books.ledger.open(spec, applicant, now);
    FARFENCE_TRY(run);
    return std::make_unique<OpenRun>(parts_, parts_.steering.add(**run));
  }

  std::unique_ptr<CacheRun> reopen_run(const channel::RunSpec& spec, const Applicant& applicant,
                                       Instant now) override {
    const std::scoped_lock steering_lock(parts_.steering_mutex);
    const std::scoped_lock lock(parts_.books.mutex);
    SteeredRun& steered = parts_.steering.add(parts_.books.ledger.reopen(spec, applicant, now));
    steered.warmed_for = 0;  // The last daemon may not have finished.
    return std::make_unique<OpenRun>(parts_, steered);
  }

  void report_growth_to(std::function<void(int pid)> watcher) override {
    parts_.books.on_growth = std::move(watcher);
  }

  void finish_restoring() override {
    const std::scoped_lock lock(parts_.books.mutex);
    parts_.books.ledger.finish_restoring();
  }

  std::vector<Shortfall> shortfalls() override {
    const std::scoped_lock lock(parts_.books.mutex);
    std::vector<Shortfall> found;
    for (const RunEntry& run : parts_.books.ledger.runs()) {
      if (const Room room = run.owners_room(); run.open && run.granted != 0 && room.is_short) {
        const uint64_t within_reach = std::min(run.usable_reservation(), run.covered() + room.free());
        found.push_back({run.name, run.promised() * kPageBytes, without_slack(within_reach) * kPageBytes});
      } else if (run.granted < run.owed) {
        found.push_back({run.name, run.owed * kPageBytes, run.granted * kPageBytes});
      } else if (const uint64_t needed = run.promised() + run.stated_headroom;
                 run.stated_headroom != 0 && !parts_.books.ledger.check_room(run, needed)) {
        found.push_back({run.name, needed * kPageBytes, run.granted * kPageBytes});
      }
    }
    return found;
  }

  std::vector<MissedGoal> missed_goals() override {
    const std::scoped_lock lock(parts_.steering_mutex);
    return parts_.steering.missed_goals();
  }

  void displace_stopped_runs(const std::function<uint64_t()>& spare) override {
    std::unique_lock lock(parts_.books.mutex);
    if (parts_.books.ledger.holdups().empty()) return holdups_.clear();
    lock.unlock();
    const uint64_t frames = spare();
    lock.lock();
    parts_.books.ledger.displace_stopped_runs(frames);
    holdups_ = parts_.books.ledger.holdups();
  }

  std::vector<Holdup> holdups() override {
    const std::scoped_lock lock(parts_.books.mutex);
    return holdups_;
  }

  nlohmann::json explain_ended(const std::function<bool(std::string_view name)>& is_wanted) override {
    const std::scoped_lock lock(parts_.steering_mutex);
    return parts_.steering.explain_ended(is_wanted);
  }

  bool books_balance() override {
    const std::scoped_lock lock(parts_.books.mutex);
    return parts_.books.ledger.balances();
  }

  Instant tick(Instant now) override {
    const std::scoped_lock lock(parts_.steering_mutex);
    return now + (parts_.steering.tick(now) ? kBusyTick : kQuietTick);
  }

  void while_still(const std::function<void()>& read) override {
    const std::scoped_lock lock(parts_.books.mutex);
    read();
  }

 private:
  Parts parts_;
  std::vector<Holdup> holdups_;  // Under the ledger's lock.
};

}  // namespace

Result<std::unique_ptr<Cache>> Cache::create(const CacheOptions& options) {
  if (options.bytes < kSmallestCacheBytes) {
    return fail("the cache must be at least {} MiB", kSmallestCacheBytes >> 20);
  }
  auto cache = std::make_unique<HostCache>(options);
  for (const StandingReservation& standing : options.standing) FARFENCE_TRY(cache->add_standing(standing));
  return cache;
}

}  // namespace farfence::host
