#include "host/fleet/pulse.h"

#include <gtest/gtest.h>

namespace farfence::host {
namespace {

constexpr Duration kRest = 2s;

class PulseTest : public testing::Test {
 protected:
  // Heartbeats that are sent meanwhile are all answered together, in order, as by a donor that resumes.
  void answer_after(Duration delay) {
    const uint64_t first = last_id_ + 1;
    now_ = std::max(now_, pulse_.due());
    const Instant end = now_ + delay;
    for (; now_ < end; now_ = pulse_.due()) {
      pulse_.on_sent(++last_id_, now_);
      silences_ += int{pulse_.silent(now_)};
    }
    now_ = end;
    for (uint64_t id = first; id <= last_id_; ++id) ASSERT_TRUE(pulse_.on_answer(id, now_ += 1us, kRest));
  }

  Pulse pulse_;
  Instant now_ = Instant{} + 1s;
  uint64_t last_id_ = 0;
  int silences_ = 0;
};

TEST_F(PulseTest, APauseHardlyRaisesTheRoundTrip) {
  answer_after(100us);
  answer_after(2s);
  EXPECT_LT(pulse_.round_trip(), 500us);
}

TEST_F(PulseTest, PausesDoNotAddUp) {
  for (int pauses = 0; pauses < 100; ++pauses) {
    answer_after(200ms);
    ASSERT_LT(pulse_.round_trip(), 1ms);
    for (const Instant end = now_ + 100ms; pulse_.due() < end;) answer_after(100us);
  }
}

TEST_F(PulseTest, ADonorThatIsOftenKeptWaitingIsAskedLessAndNotCalledSilentAgain) {
  answer_after(150ms);
  silences_ = 0;
  const uint64_t before = last_id_;
  for (int spells = 0; spells < 100; ++spells) {
    answer_after(100us);
    answer_after(150ms);
  }
  EXPECT_EQ(silences_, 0);
  EXPECT_LE(last_id_ - before, 100 * (1 + 3));

  for (const Instant end = now_ + 10s; now_ < end;) answer_after(100us);
  answer_after(100ms);
  EXPECT_NE(silences_, 0);
}

TEST_F(PulseTest, AfterAnOutageTheNextIsSeenAsSoonAsEver) {
  answer_after(2s);
  silences_ = 0;
  answer_after(100ms);
  EXPECT_NE(silences_, 0);
}

TEST_F(PulseTest, ALongRoundTripIsLearntThoughSeveralHeartbeatsAreAlwaysUnderWay) {
  constexpr int kUnderWay = 5;
  for (int beat = 0; beat < 100; ++beat, now_ += 250ms / kUnderWay) {
    pulse_.on_sent(++last_id_, now_);
    if (last_id_ > kUnderWay) pulse_.on_answer(last_id_ - kUnderWay, now_ + 1us, kRest);
  }
  EXPECT_GT(pulse_.round_trip(), 200ms);
}

TEST_F(PulseTest, ASlowLinkIsSoonLearnt) {
  for (const Instant end = now_ + 1s; pulse_.due() < end;) answer_after(30ms);
  EXPECT_GT(pulse_.round_trip(), 15ms);
}

}  // namespace
}  // namespace farfence::host
