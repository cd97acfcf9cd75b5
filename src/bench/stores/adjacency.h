// A power-law graph, as the client of a store knows it. Popular vertices are scattered among the rest, as
// they are in a store that was loaded in the order of its keys.
#pragma once

#include <span>
#include <vector>

#include "base/dice.h"

namespace farfence::bench {

using VertexId = uint32_t;

class Adjacency {
 public:
  enum class Edges : bool { sorted, shuffled };

  // About half of all draws go to `hot_share` of the vertices.
  Adjacency(VertexId vertices, double hot_share, Edges order, uint64_t seed);

  [[nodiscard]] VertexId size() const { return lists_.size(); }
  // Never empty.
  [[nodiscard]] std::span<const VertexId> neighbours(VertexId vertex) const { return lists_[vertex]; }
  // By a power law. Edges point at vertices by the same law.
  VertexId draw(Dice& dice) const;

 private:
  double hot_share_;
  std::vector<std::vector<VertexId>> lists_;
};

}  // namespace farfence::bench
