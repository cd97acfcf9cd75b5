// A packaged server that holds a graph, with a key for each vertex, or plain values.
#pragma once

#include <memory>

#include "bench/stores/adjacency.h"
#include "bench/stores/server.h"

namespace farfence::bench {

// Roughly what a vertex takes in any of the stores, with its key and its edges.
inline constexpr uint64_t kStoredVertexBytes = 400;

struct StoreOptions {
  Command command;
  uint64_t bytes = 0;                // That it will hold, roughly.
  unsigned threads = 0;              // For memcached.
  const Adjacency* graph = nullptr;  // Without one, it starts empty.
};

struct KeyAndValue {
  uint32_t key = 0;
  std::string value;
};

class Store : public Server {
 public:
  // Each appends a request, and its answer.
  virtual void ask_neighbours(const Adjacency& graph, std::span<const VertexId> vertices,
                              Exchange& exchange) const = 0;
  virtual void get(std::span<const KeyAndValue> wanted, Exchange& exchange) const = 0;
  virtual void put(uint32_t key, std::string_view value, Exchange& exchange) const = 0;
};

// Each runs the command with options of its own after it, and returns once the server holds the graph.
std::unique_ptr<Store> start_memcached(const StoreOptions& options);
// For Valkey too. A vertex is a set.
std::unique_ptr<Store> start_redis(const StoreOptions& options);

}  // namespace farfence::bench
