#include "base/vital_step.h"

#include <gtest/gtest.h>

#include <optional>

namespace farfence {
namespace {

TEST(VitalStep, OneThatHangsShowsThoughOthersEnd) {
  std::optional<VitalStep> hanging(std::in_place);
  {
    const VitalStep other;
  }
  EXPECT_TRUE(VitalStep::any_began_before(clock_now() + 1ms));
  EXPECT_FALSE(VitalStep::any_began_before(clock_now() - 1h));
  hanging.reset();
  EXPECT_FALSE(VitalStep::any_began_before(clock_now() + 1ms));
}

TEST(VitalStep, OneThatIsRenewedOrExcusedDoesNot) {
  bool excused = true;
  VitalStep step([&] { return excused; });
  EXPECT_FALSE(VitalStep::any_began_before(clock_now() + 1min));
  excused = false;
  EXPECT_TRUE(VitalStep::any_began_before(clock_now() + 1min));
  step.renew(clock_now() + 1h);
  EXPECT_FALSE(VitalStep::any_began_before(clock_now() + 1min));
}

}  // namespace
}  // namespace farfence
