#include "net/waiter.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include "base/fd.h"

namespace farfence::net {
namespace {

TEST(Waiter, SaysWhichDescriptorsAreReady) {
  const Fd quiet(eventfd(0, EFD_CLOEXEC));
  const Fd ready(eventfd(1, EFD_CLOEXEC));
  for (const Instant deadline : {kNever, clock_now(), Instant::min()}) {
    EXPECT_EQ(wait_readable({quiet.get(), -1, ready.get()}, deadline), 0b100U);
  }
}

TEST(Waiter, NeverReturnsBeforeTheDeadline) {
  const Fd quiet(eventfd(0, EFD_CLOEXEC));
  for (const Duration wait : {3us, 29us, 31us, 2000us}) {
    const Instant deadline = clock_now() + wait;
    EXPECT_EQ(wait_readable({quiet.get()}, deadline), 0U);
    EXPECT_GE(clock_now(), deadline);
  }
}

}  // namespace
}  // namespace farfence::net
