// The datagram that all four steps of a handshake use, and the keys that come of it.
#pragma once

#include <optional>

#include "net/envelope.h"

namespace farfence::net {

// Each step repeats the last and fills in more, so no answer is larger than what it answers.
struct Handshake {
  // hello
  CallerId caller{};
  uint64_t session = 0;  // The one that the caller has, or zero. The challenge keeps it if it is still good.
  // challenge
  Key listener{};
  uint64_t bulk_port = 0;
  int64_t issued_ns = 0;  // By the listener's clock.
  Tag cookie{};           // Lets the listener know its own challenge again, and where it sent it.
  // proof, welcome
  Tag confirmation{};
};

struct HandshakeDatagram {
  Envelope envelope;
  Handshake body;

  // A refusal has no body.
  [[nodiscard]] Bytes bytes() const { return bytes_of(*this).first(sizeof envelope + envelope.piece_bytes); }
};

// An HMAC, cut short.
Tag derive_tag(const Key& key, std::string_view purpose, std::initializer_list<Bytes> parts);

HandshakeDatagram sign_handshake(const Key& cluster_key, Purpose step, uint64_t token, const Handshake& body);
// Empty unless the piece was signed with this key.
std::optional<Handshake> verify_handshake(const Key& cluster_key, const Piece& piece);

HandshakeDatagram refusal(Purpose reason, uint64_t token);

struct SessionSecrets {
  Key from_caller{};
  Key from_listener{};
  Tag proof{};    // The caller's confirmation.
  Tag welcome{};  // The listener's.
};

// Both ends get the same, each from its own private key and the other's public one.
std::optional<SessionSecrets> agree_on_secrets(const Key& cluster_key, const Key& private_key,
                                               const Key& peers_public_key, uint64_t token,
                                               Handshake challenge);

}  // namespace farfence::net
