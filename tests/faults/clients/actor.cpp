// An unmodified program that acts out scripts. Each line of its input is one, such as
//
//     fill 32; thread 4; repeat; write-any; sleep 100
//
// A step is a word and up to two numbers, which are 0 if left out. A script ends at its first failure. The
// answer is the last step's result: a number, the name of an error, or SIGBUS. The program keeps its own
// state off the heap, so that it can answer while far memory is out of reach.
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <chrono>
#include <csetjmp>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <random>
#include <string_view>
#include <thread>

#include "actor_area.h"

namespace actor {
namespace {

constexpr long kSigbus = -4096;

// What the steps of all `repeat` loops have met.
class Tally {
 public:
  void begin() { began() = now_ms(); }
  void end(long result) {
    note(now_ms() - began().exchange(0));
    ++(result < 0 ? failures : rounds);
  }
  // The longest round since this was last asked, with those that are under way.
  long take_longest_ms() {
    for (const long began : began_) {
      if (began != 0) note(now_ms() - began);
    }
    return longest_ms_.exchange(0);
  }

  std::atomic<long> rounds, failures;

 private:
  static long now_ms() {
    return std::chrono::steady_clock::now().time_since_epoch() / std::chrono::milliseconds(1);
  }
  std::atomic<long>& began() {
    thread_local const size_t seat = seats_++;
    return began_.at(seat);
  }
  void note(long ms) {
    for (long known = longest_ms_; known < ms;) longest_ms_.compare_exchange_weak(known, ms);
  }

  std::array<std::atomic<long>, 256> began_;
  std::atomic<size_t> seats_;
  std::atomic<long> longest_ms_;
};

Area area, former_area;
Tally tally;
std::atomic<long> era;  // Loops end when it changes.
std::atomic<long> last_choice;
long delay_of_freeing_us = 0;
thread_local sigjmp_buf way_out;

long any_page(long mib) {
  thread_local pid_t seed = 0;
  thread_local std::minstd_rand dice;
  if (const pid_t self = gettid(); seed != self) dice.seed(seed = self);
  return last_choice = static_cast<long>(dice()) % area.pages(mib);
}

long map(long mib, long stride) {
  former_area = area;
  return area.map(mib, stride);
}

long write_all(long mib, long /*unused*/ = 0) {
  area.write_range(0, area.pages(mib));
  return 0;
}

long write_on(long count, long /*unused*/) {
  area.write_range(area.written(), count != 0 ? area.written() + count : area.pages());
  return 0;
}

long read_all(long mib, long /*unused*/) {
  for (long page = 0; page < area.pages(mib); ++page) area.read(page);
  return 0;
}

long restate_all(long mib, long /*unused*/) {
  for (long page = 0; page < area.pages(mib); ++page) area.restate(page);
  return 0;
}

template <void (Area::*touch)(long)>
long touch_any(long mib, long count) {
  do (area.*touch)(any_page(mib));
  while (--count > 0);
  return 0;
}

long fill(long mib, long stride) {
  const long result = map(mib, stride);
  return result < 0 ? result : write_all(0);
}

long lock(long mib, long /*unused*/) {
  return outcome(mlock(area.base(), mib != 0 ? mib * kMiB : area.bytes()));
}

long leak(long /*unused*/, long /*unused*/) {
  static std::array<volatile char, 256 * kMiB> never_far;
  for (size_t at = 0; at < never_far.size(); at += kPageBytes) never_far[at] = 1;
  return 0;
}

long borrow(long mib, long moves) {
  Area loan;
  long result = loan.map(mib);
  while (result == 0 && moves-- > 0) result = loan.move();
  return result < 0 ? result : loan.unmap();
}

long hoard(long most_mib, long /*unused*/) {
  long mib = 0;
  while ((most_mib == 0 || mib < most_mib) && Area().map(4) == 0) mib += 4;
  return mib;
}

long load_from_file(long mib, long /*unused*/) {
  Area buffer = area;
  if (const long failure = mib != 0 ? buffer.map(mib) : 0) return failure;
  const int file = memfd_create("data", MFD_CLOEXEC);
  for (long end = kPageBytes; end <= buffer.bytes(); end += kPageBytes) {
    if (pwrite(file, "x", 1, end - 1) != 1) std::abort();
  }
  long result = 0;
  for (long at = 0; result >= 0 && at < buffer.bytes(); at += result)
    result = outcome(read(file, buffer.base() + at, buffer.bytes() - at));
  close(file);
  return result;
}

long run_helper(long /*unused*/, long /*unused*/) {
  const pid_t child = fork();
  if (child == 0) _exit(0);
  int status = 0;
  if (child < 0 || waitpid(child, &status, 0) < 0) return -errno;
  return status == 0 ? 0 : -ECHILD;
}

long count_failed_children(int options) {
  static long failed = 0;
  for (int status = 0; waitpid(-1, &status, options) > 0;) failed += status != 0 ? 1 : 0;
  return failed;
}

long detach(long /*unused*/, long /*unused*/) {
  const pid_t child = fork();
  if (child > 0) _exit(0);
  return child < 0 ? -errno : getpid();
}

void obey_input();

// A new actor takes over the input. This process ends with it, as a shell would.
long delegate(long /*unused*/, long /*unused*/) {
  const pid_t child = fork();
  if (child < 0) return -errno;
  if (child == 0) {
    std::printf("%d\n", getpid());
    execl("/proc/self/exe", "actor", nullptr);
    std::abort();
  }
  int status = 0;
  waitpid(child, &status, 0);
  _exit(WIFSIGNALED(status) ? 128 + WTERMSIG(status) : WEXITSTATUS(status));
}

long end_first_thread(long /*unused*/, long /*unused*/) {
  std::puts("0");
  std::thread(obey_input).detach();
  pthread_exit(nullptr);
}

// As setproctitle does, to make room for a title.
long move_environment(long /*unused*/, long /*unused*/) {
  for (char** entry = environ; *entry != nullptr; ++entry) {
    char* const original = *entry;
    *entry = strdup(original);
    std::memset(original, 0, std::strlen(original));
  }
  return 0;
}

long free_at_sigbus(long delay_us, long /*unused*/) {
  delay_of_freeing_us = delay_us;
  std::signal(SIGBUS, [](int) {
    usleep(delay_of_freeing_us);
    former_area.unmap();
  });
  return 0;
}

struct Verb {
  std::string_view word;
  long (*act)(long, long);
};

// MIB limits a step to the start of the area, unless it is 0.
constexpr Verb kVerbs[] = {
    // The area. `map` and `fill` make a new one, of which the program uses one page in every STRIDE.
    {"map", map},              // MIB STRIDE
    {"fill", fill},            // MIB STRIDE
    {"write", write_all},      // MIB
    {"read", read_all},        // MIB
    {"restate", restate_all},  // MIB. It writes what is there already.
    {"write-page", [](long page, long further) { return area.write_range(page, page + 1 + further), 0L; }},
    {"write-any", touch_any<&Area::write>},                                 // MIB COUNT
    {"read-any", touch_any<&Area::read>},                                   // MIB COUNT
    {"read-again", [](long, long) { return area.read(last_choice), 0L; }},  // What any thread chose last.
    {"write-on", write_on},  // COUNT pages that it has not yet written, or with 0 all
    {"written", [](long, long) { return area.written_mib(); }},
    {"clear", [](long, long) { return std::memset(area.base(), 0, area.bytes()), 0L; }},
    {"discard", [](long kib, long period_kib) { return area.discard(kib << 10, period_kib << 10); }},
    {"protect",  // Pages that it makes unwritable are also written back.
     [](long how, long) {
       const int result = mprotect(area.base(), area.bytes(), static_cast<int>(how));
       return outcome(result != 0 ? result : madvise(area.base(), area.bytes(), MADV_PAGEOUT));
     }},
    {"lock", lock},  // MIB
    {"move", [](long, long) { return area.move(); }},
    {"free-former-at-sigbus", free_at_sigbus},  // MICROSECONDS that the handler takes
    // Other memory.
    {"take", [](long mib, long) { return Area().map(mib); }},
    {"borrow", borrow},        // MIB MOVES. It maps, moves and unmaps them.
    {"hoard", hoard},          // MIB at most. It answers what it got before it was refused.
    {"leak", leak},            // Fills much local memory.
    {"load", load_from_file},  // MIB of new memory, or with 0 the area. The kernel writes it.
    // Processes.
    {"pid", [](long, long) -> long { return getpid(); }},
    {"helper", run_helper},  // A child that ends at once.
    {"detach", detach},
    {"delegate", delegate},
    {"end-first-thread", end_first_thread},
    {"move-environment", move_environment},
    {"failed-children", [](long, long) { return count_failed_children(WNOHANG); }},
    {"reap", [](long, long) { return count_failed_children(0); }},
    {"exit", [](long, long) -> long { _exit(0); }},
    {"sleep", [](long microseconds, long) { return usleep(microseconds), 0L; }},
    // Loops.
    {"rounds", [](long, long) { return tally.rounds.load(); }},
    {"failures", [](long, long) { return tally.failures.load(); }},
    {"longest-ms", [](long, long) { return tally.take_longest_ms(); }},
    {"rest", [](long, long) { return ++era; }},
    // These apply to the rest of the script.
    {"child", nullptr},   // COUNT children act it out, and then sleep. It answers the last one's id.
    {"thread", nullptr},  // COUNT threads act it out.
    {"repeat", nullptr},  // COUNT times, or with 0 until `rest`. A failure ends only that round.
    {"until-failure", nullptr},
};

struct Step {
  const Verb* verb = nullptr;
  long first = 0, second = 0;
};
using Script = std::array<Step, 16>;  // It ends with a step that has no verb.

Script parse(char* line) {
  Script script;
  size_t length = 0;
  while (const char* text = strsep(&line, ";")) {
    Step& step = script.at(length++);
    std::array<char, 32> word{};
    std::sscanf(text, "%31s %ld %ld", word.data(), &step.first, &step.second);
    step.verb = std::ranges::find(kVerbs, std::string_view(word.data()), &Verb::word);
    if (step.verb == std::end(kVerbs)) std::abort();
  }
  return script;
}

long take_step(const Step& step) {
  if (sigsetjmp(way_out, 0) != 0) return kSigbus;
  return step.verb->act(step.first, step.second);
}

long act_out(const Script& script, size_t from);

long start_children(const Script& script, size_t from, long count) {
  long child = 0;
  do {
    child = outcome(fork());
    if (child != 0) continue;
    close(STDOUT_FILENO);  // So that the parent's end is seen.
    if (act_out(script, from) < 0) _exit(1);
    for (;;) pause();
  } while (child > 0 && --count > 0);
  return child;
}

long start_threads(const Script& script, size_t from, long count) {
  do {
    std::thread([script, from] { act_out(Script(script), from); }).detach();  // The copy is on its stack.
  } while (--count > 0);
  return 0;
}

long repeat(const Script& script, size_t from, long count) {
  const long own_era = era;
  do {
    tally.begin();
    tally.end(act_out(script, from));
  } while (--count != 0 && era == own_era);
  return 0;
}

long repeat_until_failure(const Script& script, size_t from) {
  for (;;) {
    if (const long result = act_out(script, from); result < 0) return result;
  }
}

long act_out(const Script& script, size_t from) {
  long result = 0;
  while (result >= 0 && script.at(from).verb != nullptr) {
    const Step& step = script[from++];
    if (step.verb->word == "child") return start_children(script, from, step.first);
    if (step.verb->word == "thread") return start_threads(script, from, step.first);
    if (step.verb->word == "repeat") return repeat(script, from, step.first);
    if (step.verb->word == "until-failure") return repeat_until_failure(script, from);
    result = take_step(step);
  }
  return result;
}

void obey_input() {
  for (std::array<char, 512> line{}; std::fgets(line.data(), line.size(), stdin) != nullptr;) {
    const long result = act_out(parse(line.data()), 0);
    if (result >= 0) {
      std::printf("%ld\n", result);
    } else {
      std::printf("%s\n", result == kSigbus ? "SIGBUS" : strerrorname_np(static_cast<int>(-result)));
    }
  }
  _exit(0);
}

}  // namespace
}  // namespace actor

int main() {
  static std::array<char, 512> input, output;
  std::setvbuf(stdin, input.data(), _IOLBF, input.size());
  std::setvbuf(stdout, output.data(), _IOLBF, output.size());
  struct sigaction on_sigbus{};
  on_sigbus.sa_handler = [](int) { siglongjmp(actor::way_out, 1); };
  on_sigbus.sa_flags = SA_NODEFER;
  sigaction(SIGBUS, &on_sigbus, nullptr);
  actor::obey_input();
}
