#pragma once

#include <functional>

#include "base/histogram.h"
#include "bench/stores/store.h"

namespace farfence::bench {

struct Answered {
  Histogram queries;  // From each one's scheduled arrival.
  Duration duration{};

  [[nodiscard]] double per_second() const {
    return static_cast<double>(queries.count()) / to_seconds(duration);
  }
};

// Queries a store over several connections, each with a thread, and checks every answer. A query reads a
// popular vertex. Three in ten then read up to 16 of its neighbours, in one more round trip.
class Clients {
 public:
  Clients(const Store& store, uint64_t seed) : store_(store), seeds_(seed) {}

  // Queries arrive at random, `rate` a second, for as long as `wait` takes. With a
  // rate of zero, each connection's next query arrives as its last is answered.
  Answered query(double rate, const std::function<void()>& wait);
  void warm_up(uint64_t queries);

 private:
  Histogram keep_querying(double rate, Dice dice);
  void query_once(const Connection& connection, Dice& dice, Exchange& exchange) const;

  const Store& store_;
  Dice seeds_;
  std::atomic<Instant> end_;
  std::atomic<uint64_t> total_ = 0;
  std::atomic<bool> ended_ = false;  // Some thread has.
};

}  // namespace farfence::bench
