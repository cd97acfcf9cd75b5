#include "bench/stores/values.h"

#include <absl/container/inlined_vector.h>

#include <cstring>
#include <future>

#include "bench/harness/pace.h"
#include "bench/workloads/workload.h"

namespace farfence::bench {
namespace {

constexpr double kExponent = 0.99;
constexpr uint32_t kLeastValueWords = 25;
constexpr uint32_t kMostValueWords = 225;
constexpr uint64_t kStoredKeyBytes = 1200;  // Roughly, with a mean value.
constexpr uint32_t kLoadBatch = 32;         // Its answers fit a socket's buffer, however they are sent.

constexpr uint32_t key_of(unsigned client, uint32_t index) { return (index * Values::kClients) + client; }

}  // namespace

Values::Values(const Store& store, uint64_t bytes, Traffic traffic, uint64_t seed)
    : store_(store),
      traffic_(traffic),
      seed_(seed),
      client_keys_(bytes / kStoredKeyBytes / kClients),
      popularity_(client_keys_ * kClients, kExponent),
      versions_(kClients, std::vector<uint32_t>(client_keys_)) {
  std::array<std::future<void>, kClients> loaders;
  for (unsigned client = 0; client < kClients; ++client)
    loaders[client] = std::async(std::launch::async, &Values::load, this, client);
  for (auto& loader : loaders) loader.get();
}

void Values::load(unsigned client) const {
  const Connection connection = store_.connect();
  for (uint32_t first = 0; first < client_keys_; first += kLoadBatch) {
    Exchange batch;
    for (uint32_t index = first; index < std::min(first + kLoadBatch, client_keys_); ++index)
      store_.put(key_of(client, index), value_of(client, index), batch);
    connection.carry_out(batch);
    pause_for(0s);
  }
}

std::string Values::value_of(unsigned client, uint32_t index) const {
  const uint32_t key = key_of(client, index);
  const uint32_t words = kLeastValueWords + Dice(seed_, key).below(kMostValueWords - kLeastValueWords + 1);
  std::string value(words * sizeof(uint64_t), '\0');
  Dice dice(stamp(seed_, key, versions_[client][index]));
  for (size_t at = 0; at < value.size(); at += sizeof(uint64_t)) {
    const uint64_t word = dice.next();
    std::memcpy(&value[at], &word, sizeof word);
  }
  return value;
}

uint32_t Values::draw_index(unsigned client, Dice& dice) const {
  const uint32_t rank = popularity_.draw(dice) / kClients;
  return (scatter(rank, client_keys_) + scramble(seed_ + client) % client_keys_) % client_keys_;
}

uint64_t Values::query(unsigned client, const Connection& connection, Dice& dice, Exchange& exchange) {
  exchange.clear();
  if (dice.chance(traffic_.writes)) {
    const uint32_t index = draw_index(client, dice);
    ++versions_[client][index];
    store_.put(key_of(client, index), value_of(client, index), exchange);
  } else {
    absl::InlinedVector<KeyAndValue, 1> wanted(traffic_.keys);
    for (KeyAndValue& one : wanted) {
      const uint32_t index = draw_index(client, dice);
      one = {key_of(client, index), value_of(client, index)};
    }
    store_.get(wanted, exchange);
  }
  connection.carry_out(exchange);
  return 0;
}

}  // namespace farfence::bench
