#include "model/network.h"

#include "wire/codec.h"

namespace farfence::scale {

void Network::carry(Socket& from, Socket& to, Traffic traffic, Bytes head, Bytes payload,
                    std::optional<Duration> request_took) {
  if (from.node.dead) return;
  const size_t size = head.size() + payload.size();
  Volume& volume = sent[static_cast<size_t>(wire::header_of(head).kind)];
  from.node.processor.spend(kCrowdedMessage.of(size / kPageBytes), timeline.now());
  ++messages;
  ++volume.messages;
  volume.bytes += size;
  if (spare_.empty()) spare_.push_back(&packets_.emplace_back(*this));
  Packet& packet = *spare_.back();
  spare_.pop_back();
  packet.from = &from;
  packet.to = &to;
  packet.traffic = traffic;
  packet.left = packet.queued = packet.through = false;
  packet.arrived = kNever;
  packet.size = size;
  packet.request_took = request_took;
  packet.head.assign(head.begin(), head.end());
  if (payload.size() < kPageBytes) packet.head.insert(packet.head.end(), payload.begin(), payload.end());
  if (from.sends_at > timeline.now()) return timeline.schedule(packet, from.sends_at);
  packet.happen(timeline.now());
}

Bytes Network::pad(Bytes head, size_t size) {
  std::ranges::copy(head, message_.begin());
  return Bytes(message_).first(size);
}

void Network::depart(Packet& packet, Instant now) {
  Node& node = packet.from->node;
  const uint32_t peer = packet.to->node.number;
  if (packet.traffic == Traffic::bulk && packet.request_took) {
    node.gauge.on_reply_sent(node.path_rates[peer], packet.size);
  } else if (packet.traffic == Traffic::bulk) {
    packet.echo = node.gauge.on_request_sent(node.transits[peer], packet.size, now);
  }
  packet.stamp = now - packet.request_took.value_or(Duration{});
  if (const auto delay = node.link.depart(packet.size, now)) {
    if (const auto through = node.way_out.pass(node.toll, packet.size, now + *delay))
      return timeline.schedule(packet, *through);
  }
  ++dropped;
  spare_.push_back(&packet);
}

void Network::advance(Packet& packet, Instant now) {
  Node& node = packet.to->node;
  if (!node.dead) {
    std::optional through = now;
    if (!std::exchange(packet.queued, true)) {
      through = node.link.arrive(packet.size, now, now);
      if (through) through = node.way_in.pass(node.toll, packet.size, *through);
    }
    if (!through || (!packet.through && node.processor.is_full())) {
      ++dropped;
    } else if (*through > now) {
      return timeline.schedule(packet, *through);
    } else if (!std::exchange(packet.through, true) && node.processor.is_limited()) {
      packet.arrived = now;
      return node.processor.await_turn(packet);
    } else {
      deliver(packet, now);
    }
  }
  spare_.push_back(&packet);
}

void Network::deliver(Packet& packet, Instant now) {
  Node& node = packet.to->node;
  const uint32_t peer = packet.from->node.number;
  const Instant arrived = std::min(packet.arrived, now);
  const Duration on_the_way = arrived - packet.stamp;
  Duration queued{};
  if (packet.traffic == Traffic::bulk && packet.request_took) {
    queued = node.gauge.on_reply_received(node.transits[peer], peer, on_the_way, packet.size, arrived);
  } else if (packet.traffic == Traffic::bulk) {
    node.gauge.on_request_received(node.path_rates[peer], peer, packet.echo, packet.size, arrived);
  }
  node.processor.spend(kCrowdedMessage.of(packet.size / kPageBytes), now);
  packet.to->receive(
      {*packet.from, packet.traffic, pad(packet.head, packet.size), packet.head, on_the_way, queued, arrived},
      now);
}

}  // namespace farfence::scale
