// Calls that wait, and that a signal interrupts or a thread never comes back from.
#include <fcntl.h>
#include <linux/futex.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <atomic>
#include <csetjmp>
#include <csignal>
#include <fstream>

#include "support/inline_call.h"
#include "support/paged.h"

namespace behaviour {
namespace {

// A thread that is asleep in a call by the time that this is made.
class Waiter {
 public:
  Waiter(long number, std::function<long()> call) : call_(std::move(call)) {
    pthread_create(&thread_, nullptr, run, this);
    await_sleep_in(number);
  }

  void await_sleep_in(long number) const {
    for (long present = -1; present != number; std::this_thread::yield())
      std::ifstream("/proc/self/task/" + std::to_string(id_) + "/syscall") >> present;
  }

  void interrupt(void (*handler)(int), int flags = 0) const {
    struct sigaction action{};
    action.sa_handler = handler;
    action.sa_flags = flags;
    sigaction(SIGUSR1, &action, nullptr);
    pthread_kill(thread_, SIGUSR1);
  }

  testing::AssertionResult jumps_away() {
    interrupt([](int) { siglongjmp(way_out, 1); });
    return ends();
  }

  testing::AssertionResult is_cancelled() {
    pthread_cancel(thread_);
    return ends();
  }

  testing::AssertionResult ends() const {
    const timespec deadline{.tv_sec = time(nullptr) + 20, .tv_nsec = 0};
    return testing::AssertionResult(pthread_timedjoin_np(thread_, nullptr, &deadline) == 0);
  }

  long result = 0;  // Or a negative errno.

 private:
  static void* run(void* erased) {
    auto& self = *static_cast<Waiter*>(erased);
    self.id_ = gettid();
    if (sigsetjmp(way_out, 1) != 0) return nullptr;
    const long returned = self.call_();
    self.result = returned == -1 ? -errno : returned;
    return nullptr;
  }

  static inline sigjmp_buf way_out;
  std::function<long()> call_;
  pthread_t thread_{};
  std::atomic<pid_t> id_ = 0;
};

std::atomic<bool> was_handled = false;

void note_signal(int /*signal*/) { was_handled = true; }

class WaitingSplice : public testing::Test {
 protected:
  WaitingSplice() {
    must(pipe(ends_.data()));
    must(fcntl(ends_[1], F_SETPIPE_SZ, kPage));
    must(write(ends_[1], local_.data(), kPage));
  }

  Waiter sender(void* bytes) {
    range_ = {bytes, kPage};
    return {SYS_vmsplice, [this] { return vmsplice(ends_[1], &range_, 1, 0); }};
  }

  void drain() { ASSERT_EQ(read(ends_[0], local_.data(), kPage), kPage); }

  static inline std::array<std::byte, 2 * kPage> local_;
  std::array<int, 2> ends_{};
  const Bytes block_ = map_filled(kMiB, 1);
  iovec range_{block_.data(), kPage};
};

TEST_F(WaitingSplice, IsCancelledAndKeepsNoPage) {
  ASSERT_TRUE(sender(block_.data()).is_cancelled());
  evict(block_);
}

TEST_F(WaitingSplice, OfLocalMemoryIsCancelled) { ASSERT_TRUE(sender(local_.data()).is_cancelled()); }

TEST_F(WaitingSplice, FromAnEmptyPipeIsCancelled) {
  drain();
  ASSERT_TRUE(Waiter(SYS_vmsplice, [&] { return vmsplice(ends_[0], &range_, 1, 0); }).is_cancelled());
}

TEST_F(WaitingSplice, FromAnEmptyPipeGetsWhatComes) {
  drain();
  Waiter reader(SYS_vmsplice, [&] { return vmsplice(ends_[0], &range_, 1, 0); });
  must(write(ends_[1], "abc", 3));
  ASSERT_TRUE(reader.ends());
  EXPECT_EQ(reader.result, 3);
  EXPECT_EQ(block_[0], std::byte{'a'});
}

TEST_F(WaitingSplice, ThatAHandlerJumpsOutOfKeepsNoPage) {
  ASSERT_TRUE(sender(block_.data()).jumps_away());
  ASSERT_TRUE(
      Waiter(SYS_vmsplice, [&] { return inline_call(SYS_vmsplice, ends_[1], &range_, 1, 0); }).jumps_away());
  evict(block_);
}

TEST_F(WaitingSplice, IsInterrupted) {
  const Waiter waiter = sender(block_.data());
  waiter.interrupt(note_signal);
  ASSERT_TRUE(waiter.ends());
  EXPECT_EQ(waiter.result, -EINTR);
}

TEST_F(WaitingSplice, IsRestartedAndSendsAPageThatHasLeftMeanwhile) {
  const Waiter waiter = sender(block_.data());
  waiter.interrupt(note_signal, SA_RESTART);
  while (!was_handled) std::this_thread::yield();
  evict(block_);
  drain();
  ASSERT_TRUE(waiter.ends());
  ASSERT_EQ(waiter.result, kPage);
  drain();
  EXPECT_TRUE(std::ranges::equal(std::span(local_).first(kPage), block_.first(kPage)));
}

TEST_F(WaitingSplice, FailsOnceTheReaderHasGone) {
  signal(SIGPIPE, note_signal);
  EXPECT_FAILS(vmsplice(ends_[1], &range_, 1, SPLICE_F_NONBLOCK), EAGAIN);
  const Waiter waiter = sender(block_.data());
  close(ends_[0]);
  ASSERT_TRUE(waiter.ends());
  EXPECT_EQ(waiter.result, -EPIPE);
  EXPECT_TRUE(was_handled);
}

class WaitingLock : public testing::Test {
 protected:
  WaitingLock() { word_ = gettid(); }

  long futex(int operation) { return syscall(SYS_futex, &word_, operation, 0, nullptr); }

  const Bytes block_ = map_filled(kMiB, 1);
  pid_t& word_ = *reinterpret_cast<pid_t*>(block_.data());
};

TEST_F(WaitingLock, ThatAHandlerJumpsOutOfKeepsNoPage) {
  ASSERT_TRUE(Waiter(SYS_futex, [&] { return futex(FUTEX_LOCK_PI_PRIVATE); }).jumps_away());
  evict(block_);
}

TEST_F(WaitingLock, GoesOnAfterAHandlerInWhichItsPageHasLeft) {
  static const Bytes block = block_;
  const Waiter waiter(SYS_futex, [&] { return futex(FUTEX_LOCK_PI_PRIVATE); });
  waiter.interrupt([](int) {
    evict(block);
    was_handled = true;
  });
  while (!was_handled) std::this_thread::yield();
  waiter.await_sleep_in(SYS_futex);
  press();
  EXPECT_EQ(futex(FUTEX_UNLOCK_PI_PRIVATE), 0);
  ASSERT_TRUE(waiter.ends());
  EXPECT_EQ(waiter.result, 0);
  evict(block_);
}

}  // namespace
}  // namespace behaviour
