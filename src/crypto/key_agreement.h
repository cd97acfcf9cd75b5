// X25519, Ed25519 and HMAC-SHA-256, for handshakes.
#pragma once

#include <initializer_list>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "crypto/page_seal.h"

namespace farfence {

// Whether OpenSSL, as this machine configures it, has what the rest of this file needs.
Result<> check_openssl();

// Any 32 random bytes make a private key.
Key public_key_of(const Key& private_key);

// Empty for the few public keys that would make the secret predictable.
std::optional<Key> shared_secret(const Key& private_key, const Key& peers_public_key);

// Different purposes give unrelated results. For one purpose, the parts must have fixed sizes.
Key derive_key(const Key& key, std::string_view purpose, std::initializer_list<Bytes> parts);

// Names a key without giving it away.
std::string fingerprint_of(const Key& key);

using Signature = std::array<uint8_t, 64>;

// The public half of a key that signs.
Key signer_of(const Key& private_key);
// A signature holds only for its purpose.
Signature sign(const Key& private_key, std::string_view purpose, const Key& subject);
bool is_signed(const Key& signer, std::string_view purpose, const Key& subject, const Signature& signature);

}  // namespace farfence
