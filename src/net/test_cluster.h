// A listener and a caller on loopback, driven by one test thread.
#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <random>
#include <vector>

#include "net/address.h"
#include "net/listener.h"
#include "net/waiter.h"

namespace farfence::net {

using Message = std::vector<std::byte>;

inline constexpr Key kTestClusterKey{1, 2, 3};

inline Message make_message(size_t size, uint32_t seed = 1) {
  std::mt19937 random(seed);
  Message message(size);
  for (std::byte& byte : message) byte = static_cast<std::byte>(random());
  return message;
}

// Polls until `done` says so. False if it has not within a time that only a failure takes.
inline bool eventually(const std::function<bool()>& done) {
  for (const Instant deadline = clock_now() + 20s; clock_now() < deadline;) {
    if (done()) return true;
  }
  return false;
}

struct Heard {
  Message message;
  Traffic traffic;
  CallerId caller;
  ReturnPath path;
  Instant at;
};

// Echoes every request, and remembers it.
struct EchoServer {
  explicit EchoServer(Address address = {kLoopbackIp, 0}, LinkInjection injection = {},
                      const ClusterKeys& keys = kTestClusterKey)
      : listener(Listener::create({keys, address, make_link(injection)}).value()) {}

  void serve() {
    for (const Traffic traffic : {Traffic::urgent, Traffic::bulk}) {
      ListenerPort& port = traffic == Traffic::urgent ? *urgent : *bulk;
      while (const auto request = port.receive()) {
        const Bytes message = request->message;
        EXPECT_EQ(reinterpret_cast<uintptr_t>(message.data()) % 8, 0U);
        heard.push_back(
            {{message.begin(), message.end()}, traffic, request->caller, request->path, clock_now()});
        if (echoes) port.reply(request->path, {}, message);
      }
    }
  }

  [[nodiscard]] Address address() const { return listener->address(); }

  std::unique_ptr<Listener> listener;
  std::unique_ptr<ListenerPort> urgent = listener->open_port(Traffic::urgent);
  std::unique_ptr<ListenerPort> bulk = listener->open_port(Traffic::bulk);
  std::vector<Heard> heard;
  bool echoes = true;
};

struct TestCaller {
  explicit TestCaller(LinkInjection injection = {}, const ClusterKeys& keys = kTestClusterKey, Ip ip = 0)
      : caller(Caller::create({keys, identity, ip, make_link(injection)}).value()) {}

  void collect() {
    while (const auto reply = port->receive())
      replies.emplace_back(reply->message.begin(), reply->message.end());
  }

  // Sends once. True if the echo comes back.
  bool call(EchoServer& server, const Message& message, Traffic traffic = Traffic::urgent) {
    replies.clear();
    const size_t head = message.size() / 3;
    port->send(server.address(), traffic, Bytes(message).first(head), Bytes(message).subspan(head));
    return eventually([&] {
             server.serve();
             collect();
             return !replies.empty();
           }) &&
           replies.size() == 1 && replies[0] == message;
  }

  Key identity = random_value<Key>();
  std::unique_ptr<Caller> caller;
  std::unique_ptr<CallerPort> port = caller->open_port().value();
  std::vector<Message> replies;
};

}  // namespace farfence::net
