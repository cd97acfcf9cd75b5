// Memory contents that depend on address and version, so that a stale, misplaced or zeroed page shows.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>

namespace behaviour {

using Bytes = std::span<std::byte>;
using Version = uint64_t;

inline constexpr size_t kPage = 4096;
inline constexpr size_t kMiB = size_t{1} << 20;
inline constexpr Version kZeros = 0;

inline Bytes bytes_at(void* start, size_t size) { return {static_cast<std::byte*>(start), size}; }
inline size_t page_count(Bytes bytes) { return bytes.size() / kPage; }
inline Bytes pages(Bytes bytes, size_t first, size_t count = 1) {
  return bytes.subspan(first * kPage, count * kPage);
}
inline void touch(Bytes bytes) { static_cast<void>(*reinterpret_cast<volatile char*>(bytes.data())); }

// Both take whole, aligned 8-byte words.
void fill(Bytes bytes, Version version);
// Describes the first wrong word, or is empty. Give `filled_at` for bytes that were moved or copied.
std::string mismatch(Bytes bytes, Version version, const void* filled_at = nullptr);

}  // namespace behaviour
