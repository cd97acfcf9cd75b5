#include <thread>

#include "net/test_cluster.h"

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
  bool ask_until_a_detour() {
    return eventually([&] {
      std::this_thread::sleep_for(10ms);
      return ask() != home();
    });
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

INSTANTIATE_TEST_SUITE_P(EveryClass, SilentListener,
                         testing::Values(Traffic::urgent, Traffic::bulk, Traffic::batch, Traffic::control));

}  // namespace
}  // namespace farfence::net
