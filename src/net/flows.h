// A caller port's sockets.
//
// Bonds and routers choose a link by addresses and port numbers, so a dead link takes some *flows* for good.
// All of a port's flows begin at its *home* socket. One that goes unanswered takes a *detour*: a socket of
// its own, whose number changes until answers come. No other flow is touched, so it does not matter that a
// dead or slow listener looks the same. The flow comes home as soon as anything is answered there.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "net/dead_flow.h"
#include "net/udp_socket.h"

namespace farfence::net {

// The way to one UDP port of one listener, and back.
struct Flow {
  DeadFlow doubt;
  std::optional<UdpSocket> detour;
  bool is_away = false;        // Otherwise a detour only waits for late answers.
  bool was_used = false;       // Since the last review.
  int refusals = 0;            // Of a detour, since it last had one.
  Instant review_at = kNever;  // Of the detour.
};

// For one thread at a time. The flows must outlive it.
class Flows {
 public:
  static Result<std::unique_ptr<Flows>> open(Ip ip);
  explicit Flows(UdpSocket home);
  ~Flows();

  // Readable when any of the sockets is. Its number never changes.
  [[nodiscard]] int fd() const { return waited_.get(); }
  UdpSocket& home() { return home_; }
  UdpSocket& socket_of(Flow& flow) { return flow.is_away && flow.detour ? *flow.detour : home_; }

  // Call it before each request.
  void on_request(Flow& flow, Ip to);
  void on_answer(Flow& flow, const UdpSocket& at) {
    if (&at == &home_) flow.is_away = false;
    if (&at == &socket_of(flow)) flow.doubt = {};
  }

  // Null if there is none.
  const UdpSocket* readable_detour();
  // Call it at the flow's `review_at`. True if the way from home should be tried again.
  bool review(Flow& flow, Instant now);

 private:
  void take_detour(Flow& flow, Ip to);
  bool wait_on(int fd);

  UdpSocket home_;
  // The home socket again, or while there are detours an epoll set of them all. The set costs a system call
  // for each receive.
  Fd waited_;
  std::vector<Flow*> detoured_;
};

}  // namespace farfence::net
