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
  struct Question {
    Address node;
    Json request;
  };

  Client(std::unique_ptr<net::Caller> caller, std::unique_ptr<net::CallerPort> port)
      : caller_(std::move(caller)), port_(std::move(port)) {}

  Result<> check_host(const Question& question, const Key& author, const Json& reply);

  std::vector<Result<Json>> exchange(std::span<const Question> questions, Duration patience,
                                     Duration longest);

  std::unique_ptr<net::Caller> caller_;
  std::unique_ptr<net::CallerPort> port_;
  std::map<Address, Key> hosts_;                 // The key that last gave a status there.
  uint64_t next_id_ = random_value<uint64_t>();  // An operator's earlier commands had the same key.
};

}  // namespace farfence::admin
