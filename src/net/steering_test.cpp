#include <thread>

#include "net/replay_window.h"
#include "net/test_cluster.h"

namespace farfence::net {
namespace {

class Steering : public testing::Test {
 protected:
  Steering() {
    for (const Traffic traffic : {Traffic::control, Traffic::urgent, Traffic::batch}) {
      for (size_t socket = 0; socket < listener->sockets(traffic); ++socket)
        ports.push_back(listener->open_port_at(traffic, socket));
    }
  }

  // How many of eight requests from one port come to each socket.
  std::vector<int> spread_of(Traffic traffic) {
    std::vector<int> counts(ports.size());
    int left = 8;
    for (int i = 0; i < left; ++i) client.port->send(listener->address(), traffic, make_message(8), {});
    EXPECT_TRUE(eventually([&] {
      client.collect();
      for (size_t index = 0; index < ports.size(); ++index) {
        for (; ports[index]->receive(); --left) ++counts[index];
      }
      return left == 0;
    }));
    return counts;
  }

  std::unique_ptr<Listener> listener = Listener::create({.cluster_keys = kTestClusterKey,
                                                         .address = {kLoopbackIp, 0},
                                                         .urgent_sockets = 4,
                                                         .batch_sockets = 2})
                                           .value();
  std::vector<std::unique_ptr<ListenerPort>> ports;
  TestCaller client;
};

TEST_F(Steering, ClassesShareNoQueue) {
  EXPECT_EQ(spread_of(Traffic::control), std::vector({8, 0, 0, 0, 0, 0, 0}));
  EXPECT_EQ(spread_of(Traffic::urgent), std::vector({0, 8, 0, 0, 0, 0, 0}));
  EXPECT_EQ(spread_of(Traffic::batch), std::vector({0, 0, 0, 0, 0, 8, 0}));
}

TEST_F(Steering, OnePortsRequestsSpreadOverTheSocketsInUse) {
  ASSERT_TRUE(listener->use_sockets(Traffic::urgent, 4));
  ASSERT_TRUE(listener->use_sockets(Traffic::batch, 2));
  EXPECT_EQ(spread_of(Traffic::urgent), std::vector({0, 2, 2, 2, 2, 0, 0}));
  ASSERT_TRUE(listener->use_sockets(Traffic::urgent, 2));
  EXPECT_EQ(spread_of(Traffic::urgent), std::vector({0, 4, 4, 0, 0, 0, 0}));
  EXPECT_EQ(spread_of(Traffic::batch), std::vector({0, 0, 0, 0, 0, 4, 4}));
}

TEST_F(Steering, ASecondListenerCannotShareTheAddress) {
  EXPECT_FALSE(Listener::create(
      {.cluster_keys = kTestClusterKey, .address = listener->address(), .urgent_sockets = 4}));
}

TEST(ReplayWindow, OnlyOneOfManyThreadsAdmitsACounter) {
  constexpr uint64_t kCounters = 200'000;
  ReplayWindow window;
  std::atomic<uint64_t> admitted = 0;
  std::vector<std::jthread> threads(4);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (uint64_t counter = 1; counter <= kCounters; ++counter) admitted += window.admit(counter) ? 1 : 0;
    });
  }
  threads.clear();
  EXPECT_EQ(admitted, kCounters);
}

}  // namespace
}  // namespace farfence::net
