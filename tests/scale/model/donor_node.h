#pragma once

#include <bit>

#include "donor/donor.h"
#include "model/network.h"

namespace farfence::scale {

// The shipped donor, on a hollow store. It takes no time to think.
class DonorNode final : private Task, private Socket, private donor::Responder {
 public:
  DonorNode(Network& its_network, Node& its_node, const donor::DonorConfig& config, uint32_t capacity_extents)
      : Task(its_network.timeline),
        Socket(its_network, its_node),
        store(its_node.number, capacity_extents),
        donor_(config, store),
        caller_(*this) {
    node.listener = this;
    wake();
  }

  using Socket::node;
  donor::Store store;

 private:
  // Its own heartbeats and pulls leave from here.
  struct Caller final : Socket {
    explicit Caller(DonorNode& its_owner) : Socket(its_owner.network, its_owner.node), owner(its_owner) {}

    void receive(const Arrival& arrival, Instant now) override {
      owner.donor_.on_reply(arrival.from.node.address(), arrival.message, now);
      owner.wake();
    }

    DonorNode& owner;
  };

  Instant step(Instant now) override { return node.dead ? kNever : donor_.tick(now, caller_, *this); }

  void receive(const Arrival& arrival, Instant now) override {
    const net::Request request{
        .caller = donor::caller_id(arrival.from.node.number),
        .path = {.session = std::bit_cast<uint64_t>(&arrival.from), .to = arrival.from.node.address()},
        .message = arrival.message};
    if (donor_.handle(request, arrival.traffic, now, *this)) wake();
  }

  void reply(const net::ReturnPath& path, Bytes head, Bytes payload) override {
    network.carry(*this, *std::bit_cast<Socket*>(path.session), Traffic::bulk, head, payload);
  }

  donor::Donor donor_;
  Caller caller_;
};

}  // namespace farfence::scale
