// A packaged server that holds a graph, with a key for each vertex, or plain values.
#pragma once

#include <memory>

#include "bench/harness/process.h"
#include "bench/stores/adjacency.h"
#include "bench/stores/connection.h"

namespace farfence::bench {

// Roughly what a vertex takes in any of the stores, with its key and its edges.
inline constexpr uint64_t kStoredVertexBytes = 400;

struct StoreOptions {
  Command command;
  uint64_t bytes = 0;                // That it will hold, roughly.
  unsigned threads = 0;              // For memcached.
  const Adjacency* graph = nullptr;  // Without one, it starts empty.
};

class Store {
 public:
  Store(const Store&) = delete;
  Store& operator=(const Store&) = delete;
  virtual ~Store() = default;

  [[nodiscard]] pid_t pid() const { return server_->pid(); }
  [[nodiscard]] Connection connect() const { return Connection(socket()); }

  // Each appends a request, and its answer.
  virtual void ask_neighbours(const Adjacency& graph, std::span<const VertexId> vertices,
                              Exchange& exchange) const = 0;
  virtual void get(uint32_t key, std::string_view value, Exchange& exchange) const = 0;
  virtual void put(uint32_t key, std::string_view value, Exchange& exchange) const = 0;

  // Whether it can write a snapshot from a child process. If so, `save` starts one, and says whether it was
  // done in time.
  [[nodiscard]] virtual bool can_save() const { return false; }
  virtual bool save(Duration /*patience*/) { return false; }

 protected:
  Store() = default;

  [[nodiscard]] const std::filesystem::path& folder() const { return folder_.path(); }
  [[nodiscard]] std::string socket() const { return folder() / "socket"; }
  // Returns once the server gives the answer to `greeting`.
  void start(const Command& command, const Exchange& greeting);

 private:
  ScratchFolder folder_;
  std::optional<Process> server_;
};

// Each runs the command with options of its own after it, and returns once the server holds the graph.
std::unique_ptr<Store> start_memcached(const StoreOptions& options);
// For Valkey too. A vertex is a set.
std::unique_ptr<Store> start_redis(const StoreOptions& options);

}  // namespace farfence::bench
