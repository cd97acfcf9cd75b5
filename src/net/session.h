// What both ends of a session hold. Safe for any thread.
#pragma once

#include <algorithm>
#include <bit>

#include "net/envelope.h"
#include "net/path.h"
#include "net/replay_window.h"

namespace farfence::net {

// One end's view of a lane. It lasts as long as the session, or a nonce would repeat.
struct LaneCounters {
  uint64_t sent = 0;
  ReplayWindow received;
};

// Each direction has a key of its own. So only one end ever signs under a key, and its counters alone keep
// the nonces apart, whatever purposes the two ends use.
class Session {
 public:
  Session(uint64_t id, const Key& sending, const Key& receiving)
      : id_(id), sending_(sending), receiving_(receiving) {}

  [[nodiscard]] uint64_t id() const { return id_; }

  // Covers the message, what its datagrams' envelopes have in common, and the UDP port at the caller's end.
  [[nodiscard]] Tag tag(const Envelope& envelope, uint32_t callers_port, Bytes head, Bytes payload) const {
    return tag_under(sending_, envelope, callers_port, head, payload);
  }

  // Whether the other end made the envelope's tag.
  [[nodiscard]] bool verify(const Envelope& envelope, uint32_t callers_port, Bytes message) const {
    return same_tag(envelope.tag, tag_under(receiving_, envelope, callers_port, message, {}));
  }

  Path path;

 private:
  static Tag tag_under(const AesGcm& cipher, const Envelope& envelope, uint32_t callers_port, Bytes head,
                       Bytes payload) {
    if (envelope.purpose == Purpose::sealed_reply || envelope.purpose == Purpose::rehearsal) {
      head = head.first(std::min(head.size(), kMaxSealedHeadBytes));
      payload = payload.first(std::min(payload.size(), kMaxSealedHeadBytes - head.size()));
    }
    const uint32_t stream = static_cast<uint32_t>(envelope.purpose) << 16 | envelope.lane;
    const std::array<uint32_t, 4> bound{envelope.delay_ns,
                                        uint32_t{envelope.message_bytes} << 16 | callers_port,
                                        envelope.stamp_ns, std::bit_cast<uint32_t>(envelope.echo)};
    return cipher.authenticate({envelope.counter, stream}, {bytes_of(bound), head, payload});
  }

  uint64_t id_;
  AesGcm sending_;
  AesGcm receiving_;
};

}  // namespace farfence::net
