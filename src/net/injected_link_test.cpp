// On real sockets only lower bounds on time are asserted, which a slow machine cannot break.
#include "net/injected_link.h"

#include "net/delay_line.h"
#include "net/test_cluster.h"

namespace farfence::net {
namespace {

constexpr uint64_t kBytePerNanosecond = 8'000'000'000;
constexpr size_t kThousandOnTheWire = 1000 - 72 - 28;
constexpr Instant kStart{1h};

Duration least_time(size_t bytes, uint64_t bits_per_second) {
  return Duration(8 * bytes * std::nano::den / bits_per_second);
}

TEST(InjectedLink, ALoneMessagePaysLatencyAndItsLengthOnce) {
  InjectedLink link({3us, kBytePerNanosecond});
  EXPECT_EQ(link.depart(kThousandOnTheWire, kStart), 4us);
  EXPECT_EQ(link.arrive(kThousandOnTheWire, kStart + 4us, kStart + 4us), kStart + 4us);
}

TEST(InjectedLink, MessagesQueueEachWayUpToTheLimitAndIdleTimeIsNotSaved) {
  InjectedLink link({0us, kBytePerNanosecond});
  for (const Instant now : {kStart, kStart + 1s}) {
    for (Duration queued{}; queued <= InjectedLink::kQueueLimit; queued += 1us) {
      ASSERT_EQ(link.depart(kThousandOnTheWire, now), queued + 1us);
      ASSERT_EQ(link.arrive(kThousandOnTheWire, now + 1us, now), now + queued + 1us);
    }
    EXPECT_FALSE(link.depart(kThousandOnTheWire, now));
    EXPECT_FALSE(link.arrive(kThousandOnTheWire, now + 1us, now));
  }
}

TEST(InjectedLink, AMarkPassesAllButOneFrameOnlyWhereItIsObeyed) {
  for (const bool obeys : {false, true}) {
    InjectedLink link({0us, kBytePerNanosecond, obeys});
    for (int queued = 0; queued < 100; ++queued) link.depart(kThousandOnTheWire, kStart);
    const Duration waited = obeys ? 1600ns : 100us;
    EXPECT_EQ(link.depart(kThousandOnTheWire, kStart, /*marked=*/true), waited + 1us);
    EXPECT_EQ(link.depart(kThousandOnTheWire, kStart, /*marked=*/true), waited + 2us);
    EXPECT_EQ(link.depart(kThousandOnTheWire, kStart), 103us);
  }
}

TEST(DelayLine, APortThatLostItsProcessorLosesNoMessage) {
  InjectedLink link({0us, kBytePerNanosecond});
  DelayLine line(&link);
  Buffer buffer = make_buffer();
  line.hold({}, buffer, kStart);
  ASSERT_TRUE(link.arrive(kThousandOnTheWire, kStart + 1s, kStart + 1s));  // Through another port.
  EXPECT_TRUE(line.release(kStart + 1s + 1us));
}

TEST(DelayLine, KeepsEachSendersOrderAndLetsOthersPass) {
  DelayLine line(nullptr);
  Buffer buffer = make_buffer();
  line.hold({.session = 1, .lane = 1}, buffer, kStart + 20us);
  line.hold({.session = 1, .lane = 2}, buffer, kStart + 10us);
  line.hold({.session = 2, .lane = 0}, buffer, kStart + 15us);
  EXPECT_EQ(line.next_due(), kStart + 15us);
  EXPECT_FALSE(line.release(kStart + 14us));
  for (uint16_t lane = 0; lane < 3; ++lane) EXPECT_EQ(line.release(kStart + 20us).value().lane, lane);
  EXPECT_EQ(line.next_due(), kNever);
}

TEST(InjectedLink, AddsItsLatencyEachWay) {
  for (const Duration latency : std::array<Duration, 2>{3us, 2ms}) {
    EchoServer server({kLoopbackIp, 0}, {latency});
    TestCaller client({latency});
    const Message message = make_message(64);
    for (int i = 0; i < 50; ++i) {
      const Instant start = clock_now();
      ASSERT_TRUE(client.call(server, message));
      EXPECT_GE(server.heard.back().at - start, latency);
      EXPECT_GE(clock_now() - server.heard.back().at, latency);
    }
  }
}

// 200 KB at 20 Mbit/s: 80 ms, and short of the queue's limit.
constexpr uint64_t kSlowRate = 20'000'000;
constexpr size_t kBulkMessages = 10;
constexpr size_t kBulkBytes = 20'000;

void serve_until_heard(EchoServer& server, size_t count) {
  ASSERT_TRUE(eventually([&] {
    server.serve();
    return server.heard.size() == count;
  }));
}

TEST(InjectedLink, OneSendingQueueHoldsUrgentTrafficBehindAnotherSocketsBulk) {
  EchoServer server;
  TestCaller client({0us, kSlowRate});
  ASSERT_TRUE(client.call(server, make_message(8)));
  server.heard.clear();
  const auto bulk_port = client.caller->open_port().value();

  const Instant start = clock_now();
  for (uint32_t i = 0; i < kBulkMessages; ++i) {
    bulk_port->send(server.address(), Traffic::bulk, make_message(kBulkBytes, i), {});
  }
  client.port->send(server.address(), Traffic::urgent, make_message(8), {});
  serve_until_heard(server, kBulkMessages + 1);

  uint32_t bulk_heard = 0;
  for (const Heard& heard : server.heard) {
    const bool is_bulk = heard.traffic == Traffic::bulk;
    EXPECT_TRUE(!is_bulk || heard.message == make_message(kBulkBytes, bulk_heard++));
    EXPECT_GE(heard.at - start, least_time((is_bulk ? bulk_heard : kBulkMessages) * kBulkBytes, kSlowRate));
  }
}

TEST(InjectedLink, OneReceivingQueueHoldsUrgentTrafficBehindAnotherNodesBulk) {
  EchoServer server({kLoopbackIp, 0}, {0us, kSlowRate});
  TestCaller scan;
  TestCaller service;
  ASSERT_TRUE(scan.call(server, make_message(8)) && service.call(server, make_message(8)));
  server.heard.clear();
  server.echoes = false;

  const Message bulk = make_message(kBulkBytes);
  const Instant start = clock_now();
  for (size_t i = 0; i < kBulkMessages; ++i) scan.port->send(server.address(), Traffic::bulk, bulk, {});
  server.serve();
  service.port->send(server.address(), Traffic::urgent, make_message(8), {});
  serve_until_heard(server, kBulkMessages + 1);

  // The first came in while it was being sent.
  const auto urgent = std::ranges::find(server.heard, Traffic::urgent, &Heard::traffic);
  EXPECT_GE(urgent->at - start, least_time((kBulkMessages - 1) * kBulkBytes, kSlowRate));
}

}  // namespace
}  // namespace farfence::net
