#include "bench/workloads/graph.h"

#include <farfence.h>

#include <numbers>
#include <numeric>

namespace farfence::bench {
namespace {

// Half of all accesses go to this share of the graph. Chosen for 97% hits with a quarter of it cached.
constexpr double kHeadShare = 1.0 / 118;
constexpr double kLeastDegree = 6;

}  // namespace

Popularity::Popularity(uint32_t pages)
    : pages_(pages), scatter_(static_cast<uint64_t>(pages / std::numbers::phi)) {
  while (std::gcd(scatter_, pages_) != 1) ++scatter_;
}

uint32_t Popularity::draw(Dice& dice) const {
  const double position = draw_position(dice, kHeadShare);
  const auto rank = static_cast<uint64_t>(position * pages_ * kPageVertices);
  return ((rank / kPageVertices * scatter_ % pages_) * kPageVertices) + (rank % kPageVertices);
}

Graph::Graph(const WorkloadOptions& options)
    : options_(options),
      part_vertices_(options.pages_for_each_thread() * kPageVertices),
      popularity_(options.pages_for_each_thread()),
      vertices_(size_t{part_vertices_} * options.threads, Place::under_test),
      versions_(vertices_.size(), Place::local) {
  for (uint32_t vertex = 0; vertex < vertices_.size(); ++vertex) vertices_[vertex] = expected(vertex);
}

uint64_t Graph::value_of(uint32_t vertex) const { return stamp(options_.seed, vertex, versions_[vertex]); }

Vertex Graph::expected(uint32_t vertex) const {
  Dice dice(options_.seed, vertex);
  const double degree = std::min<double>(kLeastDegree / (1 - dice.fraction()), Vertex::kMaxDegree);
  Vertex record{.value = value_of(vertex), .degree = static_cast<uint32_t>(degree)};
  const uint32_t part = vertex - (vertex % part_vertices_);
  for (uint32_t& edge : record.edges) edge = part + popularity_.draw(dice);
  return record;
}

// One page a hint, so that each access's time is its own.
void Graph::hint(uint32_t vertex, Intent intent) const {
  const void* const address = &vertices_[vertex];
  (intent == Intent::read ? farfence_fetch : farfence_fetch_for_write)(&address, 1);
}

void Graph::update(uint32_t vertex) {
  ++versions_[vertex];
  vertices_[vertex].value = value_of(vertex);
}

template <typename Check>
void Graph::visit(Worker& worker, uint32_t vertex, Check check) {
  const Intent intent = worker.draw_intent(options_.writes);
  worker.access(intent, &vertices_[vertex], [&] {
    if (options_.copies && intent == Intent::read) {
      Vertex copy{};
      farfence_read(&copy, &vertices_[vertex], sizeof copy);
      return check(copy);
    }
    if (options_.hints) hint(vertex, intent);
    const bool right = check(vertices_[vertex]);
    if (intent == Intent::write) update(vertex);
    return right;
  });
}

void Graph::query(Worker& worker) {
  const uint32_t part = worker.index() * part_vertices_;
  for (uint32_t i = 0; i < options_.starts; ++i) expand(worker, part + popularity_.draw(worker.dice()));
}

void Graph::expand(Worker& worker, uint32_t start) {
  const Vertex record = expected(start);
  visit(worker, start, [&](const Vertex& found) { return found == record; });
  for (const uint32_t neighbour : std::span(record.edges).first(record.degree)) {
    visit(worker, neighbour,
          [value = value_of(neighbour)](const Vertex& found) { return found.value == value; });
  }
}

void Graph::reread(Worker& worker) const {
  for (uint32_t vertex = 0; vertex < vertices_.size(); ++vertex) {
    worker.expect(vertices_[vertex] == expected(vertex), &vertices_[vertex]);
  }
}

}  // namespace farfence::bench
