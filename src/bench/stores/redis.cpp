// With a graph, the server starts from a dump, as after a restart, which is ten times as quick as adding each
// member.
#include <fmt/compile.h>

#include <fstream>

#include "bench/harness/pace.h"
#include "bench/must.h"
#include "bench/stores/store.h"

namespace farfence::bench {
namespace {

// A string of under 16 KiB, in a dump.
void write_string(std::ostream& dump, std::string_view text) {
  constexpr size_t kFourteenBitLength = 0x40;
  dump << static_cast<char>(kFourteenBitLength | (text.size() >> 8)) << static_cast<char>(text.size())
       << text;
}

// Version 9 of the RDB format, which both servers read.
void write_dump(const std::filesystem::path& path, const Adjacency& graph) {
  constexpr char kIntegerSet = 11;
  constexpr char kEnd = '\xff';
  std::ofstream dump(path, std::ios::binary);
  dump << "REDIS0009";
  std::vector<uint32_t> set;
  for (VertexId vertex = 0; vertex < graph.size(); ++vertex) {
    const auto neighbours = graph.neighbours(vertex);
    set = {sizeof(VertexId), static_cast<uint32_t>(neighbours.size())};
    set.insert(set.end(), neighbours.begin(), neighbours.end());
    dump << kIntegerSet;
    write_string(dump, fmt::format("v{}", vertex));
    write_string(dump, {reinterpret_cast<const char*>(set.data()), set.size() * sizeof(uint32_t)});
  }
  const std::string no_checksum(8, '\0');
  if (!(dump << kEnd << no_checksum << std::flush)) give_up("cannot write {}", path.native());
}

std::string bulk_string(std::string_view text) {
  return fmt::format(FMT_COMPILE("${}\r\n{}\r\n"), text.size(), text);
}

class Redis final : public Store {
 public:
  explicit Redis(const StoreOptions& options) {
    if (options.graph != nullptr) write_dump(dump(), *options.graph);
    start(options.command + Command{"--port", "0", "--unixsocket", socket(), "--dir", folder(), "--save", "",
                                    "--logfile", "log"},
          {"DBSIZE\r\n", fmt::format(":{}\r\n", options.graph != nullptr ? options.graph->size() : 0)});
    std::filesystem::remove(dump());
  }

  void ask_neighbours(const Adjacency& graph, std::span<const VertexId> vertices,
                      Exchange& exchange) const override {
    for (const VertexId vertex : vertices) {
      const auto neighbours = graph.neighbours(vertex);
      exchange.request += fmt::format(FMT_COMPILE("SMEMBERS v{}\r\n"), vertex);
      exchange.answer += fmt::format(FMT_COMPILE("*{}\r\n"), neighbours.size());
      for (const VertexId neighbour : neighbours) {
        const fmt::format_int digits(neighbour);
        std::array<char, 24> member;
        exchange.answer.append(member.data(),
                               fmt::format_to(member.data(), FMT_COMPILE("${}\r\n{}\r\n"), digits.size(),
                                              std::string_view(digits.data(), digits.size())));
      }
    }
  }

  void get(std::span<const KeyAndValue> wanted, Exchange& exchange) const override {
    exchange.request += wanted.size() > 1 ? "MGET" : "GET";
    if (wanted.size() > 1) exchange.answer += fmt::format(FMT_COMPILE("*{}\r\n"), wanted.size());
    for (const auto& [key, value] : wanted) {
      exchange.request += fmt::format(FMT_COMPILE(" v{}"), key);
      exchange.answer += bulk_string(value);
    }
    exchange.request += "\r\n";
  }

  void put(uint32_t key, std::string_view value, Exchange& exchange) const override {
    exchange.request +=
        "*3\r\n$3\r\nSET\r\n" + bulk_string(fmt::format(FMT_COMPILE("v{}"), key)) + bulk_string(value);
    exchange.answer += "+OK\r\n";
  }

  [[nodiscard]] bool can_save() const override { return true; }

  bool save(Duration patience) override {
    const Instant deadline = clock_now() + patience;
    connect().carry_out({"BGSAVE\r\n", "+Background saving started\r\n"});
    await("the snapshot", [&] { return !has_child() || clock_now() > deadline; });
    if (has_child()) return false;
    if (!std::filesystem::remove(dump())) give_up("the store's snapshot failed");
    return true;
  }

 private:
  [[nodiscard]] bool has_child() const { return !children_of(pid()).empty(); }

  [[nodiscard]] std::filesystem::path dump() const { return folder() / "dump.rdb"; }
};

}  // namespace

std::unique_ptr<Store> start_redis(const StoreOptions& options) { return std::make_unique<Redis>(options); }

}  // namespace farfence::bench
