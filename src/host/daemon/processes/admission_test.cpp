// Runs and Admission, with a real cache, real records and real ties, under random steps of users and
// operators. This process stands for every run's, and the donors are only a table.
#include "host/daemon/processes/admission.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <thread>

#include "base/dice.h"
#include "base/units.h"
#include "host/cache/ledger/books.h"
#include "host/daemon/processes/recorded_runs.h"
#include "host/fleet/room_claim.h"

namespace farfence::host {
namespace {

namespace fs = std::filesystem;
using channel::Class;
using channel::Commit;

constexpr uint64_t kMiB = 1 << 20;
constexpr uint32_t kUser = 1000;

struct HostSettings {
  CacheOptions cache{.bytes = 128 * kMiB};
  RunLimits limits{.process_commit_bytes = UINT64_MAX, .user_commit_bytes = UINT64_MAX};
  uint64_t user_reserve_bytes = UINT64_MAX;
};

// One life of the host daemon. It leaves only files, as if it were killed.
class Daemon final : public RunProcesses {
 public:
  Daemon(const RunPlaces& places, HostRecord& record, const HostSettings& settings)
      : fleet(record, {.wake = [] {}}),
        cache(*Cache::create(settings.cache)),
        runs(*cache, places, settings.limits, settings.cache.standing, record.losses),
        admission(runs, *this, reservations, controller, settings.user_reserve_bytes) {
    for (uint32_t domain = 0; domain < 4; ++domain)
      fleet.view.push_back({.domain = domain, .health = Health::up, .capacity_extents = 1000});
    fleet.words.resize(fleet.view.size());
    fleet.watching = true;
    runs.keep_room_on_donors(reservations);
    auto recorded = recorded_runs(places.state_dir);
    for (auto& [file, terms, holders] : *recorded) {
      const auto run = runs.reopen(*terms, std::move(file));
      if (!holders.empty()) std::ignore = hold_run(getpid(), run);
    }
    runs.finish_restoring();
    runs.update_records();
    donors_ = std::jthread([this](const std::stop_token& stop) {
      for (; !stop.stop_requested(); std::this_thread::sleep_for(100us)) {
        const std::lock_guard lock(fleet.mutex);
        reservations.tick(clock_now(), [](Instant) { return true; });
      }
    });
  }

  Result<> hold_run(int /*pid*/, std::shared_ptr<Run> run) override {
    held_.insert(run);
    return runs.add_holder(*run, run->record.founder).map([](bool) {});
  }
  [[nodiscard]] bool has_ends_to_tend() const override { return false; }
  [[nodiscard]] bool has_ended(const Run& /*run*/) const override { return false; }
  Result<> mend_state() override { return {}; }
  [[nodiscard]] std::vector<int> pids_of(const Run& /*run*/) const override { return {}; }

  void end_founder(const channel::RunToken& token) {
    const auto run = runs.find(token);
    runs.remove_holder(*run, run->record.founder);
    held_.erase(run);
  }
  void settle() {
    runs.tend();
    cache->tick(clock_now());
    while (is_judging()) std::this_thread::sleep_for(100us);
  }

  FleetState fleet;
  HostRoom room{fleet};
  Reservations reservations{fleet, room};
  std::unique_ptr<Cache> cache;
  Runs runs;
  Bell controller;
  Admission admission;

 private:
  [[nodiscard]] bool is_judging() const {
    const std::lock_guard lock(fleet.mutex);
    return std::ranges::any_of(fleet.rooms, [](const auto& known) {
      const SharedRoom one = known.lock();
      return one && one->held < one->wanted;
    });
  }

  std::set<std::shared_ptr<Run>> held_;
  std::jthread donors_;
};

// What a run's user has been told.
struct Promise {
  channel::RunToken token{};
  uint32_t user = 0;
  channel::RunSpec spec;
  bool was_configured = false;
  uint64_t least_bytes = 0;  // Of cache. Less than it asked for only if a configured reservation is.
  bool has_room = true;      // Unless a remark has said otherwise.
  uint64_t committed = 0;    // In extents.
  Fd tie;                    // Once it has detached.
};

class AdmissionTest : public testing::TestWithParam<int> {
 protected:
  AdmissionTest() { fs::create_directories(places_.state_dir); }
  ~AdmissionTest() override { fs::remove_all(places_.state_dir); }

  template <typename T>
  T one_of(std::initializer_list<T> choices) {
    return choices.begin()[dice_.below(choices.size())];
  }
  uint64_t any_size() { return one_of({0, 0, 8, 16, 24, 48}) * kMiB; }

  CacheOptions any_cache() {
    CacheOptions cache{.bytes = one_of({112, 160, 256}) * kMiB};
    for (const char* name : {"graph", "index"}) {
      if (const uint64_t bytes = any_size())
        cache.standing.push_back(
            {name, bytes, one_of({kUser, kUser, 0U}), one_of<uint64_t>({0, 0, 3}), any_size()});
    }
    return cache;
  }

  [[nodiscard]] StandingReservation configured_for(const Promise& run) const {
    for (const StandingReservation& one : settings_.cache.standing) {
      if (one.name == run.spec.name.view() && one.allows(run.user)) return one;
    }
    return {};
  }

  void start() {
    Promise run{.token = {dice_.next(), dice_.next()},
                .user = one_of({0U, kUser}),
                .spec = {.name = Name::from(one_of({"graph", "graph", "index", "job"})),
                         .reserve_bytes = any_size(),
                         .run_class = one_of({Class::unstated, Class::unstated, Class::batch}),
                         .outlasts_exec = 1,
                         .copies = one_of<uint64_t>({2, 2, 3}),
                         .reserve_room_bytes = any_size()}};
    const channel::Hello hello{.purpose = channel::Purpose::open_run, .token = run.token, .spec = run.spec};
    if (!daemon_->admission.join(hello, run.user, getpid())) return;
    const StandingReservation configured = configured_for(run);
    run.spec.commit = settings_.limits.usual_commit;
    run.spec.copies = std::max(run.spec.copies, configured.copies);
    const bool is_configured = daemon_->runs.find(run.token)->cache->holding().standing;
    run.least_bytes = std::min(run.spec.reserve_bytes, is_configured ? configured.bytes : UINT64_MAX);
    living_.push_back(std::move(run));
  }

  void set(Promise& run) {
    const auto change = one_of<Admission::Change>({{.reserve_bytes = any_size()},
                                                   {.reserve_room_bytes = any_size()},
                                                   {.run_class = one_of({Class::latency, Class::batch})}});
    if (!daemon_->admission.change(*daemon_->runs.find(run.token), change)) return;
    if (change.reserve_bytes) run.least_bytes = run.spec.reserve_bytes = *change.reserve_bytes;
    run.has_room |= change.reserve_room_bytes.has_value();
    run.spec.reserve_room_bytes = change.reserve_room_bytes.value_or(run.spec.reserve_room_bytes);
    run.spec.run_class = change.run_class.value_or(run.spec.run_class);
  }

  void commit(const Promise& run, uint64_t extents) {
    RunTerms& terms = daemon_->runs.find(run.token)->terms;
    terms.count_committed(static_cast<int64_t>(extents));
    terms.room->used += extents;
  }

  // Within its reserved room. The promises hold in the middle too.
  void fork(Promise& run) {
    RoomClaim claim(daemon_->room, daemon_->runs.find(run.token)->terms.room, Claim::batch, 2,
                    run.spec.copies);
    std::ignore = claim.ceiling();
    for (size_t left = claim.is_covered() ? 2 : 0; left != 0; check()) {
      commit(run, 1);
      ++run.committed;
      claim.resize(--left);
    }
  }

  // If it is small, it may then have to leave a configured reservation to a namesake.
  void detach(Promise& run) {
    if (run.tie) return;
    const fs::path folder = places_.socket.string().append(channel::kTiesSuffix);
    run.tie = Fd(open((folder / channel::name_of_tie(run.token).data()).c_str(), O_RDONLY | O_CLOEXEC));
    const struct flock shared{.l_type = F_RDLCK};
    ASSERT_EQ(fcntl(run.tie.get(), F_OFD_SETLK, &shared), 0);
    daemon_->end_founder(run.token);
  }

  void end(Promise& run) {
    const channel::RunToken token = run.token;
    commit(run, -run.committed);
    daemon_->end_founder(token);
    std::erase_if(living_, [&](const Promise& one) { return one.token == token; });
  }

  // Nothing may be taken from a run that no remark names.
  void hear(const Admission::Remarks& remarks) {
    for (Promise& run : living_) {
      const auto is_said = [&](const std::string& words, uint64_t bytes) {
        const std::string start = fmt::format("'{}' {} {}", run.spec.name.view(), words, format_size(bytes));
        return std::ranges::any_of(remarks,
                                   [&](const std::string& remark) { return remark.starts_with(start); });
      };
      if (is_said("cannot have its own --reserve-room of", run.spec.reserve_room_bytes)) run.has_room = false;
      if (is_said("asked for", run.spec.reserve_bytes)) {
        run.least_bytes = std::min(run.least_bytes, configured_for(run).bytes);
      } else if (configured_for(run).bytes == 0 &&
                 !is_said("cannot have its own --reserve of", run.spec.reserve_bytes)) {
        run.least_bytes = run.spec.reserve_bytes;
      }
    }
  }

  void set_host() {
    Revision revision{any_cache(), [] { return Result<>(); }};
    const auto remarks = daemon_->admission.change_cache(*daemon_->cache, [&] { return revision; });
    if (!remarks) return;
    settings_.cache = revision.cache;
    hear(*remarks);
    daemon_->settle();
    EXPECT_TRUE(daemon_->cache->shortfalls().empty());
  }

  void restart() {
    if (dice_.chance(0.5)) settings_.cache = any_cache();
    settings_.limits.usual_commit = one_of({Commit::map, Commit::touch});
    settings_.limits.user_commit_bytes = one_of({32, 1024}) * kMiB;
    settings_.user_reserve_bytes = one_of({16, 1024}) * kMiB;
    daemon_.emplace(places_, *record_, settings_);
    for (const Promise& run : living_) {
      ASSERT_TRUE(daemon_->runs.find(run.token));
      commit(run, run.committed);
    }
    hear(daemon_->admission.restore_own_terms());
  }

  void take_a_step() {
    if (living_.empty() || dice_.chance(0.5))
      return (this->*one_of({&AdmissionTest::start, &AdmissionTest::start, &AdmissionTest::set_host,
                             &AdmissionTest::restart}))();
    const auto step = one_of({&AdmissionTest::set, &AdmissionTest::set, &AdmissionTest::fork,
                              &AdmissionTest::detach, &AdmissionTest::end, &AdmissionTest::end});
    (this->*step)(living_[dice_.below(living_.size())]);
  }

  void check(Promise& promise) {
    const auto run = daemon_->runs.find(promise.token);
    const channel::RunSpec& spec = promise.spec;
    const StandingReservation configured = configured_for(promise);
    const CacheRun::Holding holding = run->cache->holding();
    const auto namesakes =
        std::ranges::count_if(living_, [&](const Promise& one) { return one.spec.name == spec.name; });
    if (promise.tie && namesakes > 1 && configured.bytes != 0 && holding.promised == 0)
      promise.least_bytes = 0;
    EXPECT_GE(holding.promised * kPageBytes, promise.least_bytes);
    EXPECT_LE(holding.promised * kPageBytes, holding.standing ? configured.bytes : spec.reserve_bytes);
    EXPECT_GE(holding.promised * kPageBytes, namesakes == 1 ? configured.bytes : 0);

    promise.was_configured |= configured.bytes != 0;
    const bool is_service =
        spec.is_latency_class() || (promise.was_configured && spec.run_class == Class::unstated);
    EXPECT_EQ(run->terms.latency_class, is_service);
    EXPECT_EQ(holding.latency, is_service);
    EXPECT_EQ(run->terms.commit, spec.commit);

    // Namesakes that were admitted to a configured room share it.
    const bool shares =
        namesakes > 1 && configured.room_bytes != 0 && daemon_->runs.spec_of(*run).reserve_room_bytes == 0;
    EXPECT_GE(daemon_->reservations.assured(*run->terms.room, spec.copies) * kExtentBytes,
              promise.has_room && !shares ? spec.reserve_room_bytes : 0);
  }

  void check() {
    daemon_->settle();
    ASSERT_EQ(daemon_->runs.all().size(), living_.size());
    std::map<std::string, uint64_t> by_configured_name;
    std::map<const UserTerms*, uint64_t> by_user;
    uint64_t unused = 0;
    for (Promise& promise : living_) {
      check(promise);
      const auto run = daemon_->runs.find(promise.token);
      const uint64_t taken =
          std::max(promise.committed, daemon_->runs.spec_of(*run).reserve_room_bytes / kExtentBytes);
      by_configured_name[configured_for(promise).name] += taken;
      by_user[run->terms.user.get()] += taken;
      unused += taken - promise.committed;
    }
    for (const auto& [user, taken] : by_user) EXPECT_EQ(user->taken_extents, taken);
    for (const StandingReservation& one : settings_.cache.standing)
      unused += minus_or_zero(one.room_bytes / kExtentBytes, by_configured_name[one.name]);
    const std::lock_guard lock(daemon_->fleet.mutex);
    EXPECT_EQ(daemon_->fleet.reserved().extents, unused);
  }

 private:
  Dice dice_{static_cast<uint64_t>(GetParam())};
  const fs::path folder_ = fs::path("/dev/shm") / fmt::format("admission-test-{}", getpid());
  const RunPlaces places_{folder_, folder_ / "socket"};
  std::unique_ptr<HostRecord> record_ = std::make_unique<HostRecord>();
  HostSettings settings_;
  std::optional<Daemon> daemon_;
  std::vector<Promise> living_;
};

TEST_P(AdmissionTest, AfterEveryStepEachRunHasWhatItWasGranted) {
  restart();
  for (int step = 0; step < 150 && !HasFailure(); ++step) {
    SCOPED_TRACE(step);
    take_a_step();
    check();
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, AdmissionTest, testing::Range(0, 50));

}  // namespace
}  // namespace farfence::host
