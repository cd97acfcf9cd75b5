// Pages for tests, whose content follows from their version.
#pragma once

#include <algorithm>
#include <cstring>

#include "base/dice.h"
#include "crypto/page_seal.h"

namespace farfence::donor {

inline wire::SealedPage make_page(wire::Version version) {
  wire::SealedPage page{};
  std::ranges::fill(page.ciphertext, static_cast<std::byte>(scramble(version)));
  std::memcpy(page.seal.data(), &version, sizeof(version));
  page.checksum = page_checksum(page, version);
  return page;
}

inline bool is_page(const wire::SealedPage& page, wire::Version version) {
  const wire::SealedPage expected = make_page(version);
  return std::memcmp(&page, &expected, sizeof(page)) == 0;
}

}  // namespace farfence::donor
