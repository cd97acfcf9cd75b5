#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "base/time.h"

namespace farfence::net {

// A thread that rests so long before each turn of `work`, until it is destroyed.
template <typename Work>
std::jthread every(Duration gap, Work work) {
  return std::jthread([gap, work = std::move(work)](const std::stop_token& stop) mutable {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any rest;
    while (!rest.wait_for(lock, stop, gap, [&] { return stop.stop_requested(); })) work(stop);
  });
}

template <typename Work>
std::jthread every_second(Work work) {
  return every(1s, std::move(work));
}

}  // namespace farfence::net
