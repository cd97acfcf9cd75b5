#include "client/os/libc_detours.h"

#include <gtest/gtest.h>
#include <unistd.h>

namespace farfence::client {
namespace {

constexpr int kServedPriority = 12345;

// Serves one argument of sched_get_priority_max, and lets the kernel answer the others.
std::optional<long> handler(SystemCall& call) {
  if (call.number != SYS_sched_get_priority_max) return -EPROTO;
  if (static_cast<int>(call.arguments[0]) != -7) return std::nullopt;
  return kServedPriority;
}

TEST(LibcDetours, ServeOrDeclineAndChangeNothingUnlessAllAreFound) {
  constexpr int kNoSuchCall = 9999;
  ASSERT_TRUE(detour_libc(std::array{SYS_sched_get_priority_max, kNoSuchCall}, handler));
  EXPECT_EQ(sched_get_priority_max(-7), -1);

  ASSERT_FALSE(detour_libc(std::array{SYS_sched_get_priority_max, SYS_sched_get_priority_min}, handler));
  EXPECT_EQ(sched_get_priority_max(-7), kServedPriority);
  EXPECT_EQ(sched_get_priority_max(SCHED_FIFO), 99);
  EXPECT_EQ(sched_get_priority_min(SCHED_FIFO), -1);
  EXPECT_EQ(errno, EPROTO);
}

}  // namespace
}  // namespace farfence::client
