#include "net/outbound.h"

#include <spdlog/spdlog.h>

#include <bit>

#include "net/address.h"
#include "net/reassembly.h"

namespace farfence::net {
namespace {

// The datagrams of one send: each an envelope, then a slice of the head, of the payload, or of both.
class Batch {
 public:
  explicit Batch(const Outbound& message) : message_(message) {}

  void add(Envelope envelope, size_t offset, size_t size) {
    envelope.piece_offset = static_cast<uint16_t>(offset);
    envelope.piece_bytes = static_cast<uint16_t>(size);
    auto& stored = envelopes_[datagrams_++];
    stored = std::bit_cast<EnvelopeBytes>(envelope);
    append(stored);
    const size_t head_size = message_.head.size();
    const size_t from_head = offset < head_size ? std::min(size, head_size - offset) : 0;
    if (from_head != 0) append(message_.head.subspan(offset, from_head));
    if (from_head != size) append(message_.payload.subspan(offset + from_head - head_size, size - from_head));
  }

  [[nodiscard]] bool has_room_for(size_t size) const {
    return datagrams_ < UdpSocket::kMaxSegments && bytes_ + sizeof(Envelope) + size <= kMaxDatagramBytes;
  }

  bool flush(const UdpSocket& socket, uint32_t datagram_bytes) {
    const auto segment_bytes = static_cast<uint16_t>(datagrams_ > 1 ? datagram_bytes : 0);
    const std::span parts(parts_.data(), part_count_);
    datagrams_ = part_count_ = bytes_ = 0;
    return socket.send(message_.to, parts, segment_bytes);
  }

 private:
  using EnvelopeBytes = std::array<std::byte, sizeof(Envelope)>;

  void append(Bytes part) {
    parts_[part_count_++] = {const_cast<std::byte*>(part.data()), part.size()};
    bytes_ += part.size();
  }

  const Outbound& message_;
  // Left uninitialised: a page miss uses one envelope and three parts.
  std::array<EnvelopeBytes, UdpSocket::kMaxSegments> envelopes_;
  std::array<iovec, 2 * UdpSocket::kMaxSegments + 1> parts_;
  size_t datagrams_ = 0;
  size_t part_count_ = 0;
  size_t bytes_ = 0;
};

// False if the path does not carry datagrams of this size.
bool send_pieces(const UdpSocket& socket, const Envelope& envelope, const Outbound& message,
                 uint32_t datagram_bytes) {
  Batch batch(message);
  size_t offset = 0;
  do {
    const size_t size = std::min(datagram_bytes - sizeof envelope, envelope.message_bytes - offset);
    if (!batch.has_room_for(size) && !batch.flush(socket, datagram_bytes)) return false;
    batch.add(envelope, offset, size);
    offset += size;
  } while (offset < envelope.message_bytes);
  return batch.flush(socket, datagram_bytes);
}

}  // namespace

void transmit(const UdpSocket& socket, InjectedLink* link, Session& session, const Outbound& message) {
  const size_t size = message.head.size() + message.payload.size();
  if (size > kMaxMessageBytes) {
    spdlog::error("dropped a message of {} bytes for {}: the limit is {}", size, message.to,
                  kMaxMessageBytes);
    return;
  }
  Envelope envelope{.purpose = message.purpose,
                    .lane = message.lane,
                    .message_bytes = static_cast<uint16_t>(size),
                    .token = session.id(),
                    .counter = message.counter};
  if (link != nullptr) {
    const std::optional<Duration> delay = link->depart(size, clock_now());
    if (!delay) return;
    envelope.delay_ns = static_cast<uint32_t>(std::min<int64_t>(delay->count(), UINT32_MAX));
  }
  envelope.tag = session.tag(envelope, message.callers_port, message.head, message.payload);

  if (send_pieces(socket, envelope, message, session.datagram_bytes.load(std::memory_order_relaxed))) return;
  const std::optional<uint32_t> largest = socket.largest_datagram_to(message.to);
  if (!largest || *largest < sizeof envelope + kMinPieceBytes) return;
  // A multiple of 8 keeps pieces aligned where the receiving kernel joins them.
  const uint32_t datagram_bytes = std::min(*largest, kMaxDatagramBytes) / 8 * 8;
  session.datagram_bytes = datagram_bytes;
  send_pieces(socket, envelope, message, datagram_bytes);
}

}  // namespace farfence::net
