#pragma once

#include <array>
#include <cstddef>
#include <memory>

namespace farfence::net {

// Room for any datagram or message. A message changes hands by swapping buffers, not by being copied.
struct alignas(16) BufferBytes : std::array<std::byte, 65536> {};
using Buffer = std::unique_ptr<BufferBytes>;

// Costs memory only where it is written.
inline Buffer make_buffer() { return std::make_unique_for_overwrite<BufferBytes>(); }

}  // namespace farfence::net
