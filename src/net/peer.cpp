#include "net/peer.h"

#include <fmt/core.h>

#include <utility>

namespace farfence::net {

std::shared_ptr<CallerSession> Peer::session() const {
  const std::scoped_lock lock(mutex_);
  return session_ && !session_->is_over() ? session_ : nullptr;
}

std::optional<std::string> Peer::problem() const {
  const std::scoped_lock lock(mutex_);
  return problem_;
}

HandshakeDatagram Peer::next_step() {
  const std::scoped_lock lock(mutex_);
  if (session_ && session_->is_over()) session_.reset();
  if (offer_ && key_->removed) start_afresh();
  if (!offer_) {
    const std::vector<HeldKey> held = keys_.cluster.held();
    key_ = falls_back_ ? held.back() : held.front();
    return sign_handshake(key_->key, Purpose::hello, token_,
                          {.caller = keys_.id,
                           .session = session_ ? session_->id() : 0,
                           .callers_announcement = wire::Announcement::own(),
                           .history = history_ ? history_->id : 0});
  }
  Handshake proof = offer_->challenge;
  proof.confirmation = offer_->secrets.proof;
  return sign_handshake(key_->key, Purpose::proof, token_, proof);
}

bool Peer::advance(const Piece& answer) {
  const std::scoped_lock lock(mutex_);
  const Envelope& envelope = answer.envelope;
  if (envelope.token != token_) return false;
  if (envelope.version != kProtocolVersion) {
    problem_ =
        fmt::format("it speaks protocol version {} and this node speaks version {}; upgrade the older one",
                    envelope.version, kProtocolVersion);
  } else if (envelope.purpose == Purpose::wrong_key) {
    return on_wrong_key();
  } else if (envelope.purpose == Purpose::too_many_sessions) {
    problem_ = "it has too many sessions open; idle ones end within a minute";
  } else if (envelope.purpose == Purpose::unknown_session) {
    if (offer_) start_afresh();
  } else if (const auto body = verify_handshake(key_->key, answer)) {
    if (envelope.purpose == Purpose::challenge) return on_challenge(*body);
    if (envelope.purpose == Purpose::welcome) on_welcome(*body);
  } else if (envelope.message_bytes == 0) {
    problem_ = "it refuses for a reason that only a later release knows; upgrade this node";
  }
  return false;
}

// One key in common is enough, whichever of them either end prefers.
bool Peer::on_wrong_key() {
  const bool has_another = !falls_back_ && keys_.cluster.held().size() > 1;
  start_afresh();
  falls_back_ = has_another;
  if (!has_another) problem_ = "it has a different cluster key; give every node the same key file";
  return has_another;
}

bool Peer::on_challenge(const Handshake& challenge) {
  problem_.reset();
  if (session_ && session_->id() == challenge.session) {
    start_afresh();
    return false;
  }
  if (session_) std::exchange(session_, nullptr)->lost = true;
  if (offer_) return true;
  const auto secrets = agree_on_secrets(key_->key, keys_.identity, challenge.listener, token_, challenge);
  if (secrets) offer_ = Offer{challenge, *secrets};
  return offer_.has_value();
}

void Peer::on_welcome(const Handshake& welcome) {
  if (!offer_ || !same_tag(welcome.confirmation, offer_->secrets.welcome)) return;
  session_ = std::make_shared<CallerSession>(offer_->challenge, offer_->secrets, key_);
  problem_.reset();
  start_afresh();
}

void Peer::start_afresh() {
  offer_.reset();
  token_ = random_value<uint64_t>();
  falls_back_ = false;
}

}  // namespace farfence::net
