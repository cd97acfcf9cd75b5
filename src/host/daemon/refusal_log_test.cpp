#include "host/daemon/refusal_log.h"

#include <gtest/gtest.h>
#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>

#include <sstream>

namespace farfence::host {
namespace {

using channel::Refusal;

class Refusals : public testing::Test {
 protected:
  Refusals() { spdlog::default_logger()->sinks() = {std::make_shared<spdlog::sinks::ostream_sink_st>(text)}; }
  ~Refusals() override { spdlog::default_logger()->sinks().clear(); }

  [[nodiscard]] size_t lines() const { return std::ranges::count(text.view(), '\n'); }

  std::ostringstream text;
  RefusalLog log;
  const Instant start{24h};
};

TEST_F(Refusals, ARunThatKeepsAskingGetsALineAMinuteAndHidesNoOther) {
  for (int second = 0; second < 150; ++second)
    log.note("scan", Refusal::capacity, "full", start + second * 1s);
  EXPECT_EQ(lines(), 3);
  log.note("two\nlines", Refusal::capacity, "full", start + 150s);
  EXPECT_EQ(lines(), 4);
  EXPECT_EQ(log.count(Refusal::capacity), 151);
  EXPECT_EQ(log.recent(start + 150s).at(1).count, 150);
}

TEST_F(Refusals, AnAllocatorsRetryDoesNotHideWhatTheProgramAskedFor) {
  log.note("scan", Refusal::limit, "500 MiB", start);
  log.note("scan", Refusal::limit, "501 MiB", start + 1ms);
  EXPECT_EQ(log.recent(start + 1s).front().reason, "500 MiB");
  log.note("scan", Refusal::limit, "2 GiB", start + 5s);
  EXPECT_EQ(log.recent(start + 5s).front().reason, "2 GiB");
}

TEST_F(Refusals, ManyNamesFillNeitherTheLogNorTheStatus) {
  for (int run = 0; run < 1000; ++run) log.note(std::to_string(run), Refusal::limit, "too much", start);
  EXPECT_EQ(lines(), RefusalLog::kMostEntries);
  EXPECT_EQ(log.recent(start).size(), RefusalLog::kMostEntries);
  EXPECT_EQ(log.recent(start).front().run, "999");
  EXPECT_TRUE(log.recent(start + RefusalLog::kMemory + 1s).empty());
  EXPECT_EQ(log.count(Refusal::limit), 1000);
}

}  // namespace
}  // namespace farfence::host
