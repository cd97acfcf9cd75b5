#include "bench/scenarios/graph_store.h"

#include "base/units.h"
#include "bench/harness/pace.h"
#include "bench/must.h"
#include "bench/scenarios/twins.h"
#include "bench/services/walks.h"

namespace farfence::bench {
namespace {

constexpr Duration kLongestNativeSave = 5min;

class StorePhases {
 public:
  StorePhases(const Setup& setup, const GraphStore& options) : setup_(setup), options_(options) {}

  Results run() {
    const StolenTime stolen;
    if (options_.mix) loading();
    twins_.keep_local(options_.local_share);
    if (options_.wants("most")) most();
    const bool snapshot = options_.wants("snapshot") && twins_.far().server->can_save();
    if (options_.wants("paced") || options_.wants("scans") || options_.wants("killed") || snapshot) {
      const double alone = paced();
      if (options_.wants("scans")) options_.scanner.empty() ? beside_scans(alone) : beside_scanner(alone);
      if (snapshot) during_snapshot(alone);
      if (options_.wants("killed")) as_donor_dies(alone);
    }
    results_.summary = fmt::format("{}: {:.0f}% of {} is local; {:.2f} cores stolen\n{}", options_.server,
                                   options_.local_share * 100, format_size(twins_.whole_bytes()),
                                   stolen.cores(), figures_summary(results_.figures));
    return results_;
  }

 private:
  void loading() {
    add({"load", "time", Unit::seconds, to_seconds(twins_.far().loading), "native",
         to_seconds(twins_.native().loading), at_most(2), twins_.far().loading_cores});
    add({"load", "written back", Unit::bytes, twins_.loading().pages_written * kPageBytes, "its size",
         static_cast<double>(twins_.whole_bytes())});
  }

  void most() {
    show_progress("most");
    const auto [native, far] = twins_.in_turn(0);
    const bool memcached = options_.is_memcached();
    const double goal = options_.mix ? (memcached ? 0.8 : 0.6) : (memcached ? 0.5 : 0.4);
    add({"most", "queries", Unit::per_second, far.answered.per_second(), "native",
         native.answered.per_second(), options_.is_service() ? std::nullopt : std::optional(at_least(goal)),
         far.cores});
    add_paging("most", far);
    add_collection("most", native, far);
  }

  double paced() {
    show_progress("paced");
    const auto [native, far] = twins_.in_turn(options_.rate);
    add({"paced", "query p99", Unit::seconds, far.p99(), "native", native.p99(), at_most(2), far.cores});
    add_paging("paced", far);
    add_collection("paced", native, far);
    return far.p99();
  }

  void add_paging(const char* phase, const Turns& far) {
    const Paging& paging = far.paging;
    if (far.answered.objects > 0)
      add({phase, "hit rate", Unit::share,
           std::max(1 - (paging.misses / static_cast<double>(far.answered.objects)), 0.0)});
    for (const auto& [measure, count] : {std::pair("misses a query", paging.misses),
                                         {"faults a query", paging.faults},
                                         {"pages_read a query", paging.pages_read},
                                         {"pages_written a query", paging.pages_written}}) {
      add({phase, measure, Unit::count, count / static_cast<double>(far.answered.made)});
    }
  }

  void add_collection(const char* phase, const Turns& native, const Turns& far) {
    if (!options_.collect || options_.server == "c++") return;
    add({phase, "a collection", Unit::seconds, to_seconds(far.collecting / options_.rounds), "native",
         to_seconds(native.collecting / options_.rounds)});
  }

  void beside_scans(double alone) {
    Jobs jobs(twins_.cluster(), setup_.seed);
    start_scans_beside_twins(jobs);
    Watch watch(jobs);
    const Turns far = twins_.far_alone(options_.rate);
    jobs.check();
    const Trial trial = watch.finish("scans");
    add({"scans", "query p99", Unit::seconds, far.p99(), "alone", alone, at_most(1.25), trial.cores()});
    add({"scans", "scan rate", Unit::gib_per_second, trial.scan_gib_per_second().value_or(0)});
    jobs.stop();
  }

  void beside_scanner(double alone) {
    show_progress("starting the scanner");
    const Cluster& cluster = twins_.cluster();
    const Fd output = new_shared_file(0);
    Process scanner(cluster.run("scanner", 0, 4 * kCacheBesideTwins) + Command{"sh", "-c", options_.scanner},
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
    const Census before(cluster);
    const Turns far = twins_.far_alone(options_.rate);
    insist_on_scanner();
    const Paging paging = Census(cluster).since(before, {"scanner"});
    add({"scans", "query p99", Unit::seconds, far.p99(), "alone", alone, at_most(1.25)});
    add({"scans", "fetch rate", Unit::gib_per_second, paging.gib_per_second(paging.pages_read)});
  }

  void during_snapshot(double alone) {
    show_progress("snapshot");
    const Twins::Twin& twin = twins_.native();
    const Turns native{twin.clients->query(options_.rate, [&] { twin.server->save(kLongestNativeSave); })};
    show_progress("snapshot in far memory");
    const double headroom =
        options_.headroom_share * static_cast<double>(resident_bytes_of(twin.server->pid()));
    output_of(twins_.cluster().command("set") +
              Command{kFarTwinsRun, fmt::format("--headroom={:.0f}K", headroom / 1024)});
    bool saved = false;
    const Turns far{twins_.far().clients->query(
        options_.rate, [&] { saved = twins_.far().server->save(options_.save_patience); })};
    add({"snapshot", "query p99", Unit::seconds, far.p99(), "alone", alone, at_most(3)});
    add({"snapshot", "native query p99", Unit::seconds, native.p99()});
    add({"snapshot", saved ? "time" : "time, left unfinished", Unit::seconds,
         to_seconds(far.answered.duration), "native", to_seconds(native.answered.duration),
         saved ? std::optional(at_most(3)) : std::nullopt});
  }

  void as_donor_dies(double alone) {
    show_progress("killed");
    const pid_t victim = twins_.cluster().pids("donors").front();
    const Turns far = twins_.far_alone(options_.rate, [&] { kill_together({victim}); });
    add({"killed", "query p99", Unit::seconds, far.p99(), "before", alone, at_most(1.5)});
    add({"killed", "longest", Unit::seconds, to_seconds(far.answered.queries.longest())});
  }

  void add(const Figure& figure) { results_.figures.push_back(figure); }

  const Setup& setup_;
  const GraphStore& options_;
  Twins twins_{setup_, options_};
  Results results_{.seed = setup_.seed};
};

}  // namespace

bool GraphStore::is_service() const { return std::ranges::count(kLanguages, server) > 0; }

Results run_graph_store(const Setup& setup, const GraphStore& options) {
  return StorePhases(setup, options).run();
}

}  // namespace farfence::bench
