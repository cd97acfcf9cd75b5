#include "bench/scenarios/one_donor.h"

#include <deque>
#include <future>
#include <nlohmann/json.hpp>

#include "base/units.h"
#include "bench/donor/borrower.h"
#include "bench/harness/pace.h"
#include "bench/must.h"
#include "crypto/key_file.h"
#include "net/address.h"

namespace farfence::bench {
namespace {

constexpr double kUsersRate = 200'000;  // A donor's share of today's full hosts.
constexpr double kGoalRate = 600'000;
constexpr double kGoalGibPerSecond = 100e9 / 8 / kGiB;
constexpr Duration kRest = 500ms;

double gib_per_second(uint64_t bytes, Duration time) {
  return static_cast<double>(bytes) / kGiB / to_seconds(time);
}

// A donor of its own, and the callers that have filled it.
class FilledDonor {
 public:
  FilledDonor(const Setup& setup, const OneDonor& options)
      : extents_(std::max<uint64_t>(options.bytes / kExtentBytes / options.callers, 1)),
        bytes_(extents_ * kExtentBytes * options.callers),
        cluster_(alone(setup.cluster)) {
    show_progress(fmt::format("filling {} from {} callers", format_size(bytes_), options.callers));
    const nlohmann::json donor = cluster_.status().at("donors").at(0);
    pid_ = donor.at("pid");
    const Key key = must(ClusterKeyFile::read(cluster_.dir() / "cluster.key")).keys.front();
    const Address address = must(net::parse_address(donor.at("address").get<std::string>()));
    for (unsigned index = 0; index < options.callers; ++index) {
      borrowers_.emplace_back(Borrower::Options{key,
                                                address,
                                                {setup.cluster.latency, setup.cluster.link_bits_per_second},
                                                index,
                                                extents_,
                                                setup.seed});
    }
    together([](Borrower& borrower, size_t) { borrower.join(); });
    const Spent spent = together([](Borrower& borrower, size_t) { borrower.write_all(); });
    writes_ = {.row = "bulk",
               .measure = "first writes",
               .unit = Unit::gib_per_second,
               .value = gib_per_second(bytes_, spent.time),
               .cores = spent.cores};
  }

  struct Point {
    double rate = 0;
    double answered = 0;  // A second.
    Reads reads;
    double cores = 0;
  };

  // The callers' shares fall with the square root of their rank.
  Point read_at(double rate, Duration duration) {
    const auto weight = [](size_t index) { return 1 / std::sqrt(index + 1); };
    double weights = 0;
    for (size_t index = 0; index < borrowers_.size(); ++index) weights += weight(index);
    Point point{.rate = rate};
    std::mutex adding;
    const Instant end = clock_now() + duration;
    point.cores = together(
                      [&](Borrower& borrower, size_t index) {
                        const Reads reads = borrower.read_at(rate * weight(index) / weights, end);
                        const std::lock_guard lock(adding);
                        point.reads += reads;
                      },
                      end)
                      .cores;
    point.answered = static_cast<double>(point.reads.in_time) / to_seconds(duration);
    return point;
  }

  [[nodiscard]] const Figure& writes() const { return writes_; }

  Figure read_in_bulk(Duration duration) {
    std::atomic<uint64_t> pages = 0;
    const Instant end = clock_now() + duration;
    const Spent spent = together([&](Borrower& borrower, size_t) { pages += borrower.read_in_bulk(end); });
    return {"bulk", "reads",           Unit::gib_per_second, gib_per_second(pages * kPageBytes, spent.time),
            "goal", kGoalGibPerSecond, at_least(1),          spent.cores};
  }

  // From the signal until every caller has been served.
  std::vector<Figure> restart(const std::string& row, int signal) {
    show_progress(row);
    const Instant start = clock_now();
    kill_together({pid_}, signal);
    const Duration leaving = clock_now() - start;
    auto served = std::async(std::launch::async, [&] {
      together([](Borrower& borrower, size_t) { borrower.await_service(); });
      const Duration until_served = clock_now() - start;
      together([](Borrower& borrower, size_t) { borrower.audit_all(wire::Depth::labels); });
      return std::pair(until_served, clock_now() - start);
    });
    cluster_.start();
    const auto [away, uncounted] = served.get();
    pid_ = cluster_.confine_donors().at(0);
    together([](Borrower& borrower, size_t) { borrower.audit_all(wire::Depth::pages); });
    const Duration unchecked = clock_now() - start;
    const Spent spent = together([](Borrower& borrower, size_t) { borrower.read_all(); });
    return {{row, "until it has ended", Unit::seconds, to_seconds(leaving)},
            {row, "until it serves", Unit::seconds, to_seconds(away), "goal", to_seconds(400ms), at_most(1)},
            {row, "until its copies count", Unit::seconds, to_seconds(uncounted), "goal",
             signal == SIGKILL ? 2.0 : 1.0, at_most(1)},
            {row, "until they are checked", Unit::seconds, to_seconds(unchecked)},
            {.row = row,
             .measure = "rereading all",
             .unit = Unit::gib_per_second,
             .value = gib_per_second(bytes_, spent.time),
             .cores = spent.cores}};
  }

 private:
  struct Spent {
    Duration time{};
    double cores = 0;  // The donor's.
  };
  using Work = std::function<void(Borrower&, size_t index)>;

  [[nodiscard]] ClusterOptions alone(ClusterOptions options) const {
    options.hosts = 0;
    options.donors = 1;
    options.donor_bytes = bytes_ + (4 * kExtentBytes);
    return options;
  }

  // Gives what was spent until all had finished, or until `end`.
  Spent together(const Work& work, std::optional<Instant> end = std::nullopt) {
    const CpuUse use({pid_});
    const Instant start = clock_now();
    std::vector<std::future<void>> threads(borrowers_.size());
    for (size_t index = 0; index < threads.size(); ++index)
      threads[index] = std::async(std::launch::async, work, std::ref(borrowers_[index]), index);
    if (end) {
      pause_for(*end - clock_now());
    } else {
      for (const auto& thread : threads) thread.wait();
    }
    const Spent spent{clock_now() - start, use.cores().value_or(0)};
    for (auto& thread : threads) thread.get();
    return spent;
  }

  uint32_t extents_;  // Of each caller.
  uint64_t bytes_;
  DividedCluster cluster_;
  pid_t pid_ = 0;
  std::deque<Borrower> borrowers_;
  Figure writes_;
};

// Five columns for each factor of ten, from 10 us.
std::string plot_line(const FilledDonor::Point& point) {
  const auto columns = [&](double quantile) {
    const double tens = std::log10(std::max(to_seconds(point.reads.times.quantile(quantile)) / 10e-6, 1.0));
    return 1 + static_cast<size_t>(std::lround(5 * std::min(tens, 5.0)));
  };
  return fmt::format("{:5.0f} {:5.0f} {:7} {:7} {:5} {:6} {:5.1f} {:-<{}}\n", point.rate / 1000,
                     point.answered / 1000, micros(point.reads.times.quantile(0.5)),
                     micros(point.reads.times.quantile(0.99)), micros(point.reads.lateness.quantile(0.99)),
                     micros(point.reads.heartbeats.quantile(0.99)), point.cores,
                     std::string(columns(0.5), '#'), columns(0.99));
}

// Gives the plot.
std::string sweep(const Setup& setup, const OneDonor& options, std::vector<Figure>& figures) {
  FilledDonor donor(setup, options);
  std::string plot =
      "k/s and us; # to p50, - to p99\n"
      "asked   got     p50     p99  late  beats cores 10u  100u 1m   10m  100m 1s\n";
  std::optional<double> first_p99;
  Figure most{"most", "reads", Unit::per_second, 0, "goal", kGoalRate, at_least(1)};
  for (const double rate : options.rates) {
    const std::string row = fmt::format("{:.0f}k/s", rate / 1000);
    show_progress(row);
    const auto point = donor.read_at(rate, setup.duration);
    const auto add = [&](const char* measure, Unit unit, double value) -> Figure& {
      return figures.emplace_back(
          Figure{.row = row, .measure = measure, .unit = unit, .value = value, .cores = point.cores});
    };
    add("answered", Unit::per_second, point.answered);
    add("lost", Unit::count, static_cast<double>(point.reads.lost));
    add("p50", Unit::seconds, to_seconds(point.reads.times.quantile(0.5)));
    Figure& p99 = add("p99", Unit::seconds, to_seconds(point.reads.times.quantile(0.99)));
    if (!first_p99) first_p99 = p99.value;
    if (rate == kUsersRate) p99.compare("first rate", *first_p99, at_most(1.5));
    add("callers' lateness p99", Unit::seconds, to_seconds(point.reads.lateness.quantile(0.99)));
    add("heartbeat p99", Unit::seconds, to_seconds(point.reads.heartbeats.quantile(0.99)));
    if (point.answered > most.value)
      std::tie(most.value, most.cores) = std::pair(point.answered, point.cores);
    plot += plot_line(point);
  }
  pause_for(kRest);
  const double idle = donor.read_at(0, setup.duration).cores;
  const std::vector<Figure> last = {most,
                                    {"idle", "with heartbeats", Unit::cores, idle, "goal", 0.01, at_most(1)}};
  std::ranges::copy(last, std::back_inserter(figures));
  return plot + figures_summary(last);
}

}  // namespace

OneDonor OneDonor::for_this_machine() {
  return {.callers = std::min<unsigned>(Machines::divide().host.size(), 16)};
}

Results run_one_donor(const Setup& setup, const OneDonor& options) {
  const auto wanted = [&](const char* part) { return std::ranges::count(options.parts, part) > 0; };
  Results results{.seed = setup.seed};
  if (wanted("reads")) results.summary = sweep(setup, options, results.figures);
  if (!wanted("bulk") && !wanted("restart")) return results;

  Setup uncapped = setup;
  uncapped.cluster.link_bits_per_second = 0;
  FilledDonor donor(uncapped, options);
  std::vector<Figure> figures;
  if (wanted("bulk")) figures = {donor.writes(), donor.read_in_bulk(setup.duration)};
  if (wanted("restart")) {
    std::ranges::copy(donor.restart("restart in order", SIGTERM), std::back_inserter(figures));
    std::ranges::copy(donor.restart("restart after a kill", SIGKILL), std::back_inserter(figures));
  }
  std::ranges::copy(figures, std::back_inserter(results.figures));
  results.summary += figures_summary(figures);
  return results;
}

}  // namespace farfence::bench
