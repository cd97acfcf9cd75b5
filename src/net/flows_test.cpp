#include <sys/resource.h>

#include <filesystem>
#include <set>
#include <thread>

#include "net/test_cluster.h"
#include "net/udp_socket.h"

namespace farfence::net {
namespace {

class SilentListener : public testing::TestWithParam<Traffic> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(client_.call(silent_, make_message(8), GetParam()));
    silent_.echoes = false;
  }

  // Returns the port from which the request came.
  uint32_t ask() {
    client_.port->send(silent_.address(), GetParam(), make_message(8), {});
    silent_.serve();
    return silent_.heard.back().path.to.port;
  }

  [[nodiscard]] uint32_t home() const { return silent_.heard.front().path.to.port; }
  bool ask_until(const auto& wanted) {
    return eventually([&] {
      std::this_thread::sleep_for(10ms);
      return wanted(ask());
    });
  }
  bool ask_until_a_detour() {
    return ask_until([&](uint32_t port) { return port != home(); });
  }

  EchoServer silent_;
  TestCaller client_;
};

TEST_P(SilentListener, IsTriedFromAnotherPortWhoseAnswersWakeTheCaller) {
  const int fd = client_.port->fd();
  ASSERT_TRUE(ask_until_a_detour());
  client_.collect();
  silent_.urgent->reply(silent_.heard.back().path, make_message(16), {});
  EXPECT_EQ(wait_readable({fd}, clock_now() + 20s), 1U);
  client_.collect();
  EXPECT_EQ(client_.replies.back(), make_message(16));
}

TEST_P(SilentListener, CostsNoOtherListenersAnswer) {
  EchoServer healthy;
  ASSERT_TRUE(client_.call(healthy, make_message(8), GetParam()));
  ASSERT_TRUE(ask_until_a_detour());
  healthy.urgent->reply(healthy.heard.back().path, make_message(16), {});
  client_.collect();
  EXPECT_EQ(client_.replies.back(), make_message(16));
}

TEST_P(SilentListener, ThatWasOnlySlowIsHeardAndAskedAsBefore) {
  ASSERT_TRUE(ask_until_a_detour());
  silent_.urgent->reply(silent_.heard.front().path, make_message(16), {});
  client_.collect();
  EXPECT_EQ(client_.replies.back(), make_message(16));
  EXPECT_EQ(ask(), home());
}

TEST_P(SilentListener, IsAskedFromHomeAgain) {
  ASSERT_TRUE(ask_until_a_detour());
  EXPECT_TRUE(ask_until([&](uint32_t port) { return port == home(); }));
}

TEST_P(SilentListener, ThatIsSlowToShakeHandsIsAskedFromHome) {
  EchoServer slow;
  for (int tries = 0; tries < 5; ++tries) {
    client_.port->send(slow.address(), GetParam(), make_message(8), {});
    std::this_thread::sleep_for(70ms);
  }
  ASSERT_TRUE(eventually([&] {
    client_.port->send(slow.address(), GetParam(), make_message(8), {});
    slow.serve();
    client_.collect();
    return !slow.heard.empty();
  }));
  EXPECT_EQ(slow.heard.front().path.to.port, home());
}

INSTANTIATE_TEST_SUITE_P(EveryClass, SilentListener,
                         testing::Values(Traffic::urgent, Traffic::bulk, Traffic::batch, Traffic::control));

TEST(Detours, TakeAnEighthOfTheDescriptorsAtMostAndAllFlowsGetTheirTurn) {
  const UdpSocket silent = UdpSocket::bind({kLoopbackIp, 0}).value();  // A listener would answer probes.
  struct Client : TestCaller {
    std::set<Address> sent_from;
  };
  std::array<Client, 24> clients;
  const auto count_descriptors = [] {
    return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {});
  };
  const auto before = count_descriptors();
  auto most = before;

  rlimit usual{};
  getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit few{128, usual.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &few), 0);
  EXPECT_TRUE(eventually([&] {
    std::this_thread::sleep_for(10ms);
    for (Client& client : clients) {
      client.port->send(silent.address(), Traffic::urgent, make_message(8), {});
      client.collect();
      std::array<std::byte, kPageBytes> datagram{};
      for (Address from; !silent.receive(datagram, from).empty();) client.sent_from.insert(from);
    }
    most = std::max(most, count_descriptors());
    return std::ranges::all_of(clients, [](const Client& client) { return client.sent_from.size() > 1; });
  }));
  setrlimit(RLIMIT_NOFILE, &usual);
  EXPECT_LE(most - before, 16);
}

}  // namespace
}  // namespace farfence::net
