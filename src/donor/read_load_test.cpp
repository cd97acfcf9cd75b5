#include "donor/read_load.h"

#include <gtest/gtest.h>

namespace farfence::donor {
namespace {

TEST(ReadLoad, FollowsTheFullerOfThreadsAndLinkSlowly) {
  ReadLoad load;
  EXPECT_NE(load.for_hosts(), 0) << "hosts would take it for a donor that does not say";
  Instant now{1h};
  double threads = 0;
  double link = 0;
  const auto run = [&](int seconds, double of_threads, double of_link) {
    for (int second = 0; second < seconds; ++second)
      load.note(threads += of_threads, link += of_link, now += 1s);
    return static_cast<double>(load.for_hosts()) / wire::kFullLoad;
  };
  EXPECT_NEAR(run(60, 0.2, 0.5), 0.5, 0.01);
  EXPECT_GT(run(2, 0.2, 0), 0.4);
  EXPECT_NEAR(run(60, 0.2, 0), 0.2, 0.01);
}

}  // namespace
}  // namespace farfence::donor
