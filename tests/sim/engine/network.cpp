#include "sim/engine/network.h"

#include "sim/engine/violation.h"
#include "wire/test_releases.h"

namespace farfence::sim {

void Network::carry(Address from, Address to, bool is_reply, Bytes head, Bytes payload,
                    const std::function<void(Message&)>& deliver) {
  require(head.size() + payload.size() <= kMaxMessageBytes, "protocol: a message is too long");
  if (cuts_.contains({from, to}) || dice_.chance(conditions.loss)) return;
  Message message;
  message.reserve(head.size() + payload.size());
  message.insert(message.end(), head.begin(), head.end());
  message.insert(message.end(), payload.begin(), payload.end());
  if (++messages_ % 5 == 0) message = wire::with_parts_resized(message, 1);  // As from a later release.
  if (tap) tap(from, to, is_reply, message);

  const auto post = [&](Message posted, bool straggles) {
    const Duration delay = draw_duration(dice_, conditions.latency,
                                         straggles ? Conditions::kLongestDelay : 2 * conditions.latency);
    schedule_.after(delay, [deliver, posted = std::move(posted)]() mutable { deliver(posted); });
  };
  if (dice_.chance(conditions.repeats)) post(message, true);
  post(std::move(message), dice_.chance(conditions.stragglers));
}

Address Network::address_now(NodeId node) const {
  const auto moved = moved_.find(node);
  return moved == moved_.end() ? address_of(node) : moved->second;
}

void Network::swap_addresses(NodeId one, NodeId other) {
  const Address ones = address_now(one);
  const Address others = address_now(other);
  moved_[one] = others;
  moved_[other] = ones;
  std::swap(listeners_.at(ones), listeners_.at(others));
}

bool Network::connects(NodeId one, NodeId other) const {
  return !cuts_.contains({address_now(one), address_now(other)}) &&
         !cuts_.contains({address_now(other), address_now(one)});
}

void Network::reply(NodeId node, const net::ReturnPath& path, Bytes head, Bytes payload) {
  const Address from = address_now(node);
  carry(from, path.to, true, head, payload, [this, from, id = path.session](Message& message) {
    const auto port = ports_.find(id);
    if (port == ports_.end()) return;
    port->second->replies_.push_back({from, std::move(message)});
    port->second->reader_.wake();
  });
}

Port::Port(Network& network, NodeId node, Actor& reader, Task on_sent)
    : network_(network),
      node_(node),
      id_(++network.last_port_),
      reader_(reader),
      on_sent_(std::move(on_sent)) {
  network_.ports_[id_] = this;
}

std::optional<Port::Reply> Port::take_reply() {
  if (replies_.empty()) return std::nullopt;
  Reply reply = std::move(replies_.front());
  replies_.pop_front();
  return reply;
}

void Port::send(Address to, Traffic traffic, Bytes head, Bytes payload) {
  if (const auto listener = network_.listeners_.find(to); listener != network_.listeners_.end()) {
    const Address from = network_.address_now(node_);
    network_.carry(
        from, to, false, head, payload,
        [&receive = listener->second, caller = network_.caller_of(node_), from, id = id_, traffic](
            const Message& message) { receive({caller, {.session = id, .to = from}, message}, traffic); });
  }
  if (on_sent_) on_sent_();
}

}  // namespace farfence::sim
