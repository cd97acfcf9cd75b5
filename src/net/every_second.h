#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "base/time.h"

namespace farfence::net {

// A thread that rests for a second before each turn of `work`, until it is destroyed.
template <typename Work>
std::jthread every_second(Work work) {
  return std::jthread([work = std::move(work)](const std::stop_token& stop) mutable {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any rest;
    while (!rest.wait_for(lock, stop, 1s, [&] { return stop.stop_requested(); })) work(stop);
  });
}

}  // namespace farfence::net
