#include "model/network.h"

#include "wire/codec.h"

namespace farfence::scale {

void Network::carry(Socket& from, Socket& to, Traffic traffic, Bytes head, Bytes payload) {
  if (from.node.dead) return;
  const size_t size = head.size() + payload.size();
  Volume& volume = sent[static_cast<size_t>(wire::Reader(head).take<wire::Header>()->kind)];
  ++volume.messages;
  volume.bytes += size;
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
      std::memcpy(message_.data(), packet.head.data(), packet.head.size());
      packet.to->receive({*packet.from, packet.traffic, Bytes(message_).first(packet.size)}, now);
    }
  }
  spare_.push_back(&packet);
}

}  // namespace farfence::scale
