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
//
// A message is encrypted as a page is: its tag is made first, and is the nonce. So a cloned machine, which
// repeats its counters, repeats no key stream.
class Session {
 public:
  Session(uint64_t id, const Key& sending, const Key& receiving, HeldKey made_under,
          const wire::Announcement& other_end)
      : id_(id),
        sending_(sending),
        receiving_(receiving),
        made_under_(std::move(made_under)),
        other_end_(other_end) {}

  [[nodiscard]] uint64_t id() const { return id_; }
  [[nodiscard]] const wire::Announcement& other_end() const { return other_end_; }
  [[nodiscard]] bool key_is_removed() const { return made_under_->removed.load(std::memory_order_relaxed); }
  [[nodiscard]] bool encrypts() const { return (other_end_.shared_features() & wire::kEncryption) != 0; }

  // Covers the message, what its datagrams' envelopes have in common, and the UDP port at the caller's end.
  [[nodiscard]] Tag tag(const Envelope& envelope, Bytes added, uint32_t callers_port, Bytes head,
                        Bytes payload) const {
    return tag_under(sending_, envelope, added, callers_port, head, payload);
  }

  // In place.
  void encrypt(const Tag& tag, std::span<std::byte> message) const {
    sending_.stream.encrypt(nonce_from(tag), {}, message, message.data());
  }

  // Whether the other end made the tag of the message that ends with this piece, and is still to be believed.
  [[nodiscard]] bool verify(const Piece& last, uint32_t callers_port, Bytes message) const {
    return !key_is_removed() && same_tag(last.envelope.tag, tag_under(receiving_, last.envelope, last.added,
                                                                      callers_port, message, {}));
  }

  // Likewise, but an encrypted message is first decrypted, where it lies in the port's buffer.
  [[nodiscard]] bool open(const Piece& last, uint32_t callers_port, Bytes message) const {
    if (is_encrypted(last.envelope.purpose)) {
      std::ignore = receiving_.stream.decrypt(nonce_from(last.envelope.tag), {}, message,
                                              const_cast<std::byte*>(message.data()));
    }
    return verify(last, callers_port, message);
  }

  Path path;

 private:
  struct Direction {
    explicit Direction(const Key& key)
        : cipher(key), veil(key), stream(derive_key(key, "message stream", {})) {}

    AesGcm cipher;
    TagVeil veil;
    AesGcm stream;  // Only for its counter mode.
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
    return keys.veil(
        keys.cipher.authenticate({envelope.counter, stream}, {bytes_of(bound), added, head, payload}));
  }

  uint64_t id_;
  Direction sending_;
  Direction receiving_;
  HeldKey made_under_;
  wire::Announcement other_end_;
};

}  // namespace farfence::net
