// What both ends of a session hold. Safe for any thread.
#pragma once

#include <algorithm>
#include <atomic>

#include "net/envelope.h"
#include "net/replay_window.h"

namespace farfence::net {

inline constexpr uint32_t kMaxDatagramBytes = 65507;

// One end's view of a lane. It lasts as long as the session, or a nonce would repeat.
struct LaneCounters {
  uint64_t sent = 0;
  ReplayWindow received;
};

class Session {
 public:
  Session(uint64_t id, const Key& key) : id_(id), cipher_(key) {}

  [[nodiscard]] uint64_t id() const { return id_; }

  // Covers the message, what its datagrams' envelopes have in common, and the UDP port at the caller's end.
  [[nodiscard]] Tag tag(const Envelope& envelope, uint32_t callers_port, Bytes head, Bytes payload) const {
    if (envelope.purpose == Purpose::sealed_reply || envelope.purpose == Purpose::rehearsal) {
      head = head.first(std::min(head.size(), kMaxSealedHeadBytes));
      payload = payload.first(std::min(payload.size(), kMaxSealedHeadBytes - head.size()));
    }
    const uint32_t stream = static_cast<uint32_t>(envelope.purpose) << 16 | envelope.lane;
    const std::array<uint32_t, 4> bound{envelope.delay_ns, envelope.message_bytes, callers_port, 0};
    return cipher_.authenticate({envelope.counter, stream}, {bytes_of(bound), head, payload});
  }

  [[nodiscard]] bool verify(const Envelope& envelope, uint32_t callers_port, Bytes message) const {
    return same_tag(envelope.tag, tag(envelope, callers_port, message, {}));
  }

  // The largest datagram that the path to the other end is known to carry. Sending lowers it.
  std::atomic<uint32_t> datagram_bytes = kMaxDatagramBytes;

 private:
  uint64_t id_;
  AesGcm cipher_;
};

}  // namespace farfence::net
