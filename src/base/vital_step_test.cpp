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

}  // namespace
}  // namespace farfence
