// The caller's half of the handshake with one listener. Safe for any thread.
//
// Every port that lacks the session sends next_step and feeds the answers back, so none waits on another's
// thread. They all work on the same handshake, and end with the same session.
#pragma once

#include <memory>
#include <mutex>
#include <string>

#include "net/handshake.h"
#include "net/history.h"
#include "net/session.h"
#include "net/source_choice.h"

namespace farfence::net {

struct CallerKeys {
  ClusterKeys cluster;
  Key identity{};
  CallerId id{};
  bool calls_hosts = false;
};

struct CallerSession : Session {
  CallerSession(const Handshake& challenge, const SessionSecrets& secrets, HeldKey made_under,
                bool is_admitted)
      : Session(challenge.session, secrets.from_caller, secrets.from_listener, std::move(made_under),
                challenge.listeners_announcement),
        listener(challenge.listener),
        admitted(is_admitted),
        ports(challenge.ports) {}

  [[nodiscard]] bool is_over() const { return lost.load(std::memory_order_acquire) || key_is_removed(); }

  const Key listener;
  const bool admitted;  // As a donor.
  const ListenersPorts ports;
  std::atomic<bool> lost = false;  // By the listener.
  PathProbes probes;
  PathDelay delay;
  Transits transits;
};

class Peer {
 public:
  explicit Peer(const CallerKeys& keys, std::unique_ptr<OwnHistory> history = nullptr)
      : keys_(keys), history_(std::move(history)) {}

  SourceChoice source;

  // Null if the caller keeps none.
  [[nodiscard]] OwnHistory* history() const { return history_.get(); }

  // Null until a handshake completes, and again once the session is over.
  [[nodiscard]] std::shared_ptr<CallerSession> session() const;
  // Why the listener last refused, unless it has accepted since.
  [[nodiscard]] std::optional<std::string> problem() const;

  // With a session, this asks whether the listener still has it.
  [[nodiscard]] HandshakeDatagram next_step();
  // Takes an answer to next_step. True if the next step should be sent at once.
  bool advance(const Piece& answer);

 private:
  struct Offer {
    Handshake challenge;
    SessionSecrets secrets;
    bool admitted = false;
  };

  [[nodiscard]] Handshake hello() const;
  bool on_wrong_key();
  bool on_challenge(const Handshake& challenge);
  void on_welcome(const Handshake& welcome);
  void start_afresh();

  const CallerKeys keys_;
  const std::unique_ptr<OwnHistory> history_;
  mutable std::mutex mutex_;
  uint64_t token_ =
      random_value<uint64_t>();  // New for each handshake, so that old answers count for nothing.
  HeldKey key_ = keys_.cluster.held().front();  // Of this handshake.
  bool falls_back_ = false;                     // The listener has refused the preferred key.
  std::optional<Offer> offer_;
  std::shared_ptr<CallerSession> session_;
  std::optional<std::string> problem_;
};

}  // namespace farfence::net
