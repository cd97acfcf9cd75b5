#include "bench/scenarios/graph_store.h"

#include <nlohmann/json.hpp>

#include "base/units.h"
#include "bench/harness/pace.h"
#include "bench/must.h"
#include "bench/stores/clients.h"

namespace farfence::bench {
namespace {

constexpr const char* kPartition = "store";
constexpr uint64_t kCacheForEachScan = 32 * kMiB;
constexpr Duration kRest = 1500ms;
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
      : setup_(setup), options_(options), graph_(options.bytes / kStoredVertexBytes, setup.seed) {}

  Results run() {
    const auto wanted = [&](const char* phase) { return std::ranges::count(options_.phases, phase) > 0; };
    await_rest();
    show_progress("warming up");
    output_of(cluster_.command("set") + Command{kPartition, fmt::format("--limit={}", local_bytes_)});
    for (Clients* clients : {&native_clients_, &far_clients_})
      clients->warm_up(kWarmUpQueriesForEachFrame * local_bytes_ / kPageBytes);
    if (wanted("most")) most();
    const bool snapshot = wanted("snapshot") && far_->can_save();
    if (wanted("paced") || wanted("scans") || snapshot) {
      const double alone = paced();
      if (wanted("scans")) options_.scanner.empty() ? beside_scans(alone) : beside_scanner(alone);
      if (snapshot) during_snapshot(alone);
    }
    return results_;
  }

 private:
  struct Pair {
    Answered native;
    Answered far;
  };

  // For some seconds after it is loaded, memcached walks its newest items to demote them.
  void await_rest() const {
    await("the servers to come to rest", [&] {
      const CpuUse use({native_->pid(), far_->pid()});
      pause_for(kRest);
      return use.cores().value_or(0) < kRestingCores;
    });
  }

  void most() {
    const auto [native, far] = in_turn("most", 0);
    add({"most", "queries", Unit::per_second, far.per_second(), "native", native.per_second(),
         at_least(is_memcached() ? 0.5 : 0.4)});
  }

  double paced() {
    const nlohmann::json before = partitions().at(0);
    const auto [native, far] = in_turn("paced", options_.rate);
    const nlohmann::json after = partitions().at(0);
    add({"paced", "query p99", Unit::seconds, p99(far), "native", p99(native), at_most(2)});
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
    for (JobSpec& spec : specs) spec.limit_bytes = kCacheForEachScan;
    jobs.start(specs);
    Watch watch(jobs);
    const Answered far =
        far_clients_.query(options_.rate, [&] { jobs.run_for(setup_.duration * options_.rounds); });
    add({"scans", "query p99", Unit::seconds, p99(far), "alone", alone, at_most(1.25)});
    add({"scans", "scan rate", Unit::gib_per_second,
         watch.finish("scans").scan_gib_per_second().value_or(0)});
    jobs.stop();
  }

  void beside_scanner(double alone) {
    show_progress("starting the scanner");
    const Fd output = new_shared_file(0);
    Process scanner(cluster_.run("scanner", 0, 4 * kCacheForEachScan) + Command{"sh", "-c", options_.scanner},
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
    const Answered native = native_clients_.query(options_.rate, [&] { native_->save(kLongestNativeSave); });
    show_progress("snapshot in far memory");
    bool saved = false;
    const Answered far =
        far_clients_.query(options_.rate, [&] { saved = far_->save(options_.save_patience); });
    add({"snapshot", "query p99", Unit::seconds, p99(far), "alone", alone, at_most(3)});
    add({"snapshot", "native query p99", Unit::seconds, p99(native)});
    add({"snapshot", saved ? "time" : "time, left unfinished", Unit::seconds, to_seconds(far.duration),
         "native", to_seconds(native.duration)});
  }

  Pair in_turn(const char* phase, double rate) {
    show_progress(phase);
    Pair pair;
    const auto wait = [&] { pause_for(setup_.duration); };
    for (unsigned round = 0; round < options_.rounds; ++round) {
      pair.native += native_clients_.query(rate, wait);
      pair.far += far_clients_.query(rate, wait);
    }
    return pair;
  }

  void add(const Figure& figure) { results_.figures.push_back(figure); }

  [[nodiscard]] nlohmann::json partitions() const {
    return cluster_.status().at("hosts").at(0).at("partitions");
  }

  [[nodiscard]] bool is_memcached() const { return options_.server.ends_with("memcached"); }

  [[nodiscard]] std::unique_ptr<Store> start(const char* where, const Command& prefix) const {
    show_progress(fmt::format("loading {} vertices {}", graph_.size(), where));
    return (is_memcached() ? start_memcached : start_redis)(prefix + Command{options_.server}, graph_);
  }

  [[nodiscard]] uint64_t local_bytes() const {
    const uint64_t whole = resident_bytes_of(native_->pid());
    show_progress(fmt::format("the twin holds {}", format_size(whole)));
    return std::max(static_cast<uint64_t>(options_.local_share * static_cast<double>(whole)), kMiB);
  }

  // Loading misses at random, so it is given room for everything.
  [[nodiscard]] uint64_t loading_bytes() const { return std::max(2 * options_.bytes, 2 * local_bytes_); }

  [[nodiscard]] ClusterOptions cluster_options() const {
    ClusterOptions cluster = setup_.cluster;
    cluster.cache_bytes = loading_bytes() + (4 * kCacheForEachScan);
    cluster.donor_bytes = (4 * options_.bytes) + (4 * kGiB);  // A snapshot's child commits as much again.
    return cluster;
  }

  const Setup& setup_;
  const GraphStore& options_;
  Adjacency graph_;
  std::unique_ptr<Store> native_ = start("natively", {});
  uint64_t local_bytes_ = local_bytes();
  Cluster cluster_{cluster_options()};
  std::unique_ptr<Store> far_ =
      start("into far memory", cluster_.run(kPartition, local_bytes_, loading_bytes()));
  Clients native_clients_{*native_, setup_.seed};
  Clients far_clients_{*far_, setup_.seed};
  Results results_{.seed = setup_.seed};
};

}  // namespace

Results run_graph_store(const Setup& setup, const GraphStore& options) { return Twins(setup, options).run(); }

}  // namespace farfence::bench
