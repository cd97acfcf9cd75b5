// Nodes joined by a switch that never blocks. Each has the link that `farfence up` injects: a latency, and
// one first-in-first-out queue each way, which drops messages once it is 5 ms long. Pages take time on the
// link, but their bytes are not carried. A node may be behind a bottleneck besides.
#pragma once

#include <absl/container/node_hash_map.h>

#include <deque>

#include "model/bottleneck.h"
#include "model/processor.h"
#include "net/injected_link.h"
#include "net/link_gauge.h"
#include "wire/messages.h"

namespace farfence::scale {

struct Node {
  Node(uint32_t node_number, Timeline& timeline, net::LinkInjection injection, uint64_t ceiling)
      : number(node_number), processor(timeline, number), link(injection), gauge(ceiling) {}

  [[nodiscard]] Address address() const { return {.ip = number, .port = 1}; }

  uint32_t number;  // From 1.
  Processor processor;
  net::InjectedLink link;
  Toll toll;
  Bottleneck way_out;
  Bottleneck way_in;
  net::LinkGauge gauge;
  // By the other node's number.
  absl::node_hash_map<uint32_t, net::Transits> transits;
  absl::node_hash_map<uint32_t, net::PathRate> path_rates;
  bool dead = false;
  class Socket* listener = nullptr;
};

struct Arrival {
  Socket& from;
  Traffic traffic;
  Bytes message;  // Its pages are rubbish.
  Bytes head;     // Without them.
  Duration on_the_way;
  Duration queued;  // Of a bulk reply.
  Instant at;       // It may have waited for the processor since.
};

// What was sent, by everyone, of one kind of message.
struct Volume {
  uint64_t messages = 0;
  uint64_t bytes = 0;
};

class Network {
 public:
  // `ceiling` is what nodes are told of their links, if not zero.
  Network(net::LinkInjection injection, uint64_t ceiling) : injection_(injection), ceiling_(ceiling) {}

  Node& add_node() { return nodes_.emplace_back(nodes_.size() + 1, timeline, injection_, ceiling_); }
  Node& node_at(Address address) { return nodes_[address.ip.v4() - 1]; }
  // For a reply, `request_took` is its request's time on the way.
  void carry(Socket& from, Socket& to, Traffic traffic, Bytes head, Bytes payload,
             std::optional<Duration> request_took = {});
  // Valid until the next message arrives anywhere.
  Bytes pad(Bytes head, size_t size);

  Timeline timeline;
  std::array<Volume, UINT8_MAX> sent{};
  uint64_t messages = 0;  // Ever.
  uint64_t dropped = 0;

 private:
  struct Packet final : Event {
    explicit Packet(Network& owner) : network(owner) {}
    void happen(Instant now) override {
      std::exchange(left, true) ? network.advance(*this, now) : network.depart(*this, now);
    }

    Network& network;
    Socket* from = nullptr;
    Socket* to = nullptr;
    Traffic traffic{};
    bool left = false;     // Its sender.
    bool queued = false;   // On the receiver's link.
    bool through = false;  // That link.
    size_t size = 0;
    std::optional<Duration> request_took;
    Instant arrived = kNever;  // If it waits for the processor.
    Instant stamp{};           // As in an envelope.
    net::QueueEcho echo;
    std::vector<std::byte> head;
  };

  void depart(Packet& packet, Instant now);
  void advance(Packet& packet, Instant now);
  void deliver(Packet& packet, Instant now);

  net::LinkInjection injection_;
  uint64_t ceiling_;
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
  Instant sends_at{};  // Its thread is busy until then.
};

}  // namespace farfence::scale
