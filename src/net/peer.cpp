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
    return sign_handshake(key_->key, Purpose::hello, token_, hello());
  }
  Handshake proof = offer_->challenge;
  proof.confirmation = offer_->secrets.proof;
  return sign_handshake(key_->key, Purpose::proof, token_, proof);
}

Handshake Peer::hello() const {
  return {.caller = keys_.id,
          .session = session_ ? session_->id() : 0,
          .callers_announcement = wire::Announcement::own(),
          .history = history_ ? history_->id : 0,
          .callers_credential = key_->credential};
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
  if (!is_recent_enough(challenge.listeners_announcement, key_->trust)) {
    problem_ = fmt::format("it runs release {}, which is too old for this fleet; see docs/upgrading.md",
                           challenge.listeners_announcement.release.view());
    return false;
  }
  // Anybody with the cluster key could have changed the hello on its way.
  if (const Handshake sent = hello();
      challenge.history != sent.history ||
      challenge.callers_announcement.features != sent.callers_announcement.features)
    return false;
  problem_.reset();
  if (session_ && session_->id() == challenge.session) {
    start_afresh();
    return false;
  }
  if (session_) std::exchange(session_, nullptr)->lost = true;
  if (offer_) return true;
  const bool admitted = key_->trust.admits(challenge.listener, challenge.listeners_credential);
  if (!admitted && !keys_.calls_hosts) {
    problem_ = kNotAdmitted;
    return false;
  }
  const auto secrets = agree_on_secrets(key_->key, keys_.identity, challenge.listener, token_, challenge);
  if (secrets) offer_ = Offer{challenge, *secrets, admitted};
  return offer_.has_value();
}

void Peer::on_welcome(const Handshake& welcome) {
  if (!offer_ || !same_tag(welcome.confirmation, offer_->secrets.welcome)) return;
  session_ = std::make_shared<CallerSession>(offer_->challenge, offer_->secrets, key_, offer_->admitted);
  problem_.reset();
  start_afresh();
}

void Peer::start_afresh() {
  offer_.reset();
  token_ = random_value<uint64_t>();
  falls_back_ = false;
}

}  // namespace farfence::net
