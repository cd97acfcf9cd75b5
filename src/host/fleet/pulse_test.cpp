#include "host/fleet/pulse.h"

#include <gtest/gtest.h>

#include <map>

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

  // Each heartbeat takes that long, so several are under way at once. Other requests keep timing out.
  void delay_each_by(Duration delay, Duration time) {
    std::map<Instant, uint64_t> answers;
    for (const Instant end = now_ + time; now_ < end; now_ += 100us) {
      if (auto answer = answers.extract(now_)) pulse_.on_answer(answer.mapped(), now_, kRest);
      pulse_.hurry(now_);
      if (now_ < pulse_.due()) continue;
      pulse_.on_sent(++last_id_, now_);
      answers.emplace(now_ + delay, last_id_);
    }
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

TEST_F(PulseTest, ASlowLinkIsSoonLearnt) {
  for (const Instant end = now_ + 1s; pulse_.due() < end;) answer_after(30ms);
  EXPECT_GT(pulse_.round_trip(), 15ms);
}

TEST_F(PulseTest, ADelayIsLearntThoughHeartbeatsOverlap) {
  for (const Duration delay : {30ms, 250ms, 450ms}) {
    pulse_ = {};
    delay_each_by(delay, 2 * delay);
    EXPECT_EQ(pulse_.last_round_trip(), delay);
    pulse_ = {};
    delay_each_by(delay, 30 * delay);
    EXPECT_GT(pulse_.round_trip(), delay / 2);
  }
}

}  // namespace
}  // namespace farfence::host
