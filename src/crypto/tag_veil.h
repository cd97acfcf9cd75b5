#pragma once

#include <cstring>

#include "crypto/aes_gcm.h"
#include "crypto/key_agreement.h"

namespace farfence {

inline AesGcm::Nonce nonce_from(const Tag& tag) {
  AesGcm::Nonce nonce;
  std::memcpy(static_cast<void*>(&nonce), tag.data(), sizeof nonce);
  return nonce;
}

// Two GMAC tags under one nonce give the key of their hash away, and a machine that is cloned or set back
// repeats its nonces. A veiled tag has been through AES under another key, and gives nothing away.
// Safe to use from several threads at once.
class TagVeil {
 public:
  // `key` is that of the tags.
  explicit TagVeil(const Key& key) : cipher_(derive_key(key, "tag veil", {})) {}

  // The GMAC of nothing is the nonce's block, encrypted.
  Tag operator()(const Tag& tag) const { return cipher_.authenticate(nonce_from(tag), {}); }

 private:
  AesGcm cipher_;
};

}  // namespace farfence
