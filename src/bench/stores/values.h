// Keys whose values are read and replaced. Each client has keys of its own, so it knows every right answer,
// but popularity is Zipf's over all of them.
#pragma once

#include "bench/stores/store.h"
#include "bench/workloads/zipf.h"

namespace farfence::bench {

struct Traffic {
  unsigned keys = 1;  // In each read.
  double writes = 0.31;
};

class Values {
 public:
  static constexpr unsigned kClients = 64;
  static constexpr unsigned kServerThreads = 16;

  // Fills the store with about this much.
  Values(const Store& store, uint64_t bytes, Traffic traffic, uint64_t seed);

  // One read or write. Each client calls it from its own thread, as Queries::make_one.
  uint64_t query(unsigned client, const Connection& connection, Dice& dice, Exchange& exchange);

 private:
  [[nodiscard]] uint32_t draw_index(unsigned client, Dice& dice) const;
  void load(unsigned client) const;
  [[nodiscard]] std::string value_of(unsigned client, uint32_t index) const;

  const Store& store_;
  Traffic traffic_;
  uint64_t seed_;
  uint32_t client_keys_;
  Zipf popularity_;
  std::vector<std::vector<uint32_t>> versions_;  // By client.
};

}  // namespace farfence::bench
