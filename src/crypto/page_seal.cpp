#include "crypto/page_seal.h"

#include <openssl/rand.h>
#include <xxh_x86dispatch.h>

#include "base/result.h"
#include "crypto/aes_gcm.h"

namespace farfence {

void fill_random(std::span<std::byte> bytes) {
  FARFENCE_CHECK(RAND_bytes(reinterpret_cast<uint8_t*>(bytes.data()), static_cast<int>(bytes.size())) == 1);
}

uint64_t page_checksum(const wire::SealedPage& page, wire::Version version) {
  // Mixed in afterwards: as a seed, the version would make XXH3 derive a new secret for every page.
  const uint64_t contents = XXH3_64bits(&page, offsetof(wire::SealedPage, checksum));
  return XXH3_64bits_withSeed(&contents, sizeof contents, version);
}

struct PageSealer::Schedule : AesGcm {
  using AesGcm::AesGcm;
};

PageSealer::PageSealer(const Key& key) : schedule_(std::make_unique<Schedule>(key)) {}
PageSealer::~PageSealer() = default;

void PageSealer::seal(Page page, wire::Version version, const std::byte* plain,
                      wire::SealedPage& sealed) const {
  sealed.seal = schedule_->encrypt({version}, std::as_bytes(std::span(&page, 1)), {plain, kPageBytes},
                                   sealed.ciphertext.data());
  sealed.checksum = page_checksum(sealed, version);
}

bool PageSealer::open(Page page, wire::Version version, const wire::SealedPage& sealed,
                      std::byte* plain) const {
  return same_tag(sealed.seal, schedule_->decrypt({version}, std::as_bytes(std::span(&page, 1)),
                                                  sealed.ciphertext, plain));
}

}  // namespace farfence
