// What logic needs of the network. src/net provides it over UDP; the simulator provides its own.
//
// Messages arrive whole and authenticated, or not at all. They may be lost, late, repeated or reordered,
// so every request is idempotent and its sender retries. But the pages in a reply to a host's read are proved
// only by opening them.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "wire/address.h"

namespace farfence {

using Bytes = std::span<const std::byte>;

// A caller's public key. The transport has proved that the caller holds its private half.
using CallerId = std::array<uint8_t, 32>;

// A listener has a socket and threads for each, so that urgent requests never queue behind bulk ones.
enum class Traffic : uint8_t { urgent, bulk };

inline constexpr size_t kMaxMessageBytes = 62 * 1024;

// Sends requests, each being `head` followed by `payload`. Replies come back to the same sender.
class Sender {
 public:
  virtual ~Sender() = default;
  virtual void send(Address to, Traffic traffic, Bytes head, Bytes payload) = 0;
};

}  // namespace farfence
