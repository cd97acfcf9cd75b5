// What the supervisor decides. It has one rule: if no daemon serves within a bounded time, it starts another,
// and if it cannot, it says why and ends.
//
// So no child is waited for without a limit, and none is dismissed until its replacement is ready:
//
//   starting --checks--> ready --the turn--> daemon --its start--> serving
//         kLongestChecks        HangWatch           kLongestStart          HangWatch
#pragma once

#include <list>
#include <optional>
#include <span>

#include "base/result.h"
#include "cli/supervisor/hang_watch.h"

namespace farfence::cli {

// Whether the daemon has a successor. A supervisor of 0.7.0 does not say.
enum class Cover : uint32_t { unknown, ready, starting, missing };

// The supervisor's children and its service manager.
class Family {
 public:
  enum class Program {
    installed,  // The file that the supervisor's own name leads to by now.
    proven,     // That of the last daemon that served.
  };
  struct Sight {
    pid_t holder = 0;  // Of the turn. None, once that has begun to die.
    pid_t last_holder = 0;
    pid_t standing_by = 0;
    pid_t fallen_back = 0;
    pid_t serving = 0;
    Instant well_at;
  };

  virtual ~Family() = default;
  virtual Sight look() = 0;
  virtual bool is_stopped(pid_t child) = 0;
  virtual HangWatch::Runners runners_of(pid_t child) = 0;

  virtual Result<pid_t> start(Program program) = 0;
  virtual void signal(pid_t child, int signal) = 0;
  // Takes it from that child, if any, and wakes those that wait for it.
  virtual void pass_turn_on(pid_t holder) = 0;
  virtual void note_serving(pid_t daemon) = 0;
  virtual void show(Cover cover) = 0;
  virtual void feed_watchdog() = 0;
};

class Supervision {
 public:
  static constexpr Duration kLongestChecks = 20s;
  static constexpr Duration kLongestStart = 90s;  // As long as systemd gives a unit.

  struct End {
    pid_t child = 0;
    int wait_status = 0;
  };

  explicit Supervision(Family& family) : family_(family) {}

  // At each signal, and at least every HangWatch::kLookEvery. `signal` is the supervisor's own, if positive.
  // Returns a wait status once the supervisor is to end with it.
  std::optional<int> step(Instant now, int signal, std::span<const End> ends);

 private:
  enum class Stage { starting, ready, daemon, serving };
  struct Child {
    pid_t pid = 0;
    Family::Program program{};
    bool replaces = false;  // It was started for the latest reload.
    Stage stage = Stage::starting;
    Instant since;
    Instant seen_running;
    Instant killed_at = kNever;
    bool is_dismissed = false;
    int told = 0;

    [[nodiscard]] bool lives() const { return killed_at == kNever; }
    [[nodiscard]] bool has_had_turn() const { return stage >= Stage::daemon; }
  };

  void follow(Child& child);
  void welcome(Child& successor);
  void obey(int signal);
  void bury(const End& end);
  void watch_successors();
  void watch_daemon();
  void free_turn();
  void tell_daemon();
  void start_child();
  void report();

  void kill(Child& child);
  void dismiss(Child& child);
  void drop(Child& child, std::string_view fault);
  void note_failure(const Child& child, bool has_refused);
  void enter(Child& child, Stage stage) const;
  Child* find(pid_t pid);
  Child* living(Stage stage);
  Child* daemon();
  [[nodiscard]] bool is_stopping() const;

  Family& family_;
  RunningClock clock_{2 * HangWatch::kLookEvery};
  Instant now_;
  Family::Sight sight_;
  std::list<Child> children_;  // Until they are reaped, which may be never.
  std::optional<int> verdict_;

  int stop_signal_ = 0;
  bool wants_reload_ = false;
  bool has_served_ = false;
  HangWatch daemons_watch_;
  HangWatch successors_watch_;  // While the turn is free.

  Family::Program next_program_ = Family::Program::installed;
  int failed_successors_ = 0;  // Since one was ready.
  int failed_takeovers_ = 0;   // Since a daemon served.
  Instant started_at_;
  Instant next_start_;
  Instant held_at_;  // When the turn last was.
  Instant served_at_;
  Instant covered_at_;
  Instant fed_at_;
};

}  // namespace farfence::cli
