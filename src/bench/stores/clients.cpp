#include "bench/stores/clients.h"

#include <absl/cleanup/cleanup.h>
#include <sys/prctl.h>

#include <future>

#include "bench/harness/pace.h"
#include "bench/workloads/workload.h"

namespace farfence::bench {
namespace {

constexpr unsigned kGraphClients = 16;
constexpr double kTwoHopShare = 0.3;
constexpr size_t kFanOut = 16;
constexpr uint64_t kCountedTogether = 16;  // So that the clients do not queue for the counter.
constexpr Duration kDrain =
    1s;  // A query that is still queued so long after the end counts as answered then.

}  // namespace

Answered& Answered::operator+=(const Answered& more) {
  queries += more.queries;
  duration += more.duration;
  made += more.made;
  objects += more.objects;
  return *this;
}

Queries graph_queries(const Store& store, const Adjacency& graph) {
  return {kGraphClients,
          [&](unsigned /*client*/, const Connection& connection, Dice& dice, Exchange& exchange) -> uint64_t {
            const auto ask = [&](std::span<const VertexId> vertices) {
              exchange.clear();
              store.ask_neighbours(graph, vertices, exchange);
              connection.carry_out(exchange);
            };
            const VertexId start = graph.draw(dice);
            ask({&start, 1});
            if (!dice.chance(kTwoHopShare)) return 0;
            const auto neighbours = graph.neighbours(start);
            const size_t count = std::min(neighbours.size(), kFanOut);
            ask(neighbours.subspan(dice.below(neighbours.size() - count + 1), count));
            return 0;
          }};
}

Answered Clients::query(double rate, const std::function<void()>& wait) {
  const Instant start = clock_now();
  end_ = kNever;
  std::vector<std::future<Answered>> connections;
  {
    const absl::Cleanup stop = [this] { end_ = clock_now(); };
    for (unsigned client = 0; client < connections_; ++client) {
      connections.push_back(std::async(std::launch::async, &Clients::keep_querying, this, client,
                                       rate / connections_, Dice(seeds_.next())));
    }
    wait();
  }
  Answered answered{.duration = end_.load() - start};
  for (auto& connection : connections) answered += connection.get();
  return answered;
}

Answered Clients::keep_querying(unsigned first_client, double rate, Dice dice) {
  // So that nobody waits for queries that a failed thread will not make.
  const absl::Cleanup release = [this] { ended_ = true; };
  prctl(PR_SET_TIMERSLACK, 1);
  const Connection connection = server_.connect();
  Exchange exchange;
  Answered answered;
  unsigned client = first_client;
  for (Instant arrival = clock_now();; client += connections_) {
    if (client >= queries_.clients) client = first_client;
    arrival = rate > 0 ? arrival + poisson_gap(dice, rate) : clock_now();
    if (arrival > end_.load()) return answered;
    std::this_thread::sleep_until(arrival);
    if (clock_now() - kDrain < end_.load()) {
      answered.objects += queries_.make_one(client, connection, dice, exchange);
      if (++answered.made % kCountedTogether == 0) total_ += kCountedTogether;
    }
    answered.queries.record(clock_now() - arrival);
  }
}

void Clients::warm_up(uint64_t queries) {
  const uint64_t goal = total_ + queries;
  ended_ = false;
  query(0, [&] { await("the server to warm up", [&] { return total_ >= goal || ended_; }); });
}

}  // namespace farfence::bench
