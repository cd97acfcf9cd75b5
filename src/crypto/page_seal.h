// Encrypts pages, and binds each to its number and version. A host never issues a version twice, so a page
// that opens under the version in the page table is the latest copy, whatever a donor did.
#pragma once

#include <array>
#include <memory>
#include <span>

#include "base/geometry.h"
#include "wire/messages.h"

namespace farfence {

using Key = std::array<uint8_t, 32>;
using Seal = decltype(wire::SealedPage::seal);

void fill_random(std::span<std::byte> bytes);

template <typename T>
T random_value() {
  T value{};
  fill_random(std::as_writable_bytes(std::span(&value, 1)));
  return value;
}

// Covers the ciphertext, the seal and the version.
uint64_t page_checksum(const wire::SealedPage& page, wire::Version version);

// The seal is a keyed hash of the page, its number and its version, and serves as the nonce. So a clone of
// this host, which gives the same version to other contents, shows nothing of either.
//
// Safe to use from several threads at once.
class PageSealer {
 public:
  explicit PageSealer(const Key& key);
  ~PageSealer();

  // Sets the checksum too. `plain` is one page.
  void seal(Page page, wire::Version version, const std::byte* plain, wire::SealedPage& sealed) const;
  // The same, but first compresses the page if that pays. See wire/short_pages.h. Another build of LZ4 could
  // give other bytes for the same nonce, so this is only for a version that this process has issued.
  void seal_compressed(Page page, wire::Version version, const std::byte* plain,
                       wire::SealedPage& sealed) const;
  // The seal that one of those two would give it. Nothing is encrypted, so any version will do.
  [[nodiscard]] Seal seal_of(Page page, wire::Version version, const std::byte* plain, bool compressed) const;
  // Either kind. On failure `plain` holds rubbish.
  [[nodiscard]] bool open(Page page, wire::Version version, const wire::SealedPage& sealed,
                          std::byte* plain) const;

 private:
  class Cipher;

  void seal_blocks(Page page, wire::Version version, Bytes blocks, wire::SealedPage& sealed) const;
  [[nodiscard]] bool open_blocks(Page page, wire::Version version, const wire::SealedPage& sealed,
                                 std::span<std::byte> blocks) const;

  std::unique_ptr<const Cipher> cipher_;
};

}  // namespace farfence
