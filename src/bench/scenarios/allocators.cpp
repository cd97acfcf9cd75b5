#include "bench/scenarios/allocators.h"

#include <fmt/core.h>

#include <sstream>

#include "base/dice.h"
#include "bench/harness/dialogue.h"
#include "bench/harness/languages.h"
#include "bench/harness/pace.h"
#include "bench/must.h"

namespace farfence::bench {
namespace {

constexpr unsigned kHabitRounds = 3;
constexpr uint64_t kJavaHeapBytes = kGiB;
constexpr uint64_t kHabitSlackBytes = 16 * kMiB;
constexpr uint64_t kFirstShareBytes = 4 * kHabitSlackBytes;

struct Habit {
  std::string name;
  std::vector<std::string> only_with;  // If empty, every allocator can have it.
  std::string steps = name;
  double local_share = 1.25;  // Of the most that the native twin has held.
};

const std::vector<Habit> kHabits = {{"small-maps", {"glibc"}},
                                    {"large-maps", {"glibc"}},
                                    {"discard", {"glibc"}},
                                    {"lazy-free", {"glibc"}},
                                    {"seal", {"glibc"}},
                                    {"buffers"},
                                    {"waves"},
                                    {"sparse"},
                                    {"unwritten"},
                                    {"grow"},
                                    {.name = "outgrow", .steps = "grow", .local_share = 0.25},
                                    {"recursion", {"python", "go"}}};

struct Allocator {
  std::string name;
  std::string library;  // How its file's name begins.
  std::string source;   // For a runtime.
};

const std::vector<Allocator> kAllocators = {{"glibc"},
                                            {"jemalloc", "libjemalloc.so."},
                                            {"tcmalloc", "libtcmalloc_minimal.so."},
                                            {"mimalloc", "libmimalloc.so."},
                                            {.name = "python", .source = "habits.py"},
                                            {.name = "java", .source = "Habits.java"},
                                            {.name = "go", .source = "habits.go"}};

Command preloading(const Allocator& allocator) {
  if (allocator.library.empty()) return {};
  for (const auto& file : std::filesystem::directory_iterator("/usr/lib/x86_64-linux-gnu")) {
    if (file.path().filename().native().starts_with(allocator.library))
      return {"env", "LD_PRELOAD=" + file.path().native()};
  }
  give_up("{} is not installed", allocator.name);
}

// The same program natively and in far memory. They take the same steps, and must give the same sums.
class HabitTwins {
 public:
  HabitTwins(const Cluster& cluster, const Habit& habit, const Allocator& allocator, const Command& program,
             uint64_t seed)
      : cluster_(cluster),
        habit_(habit),
        run_(allocator.name + "-" + habit.name),
        native_(preloading(allocator) + program),
        far_(preloading(allocator) + cluster.run(run_, kFirstShareBytes) +
             suited_to_share(program, kFirstShareBytes)),
        seeds_(seed) {}

  std::vector<Figure> measure(const std::string& row, Duration turn) {
    for (uint64_t steps = 1; practise(native_, steps, 0).time < turn;) steps *= 2;
    practise(far_, 0, 0);  // By now its run has begun, and holds its data.
    const Census before(cluster_);
    uint64_t steps = 1;
    while (in_turn(steps).far < turn) steps *= 2;
    const uint64_t warming_steps = (2 * steps) - 1;

    Times sum;
    for (unsigned round = 0; round < kHabitRounds; ++round) {
      const Times times = in_turn(steps);
      sum = {sum.native + times.native, sum.far + times.far};
    }
    const Paging paging = Census(cluster_).since(before, {run_});
    const auto timed = static_cast<double>(steps * kHabitRounds);
    const double all = timed + static_cast<double>(warming_steps);
    return {
        {row, habit_.name, Unit::seconds, to_seconds(sum.far) / timed, "native",
         to_seconds(sum.native) / timed, habit_.local_share > 1 ? std::optional(at_most(2)) : std::nullopt},
        {row, habit_.name + ", faults", Unit::count, paging.faults / all},
        {row, habit_.name + ", fetched and written", Unit::bytes,
         (paging.pages_read + paging.pages_written) * kPageBytes / all}};
  }

 private:
  struct Outcome {
    std::string sum;
    Duration time{};
  };

  struct Times {
    Duration native{};
    Duration far{};
  };

  Outcome practise(Dialogue& twin, uint64_t steps, uint32_t seed) const {
    std::string sum;
    Duration::rep nanoseconds = 0;
    const std::string answer = twin.ask(fmt::format("{} {} {}", habit_.steps, steps, seed));
    if (!(std::istringstream(answer) >> sum >> nanoseconds)) give_up("{} answered `{}`", run_, answer);
    return {sum, Duration(nanoseconds)};
  }

  Times in_turn(uint64_t steps) {
    const auto seed = static_cast<uint32_t>(seeds_.next());
    const Outcome native = practise(native_, steps, seed);
    const auto peak = static_cast<double>(status_bytes_of(native_.pid(), "VmHWM"));
    cluster_.give(run_, static_cast<uint64_t>(habit_.local_share * peak) + kHabitSlackBytes);
    const Outcome far = practise(far_, steps, seed);
    if (far.sum != native.sum) give_up("{} read a WRONG VALUE", run_);
    return {native.time, far.time};
  }

  const Cluster& cluster_;
  const Habit& habit_;
  std::string run_;
  Dialogue native_;
  Dialogue far_;
  Dice seeds_;
};

template <typename Named>
std::vector<std::string> names_in(const std::vector<Named>& table) {
  std::vector<std::string> names(table.size());
  std::ranges::transform(table, names.begin(), &Named::name);
  return names;
}

}  // namespace

std::vector<std::string> habit_names() { return names_in(kHabits); }
std::vector<std::string> allocator_names() { return names_in(kAllocators); }

Results run_habits(Setup setup, const std::vector<std::string>& habits,
                   const std::vector<std::string>& allocators) {
  setup.cluster.cache_bytes = 4 * kGiB;
  setup.cluster.unbacked = true;  // Allocators map far more than they write.
  setup.cluster.fit_donors(16 * kGiB);
  const Cluster cluster(setup.cluster);
  const ScratchFolder folder;
  Results results{.seed = setup.seed, .summary = "time against native, and a step's faults and MiB moved\n"};
  for (const Allocator& allocator : kAllocators) {
    if (std::ranges::count(allocators, allocator.name) == 0) continue;
    show_progress(allocator.name);
    const Command program = allocator.source.empty()
                                ? Command{this_program(), "workload", "habits"}
                                : command_to_run(allocator.source, folder.path(), kJavaHeapBytes);
    results.summary += allocator.name + ":";
    for (const Habit& habit : kHabits) {
      if (std::ranges::count(habits, habit.name) == 0) continue;
      if (!habit.only_with.empty() && std::ranges::count(habit.only_with, allocator.name) == 0) continue;
      const auto figures =
          HabitTwins(cluster, habit, allocator, program, setup.seed).measure(allocator.name, setup.duration);
      results.summary += fmt::format(" {} {:.1f}x {:.0f} {:.0f};", habit.name, figures[0].ratio(),
                                     figures[1].value, figures[2].value / kMiB);
      std::ranges::copy(figures, std::back_inserter(results.figures));
    }
    results.summary.back() = '\n';
  }
  return results;
}

}  // namespace farfence::bench
