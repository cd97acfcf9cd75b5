// A graph service: a query reads one vertex and each of its neighbours, and now and then updates one.
// Each thread has a part of the graph to itself, which no edge leaves.
#pragma once

#include "base/geometry.h"
#include "bench/workloads/memory.h"
#include "bench/workloads/options.h"
#include "bench/workloads/workload.h"

namespace farfence::bench {

struct Vertex {
  static constexpr uint32_t kMaxDegree = 29;

  uint64_t value;
  uint32_t degree;
  std::array<uint32_t, kMaxDegree> edges;  // All are drawn; the first `degree` are followed.

  bool operator==(const Vertex&) const = default;
};

inline constexpr uint32_t kPageVertices = kPageBytes / sizeof(Vertex);

// How often each vertex is asked for and pointed at: in proportion to 1 / (rank + head)^2, a power law with a
// flat top. The head grows with the graph, so the hit rate depends only on the share that is cached.
// Vertices of like rank share a page, as after sorting by degree, but the pages are scattered.
class Popularity {
 public:
  explicit Popularity(uint32_t pages);
  uint32_t draw(Dice& dice) const;

 private:
  uint32_t pages_;
  uint64_t scatter_;  // Coprime to pages_.
};

class Graph final : public Workload {
 public:
  explicit Graph(const WorkloadOptions& options);

  void query(Worker& worker) override;
  void reread(Worker& worker) const override;

  [[nodiscard]] std::span<Vertex> vertices() const { return vertices_; }

 private:
  [[nodiscard]] uint64_t value_of(uint32_t vertex) const;
  [[nodiscard]] Vertex expected(uint32_t vertex) const;
  void expand(Worker& worker, uint32_t start);
  void hint(uint32_t vertex, Intent intent) const;
  void update(uint32_t vertex);
  template <typename Check>
  void visit(Worker& worker, uint32_t vertex, Check check);

  WorkloadOptions options_;
  uint32_t part_vertices_;
  Popularity popularity_;  // Within a part.
  MappedArray<Vertex> vertices_;
  MappedArray<uint16_t> versions_;
};

}  // namespace farfence::bench
