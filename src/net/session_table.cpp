#include "net/session_table.h"

#include "crypto/key_agreement.h"

namespace farfence::net {

ListenerSession::Lane& ListenerSession::lane(uint16_t number) {
  const std::scoped_lock lock(lanes_mutex_);
  return lanes_[number];
}

bool ListenerSession::admit(Lane& lane, uint64_t counter) {
  if (!lane.requests.admit(counter)) return false;
  if (!used_.load(std::memory_order_relaxed)) used_ = true;
  return true;
}

SessionTable::SessionTable(ClusterKeys cluster_keys, ListenersPorts ports, HistoryKeeper* keeper,
                           const Key& private_key)
    : cluster_keys_(std::move(cluster_keys)),
      private_key_(private_key),
      public_key_(public_key_of(private_key_)),
      ports_(ports),
      keeper_(keeper) {}

HandshakeDatagram SessionTable::answer(const Piece& piece, Ip from_ip, Instant now) {
  const uint64_t token = piece.envelope.token;
  for (const HeldKey& key : cluster_keys_.held()) {
    const std::optional<Handshake> body = verify_handshake(key->key, piece);
    if (!body) continue;
    if (!is_recent_enough(body->callers_announcement, key->trust)) return refusal(Purpose::too_old, token);
    return piece.envelope.purpose == Purpose::proof ? on_proof(key, token, *body, from_ip, now)
                                                    : on_hello(key, token, *body, from_ip, now);
  }
  return refusal(Purpose::wrong_key, token);
}

std::shared_ptr<ListenerSession> SessionTable::find(uint64_t id) const {
  const std::scoped_lock lock(mutex_);
  const auto found = sessions_.find(id);
  return found == sessions_.end() || found->second->key_is_removed() ? nullptr : found->second;
}

HandshakeDatagram SessionTable::on_hello(const HeldKey& key, uint64_t token, const Handshake& hello, Ip ip,
                                         Instant now) const {
  const auto known = find(hello.session);
  const bool still_good = known && known->ip == ip && known->caller == hello.caller;
  Handshake challenge = hello;
  challenge.session = still_good ? hello.session : random_value<uint64_t>() | 1;
  challenge.listener = public_key_;
  challenge.listeners_announcement = wire::Announcement::own();
  challenge.listeners_credential = key->credential;
  challenge.ports = ports_;
  challenge.issued_ns = Duration(now.time_since_epoch()).count();
  challenge.cookie = still_good ? Tag{} : cookie_for(token, challenge, ip);
  return sign_handshake(key->key, Purpose::challenge, token, challenge);
}

HandshakeDatagram SessionTable::on_proof(const HeldKey& key, uint64_t token, Handshake proof, Ip ip,
                                         Instant now) {
  if (!same_tag(proof.cookie, cookie_for(token, proof, ip)) ||
      now - Instant(Duration(proof.issued_ns)) > kChallengeLife) {
    return refusal(Purpose::unknown_session, token);
  }
  auto session = find(proof.session);
  if (!session) {
    const auto secrets = agree_on_secrets(key->key, private_key_, proof.caller, token, proof);
    if (!secrets || !same_tag(proof.confirmation, secrets->proof)) return refusal(Purpose::wrong_key, token);
    session = insert(std::make_shared<ListenerSession>(proof, *secrets, key, ip), proof.history, now);
    if (!session) return refusal(Purpose::too_many_sessions, token);
  }
  proof.confirmation = session->welcome;
  return sign_handshake(key->key, Purpose::welcome, token, proof);
}

Tag SessionTable::cookie_for(uint64_t token, Handshake challenge, Ip ip) const {
  challenge.cookie = challenge.confirmation = {};
  return derive_tag(cookie_key_, "cookie", {bytes_of(token), known_part_of(challenge), bytes_of(ip)});
}

std::shared_ptr<ListenerSession> SessionTable::insert(const std::shared_ptr<ListenerSession>& session,
                                                      uint64_t history, Instant now) {
  const std::scoped_lock lock(mutex_);
  // The table grows only here, so this is often enough.
  if (now - last_sweep_ >= kIdleLife) {
    last_sweep_ = now;
    const size_t before = sessions_.size();
    absl::erase_if(sessions_, [](const auto& entry) { return !entry.second->take_used(); });
    if (sessions_.size() != before) ++generation_;
  }
  if (sessions_.size() >= kMaxSessions) return nullptr;
  if (history != 0) session->history = history_of(session->caller, history);
  return sessions_.try_emplace(session->id(), session).first->second;
}

std::shared_ptr<HeardHistory> SessionTable::history_of(const CallerId& caller, uint64_t id) {
  if (const auto found = histories_.find({caller, id}); found != histories_.end()) return found->second;
  const bool has_many = histories_.size() >= kManyHistories;
  std::erase_if(histories_, [&](const auto& entry) {
    return entry.second.use_count() == 1 && (has_many || entry.first.first == caller);
  });
  auto& history = histories_[{caller, id}];
  if (keeper_ == nullptr) return history = std::make_shared<HeardHistory>();
  return history = std::make_shared<HeardHistory>(keeper_->recall(caller, id),
                                                  std::bind_front(&HistoryKeeper::keep, keeper_, caller, id));
}

}  // namespace farfence::net
