#pragma once

#include <filesystem>
#include <functional>
#include <mutex>
#include <optional>

#include "base/result.h"
#include "base/side_thread.h"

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
    if (!thread_ || thread_->has_ended()) {
      const auto task = std::make_shared<std::packaged_task<Result<T>()>>(read_);
      outcome_ = task->get_future();
      thread_.emplace([task] { (*task)(); });
    }
    if (thread_->await_end(kPatience)) return outcome_.get();
    return fail("the reading of {} does not end", path_.string());
  }

 private:
  static constexpr Duration kPatience = 2s;

  std::filesystem::path path_;
  std::function<Result<T>()> read_;
  std::mutex mutex_;
  std::future<Result<T>> outcome_;
  std::optional<SideThread> thread_;
};

}  // namespace farfence::admin
