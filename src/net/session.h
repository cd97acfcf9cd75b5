// What both ends of a session hold. Safe for any thread.
#pragma once

#include <bit>

#include "crypto/tag_veil.h"
#include "net/cluster_keys.h"
#include "net/envelope.h"
#include "net/path.h"
#include "net/replay_window.h"
#include "wire/features.h"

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
  Session(uint64_t id, const Key& sending, const Key& receiving, HeldKey made_under,
          const wire::Announcement& other_end)
      : id_(id),
        sending_(sending, other_end),
        receiving_(receiving, other_end),
        made_under_(std::move(made_under)),
        other_end_(other_end) {}

  [[nodiscard]] uint64_t id() const { return id_; }
  [[nodiscard]] const wire::Announcement& other_end() const { return other_end_; }
  [[nodiscard]] bool key_is_removed() const { return made_under_->removed.load(std::memory_order_relaxed); }

  // Covers the message, what its datagrams' envelopes have in common, and the UDP port at the caller's end.
  [[nodiscard]] Tag tag(const Envelope& envelope, Bytes added, uint32_t callers_port, Bytes head,
                        Bytes payload) const {
    return tag_under(sending_, envelope, added, callers_port, head, payload);
  }

  // Whether the other end made the tag of the message that ends with this piece, and is still to be believed.
  [[nodiscard]] bool verify(const Piece& last, uint32_t callers_port, Bytes message) const {
    return !key_is_removed() && same_tag(last.envelope.tag, tag_under(receiving_, last.envelope, last.added,
                                                                      callers_port, message, {}));
  }

  Path path;

 private:
  struct Direction {
    Direction(const Key& key, const wire::Announcement& other_end) : cipher(key) {
      if ((other_end.shared_features() & wire::kVeiledTags) != 0) veil.emplace(key);
    }

    AesGcm cipher;
    std::optional<TagVeil> veil;
  };

  static Tag tag_under(const Direction& keys, const Envelope& envelope, Bytes added, uint32_t callers_port,
                       Bytes head, Bytes payload) {
    if (envelope.purpose == Purpose::sealed_reply || envelope.purpose == Purpose::rehearsal) {
      // The head says where it ends, and is covered as far as it says.
      head = head.first(head.size() - wire::Reader(head).rest().size());
      payload = {};
    }
    const uint32_t stream = static_cast<uint32_t>(envelope.purpose) << 16 | envelope.lane;
    const std::array<uint32_t, 4> bound{envelope.delay_ns,
                                        uint32_t{envelope.message_bytes} << 16 | callers_port,
                                        envelope.stamp_ns, std::bit_cast<uint32_t>(envelope.echo)};
    const Tag tag =
        keys.cipher.authenticate({envelope.counter, stream}, {bytes_of(bound), added, head, payload});
    return keys.veil ? (*keys.veil)(tag) : tag;
  }

  uint64_t id_;
  Direction sending_;
  Direction receiving_;
  HeldKey made_under_;
  wire::Announcement other_end_;
};

}  // namespace farfence::net
