#include "net/outbound.h"

#include <spdlog/spdlog.h>

#include <bit>

#include "net/address.h"
#include "net/reassembly.h"
#include "wire/header.h"

namespace farfence::net {
namespace {

using Sent = UdpSocket::Sent;

// The datagrams of one send: each an envelope, then the next slice of the message.
class Batch {
 public:
  Batch(const Outbound& message, bool segments)
      : message_(message), most_datagrams_(segments ? UdpSocket::kMaxSegments : 1) {}

  void add(Envelope envelope, size_t offset, size_t size) {
    envelope.piece_offset = static_cast<uint16_t>(offset);
    envelope.piece_bytes = static_cast<uint16_t>(size);
    auto& stored = envelopes_[datagrams_++];
    stored = std::bit_cast<EnvelopeBytes>(envelope);
    append(stored);
    while (size != 0) {
      while (unsent_.empty()) unsent_ = next_source();
      const Bytes part = unsent_.first(std::min(size, unsent_.size()));
      append(part);
      unsent_ = unsent_.subspan(part.size());
      size -= part.size();
    }
  }

  [[nodiscard]] bool has_room_for(size_t size) const {
    return datagrams_ < most_datagrams_ && bytes_ + sizeof(Envelope) + size <= kMaxDatagramBytes;
  }

  Sent flush(const UdpSocket& socket, uint32_t datagram_bytes) {
    const auto segment_bytes = static_cast<uint16_t>(datagrams_ > 1 ? datagram_bytes : 0);
    const std::span parts(parts_.data(), part_count_);
    datagrams_ = part_count_ = bytes_ = 0;
    return socket.send(message_.to, parts, segment_bytes, message_.marked_alone);
  }

 private:
  using EnvelopeBytes = std::array<std::byte, sizeof(Envelope)>;

  Bytes next_source() {
    const size_t index = sources_taken_++;
    return index == 0 ? message_.payload : message_.scattered[index - 1];
  }

  void append(Bytes part) {
    parts_[part_count_++] = {const_cast<std::byte*>(part.data()), part.size()};
    bytes_ += part.size();
  }

  const Outbound& message_;
  const size_t most_datagrams_;
  Bytes unsent_ = message_.head;
  size_t sources_taken_ = 0;
  // Left uninitialised: a page miss uses one envelope and three parts.
  std::array<EnvelopeBytes, UdpSocket::kMaxSegments> envelopes_;
  std::array<iovec, 2 * UdpSocket::kMaxSegments + 1 + kMaxScatteredParts> parts_;
  size_t datagrams_ = 0;
  size_t part_count_ = 0;
  size_t bytes_ = 0;
};

Sent send_pieces(const UdpSocket& socket, const Envelope& envelope, const Outbound& message,
                 const Path& path) {
  const bool is_probe = message.purpose == Purpose::path_probe || message.purpose == Purpose::path_echo;
  const uint32_t datagram_bytes = is_probe ? path.datagram_bytes.load() : path.usable_bytes();
  Batch batch(message, path.segments.load(std::memory_order_relaxed));
  size_t offset = 0;
  do {
    const size_t size = std::min(datagram_bytes - sizeof envelope, envelope.message_bytes - offset);
    if (!batch.has_room_for(size)) {
      if (const Sent sent = batch.flush(socket, datagram_bytes); sent != Sent::yes) return sent;
    }
    batch.add(envelope, offset, size);
    offset += size;
  } while (offset < envelope.message_bytes);
  return batch.flush(socket, datagram_bytes);
}

// False if nothing can be done about the refusal.
bool adapt(Path& path, Sent refusal, const UdpSocket& socket, Address to) {
  if (refusal == Sent::segments_refused) {
    if (path.segments.exchange(false))
      spdlog::info("the route to {} refuses segmented sends, so each datagram takes a system call", to);
    return true;
  }
  const std::optional<uint32_t> largest = socket.largest_datagram_to(to);
  if (!largest || *largest < sizeof(Envelope) + kMinPieceBytes) return false;
  // A multiple of 8 keeps pieces aligned where the receiving kernel joins them.
  path.datagram_bytes = std::min(*largest, kMaxDatagramBytes) / 8 * 8;
  return true;
}

void send_adapting(const UdpSocket& socket, const Envelope& envelope, const Outbound& message, Path& path) {
  constexpr int kTries = 3;  // The size may be refused, and then the segments.
  for (int tries = 0; tries < kTries; ++tries) {
    const Sent sent = send_pieces(socket, envelope, message, path);
    if (sent == Sent::yes || !adapt(path, sent, socket, message.to)) return;
  }
}

// Pages are encrypted already, and nothing that goes with them has a name in it.
bool moves_pages(const Outbound& message) {
  const Traffic traffic = traffic_of(message.lane);
  if (traffic != Traffic::bulk) return traffic != Traffic::control;
  const wire::Kind kind = wire::header_of(message.head).kind;
  return kind == wire::Kind::read || kind == wire::Kind::write || kind == wire::Kind::trial;
}

Purpose purpose_to_send(const Outbound& message, const Session& session) {
  if (moves_pages(message) || !session.encrypts()) return message.purpose;
  if (message.purpose == Purpose::request) return Purpose::encrypted_request;
  if (message.purpose == Purpose::narrow_request) return Purpose::encrypted_narrow_request;
  return message.purpose == Purpose::reply ? Purpose::encrypted_reply : message.purpose;
}

}  // namespace

Outbound echo_of(const Delivery& ping, uint64_t counter) {
  return {.to = ping.from,
          .purpose = Purpose::ping_echo,
          .lane = ping.lane,
          .counter = counter,
          .callers_port = ping.from.port,
          .head = ping.message,
          .stamp_ns = ping.stamp_ns + stamp_of(clock_now()) - stamp_of(ping.arrived),
          .marked_alone = ping.is_marked()};
}

size_t wire_bytes(size_t message_bytes, uint32_t datagram_bytes) {
  constexpr size_t kEthernetBytes = 38;  // Preamble, header, checksum and gap.
  const size_t datagrams = 1 + message_bytes / (datagram_bytes - sizeof(Envelope));
  return message_bytes + datagrams * (sizeof(Envelope) + kIpAndUdpHeaderBytes + kEthernetBytes);
}

Bytes padding_for(const Path& path) {
  static constexpr std::array<std::byte, kMaxMessageBytes> kBlank{};
  return Bytes(kBlank).first(std::min(path.datagram_bytes - sizeof(Envelope), kBlank.size()));
}

void transmit(const UdpSocket& socket, InjectedLink* link, Session& session, const Outbound& message) {
  FARFENCE_CHECK(message.scattered.size() <= kMaxScatteredParts);
  const size_t size = message.size();
  if (size > kMaxMessageBytes) {
    spdlog::error("dropped a message of {} bytes for {}: the limit is {}", size, message.to,
                  kMaxMessageBytes);
    return;
  }
  Envelope envelope{.purpose = purpose_to_send(message, session),
                    .lane = message.lane,
                    .message_bytes = static_cast<uint16_t>(size),
                    .token = session.id(),
                    .counter = message.counter,
                    .added_words = (sizeof(Envelope) - kLeastEnvelopeBytes) / 8,
                    .stamp_ns = message.stamp_ns,
                    .echo = message.echo,
                    .step = message.step};
  if (link != nullptr) {
    const std::optional<Duration> delay =
        link->depart(size, clock_now(), message.marked_alone || goes_first(traffic_of(message.lane)));
    if (!delay) return;
    envelope.delay_ns = static_cast<uint32_t>(std::min<int64_t>(delay->count(), UINT32_MAX));
  }
  envelope.tag =
      session.tag(envelope, added_part_of(envelope), message.callers_port, message.head, message.payload);
  if (!is_encrypted(envelope.purpose)) return send_adapting(socket, envelope, message, session.path);

  std::vector<std::byte> whole(size);
  std::ranges::copy(message.payload, std::ranges::copy(message.head, whole.begin()).out);
  session.encrypt(envelope.tag, whole);
  send_adapting(socket, envelope, {.to = message.to, .purpose = envelope.purpose, .head = whole},
                session.path);
}

}  // namespace farfence::net
