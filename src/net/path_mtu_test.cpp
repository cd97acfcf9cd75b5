// Runs on the loopback device of a private network namespace, whose MTU the test sets.
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>

#include <fstream>
#include <iterator>
#include <thread>

#include "base/fd.h"
#include "net/path.h"
#include "net/test_cluster.h"

namespace farfence::net {
namespace {

void set_loopback_mtu(int mtu) {
  const Fd control(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ifreq request{.ifr_ifrn = {"lo"}};
  request.ifr_mtu = mtu;
  ASSERT_EQ(ioctl(control.get(), SIOCSIFMTU, &request), 0);
  request.ifr_flags = IFF_UP;
  ASSERT_EQ(ioctl(control.get(), SIOCSIFFLAGS, &request), 0);
}

// The file starts with a line of names, and a line of as many values.
std::string ip_counter(const std::string& name) {
  std::ifstream file("/proc/thread-self/net/snmp");
  const std::vector<std::string> words(std::istream_iterator<std::string>(file), {});
  const auto values = std::find(words.begin() + 1, words.end(), "Ip:");
  return *(values + (std::ranges::find(words, name) - words.begin()));
}

std::string ipv6_counter(const std::string& name) {
  std::ifstream file("/proc/thread-self/net/snmp6");
  const std::vector<std::string> words(std::istream_iterator<std::string>(file), {});
  return *(std::ranges::find(words, name) + 1);
}

void call_while_the_mtu_falls(Ip listener, Ip caller, LinkInjection injection = {}) {
  set_loopback_mtu(65536);
  EchoServer server({listener, 0}, injection);
  TestCaller client(injection, kTestClusterKey, caller);
  for (const int mtu : {65536, 60000, 9000, 1500, 1283, listener.is_v4() ? 576 : 1280}) {
    set_loopback_mtu(mtu);
    std::vector<size_t> sizes{kMaxMessageBytes, 4168, 8};
    for (int size = mtu - 110; size < std::min<int>(mtu - 70, kMaxMessageBytes); ++size)
      sizes.push_back(size);
    for (const size_t size : sizes) {
      ASSERT_TRUE(client.call(server, make_message(size), Traffic::bulk)) << size << " at MTU " << mtu;
    }
  }
  EXPECT_EQ(ip_counter("FragCreates"), "0");
  EXPECT_EQ(ipv6_counter("Ip6FragCreates"), "0");
}

TEST(PathMtu, MessagesAreCutToFitAndIpNeverFragments) {
  // A namespace belongs to a thread, so the other tests stay where they are.
  std::jthread([] {
    if (unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "a network namespace needs CAP_SYS_ADMIN";
    constexpr Ip kLoopbackIpv6(0, 1);
    call_while_the_mtu_falls(kLoopbackIpv6, kLoopbackIpv6);
    call_while_the_mtu_falls(kLoopbackIpv6, 0);
    call_while_the_mtu_falls(kLoopbackIp, Ip());
    call_while_the_mtu_falls(kLoopbackIp, 0);
    call_while_the_mtu_falls(kLoopbackIp, 0, {3us, 25'000'000'000});
  }).join();
}

TEST(PathDelay, FollowsALongQueueAtOnceAndIsForgottenWithIt) {
  PathDelay delay;
  delay.on_reply(100us);
  EXPECT_EQ(delay.allowance(), 0ms);
  delay.on_reply(40ms);
  EXPECT_EQ(delay.allowance(), 80ms);
  delay.on_reply(2s);
  EXPECT_EQ(delay.allowance(), 200ms);
  for (int reply = 0; reply < 100; ++reply) delay.on_reply(100us);
  EXPECT_LT(delay.allowance(), 1ms);
}

TEST(MissedReplies, OneThatIsNoLaterThanUsualIsNotMissed) {
  for (const Duration usual : {0ms, 100ms}) {
    PathDelay delay;
    delay.on_reply(usual);
    MissedReplies replies;
    const Instant began = clock_now();
    replies.on_request(delay);
    replies.on_request(delay);
    while (!replies.on_request(delay)) std::this_thread::sleep_for(1ms);
    EXPECT_GE(clock_now() - began, 2 * usual);
  }
}

TEST(PathProbes, APathWithALongQueueIsNarrowOnlyForAPartOfTheTime) {
  constexpr Duration kRoundTrip = 100ms;
  PathProbes probes;
  Duration narrow{};
  for (Instant now{1h}; now < Instant{1h + 10s}; now += 1ms) {
    if (!probes.take_turn(now)) continue;
    probes.on_echo(now += kRoundTrip);
    narrow += kRoundTrip;
  }
  EXPECT_LT(narrow, 2s);
}

TEST(PathProbes, ThoseThatAFullQueueDropsDoNotCondemnThePath) {
  for (const Duration queue : {0ms, 50ms}) {
    PathProbes probes;
    for (Instant now{1h}; now < Instant{1h + 10s}; now += 10ms) {
      probes.take_turn(now);
      probes.on_narrow_reply();
      probes.on_queue(queue);
    }
    EXPECT_EQ(probes.keep_failing(), queue == 0ms);
  }
}

}  // namespace
}  // namespace farfence::net
