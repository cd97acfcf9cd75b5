// AES-256-GCM and GMAC. The user must never repeat a nonce under one key.
#pragma once

#include <initializer_list>
#include <memory>

#include "crypto/page_seal.h"

namespace farfence {

using Tag = std::array<std::byte, 16>;

// Takes the same time wherever the tags differ.
[[nodiscard]] bool same_tag(const Tag& a, const Tag& b);

// One expanded key. Safe to use from several threads at once.
class AesGcm {
 public:
  struct __attribute__((packed)) Nonce {
    uint64_t counter = 0;
    uint32_t stream = 0;
  };

  explicit AesGcm(const Key& key);
  ~AesGcm();

  Tag encrypt(Nonce nonce, Bytes associated, Bytes plain, std::byte* cipher) const;
  // Returns the tag that the ciphertext must have come with.
  [[nodiscard]] Tag decrypt(Nonce nonce, Bytes associated, Bytes cipher, std::byte* plain) const;
  // The GMAC of the parts joined together.
  [[nodiscard]] Tag authenticate(Nonce nonce, std::initializer_list<Bytes> parts) const;

 private:
  struct Schedule;
  std::unique_ptr<Schedule> schedule_;
};

}  // namespace farfence
