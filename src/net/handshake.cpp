#include "net/handshake.h"

#include <cstring>

#include "crypto/key_agreement.h"

namespace farfence::net {

Tag derive_tag(const Key& key, std::string_view purpose, std::initializer_list<Bytes> parts) {
  Tag tag;
  std::memcpy(tag.data(), derive_key(key, purpose, parts).data(), tag.size());
  return tag;
}

bool is_recent_enough(const wire::Announcement& other_end, const Trust& trust) {
  const wire::Features required = wire::kVeiledTags | (trust.takes_any_donor() ? 0 : wire::kEncryption);
  return (other_end.features & required) == required;
}

std::vector<std::byte> HandshakeDatagram::bytes() const {
  std::vector<std::byte> joined(kLeastEnvelopeBytes + envelope.piece_bytes);
  std::memcpy(joined.data(), &envelope, kLeastEnvelopeBytes);
  std::memcpy(joined.data() + kLeastEnvelopeBytes, &body, envelope.piece_bytes);
  return joined;
}

Tag handshake_tag(const Key& cluster_key, Envelope envelope, Bytes body) {
  envelope.tag = {};
  return derive_tag(cluster_key, "farfence handshake", {least_part_of(envelope), body});
}

HandshakeDatagram sign_handshake(const Key& cluster_key, Purpose step, uint64_t token,
                                 const Handshake& body) {
  const auto size = static_cast<uint16_t>(body.known_bytes);
  Envelope envelope{.purpose = step, .message_bytes = size, .token = token, .piece_bytes = size};
  envelope.tag = handshake_tag(cluster_key, envelope, known_part_of(body));
  return {envelope, body};
}

std::optional<Handshake> verify_handshake(const Key& cluster_key, const Piece& piece) {
  if (piece.bytes.size() < offsetof(Handshake, confirmation) + sizeof(Tag) ||
      !same_tag(piece.envelope.tag, handshake_tag(cluster_key, piece.envelope, piece.bytes))) {
    return std::nullopt;
  }
  auto body = wire::resized<Handshake>(piece.bytes);
  body.known_bytes = std::min(piece.bytes.size(), sizeof body);
  return body;
}

HandshakeDatagram refusal(Purpose reason, uint64_t token) {
  return {{.purpose = reason, .token = token}, {}};
}

std::optional<SessionSecrets> agree_on_secrets(const Key& cluster_key, const Key& private_key,
                                               const Key& peers_public_key, uint64_t token,
                                               Handshake challenge) {
  const std::optional<Key> shared = shared_secret(private_key, peers_public_key);
  if (!shared) return std::nullopt;
  challenge.confirmation = {};
  const Key root = derive_key(cluster_key, "farfence session",
                              {bytes_of(*shared), bytes_of(token), known_part_of(challenge)});
  return SessionSecrets{derive_key(root, "from the caller", {}), derive_key(root, "from the listener", {}),
                        derive_tag(root, "proof", {}), derive_tag(root, "welcome", {})};
}

}  // namespace farfence::net
