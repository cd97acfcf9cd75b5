#include "bench/services/graph_service.h"

#include <absl/strings/str_split.h>
#include <sys/socket.h>

#include <memory>
#include <thread>
#include <unordered_map>
#include <vector>

#include "bench/must.h"
#include "bench/stores/connection.h"

namespace farfence::bench {
namespace {

class LinkedGraph {
 public:
  void serve(Connection connection) {
    while (const std::optional<std::string> line = connection.read_line())
      connection.send(answer(absl::StrSplit(*line, ' ')));
  }

 private:
  struct Post {
    std::string text;
  };

  struct Node {
    std::string name;
    std::unique_ptr<Post> post;
    std::vector<const Node*> edges;
  };

  std::string answer(const std::vector<std::string>& words) {
    const std::string& verb = words.at(0);
    if (verb == "walk")
      return walk(find(words[1]), std::stoul(words[2]), std::stoul(words[3]), std::stoul(words[4]));
    if (verb == "collect") return fmt::format("{}\n", vertices_.size());
    if (verb == "add") {
      vertices_[std::stoul(words[1])] = std::make_unique<Node>(Node{words[2]});
    } else if (verb == "post") {
      find(words[1]).post = std::make_unique<Post>(Post{words[2]});
    } else if (verb == "link") {
      std::vector<const Node*> edges(words.size() - 2);
      for (size_t i = 0; i < edges.size(); ++i) edges[i] = &find(words[i + 2]);
      find(words[1]).edges = std::move(edges);
    }
    return "";
  }

  static std::string walk(const Node& start, size_t from, size_t fan, size_t next) {
    std::string found = start.post->text;
    for (size_t i = from; i < from + fan; ++i) {
      const Node& neighbour = *start.edges[i];
      found += ' ' + neighbour.name;
      for (size_t j = 0; j < std::min(next, neighbour.edges.size()); ++j)
        found += ' ' + neighbour.edges[j]->name;
    }
    return found + '\n';
  }

  Node& find(const std::string& id) { return *vertices_.at(std::stoul(id)); }

  std::unordered_map<uint32_t, std::unique_ptr<Node>> vertices_;
};

}  // namespace

void serve_graph(const std::string& socket) {
  const Fd listener = listen_at(socket);
  LinkedGraph graph;
  for (;;) {
    Fd accepted(must(accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC), "accept a connection"));
    std::thread(&LinkedGraph::serve, &graph, Connection(std::move(accepted))).detach();
  }
}

}  // namespace farfence::bench
