#include "bench/services/walks.h"

#include <fmt/format.h>

#include <map>
#include <numeric>
#include <random>

#include "bench/harness/languages.h"
#include "bench/harness/pace.h"
#include "bench/workloads/options.h"
#include "bench/workloads/workload.h"

namespace farfence::bench {
namespace {

constexpr unsigned kWalkers = 16;
constexpr size_t kFirstHop = 16;
constexpr size_t kSecondHop = 4;
constexpr double kSecondHopShare = 0.3;
constexpr double kPostingShare = 0.1;

std::string letters(Dice dice, uint32_t least, uint32_t most) {
  std::string text(least + dice.below(most - least + 1), '\0');
  for (char& letter : text) letter = static_cast<char>('a' + dice.below(26));
  return text;
}

Command service_in(const std::string& language, const std::filesystem::path& folder, uint64_t bytes) {
  if (language == "c++") return {this_program(), "workload", "graph-service"};
  static const std::map<std::string, std::string> sources = {{"java", "GraphService.java"},
                                                             {"go", "graph_service.go"},
                                                             {"node", "graph_service.js"},
                                                             {"python", "graph_service.py"}};
  // About twice what is live, since Java's references are half as long.
  return command_to_run(sources.at(language), folder, (bytes * 3 / 2) + (32 * kMiB));
}

}  // namespace

WalkedService::WalkedService(const std::string& language, const Command& prefix, uint64_t share_bytes,
                             const Adjacency& graph, uint64_t seed)
    : graph_(graph), seed_(seed), versions_(graph.size()) {
  const Command service = service_in(language, folder(), graph.size() * kLinkedVertexBytes);
  start(prefix + suited_to_share(service, share_bytes) + Command{socket()}, {"collect\n", "0\n"});
  load();
}

// Vertices come in the order of their ids. Their edges come in another, among the posts of yet others.
void WalkedService::load() {
  const Connection connection = connect();
  Exchange batch;
  const auto for_each_vertex = [&](const auto& append) {
    for (VertexId vertex = 0; vertex < graph_.size(); ++vertex) {
      append(vertex);
      if (batch.request.size() < kMiB && vertex + 1 < graph_.size()) continue;
      connection.carry_out(batch);
      batch.clear();
      pause_for(0s);
    }
  };
  for_each_vertex([&](VertexId vertex) {
    batch.request += fmt::format("add {} {}\n", vertex, name_of(vertex));
    replace_post(vertex, batch);
  });
  std::vector<VertexId> shuffled(graph_.size());
  Dice dice(seed_);
  std::iota(shuffled.begin(), shuffled.end(), 0);
  std::ranges::shuffle(shuffled, std::mt19937_64(seed_));
  for_each_vertex([&](VertexId place) {
    const VertexId vertex = shuffled[place];
    batch.request += fmt::format("link {} {}\n", vertex, fmt::join(graph_.neighbours(vertex), " "));
    if (dice.chance(0.5)) replace_post(dice.below(graph_.size()), batch);
  });
  connection.carry_out(collection());
}

Exchange WalkedService::collection() const { return {"collect\n", fmt::format("{}\n", graph_.size())}; }

Queries WalkedService::queries() { return {kWalkers, std::bind_front(&WalkedService::walk, this)}; }

void WalkedService::replace_post(VertexId vertex, Exchange& exchange) {
  ++versions_[vertex];
  exchange.request += fmt::format("post {} {}\n", vertex, post_of(vertex));
}

uint64_t WalkedService::walk(unsigned client, const Connection& connection, Dice& dice, Exchange& exchange) {
  VertexId start = graph_.draw(dice);
  while (start % kWalkers != client) start = graph_.draw(dice);
  const auto all = graph_.neighbours(start);
  const size_t fan = std::min(all.size(), kFirstHop);
  const size_t from = dice.below(all.size() - fan + 1);
  const size_t next = dice.chance(kSecondHopShare) ? kSecondHop : 0;

  exchange.clear();
  if (dice.chance(kPostingShare)) replace_post(start, exchange);
  exchange.request += fmt::format("walk {} {} {} {}\n", start, from, fan, next);
  exchange.answer = post_of(start);
  uint64_t objects = 5;  // Its entry in the table, the vertex, its edges, its post and the post's text.
  const auto visit = [&](VertexId vertex) {
    exchange.answer += ' ' + name_of(vertex);
    objects += 2;
  };
  for (const VertexId neighbour : all.subspan(from, fan)) {
    visit(neighbour);
    const auto further = graph_.neighbours(neighbour);
    std::ranges::for_each(further.first(std::min(further.size(), next)), visit);
    objects += next > 0 ? 1 : 0;
  }
  exchange.answer += '\n';
  connection.carry_out(exchange);
  return objects;
}

std::string WalkedService::name_of(VertexId vertex) const {
  return letters(Dice(stamp(seed_, vertex, 0)), 16, 32);
}

std::string WalkedService::post_of(VertexId vertex) const {
  return letters(Dice(stamp(seed_, vertex, versions_[vertex])), 40, 400);
}

}  // namespace farfence::bench
