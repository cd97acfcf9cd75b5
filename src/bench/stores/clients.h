#pragma once

#include <functional>

#include "base/histogram.h"
#include "bench/stores/store.h"

namespace farfence::bench {

struct Answered {
  Histogram queries;  // From each one's scheduled arrival.
  Duration duration{};
  uint64_t made = 0;  // Without those that were still queued at the end.
  uint64_t objects = 0;

  Answered& operator+=(const Answered& more);
  [[nodiscard]] double per_second() const {
    return static_cast<double>(queries.count()) / to_seconds(duration);
  }
};

// What some clients ask. Each has a number, and one query under way at most.
struct Queries {
  unsigned clients = 0;
  // Gives the number of objects that the server had to read, or zero if that is unknown.
  std::function<uint64_t(unsigned client, const Connection&, Dice&, Exchange&)> make_one;
};

// A query reads a popular vertex. Three in ten then read up to 16 of its neighbours, in one more round trip.
Queries graph_queries(const Store& store, const Adjacency& graph);

// Queries a server, and checks every answer.
class Clients {
 public:
  // With fewer connections than clients, those take turns on them.
  Clients(const Server& server, Queries queries, unsigned most_connections, uint64_t seed)
      : server_(server),
        queries_(std::move(queries)),
        connections_(std::min(most_connections, queries_.clients)),
        seeds_(seed) {}

  // Queries arrive at random, `rate` a second, for as long as `wait` takes. With a
  // rate of zero, each connection's next query arrives as its last is answered.
  Answered query(double rate, const std::function<void()>& wait);
  void warm_up(uint64_t queries);

 private:
  Answered keep_querying(unsigned first_client, double rate, Dice dice);

  const Server& server_;
  Queries queries_;
  unsigned connections_;
  Dice seeds_;
  std::atomic<Instant> end_;
  std::atomic<uint64_t> total_ = 0;
  std::atomic<bool> ended_ = false;  // Some thread has.
};

}  // namespace farfence::bench
