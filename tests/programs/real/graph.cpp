// PageRank and breadth-first search with igraph. Usage: graph MIB, the size of igraph's copy of the graph.
// As in a web crawl, most edges join vertices with nearby numbers, and a few go anywhere.
#include <igraph/igraph.h>

#include <cstdio>
#include <random>
#include <string>

namespace {

constexpr igraph_integer_t kBytesPerEdge = 32;
constexpr igraph_integer_t kDegree = 32;
constexpr igraph_integer_t kNeighbourhood = 4096;
constexpr igraph_integer_t kEdgesPerLongEdge = 10'000;

// igraph's default error handler aborts, so results need no checks.
void build(igraph_t* graph, igraph_integer_t edge_count) {
  const igraph_integer_t vertex_count = edge_count / kDegree;
  std::mt19937 random(1);  // NOLINT(cert-msc*): every run must build the same graph.
  igraph_vector_int_t edges;
  igraph_vector_int_init(&edges, 2 * edge_count);
  for (igraph_integer_t edge = 0; edge < edge_count; ++edge) {
    const igraph_integer_t from = edge / kDegree;
    const igraph_integer_t reach = edge % kEdgesPerLongEdge == 0 ? vertex_count : kNeighbourhood;
    VECTOR(edges)[2 * edge] = from;
    VECTOR(edges)[2 * edge + 1] = (from + 1 + static_cast<igraph_integer_t>(random()) % reach) % vertex_count;
  }
  igraph_create(graph, &edges, vertex_count, IGRAPH_DIRECTED);
  igraph_vector_int_destroy(&edges);
}

void print_ranks(const igraph_t* graph) {
  igraph_vector_t ranks;
  igraph_vector_init(&ranks, 0);
  igraph_pagerank(graph, IGRAPH_PAGERANK_ALGO_PRPACK, &ranks, nullptr, igraph_vss_all(), true, 0.85, nullptr,
                  nullptr);
  fwrite(VECTOR(ranks), sizeof(igraph_real_t), igraph_vector_size(&ranks), stdout);
  igraph_vector_destroy(&ranks);
}

void print_search_order(const igraph_t* graph) {
  igraph_vector_int_t order;
  igraph_vector_int_init(&order, 0);
  igraph_bfs_simple(graph, 0, IGRAPH_OUT, &order, nullptr, nullptr);
  fwrite(VECTOR(order), sizeof(igraph_integer_t), igraph_vector_int_size(&order), stdout);
  igraph_vector_int_destroy(&order);
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  igraph_t graph;
  build(&graph, (std::stol(argv[1]) << 20) / kBytesPerEdge);
  print_ranks(&graph);
  print_search_order(&graph);
  igraph_destroy(&graph);
}
