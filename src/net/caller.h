// The calling side of the transport: authenticated requests over UDP.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/result.h"
#include "base/time.h"
#include "crypto/page_seal.h"
#include "net/cluster_keys.h"
#include "net/link_gauge.h"
#include "wire/features.h"
#include "wire/transport.h"

namespace farfence::net {

// One node's stand-in for a network link, shared by all its sockets. The default injects nothing.
struct LinkInjection {
  Duration latency{};
  uint64_t bits_per_second = 0;
  bool obeys_marks = false;
};

struct HistoryBook;
class InjectedLink;
// Null if there is nothing to inject.
std::shared_ptr<InjectedLink> make_link(LinkInjection injection);

struct Reply {
  Address from;                    // As given to send.
  Bytes message;                   // Aligned to 8 bytes. Valid until the next receive.
  std::optional<Instant> arrived;  // By the kernel's clock, unless it is control traffic.
  Duration transit{};              // Likewise: how long it and its request were on their way.
  Duration queued{};               // Bulk only: the part of that which the path's queues took.
  Key listener{};                  // Its public key, whose private half it has proved.
  bool admitted = false;           // Whether it may act as a donor.
};

// For one thread at a time. No call blocks. Any call may replace what is behind `fd`; see flows.h.
class CallerPort : public Sender {
 public:
  virtual std::optional<Reply> receive() = 0;
  // Call receive again when this is readable, or at next_due, which any send or receive may change.
  [[nodiscard]] virtual int fd() const = 0;
  [[nodiscard]] virtual Instant next_due() const = 0;
};

// A node's identity and its sessions, one for each listener, shared by its ports. Safe for any thread.
// A send to a listener without a session opens one first.
class Caller {
 public:
  struct Options {
    ClusterKeys cluster_keys;
    Key identity_key{};  // Private. Listeners see its public half as the CallerId.
    Ip bind_ip = 0;      // Requests to addresses of its family leave from it. See UdpSocket::reach.
    std::shared_ptr<InjectedLink> link;
    std::shared_ptr<LinkGauge> gauge = std::make_shared<LinkGauge>(0);
    // If it is set, the caller keeps a history; see history.h. Any thread calls this once that listener has
    // proved that this process has run before, or runs elsewhere too.
    std::function<void(Address listener)> on_other_run;
    HistoryBook* book = nullptr;  // Without one, the histories end with this caller.
    bool calls_hosts = false;  // Otherwise it opens no session with a listener that may not act as a donor.
  };

  static Result<std::unique_ptr<Caller>> create(const Options& options);
  virtual ~Caller() = default;

  // A port must not outlive its caller.
  virtual Result<std::unique_ptr<CallerPort>> open_port() = 0;

  // Why the listener there refused the last handshake ("it has a different cluster key; ..."). Empty if it
  // accepted, or has never answered.
  [[nodiscard]] virtual std::optional<std::string> problem(Address listener) const = 0;
  // Empty while there is no session. The next may be with another release.
  [[nodiscard]] virtual std::optional<wire::Announcement> announcement_of(Address listener) const = 0;
  // Whether the network loses large datagrams to or from there without a word, and passes small ones.
  [[nodiscard]] virtual bool drops_large_datagrams(Address listener) const = 0;
  [[nodiscard]] virtual LinkGauge& gauge() const = 0;
  // The bytes that an Ethernet carries for each byte of a long message, on the narrowest path met so far.
  [[nodiscard]] virtual double framing() const = 0;
};

}  // namespace farfence::net
