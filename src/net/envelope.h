// What starts every datagram. docs/protocol.md describes the exchanges.
#pragma once

#include <optional>

#include "crypto/aes_gcm.h"
#include "net/link_gauge.h"
#include "wire/codec.h"

namespace farfence::net {

inline constexpr uint16_t kMagic = 0xfe4c;
// Covers src/wire too. It stays, since the wire only grows: see docs/protocol.md, "Growth".
inline constexpr uint8_t kProtocolVersion = 6;

enum class Purpose : uint8_t {
  // A listener's refusals: a bare envelope, not authenticated, with the token of what it refuses.
  wrong_version = 0,
  wrong_key,
  unknown_session,
  too_many_sessions,
  // The steps of a handshake.
  hello,
  challenge,
  proof,
  welcome,
  // Messages of a session.
  request,
  reply,
  sealed_reply,  // Its payload proves itself, so the tag covers only its head.
  probe,         // A bare envelope. Answered only if the listener does not know the session.
  rehearsal,     // From a port to itself, to keep the path warm. Checked like a sealed_reply, then dropped.
  // See path.h.
  narrow_request,  // From now on, replies are to come in small datagrams too.
  path_probe,      // As large as the caller's datagrams may be.
  path_echo,       // As large as the listener's.
  // See mark_finder.h. Both travel on a bulk lane.
  ping,
  ping_echo,  // Marked if the ping says so.
  // See history.h.
  out_of_step,  // A bare envelope in place of a reply, with the latest step that the listener has taken.
  // As request, narrow_request and reply, between two ends that have wire::kEncryption.
  encrypted_request,
  encrypted_narrow_request,
  encrypted_reply,
  too_old,  // A refusal: the caller lacks a feature that the listener requires.
};

constexpr bool is_encrypted(Purpose purpose) {
  return purpose >= Purpose::encrypted_request && purpose <= Purpose::encrypted_reply;
}

// A request's place in its caller's history.
struct Step {
  uint64_t number = 0;   // Zero if it has none.
  uint32_t answers = 0;  // That the caller had had by then.
  uint32_t mark = 0;     // Another run's step of that number has another.
};

// Every version keeps magic, version, purpose and token in place, keeps wrong_version, and sends no datagram
// under kLeastEnvelopeBytes. So any two versions can tell each other that they differ.
struct Envelope {
  uint16_t magic = kMagic;
  uint8_t version = kProtocolVersion;
  Purpose purpose{};
  uint16_t lane = 0;
  uint16_t message_bytes = 0;
  uint64_t token = 0;  // The session's id, or the caller's nonce for a handshake.
  uint64_t counter : 56 = 0;
  uint64_t added_words : 8 =
      0;  // By which a later release's envelope is longer. Only a session's messages have any.
  uint32_t delay_ns = 0;  // How long the injected link still has to hold the message.
  // The part of the message that follows. Only these differ among the datagrams of one message.
  uint16_t piece_offset = 0;
  uint16_t piece_bytes = 0;
  Tag tag{};
  // Not for control traffic, and the echo only for bulk; see link_gauge.h. A request's stamp is the low bits
  // of its sender's clock. A reply's is its request's, plus the time between that one's arrival and this
  // one's leaving.
  uint32_t stamp_ns = 0;
  QueueEcho echo;
  Step step;
};
inline constexpr size_t kLeastEnvelopeBytes = 56;
static_assert(wire::Part<Envelope> && offsetof(Envelope, echo) + sizeof(QueueEcho) == kLeastEnvelopeBytes);

inline uint32_t stamp_of(Instant instant) {
  return static_cast<uint32_t>(instant.time_since_epoch().count());
}

// A lane is one caller port's traffic of one class, with counters of its own in each direction.
inline constexpr uint32_t kMaxPortsPerCaller = 8192;
constexpr uint16_t lane_of(uint32_t port_index, Traffic traffic) {
  return static_cast<uint16_t>(kTrafficClasses * port_index + static_cast<uint32_t>(traffic));
}
constexpr uint32_t port_index_of(uint16_t lane) { return lane / kTrafficClasses; }
constexpr Traffic traffic_of(uint16_t lane) { return static_cast<Traffic>(lane % kTrafficClasses); }

// One datagram, taken apart.
struct Piece {
  Envelope envelope;
  Bytes bytes;  // Aligned to 8 bytes. Empty if the envelope is of another version.
  Bytes added;  // The envelope's added words, whether or not this release knows them.

  [[nodiscard]] bool is_whole() const { return bytes.size() == envelope.message_bytes; }
};

// Takes the first datagram off `received`, where the kernel may have joined several. A malformed one empties
// `received`. May overwrite the envelope that it takes.
std::optional<Piece> take_piece(std::span<std::byte>& received);
// Also takes the datagrams that continue that one, if they complete its message, and closes the gaps between
// them.
std::optional<Piece> take_pieces(std::span<std::byte>& received);

template <typename T>
Bytes bytes_of(const T& value) {
  static_assert(std::has_unique_object_representations_v<T>);
  return std::as_bytes(std::span(&value, 1));
}

inline Bytes least_part_of(const Envelope& envelope) { return bytes_of(envelope).first(kLeastEnvelopeBytes); }
inline Bytes added_part_of(const Envelope& envelope) {
  return bytes_of(envelope).subspan(kLeastEnvelopeBytes);
}

}  // namespace farfence::net
