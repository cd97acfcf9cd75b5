#pragma once

#include <emmintrin.h>

#include <bit>
#include <cstdint>
#include <span>

namespace farfence::client {

// Asks `visit` about each place that has these two bytes, until it returns false.
template <typename Visit>
bool for_each_pair(std::span<uint8_t> bytes, uint8_t first, uint8_t second, Visit visit) {
  const auto matches = [](const uint8_t* at, uint8_t byte) {
    return _mm_cmpeq_epi8(_mm_loadu_si128(reinterpret_cast<const __m128i*>(at)),
                          _mm_set1_epi8(static_cast<char>(byte)));
  };
  size_t offset = 0;
  for (; offset + sizeof(__m128i) < bytes.size(); offset += sizeof(__m128i)) {
    uint8_t* at = &bytes[offset];
    unsigned places = _mm_movemask_epi8(_mm_and_si128(matches(at, first), matches(at + 1, second)));
    for (; places != 0; places &= places - 1) {
      if (!visit(at + std::countr_zero(places))) return false;
    }
  }
  for (; offset + 1 < bytes.size(); ++offset) {
    if (bytes[offset] == first && bytes[offset + 1] == second && !visit(&bytes[offset])) return false;
  }
  return true;
}

// Likewise for each place where a `syscall` instruction may end, if `code` is loaded at `address`.
template <typename Visit>
bool for_each_call_site(std::span<uint8_t> code, uintptr_t address, Visit visit) {
  return for_each_pair(code, 0x0f, 0x05,
                       [&](const uint8_t* at) { return visit(address + (at + 2 - code.data())); });
}

}  // namespace farfence::client
