// Callers and listeners on real sockets, with nothing in their way.
#include <thread>

#include "crypto/key_agreement.h"
#include "net/envelope.h"
#include "net/replay_window.h"
#include "net/test_cluster.h"

namespace farfence::net {
namespace {

TEST(Transport, CarriesEverySizeOnBothSocketsFromTheFirstSend) {
  EchoServer server;
  TestCaller client;
  for (const Traffic traffic : {Traffic::bulk, Traffic::urgent}) {
    for (const size_t size : {size_t{0}, size_t{1}, size_t{47}, size_t{4168}, kMaxMessageBytes}) {
      ASSERT_TRUE(client.call(server, make_message(size), traffic)) << size;
      EXPECT_EQ(server.heard.back().traffic, traffic);
      EXPECT_EQ(server.heard.back().caller, public_key_of(client.identity));
    }
  }
}

TEST(Transport, AReplyThatCameWhileAPollerLookedAwayHasItsOwnTimeOfArrival) {
  EchoServer server;
  TestCaller client;
  ASSERT_TRUE(client.call(server, make_message(8)));
  // The kernel begins to stamp a little after it is first asked to.
  EXPECT_TRUE(eventually([&] {
    client.collect();
    std::this_thread::sleep_for(2ms);
    const Instant asked_at = clock_now();
    client.port->send(server.address(), Traffic::urgent, make_message(8), {});
    server.serve();
    const Instant answered_at = clock_now();
    std::this_thread::sleep_for(2ms);
    const Instant arrived = client.port->receive().value_or(Reply{}).arrived.value_or(kNever);
    return arrived > asked_at - 1ms && arrived < answered_at + 1ms;
  }));
}

TEST(Transport, DropsAnOversizeMessageAndCarriesOn) {
  EchoServer server;
  TestCaller client;
  client.port->send(server.address(), Traffic::urgent, {}, make_message(kMaxMessageBytes + 1));
  EXPECT_TRUE(client.call(server, make_message(8)));
  EXPECT_EQ(server.heard.size(), 1U);
}

TEST(Transport, PortsShareOneSessionAndGetTheirOwnReplies) {
  EchoServer server;
  TestCaller client;
  std::vector<std::unique_ptr<CallerPort>> ports;
  for (uint32_t i = 0; i < 20; ++i) {
    ports.push_back(client.caller->open_port().value());
    ports.back()->send(server.address(), Traffic::urgent, make_message(16, i), {});
  }
  size_t answered = 0;
  ASSERT_TRUE(eventually([&] {
    server.serve();
    for (uint32_t i = 0; i < ports.size(); ++i) {
      const auto reply = ports[i]->receive();
      if (!reply) continue;
      ++answered;
      EXPECT_EQ(reply->from, server.address());
      EXPECT_TRUE(std::ranges::equal(reply->message, make_message(16, i)));
    }
    return answered == ports.size();
  }));
  for (const Heard& heard : server.heard) EXPECT_EQ(heard.path.session, server.heard[0].path.session);
}

TEST(Transport, ANewPortTakesOverTheLaneOfAClosedOne) {
  EchoServer server;
  TestCaller client;
  for (int i = 0; i < 50; ++i) {
    ASSERT_TRUE(client.call(server, make_message(8)));
    EXPECT_EQ(server.heard.back().path.lane, 0U);
    client.port.reset();
    client.port = client.caller->open_port().value();
  }
}

TEST(Transport, AReturnPathServesAgainFromAnyPort) {
  EchoServer server;
  TestCaller client;
  ASSERT_TRUE(client.call(server, make_message(8)));
  server.bulk->reply(server.heard[0].path, make_message(8, 2), {});
  server.urgent->reply(server.heard[0].path, make_message(8, 3), {});
  EXPECT_TRUE(eventually([&] {
    client.collect();
    return client.replies.size() == 3;
  }));
}

TEST(Transport, AWrongKeyIsRefusedAndNamed) {
  EchoServer server;
  TestCaller client({}, Key{9});
  client.port->send(server.address(), Traffic::urgent, make_message(8), {});
  ASSERT_TRUE(eventually([&] {
    server.serve();
    client.collect();
    return client.caller->problem(server.address()).has_value();
  }));
  EXPECT_NE(client.caller->problem(server.address())->find("cluster key"), std::string::npos);
  EXPECT_TRUE(server.heard.empty());
}

TEST(Transport, PiecesThatCameTogetherAreJoinedOnlyIfTheyAreAllThere) {
  const Message message = make_message(1000);
  const auto first_taken = [&](std::initializer_list<uint16_t> offsets) {
    Message datagrams;
    for (const uint16_t offset : offsets) {
      const Envelope envelope{.message_bytes = 1000,
                              .piece_offset = offset,
                              .piece_bytes = std::min<uint16_t>(400, 1000 - offset)};
      for (const Bytes part : {bytes_of(envelope).first(kLeastEnvelopeBytes),
                               Bytes(message).subspan(offset, envelope.piece_bytes)})
        std::ranges::copy(part, std::back_inserter(datagrams));
    }
    std::span<std::byte> received = datagrams;
    const Bytes taken = take_pieces(received).value().bytes;
    return Message(taken.begin(), taken.end());
  };
  EXPECT_EQ(first_taken({0, 400, 800}), message);
  EXPECT_EQ(first_taken({0, 400}).size(), 400);
  EXPECT_EQ(first_taken({0, 800, 400}).size(), 400);
}

void restart_and_send(Traffic traffic) {
  auto server = std::make_unique<EchoServer>();
  const Address address = server->address();
  TestCaller client;
  ASSERT_TRUE(client.call(*server, make_message(8)));
  server.reset();
  server = std::make_unique<EchoServer>(address);

  client.port->send(address, traffic, make_message(8), {});
  while (traffic == Traffic::bulk && client.port->next_due() != kNever) client.collect();
  // The refusal, the challenge and the welcome.
  for (int answer = 0; answer < 3; ++answer) {
    ASSERT_NE(wait_readable({server->urgent->fd()}, clock_now() + 20s), 0U);
    server->serve();
    ASSERT_NE(wait_readable({client.port->fd()}, clock_now() + 20s), 0U);
    client.collect();
  }
  EXPECT_TRUE(client.call(*server, make_message(4096), Traffic::bulk));
}

TEST(Transport, ARestartedListenerCostsOneUrgentRequest) { restart_and_send(Traffic::urgent); }
TEST(Transport, ARestartedListenerCostsOneBulkRequest) { restart_and_send(Traffic::bulk); }

TEST(Transport, AListenerBehindALongDelayIsNotAskedAtEachRequestWhetherItHasRestarted) {
  EchoServer server;
  TestCaller client({.latency = 50ms});
  ASSERT_TRUE(client.call(server, make_message(8), Traffic::bulk));
  const auto port = client.caller->open_port().value();
  const Instant began = clock_now();
  port->send(server.address(), Traffic::bulk, make_message(8), {});
  EXPECT_GE(port->next_due(), began + 50ms);
  EXPECT_LT(port->next_due(), clock_now() + 250ms);
}

TEST(Transport, TheLatestRequestsWaitForAListenerThatStartsLate) {
  auto server = std::make_unique<EchoServer>();
  const Address address = server->address();
  TestCaller client;
  for (uint32_t i = 0; i < 100; ++i) client.port->send(address, Traffic::urgent, make_message(8, i), {});
  server.reset();
  server = std::make_unique<EchoServer>(address);
  EXPECT_NE(client.port->next_due(), kNever);
  ASSERT_TRUE(eventually([&] {
    server->serve();
    client.collect();
    return !client.replies.empty() && client.replies.back() == make_message(8, 99);
  }));
  EXPECT_EQ(client.replies.size(), 16U);
}

TEST(Transport, ThreadsShareACallerAndABulkSocket) {
  EchoServer server;
  TestCaller client;
  const auto echo = [&](const std::stop_token& stop, Traffic traffic) {
    const auto port = server.listener->open_port(traffic);
    while (!stop.stop_requested()) {
      wait_readable({port->fd()}, clock_now() + 5ms);
      while (const auto request = port->receive()) port->reply(request->path, request->message, {});
    }
  };
  const auto call = [&](uint32_t seed) {
    const auto port = client.caller->open_port().value();
    for (uint32_t i = 0; i < 200; ++i) {
      const Message message = make_message(5000, seed + i);
      port->send(server.address(), Traffic::bulk, message, {});
      std::optional<Reply> reply;
      ASSERT_TRUE(eventually([&] {
        wait_readable({port->fd()}, clock_now() + 5ms);
        return (reply = port->receive()).has_value();
      }));
      ASSERT_TRUE(std::ranges::equal(reply->message, message));
    }
  };
  const std::array servers{std::jthread(echo, Traffic::urgent), std::jthread(echo, Traffic::bulk),
                           std::jthread(echo, Traffic::bulk)};
  const std::array callers{std::jthread(call, 0), std::jthread(call, 1000), std::jthread(call, 2000)};
}

TEST(Transport, ABusyAddressIsNamed) {
  const EchoServer server;
  const auto second = Listener::create({kTestClusterKey, server.address()});
  ASSERT_FALSE(second);
  EXPECT_NE(second.error().find(to_string(server.address())), std::string::npos);
}

TEST(Transport, ARehearsalReachesNobodyAndLosesNothing) {
  EchoServer server;
  TestCaller client;
  ASSERT_TRUE(client.call(server, make_message(8)));
  ReturnPath to_nobody = server.heard.at(0).path;
  to_nobody.rehearsal = true;
  for (uint64_t i = 0; i < 2 * ReplayWindow::kSize; ++i) {
    server.urgent->reply(to_nobody, {}, make_message(4096));
    server.serve();
    client.collect();
  }
  EXPECT_EQ(server.heard.size(), 1U);
  EXPECT_EQ(client.replies.size(), 1U);
  EXPECT_TRUE(client.call(server, make_message(8)));
}

TEST(Transport, UrgentSocketsHaveTheHigherPriority) {
  const auto priority = [](const auto& port) {
    int value = 0;
    socklen_t size = sizeof value;
    EXPECT_EQ(getsockopt(port->fd(), SOL_SOCKET, SO_PRIORITY, &value, &size), 0);
    return value;
  };
  EchoServer server;
  TestCaller client;
  EXPECT_GT(priority(server.urgent), priority(server.bulk));
  ASSERT_TRUE(client.call(server, make_message(8), Traffic::urgent));
  EXPECT_EQ(priority(client.port), priority(server.urgent));
  ASSERT_TRUE(client.call(server, make_message(8), Traffic::bulk));
  EXPECT_EQ(priority(client.port), priority(server.bulk));
}

}  // namespace
}  // namespace farfence::net
