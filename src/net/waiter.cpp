#include "net/waiter.h"

#include <poll.h>
#include <sys/prctl.h>

#include <array>

#include "base/result.h"

namespace farfence::net {
namespace {

// About what it costs to sleep and be woken by a timer.
constexpr Duration kSpinBelow = 30us;

int poll_for(std::span<pollfd> fds, Duration time) {
  const timespec timeout{.tv_sec = time / 1s, .tv_nsec = (time % 1s).count()};
  return ppoll(fds.data(), fds.size(), &timeout, nullptr);
}

}  // namespace

uint32_t wait_readable(std::span<const int> fds, Instant deadline) {
  [[maybe_unused]] static thread_local const int slack_is_set = prctl(PR_SET_TIMERSLACK, 1UL);
  FARFENCE_CHECK(fds.size() <= kMaxWaitedFds);
  std::array<pollfd, kMaxWaitedFds> storage;
  const std::span polled(storage.data(), fds.size());
  for (size_t i = 0; i < fds.size(); ++i) polled[i] = {.fd = fds[i], .events = POLLIN};

  if (const Instant now = clock_now(); deadline > now + kSpinBelow) {
    poll_for(polled, deadline - now);
  } else {
    while (poll_for(polled, {}) == 0 && clock_now() < deadline) {
    }
  }

  uint32_t ready = 0;
  for (size_t i = 0; i < polled.size(); ++i) ready |= static_cast<uint32_t>(polled[i].revents != 0) << i;
  return ready;
}

}  // namespace farfence::net
