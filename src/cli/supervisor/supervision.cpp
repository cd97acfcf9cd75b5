#include "cli/supervisor/supervision.h"

#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <cstring>

namespace farfence::cli {
namespace {

constexpr Duration kShortestRest = 50ms;  // Between two starts.
constexpr Duration kLongestRest = 1min;
constexpr Duration kGrace = 1s;  // For a child that is stopped to go on, and for one that is killed to end.
// Children that are killed prove little, so they are tried for this long. Refusals say that it is of no use.
constexpr Duration kPerseverance = 10s;
constexpr int kLeastTries = 3;
constexpr int kMostRefusals = 5;  // Enough to try each program with the settings that have worked.
constexpr int kTryAgain = W_EXITCODE(EXIT_FAILURE, 0);

std::string describe_end(int status) {
  if (WIFEXITED(status))
    return status == 0 ? "has stopped" : fmt::format("has failed with status {}", WEXITSTATUS(status));
  const char* const name = sigabbrev_np(WTERMSIG(status));
  return name != nullptr ? fmt::format("was ended by SIG{}", name)
                         : fmt::format("was ended by signal {}", WTERMSIG(status));
}

}  // namespace

std::optional<int> Supervision::step(Instant now, int signal, std::span<const End> ends) {
  now_ = clock_.read(now);
  sight_ = family_.look();
  for (Child& child : children_) follow(child);
  obey(signal);
  for (const End& end : ends) bury(end);
  if (!verdict_) {
    watch_successors();
    watch_daemon();
    free_turn();
    tell_daemon();
    start_child();
    report();
  }
  if (verdict_) {
    for (Child& child : children_) dismiss(child);
  }
  return verdict_;
}

void Supervision::follow(Child& child) {
  if (child.is_dismissed) return;
  if (!child.has_had_turn() && (child.pid == sight_.holder || child.pid == sight_.last_holder)) {
    enter(child, Stage::daemon);
    child.replaces = false;
    daemons_watch_.on_resume();
  }
  if (child.stage == Stage::starting && child.pid == sight_.standing_by) welcome(child);
  if (child.stage == Stage::daemon && child.pid == sight_.serving) {
    enter(child, Stage::serving);
    has_served_ = true;
    served_at_ = covered_at_ = now_;
    failed_takeovers_ = 0;
    next_program_ = Family::Program::installed;
    family_.note_serving(child.pid);
  }
}

void Supervision::welcome(Child& successor) {
  Child* const earlier = living(Stage::ready);
  enter(successor, Stage::ready);
  failed_successors_ = 0;
  const bool is_refused = successor.pid == sight_.fallen_back;
  if (is_refused && std::exchange(successor.replaces, false)) spdlog::error("the daemon is not replaced");
  if (earlier != nullptr && earlier->pid != sight_.holder) dismiss(is_refused ? successor : *earlier);
}

void Supervision::obey(int signal) {
  if (signal == SIGCONT) {
    daemons_watch_.on_resume();
    for (Child& child : children_) child.seen_running = now_;
  }
  if (signal <= 0 || signal == SIGCONT || signal == SIGCHLD || stop_signal_ != 0) return;
  for (Child& child : children_) child.replaces = false;
  wants_reload_ = signal == SIGUSR2;
  if (wants_reload_) return;
  stop_signal_ = signal;
  if (!is_stopping()) return;
  for (Child& child : children_) {
    if (!child.has_had_turn() && has_served_) dismiss(child);
  }
}

void Supervision::bury(const End& end) {
  const auto found = std::ranges::find(children_, end.child, &Child::pid);
  if (found == children_.end()) return;  // The first process of a container inherits orphans.
  const Child child = *found;
  children_.erase(found);
  if (child.is_dismissed || verdict_) return;
  const int status = end.wait_status;
  const bool has_refused = WIFEXITED(status) && status != 0;
  const bool has_finished = is_stopping() ? daemon() == nullptr : child.told == SIGUSR1 && status == 0;
  if (!has_served_ || has_finished || (has_refused && child.stage == Stage::serving)) {
    verdict_ = status;
    return;
  }
  if (child.has_had_turn() && !has_refused) {
    spdlog::warn("daemon {} {}, and its successor takes over", child.pid, describe_end(status));
  } else {
    spdlog::warn("successor {} {}; another will be started", child.pid, describe_end(status));
  }
  if (child.stage != Stage::serving && child.lives()) note_failure(child, has_refused);
}

void Supervision::watch_successors() {
  if (!has_served_) return;
  for (Child& child : children_) {
    if (child.has_had_turn() || !child.lives()) continue;
    if (!family_.is_stopped(child.pid)) child.seen_running = now_;
    if (now_ - child.seen_running > kGrace) {
      drop(child, "is stopped");
    } else if (child.stage == Stage::starting && now_ - child.since > kLongestChecks) {
      drop(child, "does not finish its checks");
    }
  }
  Child* const next = living(Stage::ready);
  if (next == nullptr || sight_.holder != 0) return;
  const auto runners = [&] { return family_.runners_of(next->pid); };
  if (successors_watch_.hangs(std::max(held_at_, next->since), now_, runners))
    drop(*next, "does not take over");
}

void Supervision::watch_daemon() {
  if (sight_.holder != 0) held_at_ = now_;
  // The first child may be stuck before it has taken the turn.
  Child* const child = has_served_ || children_.empty() ? daemon() : &children_.front();
  if (child == nullptr) {
    const auto is_awaited = [](const Child& each) { return !each.is_dismissed; };
    if (is_stopping() && (std::ranges::none_of(children_, is_awaited) || now_ - held_at_ > kLongestChecks))
      verdict_ = 0;
    return;
  }
  if (child->stage == Stage::serving) served_at_ = now_;
  const auto runners = [&] { return family_.runners_of(child->pid); };
  // The first start is not judged by its silence, since it waits for whatever its checks need.
  if (has_served_ && daemons_watch_.hangs(sight_.well_at, now_, runners)) {
    spdlog::error("daemon {} hangs, so it is killed", child->pid);
    daemons_watch_.on_kill();
  } else if (child->stage != Stage::serving && now_ - child->since > kLongestStart) {
    spdlog::error("daemon {} does not finish its start, so it is killed", child->pid);
  } else {
    return;
  }
  kill(*child);
  if (child->stage != Stage::serving) note_failure(*child, /*has_refused=*/false);
}

// The kernel cannot pass it on if the holder's memory was freed first, or if its first thread is stuck.
void Supervision::free_turn() {
  const Child* const holder = find(sight_.holder);
  if (holder == nullptr || now_ - kGrace > holder->killed_at) family_.pass_turn_on(sight_.holder);
}

void Supervision::tell_daemon() {
  Child* const child = has_served_ || children_.empty() ? daemon() : &children_.front();
  if (child == nullptr || child->told != 0) return;
  const Child* const next = living(Stage::ready);
  // One that is dismissed must not take the turn with it.
  const auto is_in_the_way = [&](const Child& each) {
    return each.is_dismissed && now_ - kGrace <= each.killed_at;
  };
  const bool is_replaced =
      next != nullptr && next->replaces && std::ranges::none_of(children_, is_in_the_way);
  const int signal = is_replaced ? SIGTERM : stop_signal_;
  // Until it serves, any of these may kill it.
  if (signal == 0 || (child->stage != Stage::serving && !is_stopping())) return;
  child->told = signal;
  family_.signal(child->pid, signal);
  family_.signal(child->pid, SIGCONT);
}

// One at a time, since they share one field to say that they are ready.
void Supervision::start_child() {
  if (verdict_ || is_stopping() || living(Stage::starting) != nullptr) return;
  if (!has_served_ && !children_.empty()) return;
  const bool is_urgent = daemon() == nullptr || now_ >= next_start_;
  if (!wants_reload_ && (living(Stage::ready) != nullptr || !is_urgent)) return;
  if (has_served_ && now_ < started_at_ + kShortestRest) return;
  started_at_ = now_;
  const bool replaces = has_served_ && std::exchange(wants_reload_, false);
  Child child{.program = replaces ? Family::Program::installed : next_program_,
              .replaces = replaces,
              .since = now_,
              .seen_running = now_};
  if (const auto pid = family_.start(child.program)) {
    child.pid = *pid;
    children_.push_back(child);
  } else {
    spdlog::error("{}", pid.error());
    note_failure(child, /*has_refused=*/true);
  }
}

void Supervision::report() {
  const bool is_covered = living(Stage::ready) != nullptr;
  if (is_covered) covered_at_ = now_;
  const bool is_overdue = has_served_ && (failed_successors_ > 1 || now_ - covered_at_ > kPerseverance);
  family_.show(is_covered ? Cover::ready : is_overdue ? Cover::missing : Cover::starting);
  // A daemon serves faults long before its start has finished.
  if (!has_served_ || daemon() == nullptr || now_ - fed_at_ < 1s) return;
  fed_at_ = now_;
  family_.feed_watchdog();
}

void Supervision::kill(Child& child) {
  if (!child.lives()) return;
  child.killed_at = now_;
  family_.signal(child.pid, SIGKILL);
}

void Supervision::dismiss(Child& child) {
  kill(child);
  child.is_dismissed = true;
}

void Supervision::drop(Child& child, std::string_view fault) {
  spdlog::warn("successor {} {}; another will be started", child.pid, fault);
  dismiss(child);
  note_failure(child, /*has_refused=*/false);
}

// That child will never serve.
void Supervision::note_failure(const Child& child, bool has_refused) {
  using enum Family::Program;
  if (child.replaces) spdlog::error("the daemon is not replaced");
  if (child.stage != Stage::ready) next_program_ = child.program == installed ? proven : installed;
  if (!child.has_had_turn() && living(Stage::ready) == nullptr) {
    const Duration rest = 1s * (1 << std::min(failed_successors_, 8)) / 2;
    next_start_ = now_ + (failed_successors_++ == 0 ? kShortestRest : std::min(rest, kLongestRest));
  }
  const Child* const other = daemon();
  if (other != nullptr && (other->stage == Stage::serving || !child.has_had_turn())) return;
  ++failed_takeovers_;
  const bool is_in_vain = (has_refused && failed_takeovers_ >= kMostRefusals) ||
                          (failed_takeovers_ >= kLeastTries && now_ - served_at_ > kPerseverance);
  if (has_served_ && !is_in_vain) return;
  spdlog::error("no daemon can be brought to serve, for the reasons above, so the supervisor ends");
  verdict_ = kTryAgain;
}

void Supervision::enter(Child& child, Stage stage) const {
  child.stage = stage;
  child.since = now_;
}

Supervision::Child* Supervision::find(pid_t pid) {
  const auto child = std::ranges::find(children_, pid, &Child::pid);
  return child == children_.end() ? nullptr : &*child;
}

Supervision::Child* Supervision::living(Stage stage) {
  const auto child =
      std::ranges::find_if(children_, [&](const Child& each) { return each.lives() && each.stage == stage; });
  return child == children_.end() ? nullptr : &*child;
}

Supervision::Child* Supervision::daemon() {
  Child* const holder = find(sight_.holder);
  return holder != nullptr && holder->lives() ? holder : nullptr;
}

// SIGUSR1 is for a shutdown, in which programs need a daemon until they have ended.
bool Supervision::is_stopping() const { return stop_signal_ != 0 && stop_signal_ != SIGUSR1; }

}  // namespace farfence::cli
