#include "donor/readers.h"

#include <dlfcn.h>
#include <gtest/gtest.h>
#include <sys/resource.h>

#include <fstream>
#include <map>

#include "donor/backlog.h"
#include "donor/stall_share.h"
#include "donor/thread_count.h"
#include "net/test_cluster.h"
#include "net/waiter.h"
#include "wire/codec.h"

namespace farfence::donor {
namespace {

void add_read(Backlog& backlog, uint64_t host, uint64_t id, uint16_t pages = 1) {
  wire::Writer writer;
  writer.put(wire::Header{.kind = wire::Kind::read, .count = pages, .id = id});
  backlog.add({.path = {.session = host}, .message = writer.bytes()});
}

// By host.
std::map<uint64_t, size_t> take_pages(Backlog& backlog, size_t requests = SIZE_MAX) {
  std::map<uint64_t, size_t> pages;
  for (std::optional<KeptRequest> request; requests-- > 0 && (request = backlog.take());)
    pages[request->path.session] += wire::header_of(request->message).count;
  return pages;
}

TEST(Backlog, HostsGetEqualPagesWhateverTheyAsk) {
  Backlog backlog;
  for (uint64_t id = 0; id < 500; ++id) add_read(backlog, 1, id, 10);
  for (uint64_t id = 0; id < 500; ++id) add_read(backlog, 2, id);
  for (uint64_t id = 0; id < 20; ++id) add_read(backlog, 3, id);
  EXPECT_EQ(take_pages(backlog, 42), (std::map<uint64_t, size_t>{{1, 20}, {2, 20}, {3, 20}}));
}

TEST(Backlog, ARepeatIsAnsweredOnlyIfTheFirstHasLeft) {
  Backlog backlog;
  for (int round = 0; round < 2; ++round) {
    for (const uint64_t host : {1, 1, 2, 1}) add_read(backlog, host, 7);
    EXPECT_EQ(take_pages(backlog), (std::map<uint64_t, size_t>{{1, 1}, {2, 1}}));
  }
}

TEST(Backlog, AFloodLosesOnlyItsOwnRequests) {
  Backlog backlog;
  for (uint64_t id = 0; id < 20'000; ++id) add_read(backlog, 1, id);
  add_read(backlog, 2, 0);
  auto pages = take_pages(backlog);
  EXPECT_LE(pages[1], Backlog::kMostBytesOfHost / sizeof(wire::Header));
  EXPECT_EQ(pages[2], 1U);
}

class Reading : public testing::Test {
 protected:
  void send(net::TestCaller& host, Traffic traffic, uint64_t id) const {
    host.port->send(listener->address(), traffic, wire::Writer().put(wire::Header{.id = id}).bytes(), {});
  }
  bool connect(net::TestCaller& host) const {
    send(host, Traffic::control, 0);
    return net::eventually([&] {
      host.collect();
      return control->receive().has_value();
    });
  }

  const std::unique_ptr<net::Listener> listener =
      net::Listener::create(
          {.cluster_keys = net::kTestClusterKey, .address = {net::kLoopbackIp, 0}, .urgent_sockets = 2})
          .value();
  const std::unique_ptr<net::ListenerPort> control = listener->open_port(Traffic::control);
  Crowding crowding;
  const Event count_changed;
  Saturation saturation;
  std::atomic<uint64_t> served = 0;
};

TEST_F(Reading, AQuietHostDoesNotWaitBehindAFlood) {
  constexpr uint64_t kFlood = 150;
  net::TestCaller flooder;
  net::TestCaller quiet;
  ASSERT_TRUE(connect(flooder) && connect(quiet));
  for (uint64_t id = 1; id <= kFlood; ++id) send(flooder, Traffic::urgent, id);
  send(quiet, Traffic::urgent, 0);

  std::atomic<uint64_t> quiet_hosts_place = 0;
  const Readers readers({Traffic::urgent, "reader", Precedence::ordinary, 1}, *listener, crowding,
                        count_changed, saturation,
                        [&](net::ListenerPort&, const net::Request& request, Traffic, Instant) {
                          ++served;
                          if (wire::header_of(request.message).id == 0) quiet_hosts_place = served.load();
                          return wire::Kind::read;
                        });
  ASSERT_TRUE(net::eventually([&] { return quiet_hosts_place != 0 && served == kFlood + 1; }));
  EXPECT_LT(quiet_hosts_place, kFlood / 2);
}

TEST_F(Reading, AReaderThatKeepsStoppingHoldsUpOnlyTheRequestInItsHand) {
  constexpr uint64_t kStops = 1;
  constexpr uint64_t kOther = 2;
  net::TestCaller host;
  ASSERT_TRUE(connect(host));
  std::atomic<bool> has_stopped = false;
  std::atomic<bool> was_passed = false;
  Readers readers({Traffic::urgent, "reader", Precedence::ordinary, 1, /*spin=*/1ms}, *listener, crowding,
                  count_changed, saturation,
                  [&](net::ListenerPort&, const net::Request& request, Traffic, Instant) {
                    if (wire::header_of(request.message).id == kStops) {
                      has_stopped = true;
                      std::this_thread::sleep_for(20ms);
                      has_stopped = false;
                    }
                    if (has_stopped) was_passed = true;
                    ++served;
                    return wire::Kind::read;
                  });
  uint64_t sent = 0;
  EXPECT_TRUE(net::eventually([&] {
    if (net::wait_readable({count_changed.fd()}, clock_now()) != 0) {
      count_changed.clear();
      readers.follow_load();
    }
    if (served == sent) {
      for (const uint64_t id : {kStops, kOther}) send(host, Traffic::urgent, id);
      sent += 2;
    }
    return was_passed.load();
  }));
}

// Its stack stands in for whatever takes the room after that has been checked.
void leave_next_thread_no_heap() {
  constexpr size_t kStackBytes = 256 << 20;
  pthread_attr_t defaults;
  FARFENCE_CHECK(pthread_attr_init(&defaults) == 0 &&
                 pthread_attr_setstacksize(&defaults, kStackBytes) == 0 &&
                 pthread_setattr_default_np(&defaults) == 0);
  size_t mapped_pages = 0;
  std::ifstream("/proc/self/statm") >> mapped_pages;
  const rlimit limit{(mapped_pages + 1) * kPageBytes + kStackBytes, RLIM_INFINITY};  // With a guard page.
  FARFENCE_CHECK(setrlimit(RLIMIT_AS, &limit) == 0);
}

void use_up_own_heap() {
  static void* volatile last = std::malloc(1);
  while (last != nullptr) last = std::malloc(256);
}

TEST_F(Reading, AThreadThatGetsNoHeapIsDoneWithout) {
  if (dlsym(RTLD_DEFAULT, "__asan_init") != nullptr) GTEST_SKIP() << "it takes glibc's malloc";
  if (Readers::most_threads(Traffic::urgent) == 1) GTEST_SKIP() << "it takes three cores";
  const auto serve_in_the_last_of_the_address_space = [&] {
    net::TestCaller host;
    FARFENCE_CHECK(connect(host));
    Readers readers({Traffic::urgent, "reader", Precedence::ordinary, /*most_busy=*/1e-9}, *listener,
                    crowding, count_changed, saturation,
                    [&](net::ListenerPort&, const net::Request&, Traffic, Instant) {
                      ++served;
                      return wire::Kind::read;
                    });
    for (uint64_t id = 1; id <= 100; ++id) {
      send(host, Traffic::urgent, id);
      FARFENCE_CHECK(net::eventually([&] { return served == id; }));
      if (id == 1) leave_next_thread_no_heap();
      if (id == 50) use_up_own_heap();
      readers.follow_load();
      std::this_thread::sleep_for(1ms);
    }
    std::_Exit(0);
  };
  GTEST_FLAG_SET(death_test_style, "threadsafe");  // A new process has no heaps of ended threads.
  EXPECT_EXIT(serve_in_the_last_of_the_address_space(), testing::ExitedWithCode(0), "");
}

class Counting : public testing::Test {
 protected:
  // Plays the thread that judges, with requests of 5 us. Returns how often the count changed.
  int run(int64_t rate, Duration time, Duration each = 5us) {
    int changes = 0;
    for (const Instant end = now + time; now < end; now += Duration(1s) * threads / rate) {
      count.add_request(each, threads);
      const size_t before = std::exchange(threads, count.wanted(now));
      changes += threads != before ? 1 : 0;
    }
    return changes;
  }

  ThreadCount count{6, 0.5};
  size_t threads = 1;
  Instant now{};
};

TEST_F(Counting, ThreadsComeQuicklyAndGoSlowly) {
  run(20'000, 1s);
  EXPECT_EQ(threads, 1U);
  run(350'000, 10ms);
  EXPECT_EQ(threads, 4U);
  run(900'000, 10ms);
  EXPECT_EQ(threads, 6U);
  run(20'000, 50ms);
  EXPECT_EQ(threads, 6U);
  for (int wakes = 0; wakes < 2 && count.next_due() != kNever; ++wakes)
    threads = count.wanted(count.next_due());
  EXPECT_EQ(threads, 1U);
  EXPECT_EQ(count.next_due(), kNever);
}

TEST_F(Counting, ALoadAtTheBorderKeepsItsThreads) {
  run(205'000, 200ms);
  EXPECT_EQ(run(190'000, 300ms) + run(205'000, 300ms), 0);
}

TEST(ThreadCount, TheLastCoresAreTakenOnlyWhenTheOthersAreNearlyFull) {
  const auto threads_for = [](int64_t rate) {
    ThreadCount count(4, 0.5, /*most_at_ease=*/3);
    size_t threads = 1;
    for (Instant now{}; now < Instant(1s); now += Duration(1s) * threads / rate) {
      count.add_request(10us, threads);
      threads = count.wanted(now);
    }
    return threads;
  };
  EXPECT_EQ(threads_for(200'000), 3U);
  EXPECT_EQ(threads_for(280'000), 4U);
}

TEST_F(Counting, AThreadThatLacksACoreCallsForNoMore) { EXPECT_EQ(run(1000, 1s, 1ms), 0); }

TEST(StallShare, IsLargeSoonAfterStallsBecomeFrequentAndNotForLongAfterThem) {
  StallShare share;
  Instant now{1h};
  const auto stall = [&](Duration length, Duration every, int times) {
    for (int time = 0; time < times; ++time) share.add(length, now += every);
    return share.large_until() > now;
  };
  EXPECT_FALSE(stall(1ms, 50ms, 1000));
  EXPECT_FALSE(stall(1s, 2s, 10));
  EXPECT_TRUE(stall(4ms, 40ms, 3));
  EXPECT_TRUE(stall(4ms, 40ms, 1000));
  EXPECT_LE(share.large_until(), now + 500ms);
}

}  // namespace
}  // namespace farfence::donor
