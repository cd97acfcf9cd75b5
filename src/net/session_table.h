// The listener's half of the handshake, and the sessions that come of it. Safe for any thread.
//
// Nothing is kept for a caller until it has proved a cluster key, its own key, and its IP address.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>
#include <mutex>

#include "base/time.h"
#include "net/handshake.h"
#include "net/history.h"
#include "net/session.h"

namespace farfence::net {

class ListenerSession : public Session {
 public:
  ListenerSession(const Handshake& proof, const SessionSecrets& secrets, const HeldKey& made_under,
                  Ip callers_ip)
      : Session(proof.session, secrets.from_listener, secrets.from_caller, made_under,
                proof.callers_announcement),
        caller(proof.caller),
        admitted(made_under->trust.admits(proof.caller, proof.callers_credential)),
        ip(callers_ip),
        welcome(secrets.welcome) {}

  // One for each of the caller's lanes. Threads share it without a lock.
  struct alignas(64) Lane {
    std::atomic<uint64_t> replies = 0;
    ReplayWindow requests;
  };

  // It lasts as long as the session. This takes a lock, so keep it.
  Lane& lane(uint16_t number);
  // Whether an authenticated request is new.
  bool admit(Lane& lane, uint64_t counter);
  // Whether it has been used since the last call.
  bool take_used() { return used_.exchange(false); }

  const CallerId caller;
  const bool admitted;  // As a donor.
  const Ip ip;
  const Tag welcome;
  PathRate path_rate;
  std::shared_ptr<HeardHistory> history;  // Null if the caller keeps none.

 private:
  std::mutex lanes_mutex_;
  std::map<uint16_t, Lane> lanes_;
  std::atomic<bool> used_ = true;
};

class SessionTable {
 public:
  static constexpr size_t kMaxSessions = 16384;
  static constexpr size_t kManyHistories = 2048;  // From then on, those without a session are dropped.
  static constexpr Duration kChallengeLife = 10s;
  // A session ends after one to two of these without a request. It outlives its challenge, so a recorded
  // proof cannot bring it back with its replay windows empty.
  static constexpr Duration kIdleLife = 30s;
  static_assert(kIdleLife > kChallengeLife);

  SessionTable(ClusterKeys cluster_keys, ListenersPorts ports, HistoryKeeper* keeper = nullptr,
               const Key& private_key = random_value<Key>());

  // Answers a hello or a proof. The answer is no longer than the question.
  HandshakeDatagram answer(const Piece& piece, Ip from_ip, Instant now);

  // Null if it has ended, or its key has been removed.
  [[nodiscard]] std::shared_ptr<ListenerSession> find(uint64_t id) const;
  // Changes when sessions end, so that those who keep them let go.
  [[nodiscard]] uint64_t generation() const { return generation_.load(std::memory_order_relaxed); }

 private:
  [[nodiscard]] HandshakeDatagram on_hello(const HeldKey& key, uint64_t token, const Handshake& hello, Ip ip,
                                           Instant now) const;
  HandshakeDatagram on_proof(const HeldKey& key, uint64_t token, Handshake proof, Ip ip, Instant now);
  [[nodiscard]] Tag cookie_for(uint64_t token, Handshake challenge, Ip ip) const;
  // Returns the session that has this id from now on, or null if there is no room.
  std::shared_ptr<ListenerSession> insert(const std::shared_ptr<ListenerSession>& session, uint64_t history,
                                          Instant now);
  std::shared_ptr<HeardHistory> history_of(const CallerId& caller, uint64_t id);

  const ClusterKeys cluster_keys_;
  const Key private_key_;
  const Key public_key_;
  const Key cookie_key_ = random_value<Key>();
  const ListenersPorts ports_;
  HistoryKeeper* const keeper_;

  std::atomic<uint64_t> generation_ = 0;
  mutable std::mutex mutex_;
  absl::flat_hash_map<uint64_t, std::shared_ptr<ListenerSession>> sessions_;
  std::map<std::pair<CallerId, uint64_t>, std::shared_ptr<HeardHistory>> histories_;
  Instant last_sweep_{};
};

}  // namespace farfence::net
