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

// A listener may have sockets and threads for each class, so that none queues behind another.
enum class Traffic : uint8_t {
  urgent,   // A read that a service's thread waits for.
  bulk,     // Read-ahead, write-back, repair, and their bookkeeping.
  batch,    // A read that a batch run's thread waits for.
  control,  // Heartbeats and commands.
};
inline constexpr size_t kTrafficClasses = 4;

// One for each class.
template <typename T>
struct ByTraffic : std::array<T, kTrafficClasses> {
  constexpr T& operator[](Traffic traffic) { return this->data()[static_cast<size_t>(traffic)]; }
  constexpr const T& operator[](Traffic traffic) const { return this->data()[static_cast<size_t>(traffic)]; }
};

// Whether it may pass the other classes, on a network that lets it.
constexpr bool goes_first(Traffic traffic) {
  return traffic == Traffic::urgent || traffic == Traffic::control;
}

inline constexpr size_t kMaxMessageBytes = 62 * 1024;

// Sends requests, each being `head` followed by `payload`. Replies come back to the same sender.
class Sender {
 public:
  virtual ~Sender() = default;
  virtual void send(Address to, Traffic traffic, Bytes head, Bytes payload) = 0;
};

}  // namespace farfence
