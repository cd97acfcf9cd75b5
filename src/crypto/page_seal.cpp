#include "crypto/page_seal.h"

#include <lz4.h>
#include <openssl/rand.h>
#include <xxh_x86dispatch.h>

#include "base/result.h"
#include "crypto/aes_gcm.h"
#include "wire/short_pages.h"

namespace farfence {

void fill_random(std::span<std::byte> bytes) {
  FARFENCE_CHECK(RAND_bytes(reinterpret_cast<uint8_t*>(bytes.data()), static_cast<int>(bytes.size())) == 1);
}

uint64_t page_checksum(const wire::SealedPage& page, wire::Version version) {
  // Mixed in afterwards: as a seed, the version would make XXH3 derive a new secret for every page.
  const uint64_t contents = XXH3_64bits(&page, offsetof(wire::SealedPage, checksum));
  return XXH3_64bits_withSeed(&contents, sizeof contents, version);
}

// The number of blank blocks is part of the nonce, since a page that was compressed may be mended whole.
struct PageSealer::Schedule : AesGcm {
  using AesGcm::AesGcm;

  void seal(Page page, wire::Version version, Bytes blocks, wire::SealedPage& sealed) const {
    const uint32_t blank_bytes = kPageBytes - blocks.size();
    sealed.seal = encrypt({version, blank_bytes}, std::as_bytes(std::span(&page, 1)), blocks,
                          std::fill_n(sealed.ciphertext.data(), blank_bytes, std::byte{}));
    sealed.checksum = page_checksum(sealed, version);
  }

  [[nodiscard]] bool open(Page page, wire::Version version, const wire::SealedPage& sealed,
                          std::span<std::byte> blocks) const {
    const uint32_t blank_bytes = kPageBytes - blocks.size();
    return same_tag(sealed.seal, decrypt({version, blank_bytes}, std::as_bytes(std::span(&page, 1)),
                                         Bytes(sealed.ciphertext).subspan(blank_bytes), blocks.data()));
  }
};

PageSealer::PageSealer(const Key& key) : schedule_(std::make_unique<Schedule>(key)) {}
PageSealer::~PageSealer() = default;

void PageSealer::seal(Page page, wire::Version version, const std::byte* plain,
                      wire::SealedPage& sealed) const {
  schedule_->seal(page, version, {plain, kPageBytes}, sealed);
}

void PageSealer::seal_compressed(Page page, wire::Version version, const std::byte* plain,
                                 wire::SealedPage& sealed) const {
  constexpr size_t kLongestThatPays = kPageBytes * 15 / 16;
  std::array<char, kLongestThatPays> packed;
  std::array<char, kPageBytes> steady;  // The page's process could change it under LZ4's hands.
  std::memcpy(steady.data(), plain, kPageBytes);
  size_t size = LZ4_compress_default(steady.data(), packed.data(), kPageBytes, kLongestThatPays);
  if (size == 0) return seal(page, version, plain, sealed);
  while (size % wire::kBlockBytes != 0) packed[size++] = 0;
  schedule_->seal(page, version, std::as_bytes(std::span(packed)).first(size), sealed);
}

bool PageSealer::open(Page page, wire::Version version, const wire::SealedPage& sealed,
                      std::byte* plain) const {
  const size_t size = kPageBytes - wire::blank_blocks_of(sealed.ciphertext) * wire::kBlockBytes;
  if (size == kPageBytes) return schedule_->open(page, version, sealed, {plain, kPageBytes});
  std::array<char, kPageBytes> packed;
  // The partial form stops at the end of the page, and so ignores the padding.
  return schedule_->open(page, version, sealed, std::as_writable_bytes(std::span(packed)).first(size)) &&
         LZ4_decompress_safe_partial(packed.data(), reinterpret_cast<char*>(plain), static_cast<int>(size),
                                     kPageBytes, kPageBytes) == kPageBytes;
}

}  // namespace farfence
