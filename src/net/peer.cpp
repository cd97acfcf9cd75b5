#include "net/peer.h"

#include <fmt/core.h>

#include <utility>

namespace farfence::net {

std::shared_ptr<CallerSession> Peer::session() const {
  const std::scoped_lock lock(mutex_);
  return session_;
}

std::optional<std::string> Peer::problem() const {
  const std::scoped_lock lock(mutex_);
  return problem_;
}

HandshakeDatagram Peer::next_step() const {
  const std::scoped_lock lock(mutex_);
  if (!offer_) {
    return sign_handshake(keys_.cluster, Purpose::hello, token_,
                          {.caller = keys_.id, .session = session_ ? session_->id() : 0});
  }
  Handshake proof = offer_->challenge;
  proof.confirmation = offer_->secrets.proof;
  return sign_handshake(keys_.cluster, Purpose::proof, token_, proof);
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
    problem_ = "it has a different cluster key; give every node the same key file";
  } else if (envelope.purpose == Purpose::too_many_sessions) {
    problem_ = "it has too many sessions open; idle ones end within a minute";
  } else if (envelope.purpose == Purpose::unknown_session) {
    if (offer_) start_afresh();
  } else if (const auto body = verify_handshake(keys_.cluster, answer)) {
    if (envelope.purpose == Purpose::challenge) return on_challenge(*body);
    if (envelope.purpose == Purpose::welcome) on_welcome(*body);
  }
  return false;
}

bool Peer::on_challenge(const Handshake& challenge) {
  problem_.reset();
  if (session_ && session_->id() == challenge.session) {
    start_afresh();
    return false;
  }
  if (session_) std::exchange(session_, nullptr)->ended = true;
  if (offer_) return true;
  const auto secrets = agree_on_secrets(keys_.cluster, keys_.identity, challenge.listener, token_, challenge);
  if (secrets) offer_ = Offer{challenge, *secrets};
  return offer_.has_value();
}

void Peer::on_welcome(const Handshake& welcome) {
  if (!offer_ || !same_tag(welcome.confirmation, offer_->secrets.welcome)) return;
  session_ = std::make_shared<CallerSession>(offer_->challenge, offer_->secrets);
  problem_.reset();
  start_afresh();
}

void Peer::start_afresh() {
  offer_.reset();
  token_ = random_value<uint64_t>();
}

}  // namespace farfence::net
