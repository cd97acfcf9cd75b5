// A vertex is one value: the array of its neighbours.
#include <fmt/compile.h>

#include "bench/harness/pace.h"
#include "bench/stores/store.h"

namespace farfence::bench {
namespace {

constexpr size_t kLoadBatchBytes = size_t{1} << 20;

class Memcached final : public Store {
 public:
  Memcached(const Command& command, const Adjacency& graph) : Store(graph) {
    const Exchange nothing{"mn\r\n", "MN\r\n"};
    // It heeds the user only when started as root, and then insists on one.
    start(command +
              Command{"--unix-socket=" + socket(), "--threads=4", "--user=root", "--disable-evictions",
                      fmt::format("--memory-limit={}", 64 + (2 * kStoredVertexBytes * graph.size() >> 20))},
          nothing);
    const Connection connection = connect();
    for (VertexId vertex = 0; vertex < graph.size();) {
      std::string batch;
      for (; vertex < graph.size() && batch.size() < kLoadBatchBytes; ++vertex) {
        const std::string_view value = value_of(vertex);
        fmt::format_to(std::back_inserter(batch), FMT_COMPILE("set v{} 0 0 {} noreply\r\n{}\r\n"), vertex,
                       value.size(), value);
      }
      connection.carry_out({batch + nothing.request, nothing.answer});
      pause_for(0s);
    }
  }

  void ask_neighbours(std::span<const VertexId> vertices, Exchange& exchange) const override {
    exchange.request += "get";
    for (const VertexId vertex : vertices) {
      const std::string_view value = value_of(vertex);
      exchange.request += fmt::format(FMT_COMPILE(" v{}"), vertex);
      exchange.answer += fmt::format(FMT_COMPILE("VALUE v{} 0 {}\r\n{}\r\n"), vertex, value.size(), value);
    }
    exchange.request += "\r\n";
    exchange.answer += "END\r\n";
  }

 private:
  [[nodiscard]] std::string_view value_of(VertexId vertex) const {
    const auto neighbours = graph().neighbours(vertex);
    return {reinterpret_cast<const char*>(neighbours.data()), neighbours.size_bytes()};
  }
};

}  // namespace

std::unique_ptr<Store> start_memcached(const Command& command, const Adjacency& graph) {
  return std::make_unique<Memcached>(command, graph);
}

}  // namespace farfence::bench
