// Puts a case's pages into each state that far memory has. Without `farfence run` nothing is evicted, and
// the same cases show what Linux does. Each case runs in a process of its own, so none cleans up.
#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <optional>
#include <thread>

#include "support/memory.h"

namespace behaviour {

inline bool runs_far() { return quota_bytes() != 0; }

// Four times the limit that the cases are run with.
inline constexpr size_t kBeyondQuota = 32 * kMiB;
inline constexpr size_t kBlockPages = 256;

// Touches other memory until no page of `bytes` has a frame. Throws if some never leave.
void evict(Bytes bytes);
void evict_all_but(Bytes bytes, size_t pages_left);
// Checks `bytes`, and then that they are still paged: they leave, come back, and their writes are seen.
void expect_paged(Bytes bytes, Version version, const void* filled_at = nullptr);
// Touches enough other memory to push out everything that can leave.
void press();

// Evicts constantly, from a thread of its own, while it lives.
class Pressure {
 public:
  Pressure();

 private:
  std::jthread thread_;
};

void in_threads(unsigned count, const std::function<void(unsigned)>& body);
pthread_mutex_t* robust_mutex_at(Bytes place, int type = PTHREAD_MUTEX_NORMAL,
                                 int protocol = PTHREAD_PRIO_NONE);

// Runs `body` in a child of fork, whose exit status tells whether its expectations held.
pid_t start_child(const std::function<void()>& body, pid_t (*fork_call)() = fork);
testing::AssertionResult succeeds(pid_t child);

enum class State {
  dirty,    // Resident, and newer than the donors' copies.
  clean,    // Resident, and write-protected.
  evicted,  // On the donors alone.
  moving,   // Being written back and read ahead.
};

class Paged : public testing::TestWithParam<State> {
 protected:
  // Brings freshly written pages into the case's state. If `staying` need not leave, they are pressed too.
  void place(Bytes bytes, size_t staying = 0);
  // kBlockPages of a new mapping, filled and placed.
  Bytes placed_block(Version version);

 private:
  std::optional<Pressure> pressure_;
};

inline const auto kEveryState = testing::Values(State::dirty, State::clean, State::evicted, State::moving);
std::string state_name(const testing::TestParamInfo<State>& info);

// NOLINTBEGIN(bugprone-macro-parentheses)
#define PAGED_SUITE(Suite)       \
  class Suite : public Paged {}; \
  INSTANTIATE_TEST_SUITE_P(, Suite, kEveryState, state_name)

// NOLINTEND(bugprone-macro-parentheses)

#define EXPECT_HOLDS(...) EXPECT_EQ(behaviour::mismatch(__VA_ARGS__), "")
#define ASSERT_HOLDS(...) ASSERT_EQ(behaviour::mismatch(__VA_ARGS__), "")
// For calls that return -1, or MAP_FAILED, and set errno.
#define EXPECT_FAILS(call, error) EXPECT_EQ((long)(call) == -1 ? errno : 0, error)

}  // namespace behaviour
