// The operator's side of the operators' protocol.
#pragma once

#include <map>
#include <memory>
#include <span>
#include <vector>

#include "admin/protocol.h"
#include "net/caller.h"

namespace farfence::admin {

// Used by one thread at a time.
//
// In a fleet that checks its donors, it believes only an admitted donor, or a host that has proved the
// identity which its status gives. So ask a host for its status first.
class Client {
 public:
  static constexpr Duration kPatience = 1500ms;     // How long a node may stay silent.
  static constexpr Duration kLongestCommand = 30s;  // And how much longer it may say that it is working.

  // Without an operator's key it can only make queries.
  static Result<Client> create(const net::ClusterKeys& cluster_keys, Ip bind_ip,
                               const Key& operator_key = random_value<Key>());

  // An object, or an error for silence and for an {"error"} reply.
  Result<Json> ask(Address node, const Json& request, Duration patience = kPatience,
                   Duration longest = kLongestCommand);
  // Asks all the nodes at once. The replies are in their order.
  std::vector<Result<Json>> ask_all(std::span<const Address> nodes, const Json& request,
                                    Duration patience = kPatience, Duration longest = kLongestCommand);

 private:
  friend class Inquiry;

  struct Question {
    Address node;
    Json request;
  };

  static constexpr size_t kPorts = 4;  // Each has a thread while it has questions.

  explicit Client(std::unique_ptr<net::Caller> caller) : caller_(std::move(caller)) {}

  Result<> check_host(Address node, bool is_status, const Key& author, const Json& reply);

  std::vector<Result<Json>> exchange(std::span<const Question> questions, Duration patience,
                                     Duration longest);

  std::unique_ptr<net::Caller> caller_;
  std::array<std::unique_ptr<net::CallerPort>, kPorts> ports_;
  std::map<Address, Key> hosts_;                 // The key that last gave a status there.
  uint64_t next_id_ = random_value<uint64_t>();  // An operator's earlier commands had the same key.
};

// Queries that are put as earlier ones are answered, so that no silent node holds up the next.
class Inquiry {
 public:
  struct Outcome {
    size_t question = 0;  // They are numbered from zero.
    Result<Json> reply;
  };

  Inquiry(Client& client, Duration patience, Duration longest);
  ~Inquiry();

  void ask(Address node, const Json& request);
  // Until every node has answered, has been given up, or has been silent for so long.
  std::vector<Outcome> wait(Duration silence = Duration::max());
  [[nodiscard]] bool is_over() const;

 private:
  class Exchange;
  using Exchanges = std::map<size_t, std::unique_ptr<Exchange>>;  // By question.

  Exchanges wait_on(net::CallerPort& port, Exchanges& exchanges, Duration silence) const;
  Result<Json> outcome_of(Exchange& exchange);

  Client& client_;
  Duration patience_;
  Duration longest_;
  uint64_t first_id_ = client_.next_id_;
  std::array<Exchanges, Client::kPorts> exchanges_;  // That are under way.
};

}  // namespace farfence::admin
