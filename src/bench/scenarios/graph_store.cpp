#include "bench/scenarios/graph_store.h"

#include <nlohmann/json.hpp>

#include "base/units.h"
#include "bench/harness/pace.h"
#include "bench/must.h"
#include "bench/stores/clients.h"
#include "bench/stores/values.h"

namespace farfence::bench {
namespace {

constexpr const char* kPartition = "store";
constexpr uint64_t kCacheForEachScanner = 32 * kMiB;
constexpr uint64_t kScannerBytes = 3 * kGiB;
constexpr unsigned kGraphThreads = 4;
constexpr Duration kServerRest = 1500ms;
constexpr double kRestingCores = 0.01;
constexpr Duration kLongestNativeSave = 5min;
constexpr uint64_t kWarmUpQueriesForEachFrame = 2;

Answered& operator+=(Answered& sum, const Answered& more) {
  sum.queries += more.queries;
  sum.duration += more.duration;
  return sum;
}

double p99(const Answered& answered) { return to_seconds(answered.queries.quantile(0.99)); }

class Twins {
 public:
  Twins(const Setup& setup, const GraphStore& options)
      : setup_(setup),
        options_(options),
        graph_(options.mix ? 0 : options.bytes / kStoredVertexBytes, setup.seed) {}

  Results run() {
    if (options_.mix) {
      add({"load", "time", Unit::seconds, to_seconds(far_.loading), "native", to_seconds(native_.loading),
           at_most(2), far_.loading_cores});
    }
    limit_to(ample_bytes());
    await_rest();
    show_progress("warming up");
    limit_to(local_bytes_);
    for (Clients* clients : {&native_clients_, &far_clients_})
      clients->warm_up(kWarmUpQueriesForEachFrame * local_bytes_ / kPageBytes);
    if (wanted("most")) most();
    const bool snapshot = wanted("snapshot") && far_.store->can_save();
    if (wanted("paced") || wanted("scans") || snapshot) {
      const double alone = paced();
      if (wanted("scans")) options_.scanner.empty() ? beside_scans(alone) : beside_scanner(alone);
      if (snapshot) during_snapshot(alone);
    }
    results_.summary = figures_summary(results_.figures);
    return results_;
  }

 private:
  struct Pair {
    Answered native;
    Answered far;
    double cores = 0;  // That far memory burnt in the far twin's turns.
  };

  struct Twin {
    std::unique_ptr<Store> store;
    Queries queries;
    Duration loading{};  // These two are for the mix.
    double loading_cores = 0;
  };

  void limit_to(uint64_t bytes) const {
    output_of(cluster_.command("set") + Command{kPartition, fmt::format("--limit={}", bytes)});
  }

  // After it is loaded, memcached walks its items to demote them, and to grow its hash table.
  void await_rest() const {
    show_progress("waiting for the servers to rest");
    await("the servers to come to rest", [&] {
      const CpuUse use({native_.store->pid(), far_.store->pid()});
      pause_for(kServerRest);
      return use.cores().value_or(0) < kRestingCores;
    });
  }

  void most() {
    const auto [native, far, cores] = in_turn("most", 0);
    const double goal = options_.mix ? (is_memcached() ? 0.8 : 0.6) : (is_memcached() ? 0.5 : 0.4);
    add({"most", "queries", Unit::per_second, far.per_second(), "native", native.per_second(), at_least(goal),
         cores});
  }

  double paced() {
    const nlohmann::json before = partitions().at(0);
    const auto [native, far, cores] = in_turn("paced", options_.rate);
    const nlohmann::json after = partitions().at(0);
    add({"paced", "query p99", Unit::seconds, p99(far), "native", p99(native), at_most(2), cores});
    for (const char* counter : {"misses", "faults", "pages_written"}) {
      const double count = after.at(counter).get<double>() - before.at(counter).get<double>();
      add({"paced", fmt::format("{} a query", counter), Unit::count,
           count / static_cast<double>(far.queries.count())});
    }
    return p99(far);
  }

  void beside_scans(double alone) {
    show_progress("filling two scans");
    Jobs jobs(cluster_, setup_.seed);
    std::vector<JobSpec> specs = scans(2);
    for (JobSpec& spec : specs) spec.limit_bytes = kCacheForEachScanner;
    jobs.start(specs);
    Watch watch(jobs);
    const Answered far =
        far_clients_.query(options_.rate, [&] { jobs.run_for(setup_.duration * options_.rounds); });
    const Trial trial = watch.finish("scans");
    add({"scans", "query p99", Unit::seconds, p99(far), "alone", alone, at_most(1.25), trial.cores()});
    add({"scans", "scan rate", Unit::gib_per_second, trial.scan_gib_per_second().value_or(0)});
    jobs.stop();
  }

  void beside_scanner(double alone) {
    show_progress("starting the scanner");
    const Fd output = new_shared_file(0);
    Process scanner(
        cluster_.run("scanner", 0, 4 * kCacheForEachScanner) + Command{"sh", "-c", options_.scanner},
        output.get(), STDOUT_FILENO, Session::own);
    const auto insist_on_scanner = [&] {
      if (const auto ending = scanner.wait(0s))
        give_up("the scanner {}", ending->empty() ? "ended" : *ending);
    };
    await("the scanner's first output", [&] {
      insist_on_scanner();
      return lseek(output.get(), 0, SEEK_CUR) > 0;
    });
    show_progress("scans");
    const double before = bytes_read_beside();
    const Answered far =
        far_clients_.query(options_.rate, [&] { pause_for(setup_.duration * options_.rounds); });
    insist_on_scanner();
    add({"scans", "query p99", Unit::seconds, p99(far), "alone", alone, at_most(1.25)});
    add({"scans", "fetch rate", Unit::gib_per_second,
         (bytes_read_beside() - before) / kGiB / to_seconds(far.duration)});
  }

  [[nodiscard]] double bytes_read_beside() const {
    double pages = 0;
    for (const nlohmann::json& one : partitions())
      pages += one.at("name") != kPartition ? one.at("pages_read").get<double>() : 0;
    return pages * kPageBytes;
  }

  void during_snapshot(double alone) {
    show_progress("snapshot");
    const Answered native =
        native_clients_.query(options_.rate, [&] { native_.store->save(kLongestNativeSave); });
    show_progress("snapshot in far memory");
    const double headroom =
        options_.headroom_share * static_cast<double>(resident_bytes_of(native_.store->pid()));
    output_of(cluster_.command("set") +
              Command{kPartition, fmt::format("--headroom={:.0f}K", headroom / 1024)});
    bool saved = false;
    const Answered far =
        far_clients_.query(options_.rate, [&] { saved = far_.store->save(options_.save_patience); });
    add({"snapshot", "query p99", Unit::seconds, p99(far), "alone", alone, at_most(3)});
    add({"snapshot", "native query p99", Unit::seconds, p99(native)});
    add({"snapshot", saved ? "time" : "time, left unfinished", Unit::seconds, to_seconds(far.duration),
         "native", to_seconds(native.duration), saved ? std::optional(at_most(3)) : std::nullopt});
  }

  Pair in_turn(const char* phase, double rate) {
    show_progress(phase);
    Pair pair;
    const auto wait = [&] { pause_for(setup_.duration); };
    for (unsigned round = 0; round < options_.rounds; ++round) {
      pair.native += native_clients_.query(rate, wait);
      const FarCpuUse use(cluster_.daemons(), {far_.store->pid()});
      pair.far += far_clients_.query(rate, wait);
      pair.cores += use.cores() / options_.rounds;
    }
    return pair;
  }

  void add(const Figure& figure) { results_.figures.push_back(figure); }

  [[nodiscard]] nlohmann::json partitions() const {
    return cluster_.status().at("hosts").at(0).at("partitions");
  }

  [[nodiscard]] bool wanted(const char* phase) const {
    return std::ranges::count(options_.phases, phase) > 0;
  }

  [[nodiscard]] bool is_memcached() const { return options_.server.ends_with("memcached"); }

  [[nodiscard]] Twin start(const char* where, const Command& prefix,
                           const std::vector<pid_t>& daemons) const {
    show_progress(fmt::format("loading {} {}", format_size(options_.bytes), where));
    Twin twin{(is_memcached() ? start_memcached : start_redis)(
        {prefix + Command{options_.server}, options_.bytes,
         options_.mix ? Values::kServerThreads : kGraphThreads, options_.mix ? nullptr : &graph_})};
    if (!options_.mix) {
      twin.queries = graph_queries(*twin.store, graph_);
      return twin;
    }
    const FarCpuUse use(daemons, {twin.store->pid()});
    const Instant began = clock_now();
    const auto values = std::make_shared<Values>(*twin.store, options_.bytes, setup_.seed);
    twin.loading = clock_now() - began;
    twin.loading_cores = use.cores();
    twin.queries = {Values::kClients, std::bind_front(&Values::query, values)};
    return twin;
  }

  [[nodiscard]] uint64_t local_bytes() const {
    const uint64_t whole = resident_bytes_of(native_.store->pid());
    show_progress(fmt::format("the twin holds {}", format_size(whole)));
    return std::max(static_cast<uint64_t>(options_.local_share * static_cast<double>(whole)), kMiB);
  }

  [[nodiscard]] uint64_t ample_bytes() const { return std::max(2 * options_.bytes, 2 * local_bytes_); }
  // Loading misses at random, so a graph is given room for everything. The mix is timed without.
  [[nodiscard]] uint64_t loading_bytes() const { return options_.mix ? local_bytes_ : ample_bytes(); }

  [[nodiscard]] ClusterOptions cluster_options() const {
    ClusterOptions cluster = setup_.cluster;
    cluster.cache_bytes = ample_bytes() + (4 * kCacheForEachScanner);
    // A server maps more than it holds, and a snapshot's child commits as much again.
    const uint64_t server = options_.bytes + (options_.bytes / 2) + (256 * kMiB);
    const uint64_t beside = options_.scanner.empty() ? far_bytes_of(scans(2)) : kScannerBytes;
    cluster.fit_donors(server + std::max(wanted("snapshot") ? server : 0, wanted("scans") ? beside : 0));
    return cluster;
  }

  const Setup& setup_;
  const GraphStore& options_;
  Adjacency graph_;
  Twin native_ = start("natively", {}, {});
  uint64_t local_bytes_ = local_bytes();
  Cluster cluster_{cluster_options()};
  Twin far_ =
      start("into far memory", cluster_.run(kPartition, local_bytes_, loading_bytes()), cluster_.daemons());
  Clients native_clients_{*native_.store, native_.queries, setup_.seed};
  Clients far_clients_{*far_.store, far_.queries, setup_.seed};
  Results results_{.seed = setup_.seed};
};

}  // namespace

Results run_graph_store(const Setup& setup, const GraphStore& options) { return Twins(setup, options).run(); }

}  // namespace farfence::bench
