#include "donor/store/loss_log.h"

#include <gtest/gtest.h>

namespace farfence::donor {
namespace {

constexpr CallerId kOwner{1};
constexpr CallerId kOther{2, 1};
constexpr CallerId kSharer{1, 0, 9};  // Of kOwner's counter.
constexpr uint64_t kFirst = 100;

bool explains(const LossLog& log, const CallerId& owner, uint64_t before) {
  return log.losses(owner).explain(before, log.generation(owner));
}

TEST(LossLog, AForgottenOwnerPutsNoOtherInDoubt) {
  LossLog log(kFirst);
  log.note_owner(kOwner);
  EXPECT_FALSE(explains(log, kOwner, kFirst));
  EXPECT_EQ(log.generation(kOther), kFirst);
  EXPECT_NE(log.generation(kSharer), kFirst);
  EXPECT_EQ(log.losses(kSharer), (wire::Losses{.since = kFirst}));
}

TEST(LossLog, ACopyIsNamedOnceHoweverManyPagesItLoses) {
  LossLog log(kFirst);
  for (int page = 0; page < 20; ++page) log.note_copy(kOwner, 42);
  EXPECT_EQ(log.losses(kOwner), (wire::Losses{.since = kFirst, .named = {{{42, kFirst + 20}}}}));
}

TEST(LossLog, ALossThatIsNoLongerNamedIsNotExplained) {
  LossLog log(kFirst);
  for (uint64_t ticket = 1; ticket <= 9; ++ticket) log.note_copy(kOwner, ticket);
  EXPECT_FALSE(explains(log, kOwner, kFirst));
  EXPECT_TRUE(explains(log, kOwner, kFirst + 1));
  log.note_everything();
  EXPECT_FALSE(explains(log, kOwner, kFirst + 9));
  EXPECT_FALSE(explains(log, kOther, kFirst));
}

TEST(LossLog, AGenerationOfAnotherProcessIsNotExplained) {
  const LossLog log(kFirst);
  EXPECT_FALSE(explains(log, kOwner, kFirst - 1));
  EXPECT_FALSE(explains(log, kOwner, kFirst + 1));
}

}  // namespace
}  // namespace farfence::donor
