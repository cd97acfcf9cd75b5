#include "cli/supervisor/supervision.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include <csignal>
#include <map>
#include <random>

namespace farfence::cli {
namespace {

// A machine on which the children do as the real ones do, unless a fault is in their way.
class World final : public Family {
 public:
  enum class Phase { checking, waiting, starting, serving };
  struct Process {
    Program program{};
    Phase phase = Phase::checking;
    Instant busy_until;
    bool is_stopped = false;
    bool is_stuck = false;  // Even SIGKILL does not end it.
    bool is_killed = false;
    bool outlasts_programs = false;
  };

  World() { spdlog::set_level(spdlog::level::off); }

  // Until the condition holds, or the supervisor has ended. False if neither comes in time.
  bool run_until(const std::function<bool()>& condition, Duration limit) {
    for (const Instant end = now + limit; !verdict && !condition(); tick()) {
      if (now >= end) return false;
    }
    return true;
  }
  void run_for(Duration time) {
    run_until([] { return false; }, time);
  }
  bool settles(Duration limit) {
    return run_until([&] { return serves() && cover == Cover::ready && processes.size() >= 2; }, limit) &&
           !verdict;
  }
  void tick(int signal = 0) {
    now += HangWatch::kLookEvery;
    verdict = supervision_.step(now, signal, std::exchange(ends_, {}));
    std::vector<pid_t> pids;
    for (const auto& [pid, process] : processes) pids.push_back(pid);
    for (const pid_t pid : pids) advance(pid);
  }

  [[nodiscard]] bool serves() const {
    const auto holder = processes.find(sight.holder);
    return holder != processes.end() && holder->second.phase == Phase::serving && runs(holder->second);
  }
  [[nodiscard]] pid_t successor() const { return sight.standing_by; }
  void end(pid_t pid, int status, bool frees_memory_first = false) {
    processes.erase(pid);
    ends_.push_back({pid, status});
    if (sight.holder == pid && !frees_memory_first) sight.holder = 0;
  }

  Sight look() override {
    had_daemon_ = processes.contains(sight.holder);
    return sight;
  }
  bool is_stopped(pid_t child) override { return processes.contains(child) && processes[child].is_stopped; }
  HangWatch::Runners runners_of(pid_t /*child*/) override { return {}; }
  Result<pid_t> start(Program program) override {
    if (is_deleted) return fail("no such file");
    processes[++last_pid_] = {.program = program, .busy_until = now + checks_take};
    return last_pid_;
  }
  void signal(pid_t child, int signal) override {
    if (!processes.contains(child)) return;
    Process& process = processes[child];
    if (signal == SIGKILL && child == sight.holder && serves()) ++serving_daemons_killed;
    if (signal == SIGKILL) process.is_killed = true;
    if (signal == SIGCONT) process.is_stopped = false;
    if (signal == SIGCONT || process.is_stuck) return;
    if (signal == SIGKILL || process.phase != Phase::serving) {
      deaths_by_shutdown += signal == SIGUSR1 ? 1 : 0;
      end(child, signal);
    } else if (signal == SIGUSR1) {
      process.outlasts_programs = true;
    } else {
      end(child, 0);
    }
  }
  void pass_turn_on(pid_t holder) override {
    EXPECT_TRUE(!processes.contains(holder) || processes[holder].is_killed) << "two daemons would run";
    if (sight.holder == holder) sight.holder = 0;
  }
  void note_serving(pid_t /*daemon*/) override {}
  void show(Cover shown) override { cover = shown; }
  void feed_watchdog() override {
    EXPECT_TRUE(had_daemon_);
    ++feeds;
  }

  Instant now{1h};
  Sight sight;
  std::map<pid_t, Process> processes;
  std::optional<int> verdict;
  Cover cover{};
  int feeds = 0;
  int serving_daemons_killed = 0;
  int deaths_by_shutdown = 0;

  bool has_programs = true;
  bool is_spoilt = false;     // A file, for which the legacy stands in.
  bool is_unfit = false;      // The installed release fails its checks.
  bool is_deleted = false;    // Nothing can be started.
  int end_of_starts = 0;      // A wait status, if every daemon ends before it serves.
  Duration checks_take = 0s;  // As with a stuck log, in a release that waits for it.
  Duration starts_take = 0s;

 private:
  static bool runs(const Process& process) { return !process.is_stopped && !process.is_stuck; }

  void advance(pid_t pid) {
    Process& process = processes.at(pid);
    if (!runs(process)) return;
    if (pid == sight.holder) sight.well_at = now;
    if (now < process.busy_until) return;
    if (process.phase == Phase::checking) {
      if (is_unfit && process.program == Program::installed) return end(pid, W_EXITCODE(2, 0));
      if (is_spoilt) sight.fallen_back = pid;
      if (sight.holder != 0) sight.standing_by = pid;
      process.phase = Phase::waiting;
    }
    if (process.phase == Phase::waiting && sight.holder == 0) {
      sight.holder = sight.last_holder = pid;
      process.phase = Phase::starting;
      process.busy_until = now + starts_take;
    } else if (process.phase == Phase::starting) {
      if (end_of_starts != 0) return end(pid, end_of_starts);
      process.phase = Phase::serving;
      sight.serving = pid;
    } else if (process.outlasts_programs && !has_programs) {
      end(pid, 0);
    }
  }

  Supervision supervision_{*this};
  std::vector<Supervision::End> ends_;
  pid_t last_pid_ = 100;
  bool had_daemon_ = false;
};

constexpr int kFailure = W_EXITCODE(1, 0);

class Supervised : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(world_.settles(1s)); }
  void kill_daemon(int signal = SIGKILL) { world_.end(world_.sight.holder, signal); }
  bool ends_within(Duration limit) {
    return world_.run_until([] { return false; }, limit);
  }

  World world_;
};

TEST(Supervision, ASlowFirstStartIsNoHang) {
  World world;
  world.checks_take = 40s;
  world.run_until([&] { return world.serves(); }, 1min);
  world.checks_take = 0s;
  world.run_for(10s);
  EXPECT_EQ(world.sight.holder, 101);
  EXPECT_TRUE(world.serves());
}

TEST(Supervision, TheFirstDaemonsRefusalIsTheSupervisors) {
  World world;
  world.is_unfit = true;
  world.run_for(1s);
  EXPECT_EQ(world.verdict, W_EXITCODE(2, 0));
}

TEST_F(Supervised, ASignalWithNoNameIsADeathLikeAnother) {
  kill_daemon(SIGRTMIN + 3);
  EXPECT_TRUE(world_.settles(1s));
}

TEST_F(Supervised, TheTurnIsPassedOnIfTheKernelCannot) {
  world_.end(world_.sight.holder, SIGKILL, /*frees_memory_first=*/true);
  EXPECT_TRUE(world_.settles(1s));
  world_.processes[world_.sight.holder].is_stuck = true;
  EXPECT_TRUE(world_.settles(4s));
}

TEST_F(Supervised, ASuccessorThatDoesNotTakeOverIsReplaced) {
  world_.processes[world_.successor()].is_stuck = true;
  kill_daemon();
  EXPECT_TRUE(world_.settles(3s));
}

TEST_F(Supervised, ARefusedReloadChangesNothing) {
  const Family::Sight before = world_.sight;
  for (bool* fault : {&world_.is_spoilt, &world_.is_unfit, &world_.is_deleted}) {
    *fault = true;
    world_.tick(SIGUSR2);
    world_.run_for(5s);
    EXPECT_EQ(world_.processes.size(), 2U);
    EXPECT_TRUE(world_.processes.contains(before.holder) && world_.processes.contains(before.standing_by));
  }
}

TEST_F(Supervised, AReloadHandsOverToAChildThatWasStartedForIt) {
  const pid_t earlier = world_.successor();
  world_.tick(SIGUSR2);
  world_.run_for(2s);
  EXPECT_EQ(world_.sight.serving, earlier + 1);
  EXPECT_EQ(world_.serving_daemons_killed, 0);
}

TEST_F(Supervised, AnUnfitReleaseCostsNothingThroughManyDeaths) {
  world_.is_unfit = true;
  for (int deaths = 0; deaths < 20; ++deaths) {
    kill_daemon();
    ASSERT_TRUE(world_.settles(2s));
  }
}

TEST_F(Supervised, WithNothingToStartItShowsThatAndThenEnds) {
  world_.is_deleted = true;
  kill_daemon();
  world_.run_for(2s);
  EXPECT_TRUE(world_.serves());
  EXPECT_EQ(world_.cover, Cover::missing);
  const int feeds = world_.feeds;
  kill_daemon();
  EXPECT_TRUE(ends_within(2s));
  EXPECT_EQ(world_.verdict, kFailure);
  EXPECT_EQ(world_.feeds, feeds);
}

TEST_F(Supervised, ItEndsIfEveryDaemonCrashesInItsStart) {
  world_.end_of_starts = SIGSEGV;
  kill_daemon();
  EXPECT_TRUE(ends_within(12s));
  EXPECT_EQ(world_.verdict, kFailure);
}

TEST_F(Supervised, ItEndsIfNoStartDoes) {
  world_.starts_take = 24h;
  kill_daemon();
  EXPECT_TRUE(ends_within(4 * Supervision::kLongestStart));
  EXPECT_EQ(world_.verdict, kFailure);
}

TEST_F(Supervised, AShutdownOutlastsTheDaemonThatAReloadStops) {
  const pid_t daemon = world_.sight.holder;
  world_.tick(SIGUSR2);
  world_.run_until([&] { return !world_.processes.contains(daemon); }, 2s);
  world_.tick(SIGUSR1);
  EXPECT_FALSE(ends_within(10s));
  world_.has_programs = false;
  EXPECT_TRUE(ends_within(1s));
  EXPECT_EQ(world_.verdict, 0);
}

// Faults come in bursts, after each of which a daemon must serve, or the supervisor must have cause to end.
class Mischief {
 public:
  Mischief(World& world, int seed) : world_(world), dice_(seed) {}

  void strike() {
    const auto victim = std::next(world_.processes.begin(), roll(std::ssize(world_.processes) + 1));
    const int kind = roll(12);
    if (kind < 6 && victim == world_.processes.end()) return;
    if (kind < 3) world_.end(victim->first, kind == 0 ? SIGRTMIN : SIGKILL, /*frees_memory_first=*/kind == 1);
    if (kind == 3 || kind == 4) victim->second.is_stopped = true;
    if (kind == 5) victim->second.is_stuck = true;
    if (kind == 6) world_.tick(SIGUSR2);
    if (kind == 7) world_.tick(roll(8) == 0 ? SIGUSR1 : SIGCONT);
    if (kind == 8) world_.is_spoilt = roll(2) == 0;
    if (kind == 9) world_.is_unfit = roll(3) == 0;
    if (kind == 10) world_.checks_take = roll(6) == 0 ? Duration(1h) : roll(4) * 300ms;
    if (kind == 11) world_.starts_take = roll(4) * 300ms;
    world_.run_for(roll(5) * HangWatch::kLookEvery);
  }
  int roll(int64_t sides) { return static_cast<int>(dice_() % sides); }

 private:
  World& world_;
  std::mt19937 dice_;
};

TEST(Supervision, ADaemonServesAfterEverySequenceOfFaults) {
  constexpr int kSeeds = 1000;
  int surrenders = 0;
  for (int seed = 0; seed < kSeeds; ++seed) {
    SCOPED_TRACE(seed);
    World world;
    ASSERT_TRUE(world.settles(1s));
    Mischief mischief(world, seed);
    for (int burst = 0; burst < 8 && !world.verdict; ++burst) {
      for (int faults = 1 + mischief.roll(5); faults > 0 && !world.verdict; --faults) mischief.strike();
      ASSERT_TRUE(world.run_until([&] { return world.serves(); }, 5min));
      const bool was_hindered = std::exchange(world.checks_take, 0s) == 1h;
      if (world.verdict) {
        ASSERT_EQ(world.verdict, kFailure);
        ASSERT_TRUE(was_hindered || world.is_unfit);
        ++surrenders;
      } else {
        ASSERT_TRUE(world.settles(3min));
      }
    }
    ASSERT_EQ(world.serving_daemons_killed, 0);
    ASSERT_EQ(world.deaths_by_shutdown, 0);
    if (world.verdict) continue;
    world.has_programs = false;
    world.tick(SIGTERM);
    ASSERT_TRUE(world.run_until([] { return false; }, 5min));
  }
  EXPECT_GT(surrenders, 0);
  EXPECT_LT(surrenders, kSeeds / 10);
}

}  // namespace
}  // namespace farfence::cli
