// Nodes joined by a switch that never blocks. Each has the link that `farfence up` injects: a latency, and
// one first-in-first-out queue each way, which drops messages once it is 5 ms long. Pages take time on the
// link, but their bytes are not carried.
#pragma once

#include <deque>

#include "model/timeline.h"
#include "net/injected_link.h"
#include "wire/messages.h"

namespace farfence::scale {

struct Node {
  Node(uint32_t node_number, net::LinkInjection injection) : number(node_number), link(injection) {}

  [[nodiscard]] Address address() const { return {.ip = number, .port = 1}; }

  uint32_t number;  // From 1.
  net::InjectedLink link;
  bool dead = false;
  class Socket* listener = nullptr;
};

struct Arrival {
  Socket& from;
  Traffic traffic;
  Bytes message;  // Its pages are rubbish.
};

// What was sent, by everyone, of one kind of message.
struct Volume {
  uint64_t messages = 0;
  uint64_t bytes = 0;
};

class Network {
 public:
  explicit Network(net::LinkInjection injection) : injection_(injection) {}

  Node& add_node() { return nodes_.emplace_back(nodes_.size() + 1, injection_); }
  Node& node_at(Address address) { return nodes_[address.ip - 1]; }
  void carry(Socket& from, Socket& to, Traffic traffic, Bytes head, Bytes payload);

  Timeline timeline;
  std::array<Volume, UINT8_MAX> sent{};
  uint64_t dropped = 0;

 private:
  struct Packet final : Event {
    explicit Packet(Network& owner) : network(owner) {}
    void happen(Instant now) override { network.advance(*this, now); }

    Network& network;
    Socket* from = nullptr;
    Socket* to = nullptr;
    Traffic traffic{};
    bool queued = false;  // On the receiver's link.
    size_t size = 0;
    std::vector<std::byte> head;
  };

  void advance(Packet& packet, Instant now);

  net::LinkInjection injection_;
  std::deque<Node> nodes_;
  std::deque<Packet> packets_;
  std::vector<Packet*> spare_;
  std::vector<std::byte> message_{kMaxMessageBytes};
};

class Socket : public Sender {
 public:
  Socket(Network& its_network, Node& its_node) : network(its_network), node(its_node) {}

  void send(Address to, Traffic traffic, Bytes head, Bytes payload) final {
    network.carry(*this, *network.node_at(to).listener, traffic, head, payload);
  }
  virtual void receive(const Arrival& arrival, Instant now) = 0;

  Network& network;
  Node& node;
};

}  // namespace farfence::scale
