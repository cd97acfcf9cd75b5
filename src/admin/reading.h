#pragma once

#include <filesystem>
#include <functional>
#include <future>
#include <mutex>
#include <thread>

#include "base/result.h"
#include "base/thread_room.h"
#include "base/time.h"

namespace farfence::admin {

// Reads a file afresh for each command, but waits only so long for it, since its file system may have stopped
// answering. One thread at most is then stuck. Safe for any thread.
template <typename T>
class Reading {
 public:
  // `read` may outlive this.
  Reading(std::filesystem::path path, std::function<Result<T>()> read)
      : path_(std::move(path)), read_(std::move(read)) {}

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }

  Result<T> operator()() {
    const std::scoped_lock lock(mutex_);
    if (!outcome_.valid() || outcome_.wait_for(0s) == std::future_status::ready) {
      if (!start()) return read_();
      if (outcome_.wait_for(kPatience) == std::future_status::ready) return outcome_.get();
    }
    return fail("the reading of {} does not end", path_.string());
  }

 private:
  static constexpr Duration kPatience = 5s;

  // False if the daemon is out of threads.
  bool start() try {
    require_room_for_thread();
    std::packaged_task<Result<T>()> task(read_);
    auto outcome = task.get_future();
    std::thread(std::move(task)).detach();
    outcome_ = std::move(outcome);
    return true;
  } catch (const std::system_error&) {
    return false;
  }

  std::filesystem::path path_;
  std::function<Result<T>()> read_;
  std::mutex mutex_;
  std::future<Result<T>> outcome_;
};

}  // namespace farfence::admin
