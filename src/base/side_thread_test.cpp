#include "base/side_thread.h"

#include <gtest/gtest.h>

#include <thread>

namespace farfence {
namespace {

TEST(LookInto, GoesPastStuckProcessesAndLeavesThemAloneUntilTheyMove) {
  std::promise<void> release;
  const auto stuck_looks = std::make_shared<std::atomic<int>>();
  const auto square = [stuck_looks, released = release.get_future().share()](int pid) {
    if (pid % 2 == 0) {
      ++*stuck_looks;
      released.wait();
    }
    return pid * pid;
  };
  const std::map<int, int> odd{{1, 1}, {3, 9}, {5, 25}};
  EXPECT_EQ(Lookers::common().look_into({1, 2, 3, 4, 5}, square), odd);
  EXPECT_EQ(Lookers::common().look_into({1, 2, 3, 4, 5}, square), odd);
  EXPECT_EQ(*stuck_looks, 2);
  EXPECT_EQ(Lookers().look_into({2}, std::negate()).size(), 1) << "each set has its own stuck processes";
  release.set_value();
  while (Lookers::common().look_into({2, 4}, square).size() != 2) std::this_thread::yield();
}

TEST(SideThread, WorkThatOnlyTakesLongIsNotStuck) {
  SideThread busy([end = clock_now() + 600ms] {
    while (clock_now() < end) continue;
  });
  EXPECT_TRUE(busy.await_end(300ms));
}

}  // namespace
}  // namespace farfence
