#include "model/network.h"

#include "wire/codec.h"

namespace farfence::scale {

void Network::carry(Socket& from, Socket& to, Traffic traffic, Bytes head, Bytes payload,
                    std::optional<Duration> request_took) {
  if (from.node.dead) return;
  const size_t size = head.size() + payload.size();
  Volume& volume = sent[static_cast<size_t>(wire::header_of(head).kind)];
  ++volume.messages;
  volume.bytes += size;
  net::QueueEcho echo;
  if (traffic == Traffic::bulk && request_took) {
    from.node.gauge.on_reply_sent(from.node.path_rates[to.node.number], size);
  } else if (traffic == Traffic::bulk) {
    echo = from.node.gauge.on_request_sent(from.node.transits[to.node.number], size, timeline.now());
  }
  const auto delay = from.node.link.depart(size, timeline.now());
  if (!delay) {
    ++dropped;
    return;
  }

  if (spare_.empty()) spare_.push_back(&packets_.emplace_back(*this));
  Packet& packet = *spare_.back();
  spare_.pop_back();
  packet.from = &from;
  packet.to = &to;
  packet.traffic = traffic;
  packet.queued = false;
  packet.size = size;
  packet.is_reply = request_took.has_value();
  packet.stamp = timeline.now() - request_took.value_or(Duration{});
  packet.echo = echo;
  packet.head.assign(head.begin(), head.end());
  if (payload.size() < kPageBytes) packet.head.insert(packet.head.end(), payload.begin(), payload.end());
  timeline.schedule(packet, timeline.now() + *delay);
}

void Network::advance(Packet& packet, Instant now) {
  Node& node = packet.to->node;
  if (!node.dead) {
    const auto through = std::exchange(packet.queued, true) ? now : node.link.arrive(packet.size, now, now);
    if (!through) {
      ++dropped;
    } else if (*through > now) {
      return timeline.schedule(packet, *through);
    } else {
      const uint32_t peer = packet.from->node.number;
      if (packet.traffic == Traffic::bulk && packet.is_reply) {
        node.gauge.on_reply_received(node.transits[peer], peer, now - packet.stamp, packet.size, now);
      } else if (packet.traffic == Traffic::bulk) {
        node.gauge.on_request_received(node.path_rates[peer], peer, packet.echo, packet.size, now);
      }
      std::memcpy(message_.data(), packet.head.data(), packet.head.size());
      packet.to->receive(
          {*packet.from, packet.traffic, Bytes(message_).first(packet.size), now - packet.stamp}, now);
    }
  }
  spare_.push_back(&packet);
}

}  // namespace farfence::scale
