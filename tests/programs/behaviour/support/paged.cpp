#include "support/paged.h"

#include <sys/wait.h>

#include <array>
#include <atomic>
#include <chrono>
#include <cstdlib>
#include <random>
#include <stdexcept>
#include <vector>

namespace behaviour {
namespace {

constexpr size_t kBallastPages = kBeyondQuota / 2 / kPage;
constexpr size_t kPagesPerPush = 64;
constexpr size_t kPushesPerSweep = kBallastPages / kPagesPerPush;
constexpr size_t kSweepsBeforeGivingUp = 64;
// A new child is left alone for half of this, and could make all its sweeps meanwhile.
constexpr std::chrono::milliseconds kUncountedTime{200};

const Bytes ballast = map_apart(kBallastPages * kPage);

// A read would take none. The page stays zeros, and so needs no donor.
void take_frame_for(Bytes page) { *reinterpret_cast<volatile char*>(page.data()) = 0; }

// Replacement resists scans, so the touches are random: some pages come back soon, and displace any others.
void push() {
  static std::atomic<unsigned> pushes;
  std::mt19937 random(pushes++);
  for (size_t i = 0; i < kPagesPerPush; ++i) take_frame_for(pages(ballast, random() % kBallastPages));
}

void read_through(Bytes bytes) {
  for (size_t page = 0; page < page_count(bytes); ++page) touch(pages(bytes, page));
}

}  // namespace

void evict_all_but(Bytes bytes, size_t pages_left) {
  if (!runs_far()) return;
  const auto count_from = std::chrono::steady_clock::now() + kUncountedTime;
  for (size_t pushes = 0; resident_pages(bytes) > pages_left;) {
    if (pushes > kPushesPerSweep && resident_pages(bytes) <= pages_left + zero_pages(bytes)) return;
    if (std::chrono::steady_clock::now() >= count_from &&
        pushes++ == kSweepsBeforeGivingUp * kPushesPerSweep) {
      throw std::runtime_error(std::to_string(resident_pages(bytes)) + " pages are never evicted");
    }
    push();
  }
}

void evict(Bytes bytes) { evict_all_but(bytes, 0); }

void expect_paged(Bytes bytes, Version version, const void* filled_at) {
  constexpr Version kRewritten = 0x7777;
  EXPECT_HOLDS(bytes, version, filled_at);
  evict(bytes);
  EXPECT_HOLDS(bytes, version, filled_at) << "after eviction";
  fill(bytes, kRewritten);
  evict(bytes);
  EXPECT_HOLDS(bytes, kRewritten) << "after a write and eviction";
}

void press() {
  for (size_t i = 0; i < 2 * kPushesPerSweep; ++i) push();
}

Pressure::Pressure()
    : thread_([](const std::stop_token& stop) {
        while (runs_far() && !stop.stop_requested()) push();
      }) {}

void in_threads(unsigned count, const std::function<void(unsigned)>& body) {
  std::vector<std::jthread> threads(count);
  for (unsigned index = 0; index < count; ++index) threads[index] = std::jthread(body, index);
}

pthread_mutex_t* robust_mutex_at(Bytes place, int type, int protocol) {
  auto* mutex = reinterpret_cast<pthread_mutex_t*>(place.data());
  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
  pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
  pthread_mutexattr_settype(&attributes, type);
  pthread_mutexattr_setprotocol(&attributes, protocol);
  pthread_mutex_init(mutex, &attributes);
  return mutex;
}

pid_t start_child(const std::function<void()>& body, pid_t (*fork_call)()) {
  const auto child = static_cast<pid_t>(must(fork_call()));
  if (child != 0) return child;
  EXPECT_NO_THROW(body());
  _exit(testing::Test::HasFailure() ? 1 : 0);
}

testing::AssertionResult succeeds(pid_t child) {
  int status = 0;
  must(TEMP_FAILURE_RETRY(waitpid(child, &status, 0)));
  return testing::AssertionResult(status == 0) << "wait status " << status;
}

void Paged::place(Bytes bytes, size_t staying) {
  const auto push_out = [&] {
    if (staying != 0) press();
    evict_all_but(bytes, staying);
  };
  switch (GetParam()) {
    case State::dirty:
      break;
    case State::clean:
      push_out();
      read_through(bytes);
      break;
    case State::evicted:
      push_out();
      break;
    case State::moving:
      // Returns while the link still carries write-backs, and the read-ahead that a short scan starts.
      evict_all_but(bytes, page_count(bytes) * 3 / 4);
      if (!pressure_) pressure_.emplace();
      read_through(bytes.first(bytes.size() / 16));
      break;
  }
}

Bytes Paged::placed_block(Version version) {
  const Bytes block = map_filled(kBlockPages * kPage, version);
  place(block);
  return block;
}

std::string state_name(const testing::TestParamInfo<State>& info) {
  return std::array{"dirty", "clean", "evicted", "moving"}.at(static_cast<size_t>(info.param));
}

}  // namespace behaviour
