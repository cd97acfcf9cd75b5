#include "net/handshake.h"

#include <cstring>

#include "crypto/key_agreement.h"

namespace farfence::net {

Tag derive_tag(const Key& key, std::string_view purpose, std::initializer_list<Bytes> parts) {
  Tag tag;
  std::memcpy(tag.data(), derive_key(key, purpose, parts).data(), tag.size());
  return tag;
}

HandshakeDatagram sign_handshake(const Key& cluster_key, Purpose step, uint64_t token,
                                 const Handshake& body) {
  HandshakeDatagram datagram{
      {.purpose = step, .message_bytes = sizeof body, .token = token, .piece_bytes = sizeof body}, body};
  datagram.envelope.tag = derive_tag(cluster_key, "farfence handshake", {bytes_of(datagram)});
  return datagram;
}

std::optional<Handshake> verify_handshake(const Key& cluster_key, const Piece& piece) {
  const auto body = wire::resized<Handshake>(piece.bytes);
  const auto expected = sign_handshake(cluster_key, piece.envelope.purpose, piece.envelope.token, body);
  if (!same_tag(piece.envelope.tag, expected.envelope.tag)) return std::nullopt;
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
  const Key root =
      derive_key(cluster_key, "farfence session", {bytes_of(*shared), bytes_of(token), bytes_of(challenge)});
  return SessionSecrets{derive_key(root, "from the caller", {}), derive_key(root, "from the listener", {}),
                        derive_tag(root, "proof", {}), derive_tag(root, "welcome", {})};
}

}  // namespace farfence::net
