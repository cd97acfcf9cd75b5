#include "bench/interrupt.h"

#include <atomic>
#include <csignal>
#include <initializer_list>

namespace farfence::bench {
namespace {

std::atomic<bool> signalled = false;

}  // namespace

void catch_interrupts() {
  for (const int number : {SIGINT, SIGTERM, SIGHUP}) {
    std::signal(number, [](int) { signalled = true; });
  }
}

bool interrupted() { return signalled.load(std::memory_order_relaxed); }

}  // namespace farfence::bench
