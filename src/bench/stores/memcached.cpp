// A vertex is one value: the array of its neighbours.
#include <fmt/compile.h>

#include "bench/harness/pace.h"
#include "bench/stores/store.h"

namespace farfence::bench {
namespace {

constexpr size_t kLoadBatchBytes = size_t{1} << 20;

class Memcached final : public Store {
 public:
  explicit Memcached(const StoreOptions& options) {
    // It heeds the user only when started as root, and then insists on one.
    start(options.command + Command{"--unix-socket=" + socket(), fmt::format("--threads={}", options.threads),
                                    "--user=root", "--disable-evictions",
                                    fmt::format("--memory-limit={}", 64 + (2 * options.bytes >> 20))},
          nothing_);
    if (options.graph != nullptr) load(*options.graph);
  }

  void ask_neighbours(const Adjacency& graph, std::span<const VertexId> vertices,
                      Exchange& exchange) const override {
    exchange.request += "get";
    for (const VertexId vertex : vertices) add_key(vertex, value_of(graph, vertex), exchange);
    end_get(exchange);
  }

  void get(std::span<const KeyAndValue> wanted, Exchange& exchange) const override {
    exchange.request += "get";
    for (const auto& [key, value] : wanted) add_key(key, value, exchange);
    end_get(exchange);
  }

  void put(uint32_t key, std::string_view value, Exchange& exchange) const override {
    exchange.request += fmt::format(FMT_COMPILE("set v{} 0 0 {}\r\n{}\r\n"), key, value.size(), value);
    exchange.answer += "STORED\r\n";
  }

 private:
  static void add_key(uint32_t key, std::string_view value, Exchange& exchange) {
    exchange.request += fmt::format(FMT_COMPILE(" v{}"), key);
    exchange.answer += fmt::format(FMT_COMPILE("VALUE v{} 0 {}\r\n{}\r\n"), key, value.size(), value);
  }

  static void end_get(Exchange& exchange) {
    exchange.request += "\r\n";
    exchange.answer += "END\r\n";
  }

  static std::string_view value_of(const Adjacency& graph, VertexId vertex) {
    const auto neighbours = graph.neighbours(vertex);
    return {reinterpret_cast<const char*>(neighbours.data()), neighbours.size_bytes()};
  }

  void load(const Adjacency& graph) const {
    const Connection connection = connect();
    for (VertexId vertex = 0; vertex < graph.size();) {
      std::string batch;
      for (; vertex < graph.size() && batch.size() < kLoadBatchBytes; ++vertex) {
        const std::string_view value = value_of(graph, vertex);
        fmt::format_to(std::back_inserter(batch), FMT_COMPILE("set v{} 0 0 {} noreply\r\n{}\r\n"), vertex,
                       value.size(), value);
      }
      connection.carry_out({batch + nothing_.request, nothing_.answer});
      pause_for(0s);
    }
  }

  const Exchange nothing_{"mn\r\n", "MN\r\n"};
};

}  // namespace

std::unique_ptr<Store> start_memcached(const StoreOptions& options) {
  return std::make_unique<Memcached>(options);
}

}  // namespace farfence::bench
