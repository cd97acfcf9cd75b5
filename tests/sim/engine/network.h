// Carries messages between nodes, and loses, delays, repeats and reorders them.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <utility>

#include "net/listener.h"
#include "sim/engine/schedule.h"

namespace farfence::sim {

using Message = std::vector<std::byte>;
using NodeId = uint32_t;

// The address that it begins with.
inline Address address_of(NodeId node) { return {.ip = node + 1, .port = 7000}; }

struct Conditions {
  static constexpr Duration kLongestDelay = 300ms;

  Duration latency = 5us;  // Each message takes from once to twice this.
  double loss = 0;
  double repeats = 0;
  double stragglers = 0;
};

class Port;

class Network {
 public:
  using Listener = std::function<void(const net::Request&, Traffic)>;

  Network(Schedule& schedule, Dice& dice) : schedule_(schedule), dice_(dice) {}

  void listen(NodeId node, Listener listener) { listeners_[address_of(node)] = std::move(listener); }
  void reply(NodeId node, const net::ReturnPath& path, Bytes head, Bytes payload);

  [[nodiscard]] Address address_now(NodeId node) const;
  void swap_addresses(NodeId one, NodeId other);

  // Each boot has its own.
  [[nodiscard]] CallerId caller_of(NodeId node) const {
    return {static_cast<uint8_t>(node + 1), static_cast<uint8_t>(boots_.count(node))};
  }
  void note_boot(NodeId node) { boots_.insert(node); }

  // Both ways.
  [[nodiscard]] bool connects(NodeId one, NodeId other) const;
  // One way. Cuts nest, and stay with the addresses.
  void cut(NodeId from, NodeId to) { cuts_.insert({address_of(from), address_of(to)}); }
  void mend(NodeId from, NodeId to) { cuts_.extract({address_of(from), address_of(to)}); }

  Conditions conditions;
  // If set, sees every message as it is sent, and may change it.
  std::function<void(Address from, Address to, bool is_reply, Message&)> tap;

 private:
  friend class Port;

  void carry(Address from, Address to, bool is_reply, Bytes head, Bytes payload,
             const std::function<void(Message&)>& deliver);

  Schedule& schedule_;
  Dice& dice_;
  uint64_t messages_ = 0;
  std::map<Address, Listener> listeners_;
  std::map<NodeId, Address> moved_;
  std::multiset<NodeId> boots_;
  std::map<uint64_t, Port*> ports_;
  uint64_t last_port_ = 0;
  std::multiset<std::pair<Address, Address>> cuts_;
};

// A caller's socket. Replies wait in it, and wake its reader.
class Port : public Sender {
 public:
  struct Reply {
    Address from;
    Message message;
  };

  // `on_sent` runs after each send, where no caller holds a lock.
  Port(Network& network, NodeId node, Actor& reader, Task on_sent = {});
  Port(const Port&) = delete;
  Port& operator=(const Port&) = delete;
  ~Port() override { network_.ports_.erase(id_); }

  void send(Address to, Traffic traffic, Bytes head, Bytes payload) override;
  std::deque<Reply> take_replies() { return std::exchange(replies_, {}); }
  std::optional<Reply> take_reply();

 private:
  friend class Network;

  Network& network_;
  NodeId node_;
  uint64_t id_;
  Actor& reader_;
  Task on_sent_;
  std::deque<Reply> replies_;
};

}  // namespace farfence::sim
