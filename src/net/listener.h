// The serving side of the transport. Only requests that prove a cluster key, for the first time, and from
// the address that they were made for, come out of it.
#pragma once

#include <cmath>
#include <memory>
#include <optional>
#include <vector>

#include "net/caller.h"

namespace farfence::net {

class HistoryKeeper;

// Where a reply goes. A value: it may be kept, and used again later from any port of the same listener.
struct ReturnPath {
  uint64_t session = 0;
  uint64_t lane = 0;
  Address to;
  // The payload is pages that the caller opens, which proves them. The transport then vouches for the head
  // only, which a wire::Writer must have made.
  bool sealed_payload = false;
  bool rehearsal = false;               // The reply goes to the port itself, whose next receive drops it.
  uint32_t callers_clock_ahead_ns = 0;  // Of this node's, less the request's time on the way.
};

struct Request {
  CallerId caller{};
  ReturnPath path;
  Bytes message;                 // Aligned to 8 bytes. Valid until the next receive.
  double path_rate = INFINITY;   // In bytes a second: what the way to the caller has been found to carry.
  wire::Features features = 0;   // That both ends have.
  bool lacks_admission = false;  // Its caller may not act as a donor.
};

// Sends replies, each being `head` followed by `payload`.
class Responder {
 public:
  virtual ~Responder() = default;
  virtual void reply(const ReturnPath& path, Bytes head, Bytes payload) = 0;
  // For a sealed payload that lies in parts. A socket need not join them first.
  virtual void reply_in_parts(const ReturnPath& path, Bytes head, std::span<const Bytes> parts) {
    std::vector<std::byte> payload;
    for (const Bytes part : parts) payload.insert(payload.end(), part.begin(), part.end());
    reply(path, head, payload);
  }
};

// One thread's way into one of the listener's sockets. No call blocks.
class ListenerPort : public Responder {
 public:
  virtual std::optional<Request> receive() = 0;
  // As in CallerPort.
  [[nodiscard]] virtual int fd() const = 0;
  [[nodiscard]] virtual Instant next_due() const = 0;
};

// Safe for any thread.
class Listener {
 public:
  struct Options {
    ClusterKeys cluster_keys;
    Address address;  // Of every class but bulk. Port zero picks a free one.
    std::shared_ptr<InjectedLink> link;
    std::shared_ptr<LinkGauge> gauge = std::make_shared<LinkGauge>(0);
    // A class that has none of its own comes to the control socket.
    uint32_t urgent_sockets = 0;
    uint32_t batch_sockets = 0;
    int bound_socket = -1;  // One that has the address already.
    HistoryKeeper* keeper = nullptr;
    Key identity_key = random_value<Key>();  // Private. Callers see its public half.
  };

  static Result<std::unique_ptr<Listener>> create(const Options& options);
  virtual ~Listener() = default;

  [[nodiscard]] virtual Address address() const = 0;
  [[nodiscard]] virtual size_t sockets(Traffic traffic) const = 0;
  // Handshakes are answered inside receive on a control port, so one must always be served.
  virtual std::unique_ptr<ListenerPort> open_port_at(Traffic traffic, size_t socket) = 0;
  std::unique_ptr<ListenerPort> open_port(Traffic traffic) { return open_port_at(traffic, 0); }
  // From now on, that class's requests are dealt out to so many of its sockets. At first it is one.
  // For one thread.
  virtual Result<> use_sockets(Traffic traffic, size_t count) = 0;
};

}  // namespace farfence::net
