#include "bench/stores/adjacency.h"

#include <algorithm>
#include <cmath>
#include <random>
#include <thread>

#include "base/scheduling.h"
#include "bench/workloads/workload.h"
#include "bench/workloads/zipf.h"

namespace farfence::bench {
namespace {

constexpr double kLeastDegree = 28;
constexpr double kMostDegree = 500;  // Redis keeps sets of up to 512 integers compact, and in order.
constexpr double kDegreeExponent = 1.5;

}  // namespace

Adjacency::Adjacency(VertexId vertices, double hot_share, Edges order, uint64_t seed)
    : hot_share_(hot_share), lists_(vertices) {
  const auto make_part = [&](uint64_t part, uint64_t parts) {
    for (VertexId vertex = vertices * part / parts; vertex < vertices * (part + 1) / parts; ++vertex) {
      Dice dice(seed, vertex);
      const double degree = kLeastDegree / std::pow(1 - dice.fraction(), 1 / kDegreeExponent);
      std::vector<VertexId>& list = lists_[vertex];
      list.resize(static_cast<size_t>(std::min(degree, kMostDegree)));
      std::ranges::generate(list, [&] { return draw(dice); });
      std::ranges::sort(list);
      list.erase(std::ranges::unique(list).begin(), list.end());
      if (order == Edges::shuffled) std::ranges::shuffle(list, std::minstd_rand(dice.next()));
    }
  };
  std::vector<std::jthread> threads(usable_cores());
  for (size_t i = 0; i < threads.size(); ++i) threads[i] = std::jthread(make_part, i, threads.size());
}

VertexId Adjacency::draw(Dice& dice) const {
  return scatter(static_cast<uint32_t>(draw_position(dice, hot_share_) * size()), size());
}

}  // namespace farfence::bench
