#include "bench/scenarios/twins.h"

#include "base/units.h"
#include "bench/harness/pace.h"
#include "bench/must.h"
#include "bench/services/walks.h"
#include "bench/stores/values.h"

namespace farfence::bench {
namespace {

constexpr uint64_t kScannerBytes = 3 * kGiB;
constexpr unsigned kGraphThreads = 4;
constexpr Duration kServerRest = 1500ms;
constexpr double kRestingCores = 0.01;

VertexId vertices_of(const GraphStore& options) {
  return options.mix ? 0 : options.bytes / (options.is_service() ? kLinkedVertexBytes : kStoredVertexBytes);
}

}  // namespace

Twins::Twins(const Setup& setup, const GraphStore& options)
    : setup_(setup),
      options_(options),
      graph_(vertices_of(options), options.hot_share,
             options.is_service() ? Adjacency::Edges::shuffled : Adjacency::Edges::sorted, setup.seed),
      native_(start("natively", {}, 0, {})),
      whole_bytes_(weigh_native()),
      cluster_(cluster_options()) {
  // Loading misses at random, so a graph is given room for everything. The mix is timed without.
  const uint64_t local_bytes = bytes_of(options.local_share);
  const Census before(cluster_);
  far_ = start("into far memory",
               cluster_.run(kFarTwinsRun, local_bytes, options.mix ? local_bytes : ample_bytes()),
               local_bytes, cluster_.daemons());
  loading_ = Census(cluster_).since(before, {kFarTwinsRun});
  cluster_.give(kFarTwinsRun, ample_bytes());
  if (!options.is_service()) await_rest();
}

Twins::Twin Twins::start(const char* where, const Command& prefix, uint64_t share_bytes,
                         const std::vector<pid_t>& daemons) const {
  show_progress(fmt::format("loading {} {}", format_size(options_.bytes), where));
  Twin twin;
  Queries queries;
  if (options_.is_service()) {
    auto service = std::make_unique<WalkedService>(options_.server, prefix, share_bytes, graph_, setup_.seed);
    queries = service->queries();
    twin.server = std::move(service);
  } else {
    auto store = (options_.is_memcached() ? start_memcached : start_redis)(
        {prefix + Command{options_.server}, options_.bytes,
         options_.mix ? Values::kServerThreads : kGraphThreads, options_.mix ? nullptr : &graph_});
    if (options_.mix) {
      const FarCpuUse use(daemons, {store->pid()});
      const Instant began = clock_now();
      const auto values = std::make_shared<Values>(*store, options_.bytes, options_.traffic, setup_.seed);
      twin.loading = clock_now() - began;
      twin.loading_cores = use.cores();
      queries = {Values::kClients, std::bind_front(&Values::query, values)};
    } else {
      queries = graph_queries(*store, graph_);
    }
    twin.server = std::move(store);
  }
  twin.clients = std::make_unique<Clients>(*twin.server, queries, options_.most_connections, setup_.seed);
  return twin;
}

uint64_t Twins::weigh_native() const {
  if (options_.is_service()) {  // Its garbage is part of what it holds.
    Turns unused;
    take_turns(native_, 0, 1, unused);
  }
  const uint64_t whole = resident_bytes_of(native_.server->pid());
  show_progress(fmt::format("the twin holds {}", format_size(whole)));
  return whole;
}

uint64_t Twins::bytes_of(double share) const {
  return std::max(static_cast<uint64_t>(share * static_cast<double>(whole_bytes_)), kMiB);
}

uint64_t Twins::ample_bytes() const {
  return std::max(2 * options_.bytes, bytes_of(std::max(2 * options_.local_share, 1.25)));
}

ClusterOptions Twins::cluster_options() const {
  ClusterOptions cluster = setup_.cluster;
  cluster.cache_bytes = ample_bytes() + (4 * kCacheBesideTwins);
  // A server maps more than it holds, and a snapshot's child commits as much again.
  const uint64_t held = options_.is_service() ? std::max(whole_bytes_, options_.bytes) : options_.bytes;
  const uint64_t server = held + (held / 2) + (768 * kMiB);  // A JVM commits 400 MiB more than it writes.
  const uint64_t beside = options_.scanner.empty() ? far_bytes_of(scans(2)) : kScannerBytes;
  cluster.fit_donors(server +
                     std::max(options_.wants("snapshot") ? server : 0, options_.wants("scans") ? beside : 0));
  return cluster;
}

// After it is loaded, memcached walks its items to demote them, and to grow its hash table.
void Twins::await_rest() const {
  show_progress("waiting for the servers to rest");
  await("the servers to come to rest", [&] {
    const CpuUse use({native_.server->pid(), far_.server->pid()});
    pause_for(kServerRest);
    return use.cores().value_or(0) < kRestingCores;
  });
}

void Twins::keep_local(double share) {
  const uint64_t bytes = bytes_of(share);
  show_progress(fmt::format("warming up with {}", format_size(bytes)));
  cluster_.give(kFarTwinsRun, bytes);
  // A walk misses several times, and a store's query about once.
  const uint64_t frames = bytes / kPageBytes;
  for (const Twin* twin : {&native_, &far_})
    twin->clients->warm_up(options_.is_service() ? frames / 2 : frames * 2);
}

void Twins::take_turns(const Twin& twin, double rate, unsigned count, Turns& sum,
                       const std::function<void()>& begin) const {
  const auto wait = [&] {
    begin();
    for (unsigned turn = 0; turn < count; ++turn) {
      const Instant began = clock_now();
      if (options_.collect) twin.server->collect();
      sum.collecting += clock_now() - began;
      pause_for(setup_.duration);
    }
  };
  if (&twin != &far_) {
    sum.answered += twin.clients->query(rate, wait);
    return;
  }
  const Census before(cluster_);
  const FarCpuUse use(before.daemons(), {twin.server->pid()});
  sum.answered += twin.clients->query(rate, wait);
  sum.cores += use.cores() * count / options_.rounds;
  sum.paging += Census(cluster_).since(before, {kFarTwinsRun});
}

Twins::Pair Twins::in_turn(double rate) {
  Pair pair;
  for (unsigned round = 0; round < options_.rounds; ++round) {
    take_turns(native_, rate, 1, pair.native);
    take_turns(far_, rate, 1, pair.far);
  }
  return pair;
}

Turns Twins::far_alone(double rate, const std::function<void()>& begin) {
  Turns turns;
  take_turns(far_, rate, options_.rounds, turns, begin);
  return turns;
}

void start_scans_beside_twins(Jobs& jobs) {
  show_progress("filling two scans");
  std::vector<JobSpec> specs = scans(2);
  for (JobSpec& spec : specs) spec.limit_bytes = kCacheBesideTwins;
  jobs.start(specs);
}

}  // namespace farfence::bench
