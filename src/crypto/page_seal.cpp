#include "crypto/page_seal.h"

#include <lz4.h>
#include <openssl/rand.h>
#include <xxh_x86dispatch.h>

#include "base/result.h"
#include "crypto/tag_veil.h"
#include "wire/short_pages.h"

namespace farfence {
namespace {

// The page's process could change it between two readings.
std::array<std::byte, kPageBytes> steady_copy_of(const std::byte* page) {
  std::array<std::byte, kPageBytes> copy;
  std::memcpy(copy.data(), page, kPageBytes);
  return copy;
}

using Packed = std::array<char, kPageBytes * 15 / 16>;  // The longest that pays.

// The page itself, if it does not fit.
Bytes compress(const std::array<std::byte, kPageBytes>& page, Packed& packed) {
  size_t size = LZ4_compress_default(reinterpret_cast<const char*>(page.data()), packed.data(), kPageBytes,
                                     sizeof packed);
  if (size == 0) return page;
  while (size % wire::kBlockBytes != 0) packed[size++] = 0;
  return std::as_bytes(std::span(packed)).first(size);
}

}  // namespace

void fill_random(std::span<std::byte> bytes) {
  FARFENCE_CHECK(RAND_bytes(reinterpret_cast<uint8_t*>(bytes.data()), static_cast<int>(bytes.size())) == 1);
}

uint64_t page_checksum(const wire::SealedPage& page, wire::Version version) {
  // Mixed in afterwards: as a seed, the version would make XXH3 derive a new secret for every page.
  const uint64_t contents = XXH3_64bits(&page, offsetof(wire::SealedPage, checksum));
  return XXH3_64bits_withSeed(&contents, sizeof contents, version);
}

class PageSealer::Cipher {
 public:
  explicit Cipher(const Key& key)
      : hash_(derive_key(key, "page hash", {})), veil_(key), stream_(derive_key(key, "page stream", {})) {}

  Tag encrypt(AesGcm::Nonce count, Bytes page, Bytes plain, std::byte* cipher) const {
    const Tag seal = seal_of(count, page, plain);
    stream_.encrypt(nonce_from(seal), {}, plain, cipher);
    return seal;
  }
  [[nodiscard]] bool decrypt(AesGcm::Nonce count, Bytes page, Bytes cipher, const Tag& seal,
                             std::byte* plain) const {
    std::ignore = stream_.decrypt(nonce_from(seal), {}, cipher, plain);
    return same_tag(seal, seal_of(count, page, {plain, cipher.size()}));
  }
  [[nodiscard]] Tag seal_of(AesGcm::Nonce count, Bytes page, Bytes plain) const {
    return veil_(hash_.authenticate(count, {plain, page}));
  }

 private:
  AesGcm hash_;
  TagVeil veil_;
  AesGcm stream_;  // Only for its counter mode.
};

PageSealer::PageSealer(const Key& key) : cipher_(std::make_unique<Cipher>(key)) {}

PageSealer::~PageSealer() = default;

// The number of blank bytes goes with the version, since a page that was compressed may be mended whole.
void PageSealer::seal_blocks(Page page, wire::Version version, Bytes blocks, wire::SealedPage& sealed) const {
  const uint32_t blank_bytes = kPageBytes - blocks.size();
  sealed.seal = cipher_->encrypt({version, blank_bytes}, std::as_bytes(std::span(&page, 1)), blocks,
                                 std::fill_n(sealed.ciphertext.data(), blank_bytes, std::byte{}));
  sealed.checksum = page_checksum(sealed, version);
}

bool PageSealer::open_blocks(Page page, wire::Version version, const wire::SealedPage& sealed,
                             std::span<std::byte> blocks) const {
  const uint32_t blank_bytes = kPageBytes - blocks.size();
  return cipher_->decrypt({version, blank_bytes}, std::as_bytes(std::span(&page, 1)),
                          Bytes(sealed.ciphertext).subspan(blank_bytes), sealed.seal, blocks.data());
}

void PageSealer::seal(Page page, wire::Version version, const std::byte* plain,
                      wire::SealedPage& sealed) const {
  seal_blocks(page, version, steady_copy_of(plain), sealed);
}

void PageSealer::seal_compressed(Page page, wire::Version version, const std::byte* plain,
                                 wire::SealedPage& sealed) const {
  Packed packed;
  seal_blocks(page, version, compress(steady_copy_of(plain), packed), sealed);
}

Seal PageSealer::seal_of(Page page, wire::Version version, const std::byte* plain, bool compressed) const {
  const auto seal_of_blocks = [&](Bytes blocks) {
    const uint32_t blank_bytes = kPageBytes - blocks.size();
    return cipher_->seal_of({version, blank_bytes}, std::as_bytes(std::span(&page, 1)), blocks);
  };
  Packed packed;
  return compressed ? seal_of_blocks(compress(steady_copy_of(plain), packed))
                    : seal_of_blocks({plain, kPageBytes});
}

bool PageSealer::open(Page page, wire::Version version, const wire::SealedPage& sealed,
                      std::byte* plain) const {
  const size_t size = kPageBytes - wire::blank_blocks_of(sealed.ciphertext) * wire::kBlockBytes;
  if (size == kPageBytes) return open_blocks(page, version, sealed, {plain, kPageBytes});
  std::array<char, kPageBytes> packed;
  // The partial form stops at the end of the page, and so ignores the padding.
  return open_blocks(page, version, sealed, std::as_writable_bytes(std::span(packed)).first(size)) &&
         LZ4_decompress_safe_partial(packed.data(), reinterpret_cast<char*>(plain), static_cast<int>(size),
                                     kPageBytes, kPageBytes) == kPageBytes;
}

}  // namespace farfence
