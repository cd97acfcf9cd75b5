#include "bench/stores/clients.h"

#include <absl/cleanup/cleanup.h>
#include <sys/prctl.h>

#include <future>

#include "bench/harness/pace.h"
#include "bench/workloads/workload.h"

namespace farfence::bench {
namespace {

constexpr size_t kConnections = 16;
constexpr double kTwoHopShare = 0.3;
constexpr size_t kFanOut = 16;
constexpr Duration kDrain =
    1s;  // A query that is still queued so long after the end counts as answered then.

}  // namespace

Answered Clients::query(double rate, const std::function<void()>& wait) {
  const Instant start = clock_now();
  end_ = kNever;
  std::array<std::future<Histogram>, kConnections> connections;
  {
    const absl::Cleanup stop = [this] { end_ = clock_now(); };
    for (auto& connection : connections) {
      connection = std::async(std::launch::async, &Clients::keep_querying, this, rate / kConnections,
                              Dice(seeds_.next()));
    }
    wait();
  }
  Answered answered{.duration = end_.load() - start};
  for (auto& connection : connections) answered.queries += connection.get();
  return answered;
}

Histogram Clients::keep_querying(double rate, Dice dice) {
  // So that nobody waits for queries that a failed thread will not make.
  const absl::Cleanup release = [this] { ended_ = true; };
  prctl(PR_SET_TIMERSLACK, 1);
  const Connection connection = store_.connect();
  Exchange exchange;
  Histogram times;
  for (Instant arrival = clock_now();; ++total_) {
    arrival = rate > 0 ? arrival + poisson_gap(dice, rate) : clock_now();
    if (arrival > end_.load()) return times;
    std::this_thread::sleep_until(arrival);
    if (clock_now() - kDrain < end_.load()) query_once(connection, dice, exchange);
    times.record(clock_now() - arrival);
  }
}

void Clients::query_once(const Connection& connection, Dice& dice, Exchange& exchange) const {
  const auto ask = [&](std::span<const VertexId> vertices) {
    exchange.request.clear();
    exchange.answer.clear();
    store_.ask_neighbours(vertices, exchange);
    connection.carry_out(exchange);
  };
  const VertexId start = store_.graph().draw(dice);
  ask({&start, 1});
  if (!dice.chance(kTwoHopShare)) return;
  const auto neighbours = store_.graph().neighbours(start);
  const size_t count = std::min(neighbours.size(), kFanOut);
  ask(neighbours.subspan(dice.below(neighbours.size() - count + 1), count));
}

void Clients::warm_up(uint64_t queries) {
  const uint64_t goal = total_ + queries;
  ended_ = false;
  query(0, [&] { await("the store to warm up", [&] { return total_ >= goal || ended_; }); });
}

}  // namespace farfence::bench
