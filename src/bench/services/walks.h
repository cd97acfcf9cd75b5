// The client's side of graph_service.h: it starts and loads a service, and knows every right answer.
#pragma once

#include "bench/stores/clients.h"

namespace farfence::bench {

inline constexpr std::array<const char*, 5> kLanguages = {"c++", "java", "go", "node", "python"};

// Roughly what a vertex takes in C++, with its name, its post and its edges.
inline constexpr uint64_t kLinkedVertexBytes = 1000;

class WalkedService final : public Server {
 public:
  // Runs the service after `prefix`, and returns once it holds the graph. Natively it has no share of a
  // cache.
  WalkedService(const std::string& language, const Command& prefix, uint64_t share_bytes,
                const Adjacency& graph, uint64_t seed);

  // A query walks from a popular vertex to 16 of its neighbours, and three in ten go on to four of each of
  // theirs. One in ten first replaces the post.
  Queries queries();
  void collect() const override { connect().carry_out(collection()); }

 private:
  void load();
  [[nodiscard]] Exchange collection() const;
  void replace_post(VertexId vertex, Exchange& exchange);
  uint64_t walk(unsigned client, const Connection& connection, Dice& dice, Exchange& exchange);
  [[nodiscard]] std::string name_of(VertexId vertex) const;
  [[nodiscard]] std::string post_of(VertexId vertex) const;

  const Adjacency& graph_;
  uint64_t seed_;
  std::vector<uint32_t> versions_;  // Of the posts. Each client uses those of its own.
};

}  // namespace farfence::bench
