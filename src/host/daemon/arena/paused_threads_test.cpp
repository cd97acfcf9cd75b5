// Through a Userfault, on the real kernel.
#include <gtest/gtest.h>
#include <sys/syscall.h>

#include <thread>

#include "base/linux.h"
#include "base/mapping.h"
#include "base/proc_files.h"
#include "host/daemon/arena/userfault.h"

namespace farfence::host {
namespace {

class InAPause : public testing::Test {
 protected:
  void SetUp() override {
    uffdio_api api{.api = UFFD_API};
    ASSERT_EQ(ioctl(arena.fd(), UFFDIO_API, &api), 0);
    uffdio_register registration{.range = {arena.address_of(0), kBytes},
                                 .mode = UFFDIO_REGISTER_MODE_MISSING | UFFDIO_REGISTER_MODE_WP};
    ASSERT_EQ(ioctl(arena.fd(), UFFDIO_REGISTER, &registration), 0);
    arena.set_channel(&channel, [this] { ++timers; });
    ++channel.pause.edges;
  }
  void TearDown() override {
    const uffdio_range all{arena.address_of(0), kBytes};
    ioctl(arena.fd(), UFFDIO_UNREGISTER, &all);
  }

  // Returns once a new thread sleeps in its fault.
  void start_writing(Page page) {
    std::atomic<int> tid = 0;
    threads.emplace_back([&tid, at = memory.as<volatile char>() + (page * kPageBytes)] {
      tid = gettid();
      *at = 1;
    });
    for (std::vector<Fault> faults; faults.empty(); std::this_thread::yield()) arena.read_reports(faults, 1);
    while (text_in(fmt::format("/proc/self/task/{}/stat", tid.load())).find(") S ") == std::string::npos)
      std::this_thread::yield();
  }

  void install(Page page, bool writable) {
    ASSERT_EQ(arena.install({page, 1}, zeros.data(), writable).pages, 1U);
  }

  uint64_t sleepers_at(Instant now) {
    arena.wake_paused_threads(now, [] {});
    return number_in(fmt::format("/proc/self/fdinfo/{}", arena.fd()), "total:");
  }

  static constexpr size_t kBytes = 2 * kPageBytes;
  const std::array<std::byte, kPageBytes> zeros{};
  const Instant start{1h};
  Mapping memory = Mapping::zeroed(kBytes);
  Mapping channels_memory = Mapping::zeroed(sizeof(channel::Channel));
  channel::Channel& channel = *channels_memory.as<channel::Channel>();
  Userfault arena{
      Fd(static_cast<int>(syscall(SYS_userfaultfd, O_CLOEXEC | O_NONBLOCK | UFFD_USER_MODE_ONLY))),
      reinterpret_cast<uint64_t>(memory.as<char>())};
  int timers = 0;
  std::vector<std::jthread> threads;
};

TEST_F(InAPause, AThreadThatHasItsPageSleepsUntilTheEnd) {
  start_writing(0);
  install(0, /*writable=*/true);
  EXPECT_EQ(sleepers_at(start), 1U);
  ++channel.pause.edges;
  EXPECT_EQ(sleepers_at(start), 0U);
  EXPECT_EQ(arena.paused_threads_due(), kNever);
}

TEST_F(InAPause, AFirstWriteWaitsTooButNotForTheNextPause) {
  install(0, /*writable=*/false);
  start_writing(0);
  ASSERT_TRUE(arena.unprotect({0, 1}));
  EXPECT_EQ(sleepers_at(start), 1U);
  channel.pause.edges += 2;
  EXPECT_EQ(sleepers_at(start), 0U);
}

TEST_F(InAPause, ThatNeverEndsThreadsWaitOnlyOnce) {
  start_writing(0);
  install(0, /*writable=*/true);
  EXPECT_EQ(timers, 1);
  EXPECT_EQ(sleepers_at(start), 1U);
  ASSERT_EQ(arena.paused_threads_due(), start + PausedThreads::kLongestWait);
  EXPECT_EQ(sleepers_at(arena.paused_threads_due()), 0U);
  start_writing(1);
  install(1, /*writable=*/true);
  EXPECT_EQ(arena.paused_threads_due(), kNever);
  EXPECT_EQ(sleepers_at(start), 0U);
}

}  // namespace
}  // namespace farfence::host
