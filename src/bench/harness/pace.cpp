#include "bench/harness/pace.h"

#include <thread>

#include "base/units.h"
#include "bench/interrupt.h"
#include "bench/must.h"

namespace farfence::bench {
namespace {

constexpr Duration kStep = 20ms;
constexpr Duration kPatience = 10min;  // What a repair is allowed.

}  // namespace

void pause_for(Duration duration) {
  const Instant end = clock_now() + duration;
  for (Instant now = clock_now(); now < end && !interrupted(); now = clock_now()) {
    std::this_thread::sleep_for(std::min(end - now, kStep));
  }
  if (interrupted()) give_up("interrupted");
}

void await(std::string_view what, const std::function<bool()>& done) {
  const Instant deadline = clock_now() + kPatience;
  while (!done()) {
    if (clock_now() > deadline) give_up("gave up waiting for {} after {}", what, format_duration(kPatience));
    pause_for(kStep);
  }
}

void show_progress(std::string_view step) {
  static const Instant start = clock_now();
  fmt::print(stderr, "[{:3.0f} s] {}\n", to_seconds(clock_now() - start), step);
}

}  // namespace farfence::bench
