// Runs a fleet that no machine could hold; see docs/scale.md. Prints a line of JSON for each simulated
// second, and a last one with the outcome.
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>
#include <random>

#include "base/units.h"
#include "model/layout.h"
#include "model/upsets.h"

namespace farfence::scale {
namespace {

using Json = nlohmann::ordered_json;

constexpr Duration kStep = 100ms;
constexpr int kStepsPerSecond = 1s / kStep;

double rounded(double value) { return std::round(value * 1000) / 1000; }
double micros(Duration time) { return std::round(to_seconds(time) * 1e6); }

void print(const Json& line) {
  fmt::print("{}\n", line.dump());
  std::fflush(stdout);
}

// Of services that hit 97% of the time.
Duration access_p99(const Histogram& misses) { return misses.quantile(2.0 / 3); }

// What each node has done since this was last asked, times `factor`: the least, the mean and the most.
class Spread {
 public:
  Json take(const auto& nodes, auto total_of, double factor) {
    totals_.resize(nodes.size());
    std::vector<double> done;
    for (size_t index = 0; index < nodes.size(); ++index) {
      const auto total = static_cast<double>(total_of(nodes[index]));
      const double before = std::exchange(totals_[index], total);
      if (!nodes[index].node.dead) done.push_back((total - before) * factor);
    }
    const auto [least, most] = std::ranges::minmax(done);
    return {rounded(least), rounded(std::reduce(done.begin(), done.end()) / static_cast<double>(done.size())),
            rounded(most)};
  }

 private:
  std::vector<double> totals_;
};

// Runs the world, and reports each second.
class Observer {
 public:
  explicit Observer(World& world) : world_(world) {
    reset();
    take_rates(1);
  }

  // False if `done` did not hold in time.
  bool run_until(const std::function<bool()>& done, Duration limit) {
    for (elapsed = {}; elapsed < limit && !done();) {
      world_.run_for(kStep);
      elapsed += kStep;
      if (++steps_ == kStepsPerSecond) report();
    }
    if (steps_ != 0) report();
    return done();
  }

  // Once it has run.
  Json summary() {
    Json summary{{"access_p99_us", micros(access_p99(misses_))},
                 {"worst_second_access_p99_us", micros(worst_access_p99_)},
                 {"miss_p50_us", micros(misses_.quantile(0.5))},
                 {"miss_p99_us", micros(misses_.quantile(0.99))}};
    summary.update(take_rates(to_seconds(std::max(elapsed, kStep))));
    return summary;
  }

  Duration elapsed{};
  Histogram faults;
  Duration worst_p99{};  // Of any second.
  Duration longest_write{};

 private:
  Json take_rates(double seconds) {
    const auto scanned = [](const HostNode& host) { return host.pages_scanned; };
    const auto host_work = [](const HostNode& host) {
      return to_seconds(host.urgent_workers.worked + host.bulk_workers.worked);
    };
    const auto served = [](const DonorNode& donor) { return donor.misses_served; };
    const auto donor_work = [](const DonorNode& donor) { return to_seconds(donor.worked()); };
    return {{"host_scan_mib", scans_.take(world_.hosts, scanned, kPageBytes / seconds / (1 << 20))},
            {"host_cores", host_cores_.take(world_.hosts, host_work, 1 / seconds)},
            {"donor_misses", donor_misses_.take(world_.donors, served, 1 / seconds)},
            {"donor_cores", donor_cores_.take(world_.donors, donor_work, 1 / seconds)}};
  }

  void report() {
    const Paging& paging = world_.paging;
    const double seconds = to_seconds(steps_ * kStep);
    const auto donors = static_cast<double>(world_.donors.size());
    const auto gbit = [&](uint64_t bytes) {
      return rounded(static_cast<double>(bytes) * 8e-9 / seconds / donors);
    };
    const auto sent = [&](wire::Kind kind) { return world_.network.sent[static_cast<size_t>(kind)]; };
    const auto rate = [&](wire::Kind kind) {
      return std::round(static_cast<double>(sent(kind).messages) / 2 / seconds / donors);
    };
    const std::vector<double> loads = world_.loads();
    print({{"second", to_seconds(elapsed)},
           {"fault_p50_us", micros(paging.faults.quantile(0.5))},
           {"fault_p99_us", micros(paging.faults.quantile(0.99))},
           {"access_p99_us", micros(access_p99(paging.misses))},
           {"donor_gbit",
            {{"read_ahead", gbit(paging.pages_read * kPageBytes)},
             {"write_back", gbit(2 * paging.pages_written * kPageBytes)},
             {"copies", gbit((world_.copies_made() - copies_before_) * kExtentBytes)},
             {"trials", gbit(sent(wire::Kind::trial).bytes / 2)},
             {"syncs", gbit(sent(wire::Kind::sync).bytes)}}},
           {"donor_heartbeats", rate(wire::Kind::heartbeat)},
           {"dropped", world_.network.dropped},
           {"emptiest", rounded(loads.front())},
           {"fullest", rounded(loads.back())}});
    faults += paging.faults;
    misses_ += paging.misses;
    worst_access_p99_ = std::max(worst_access_p99_, access_p99(paging.misses));
    worst_p99 = std::max(worst_p99, paging.faults.quantile(0.99));
    longest_write = std::max(longest_write, paging.writes.longest());
    reset();
  }

  void reset() {
    world_.paging = {.haste = world_.paging.haste};
    world_.network.sent = {};
    world_.network.dropped = 0;
    copies_before_ = world_.copies_made();
    steps_ = 0;
  }

  World& world_;
  Histogram misses_;
  Duration worst_access_p99_{};
  Spread scans_;
  Spread host_cores_;
  Spread donor_misses_;
  Spread donor_cores_;
  uint64_t copies_before_ = 0;
  int steps_ = 0;
};

Json describe_layout(World& world) {
  const Layout layout = layout_of(world);
  return {{"hit_percent", rounded(100 * layout.hit)},
          {"worst_hit_percent", rounded(100 * layout.worst_hit)},
          {"largest_hit_percent", rounded(100 * layout.largest_hit)},
          {"busiest", rounded(layout.busiest_donor)},
          {"closest_pair", rounded(layout.closest_pair)},
          {"triples", rounded(layout.triples)},
          {"emptiest", rounded(world.loads().front())},
          {"fullest", rounded(world.loads().back())}};
}

// Until no copy has been made for ten seconds.
std::function<bool()> until_quiet(const World& world) {
  return [&world, copies = world.copies_made(), quiet_steps = 0]() mutable {
    quiet_steps = std::exchange(copies, world.copies_made()) == copies ? quiet_steps + 1 : 0;
    return quiet_steps > 10 * kStepsPerSecond;
  };
}

void await(World& world, const std::function<bool()>& done, Duration limit) {
  for (Duration elapsed{}; !done(); elapsed += kStep) {
    if (elapsed > limit) throw std::runtime_error("a change did not end in time");
    world.run_for(kStep);
  }
}

// Of every four donors that it picks, three die and are replaced, and one is drained and comes back. No
// process ever ends, so nothing but the balancer brings one together. There is no paging, and copying takes
// no time.
Json age(const WorldOptions& options, unsigned changes, Duration limit) {
  World world(options);
  Dice dice(options.seed, 2);
  const auto run_until = [&](const std::function<bool()>& done) { await(world, done, limit); };
  skew_misses(world, options.seed);
  print(describe_layout(world));
  run_until(until_quiet(world));
  for (unsigned change = 0; change < changes;) {
    DonorNode& donor = world.donors[1 + dice.below(world.donors.size() - 1)];  // The first is the seed.
    if (donor.node.dead) continue;
    print(describe_layout(world));
    if (++change % 4 == 0) {
      donor.store.set_draining(true);
      run_until([&] { return donor.store.committed_extents() == 0; });
      donor.store.set_draining(false);
    } else {
      world.kill(donor);
      run_until([&] { return world.repaired(); });
      world.run_for(host::DonorWatch::kRestWithout + 1s);
      world.forget(donor);
      world.add_donor();
    }
    run_until(until_quiet(world));
  }
  Json outcome = describe_layout(world);
  outcome.update({{"seed", options.seed},
                  {"copied_bytes", world.copies_made() * kExtentBytes},
                  {"single_copy_bytes", world.extents_short_of_copies() * kExtentBytes}});
  return outcome;
}

Json run(const std::string& change, const WorldOptions& options, Duration limit) {
  World world(options);
  if (options.skewed) skew_misses(world, options.seed);
  world.run_for(options.settling);
  for (uint32_t death = 0; death < options.earlier_deaths; ++death) {
    world.kill(world.next_victim());
    await(world, [&] { return world.repaired(); }, limit);
  }
  world.grant_empty_copies();
  world.start_paging();
  world.run_for(options.warm_up);
  Observer steady(world);
  steady.run_until([] { return false; }, 1s);
  Json before = steady.summary();
  before["closest_pair"] = rounded(layout_of(world).closest_pair);
  print(before);
  const uint64_t last_donor_bytes = world.next_victim().store.committed_extents() * kExtentBytes;
  const uint64_t copies_before = world.copies_made();
  Observer observer(world);
  Duration with_one_copy{};
  std::function<bool()> done;
  if (change == "kill") {
    for (uint32_t death = 0; death < options.deaths; ++death) world.kill(world.next_victim());
    done = [&] {
      if (!world.repaired(kLeastCopies)) with_one_copy = observer.elapsed + kStep;
      return world.repaired();
    };
  } else {
    world.add_donor().store.grant_empty_copies();
    done = until_quiet(world);
  }
  const bool finished = observer.run_until(done, limit);
  Json outcome{{"seed", options.seed},
               {"finished", finished},
               {"seconds", to_seconds(observer.elapsed)},
               {"two_copies_seconds", to_seconds(with_one_copy)},
               {"last_donor_bytes", last_donor_bytes},
               {"before", before},
               {"after", observer.summary()},
               {"steady_p99_us", micros(steady.worst_p99)},
               {"p99_us", micros(observer.faults.quantile(0.99))},
               {"worst_second_p99_us", micros(observer.worst_p99)},
               {"longest_fault_us", micros(observer.faults.longest())},
               {"longest_write_us", micros(observer.longest_write)},
               {"copied_bytes", (world.copies_made() - copies_before) * kExtentBytes},
               {"single_copy_bytes", world.extents_short_of_copies() * kExtentBytes}};
  outcome.update(describe_layout(world));
  return outcome;
}

template <typename T>
void add_quantity(CLI::App& app, const std::string& name, T& value, Result<T> (*parse)(std::string_view),
                  const std::string& help) {
  const auto assign = [=, &value](const std::string& text) {
    const Result<T> parsed = parse(text);
    if (!parsed) throw CLI::ValidationError(name, parsed.error());
    value = *parsed;
  };
  app.add_option_function<std::string>(name, assign, help);
}

}  // namespace
}  // namespace farfence::scale

int main(int argc, char** argv) try {
  using namespace farfence;
  scale::WorldOptions options{.seed = std::random_device()()};
  std::string change;
  Duration limit = 1h;
  unsigned changes = 150;
  scale::Upset upset;
  bool logs = false;

  CLI::App app(
      "A model of a large fleet in which one donor dies, or one joins, or many come and go, or which is "
      "upset.");
  app.option_defaults()->always_capture_default();
  app.add_option("change", change)
      ->required()
      ->check(CLI::IsMember({"kill", "join", "age", "overload", "start", "restart"}));
  app.add_option("--seed", options.seed);
  app.add_option("--hosts", options.hosts)->check(CLI::Range(1, 20'000));
  app.add_option("--donors", options.donors)->check(CLI::Range(3, 2000));
  app.add_option("--processes", options.processes, "On each host");
  app.add_option("--writing-scans", options.writing_scans, "On each host");
  app.add_option("--reading-scans", options.reading_scans, "On each host");
  app.add_option("--rewriting-scans", options.rewriting_scans, "On each host");
  app.add_flag("--skewed", options.skewed, "Processes share the faults by Zipf's law, so hosts differ too");
  app.add_option("--faults", options.faults_per_second, "A second, on each host");
  app.add_option("--writes", options.writes_per_second, "Of scattered pages, a second, on each host");
  app.add_option("--changes", changes, "For age: deaths and drains. These are a year's");
  app.add_option("--scatter-up-to", options.fleet.scatters_up_to, "As the host's setting");
  app.add_option("--group-extents", options.fleet.group_extents, "Scale it with --stored")
      ->check(CLI::Range(1, 8192));
  app.add_option("--three-copies", options.three_copies, "The share of processes that keep three")
      ->check(CLI::Range(0.0, 1.0));
  app.add_option("--deaths", options.deaths, "For kill. Two need --three-copies 1")->check(CLI::Range(1, 2));
  app.add_option("--racks", options.racks, "Otherwise each donor has its own")
      ->check(CLI::Range(2U, UINT32_MAX));
  app.add_option("--earlier-deaths", options.earlier_deaths,
                 "Each is repaired before the next. They spare the first rack, so the last room is there");
  app.add_option("--donors-cores", options.donors_cores, "Each one's share. Zero is no limit");
  app.add_option("--hosts-cores", options.hosts_cores, "Likewise");
  app.add_option("--donors-keep", upset.donors_keep, "For overload: the part of that which they keep")
      ->check(CLI::PositiveNumber);
  app.add_option("--weak-donors", upset.weak_donors, "For overload: how many lose time. By default, all");
  app.add_option("--hosts-keep", upset.hosts_keep, "Likewise")->check(CLI::PositiveNumber);
  app.add_option("--stolen", upset.stolen, "For overload: the part of the time for which those nodes pause")
      ->check(CLI::Range(0.0, 0.9));
  app.add_flag("--uneven", options.uneven, "Processes' sizes are log-normal, up to 7.5 groups");
  app.add_flag("--hasten", options.haste.on,
               "Page in long messages, but for the twentieth of each second that is timed");
  app.add_flag("--logs", logs, "Print what the nodes log");
  app.add_flag("!--untold", options.told, "Nodes must find the rate of their links");
  app.add_flag("!--unpaced", options.paced, "No link scheduling and no credit");
  scale::add_quantity(app, "--stored", options.stored_bytes, parse_size, "On each donor [1.5TiB]");
  scale::add_quantity(app, "--link", options.link.bits_per_second, parse_rate, "Of each node [25Gbit]");
  scale::add_quantity(app, "--latency", options.link.latency, parse_duration, "One way [3us]");
  scale::add_quantity(app, "--settle", options.settling, parse_duration,
                      "Rebalance for this long before the load begins [0s]");
  scale::add_quantity(app, "--warm-up", options.warm_up, parse_duration, "Under load [300ms]");
  scale::add_quantity(app, "--lasts", upset.lasts, parse_duration, "An overload, or a restart [5s]");
  scale::add_quantity(app, "--packet-cost", upset.toll.packet, parse_duration,
                      "For overload: what the weak donors' links then charge for each packet [0s]");
  scale::add_quantity(app, "--slow-link", upset.toll.bits_per_second, parse_rate, "And for bytes [400Mbit]");
  app.add_option("--mtu", upset.toll.mtu, "Of those links")->check(CLI::Range(576, 65535));
  scale::add_quantity(app, "--limit", limit, parse_duration, "Stop this long after the change [1h]");
  CLI11_PARSE(app, argc, argv);

  spdlog::set_level(logs ? spdlog::level::info : spdlog::level::warn);
  if (change == "age") {
    scale::print(scale::age(options, changes, limit));
  } else if (change == "kill" || change == "join") {
    scale::print(scale::run(change, options, limit));
  } else {
    scale::print(scale::recover_from(change, upset, options, limit));
  }
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "fleet_model: {}\n", error.what());
  return 1;
}
