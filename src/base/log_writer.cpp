#include "base/log_writer.h"

#include <spdlog/details/log_msg_buffer.h>
#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include <condition_variable>
#include <deque>
#include <thread>

namespace farfence {
namespace {

// spdlog's own asynchronous logger cannot be waited for, so a kill would come before its reason.
class LogWriter final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit LogWriter(spdlog::sink_ptr destination) : destination_(std::move(destination)) {}

 private:
  static constexpr size_t kMostWaitingLines = 10'000;
  static constexpr std::chrono::seconds kPatience{1};

  void sink_it_(const spdlog::details::log_msg& line) override {
    const std::lock_guard lock(lines_mutex_);
    if (lines_.size() == kMostWaitingLines) return;
    lines_.emplace_back(line);
    changed_.notify_all();
  }

  void flush_() override {
    std::unique_lock lock(lines_mutex_);
    if (lines_.empty()) return;
    const auto deadline = lines_.front().time + kPatience;
    changed_.wait_until(lock, deadline, [&] { return lines_.empty(); });
  }

  void write_lines(const std::stop_token& stop) {
    std::unique_lock lock(lines_mutex_);
    while (changed_.wait(lock, stop, [&] { return !lines_.empty(); })) {
      const spdlog::details::log_msg_buffer& line = lines_.front();
      lock.unlock();
      destination_->log(line);
      lock.lock();
      lines_.pop_front();
      changed_.notify_all();
    }
  }

  spdlog::sink_ptr destination_;
  std::mutex lines_mutex_;
  std::condition_variable_any changed_;
  std::deque<spdlog::details::log_msg_buffer> lines_;
  std::jthread thread_{[this](const std::stop_token& stop) { write_lines(stop); }};
};

}  // namespace

void start_log_writer() {
  for (spdlog::sink_ptr& sink : spdlog::default_logger()->sinks()) {
    if (!std::dynamic_pointer_cast<LogWriter>(sink)) sink = std::make_shared<LogWriter>(sink);
  }
}

void await_log() { spdlog::default_logger()->flush(); }

}  // namespace farfence
