// A packaged server that holds a graph, with a key for each vertex.
#pragma once

#include <memory>

#include "bench/harness/process.h"
#include "bench/stores/adjacency.h"
#include "bench/stores/connection.h"

namespace farfence::bench {

// Roughly what a vertex takes in any of the stores, with its key and its edges.
inline constexpr uint64_t kStoredVertexBytes = 400;

class Store {
 public:
  Store(const Store&) = delete;
  Store& operator=(const Store&) = delete;
  virtual ~Store() = default;

  [[nodiscard]] const Adjacency& graph() const { return graph_; }
  [[nodiscard]] pid_t pid() const { return server_->pid(); }
  [[nodiscard]] Connection connect() const { return Connection(socket()); }

  // Appends a request for these vertices' neighbours, and its answer.
  virtual void ask_neighbours(std::span<const VertexId> vertices, Exchange& exchange) const = 0;

  // Whether it can write a snapshot from a child process. If so, `save` starts one, and says whether it was
  // done in time.
  [[nodiscard]] virtual bool can_save() const { return false; }
  virtual bool save(Duration /*patience*/) { return false; }

 protected:
  explicit Store(const Adjacency& graph) : graph_(graph) {}

  [[nodiscard]] const std::filesystem::path& folder() const { return folder_.path(); }
  [[nodiscard]] std::string socket() const { return folder() / "socket"; }
  // Returns once the server gives the answer to `greeting`.
  void start(const Command& command, const Exchange& greeting);

 private:
  const Adjacency& graph_;
  ScratchFolder folder_;
  std::optional<Process> server_;
};

// Each runs the command with options of its own after it, and returns once the server holds the graph.
std::unique_ptr<Store> start_memcached(const Command& command, const Adjacency& graph);
// For Valkey too. A vertex is a set.
std::unique_ptr<Store> start_redis(const Command& command, const Adjacency& graph);

}  // namespace farfence::bench
