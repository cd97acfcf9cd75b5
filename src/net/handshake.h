// The datagram that all four steps of a handshake use, and the keys that come of it.
#pragma once

#include <optional>
#include <vector>

#include "crypto/donor_key.h"
#include "net/envelope.h"
#include "wire/features.h"

namespace farfence::net {

// The UDP port at which a listener takes each class. Zero is that of its address, where handshakes go.
using ListenersPorts = ByTraffic<uint16_t>;

// Each step repeats the last and fills in more, so no answer is larger than what it answers.
struct Handshake {
  // As much of it as both ends know. A member that a later release adds beyond that is not sent, and is zero.
  uint64_t known_bytes = sizeof(Handshake);
  // hello
  CallerId caller{};
  uint64_t session = 0;  // The one that the caller has, or zero. The challenge keeps it if it is still good.
  wire::Announcement callers_announcement;
  // challenge
  Key listener{};
  wire::Announcement listeners_announcement;
  ListenersPorts ports{};
  int64_t issued_ns = 0;  // By the listener's clock.
  Tag cookie{};           // Lets the listener know its own challenge again, and where it sent it.
  // proof, welcome
  Tag confirmation{};
  // hello: the same in all sessions whose steps go on from each other. Zero if they have none.
  uint64_t history = 0;
  Credential callers_credential;    // hello
  Credential listeners_credential;  // challenge
};

// Whether that end has every feature that this one insists on. Once donors are checked, no node is of a
// release that could not encrypt.
bool is_recent_enough(const wire::Announcement& other_end, const Trust& trust);

inline Bytes known_part_of(const Handshake& body) { return bytes_of(body).first(body.known_bytes); }

struct HandshakeDatagram {
  Envelope envelope;
  Handshake body;

  // A refusal has no body.
  [[nodiscard]] std::vector<std::byte> bytes() const;
};

// An HMAC, cut short.
Tag derive_tag(const Key& key, std::string_view purpose, std::initializer_list<Bytes> parts);

HandshakeDatagram sign_handshake(const Key& cluster_key, Purpose step, uint64_t token, const Handshake& body);
// Of the envelope and the body, as they are sent.
Tag handshake_tag(const Key& cluster_key, Envelope envelope, Bytes body);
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
