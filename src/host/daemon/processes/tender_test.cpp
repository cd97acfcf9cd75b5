#include "host/daemon/processes/tender.h"

#include <gtest/gtest.h>

#include "host/daemon/processes/runs.h"

namespace farfence::host {
namespace {

class TenderTest : public testing::Test {
 protected:
  Tender::Chore note(char letter) {
    return [this, letter] { done_ += letter; };
  }
  void end_process(const host::Run& run, Tender::Chore chore) {
    tender_.watch(&run, pidfds_.emplace_back(eventfd(1, EFD_CLOEXEC)).get(), std::move(chore));
  }
  std::string carry_out_all() {
    while (tender_.step()) {
    }
    return done_;
  }

  host::Run busy_;
  host::Run quiet_;
  std::vector<Fd> pidfds_;
  Tender tender_;
  std::string done_;
};

TEST_F(TenderTest, ABirthWaitsForOneChoreOfAnotherRunHoweverManyThatHas) {
  for (int i = 0; i < 3; ++i) {
    tender_.add(&busy_, note('b'));
    end_process(busy_, note('e'));
  }
  tender_.add(&quiet_, note('Q'));
  EXPECT_EQ(carry_out_all(), "eQeebbb");
}

TEST_F(TenderTest, ARunsChoresKeepTheirOrder) {
  for (const char letter : {'a', 'b', 'c'}) tender_.add(&busy_, note(letter));
  EXPECT_EQ(carry_out_all(), "abc");
}

TEST_F(TenderTest, AnEndShowsUntilItsChoreIsOver) {
  EXPECT_FALSE(tender_.has_ends());
  end_process(busy_, [&] { done_ = tender_.has_ends() ? "shown" : "hidden"; });
  EXPECT_TRUE(tender_.has_ends());
  EXPECT_EQ(carry_out_all(), "shown");
  EXPECT_FALSE(tender_.has_ends());
}

}  // namespace
}  // namespace farfence::host
