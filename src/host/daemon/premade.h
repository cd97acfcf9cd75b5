#pragma once

#include <functional>
#include <mutex>
#include <vector>

#include "base/result.h"

namespace farfence::host {

// A few unused things of a kind that every new process needs, made while none waits. Safe for any thread.
template <typename Thing>
class Premade {
 public:
  explicit Premade(std::function<Result<Thing>()> make) : make_(std::move(make)) {}

  // Makes one if none is left.
  Result<Thing> take() {
    std::unique_lock lock(mutex_);
    if (things_.empty()) {
      lock.unlock();
      return make_();
    }
    Thing thing = std::move(things_.back());
    things_.pop_back();
    return thing;
  }

  // A failure is left for take to report.
  void refill() {
    constexpr size_t kFull = 2;
    const std::unique_lock only_maker(making_, std::try_to_lock);
    for (std::unique_lock lock(mutex_); only_maker && things_.size() < kFull;) {
      lock.unlock();
      Result<Thing> thing = make_();
      if (!thing) return;
      lock.lock();
      things_.push_back(std::move(*thing));
    }
  }

 private:
  const std::function<Result<Thing>()> make_;
  std::mutex making_;
  std::mutex mutex_;
  std::vector<Thing> things_;
};

}  // namespace farfence::host
