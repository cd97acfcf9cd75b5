#include "host/daemon/sampler/core_waits.h"

#include <utility>

#include "host/daemon/sampler/readings.h"

namespace farfence::host {

Duration CoreWaits::look(int pid, bool is_older) {
  constexpr size_t kMostAtOnce = 64;
  const std::filesystem::path tasks = "/proc/" + std::to_string(pid) + "/task";
  std::map<int, Thread> earlier = std::exchange(threads_, {});
  std::error_code gone;
  for (std::filesystem::directory_iterator task(tasks, gone), end; task != end; task.increment(gone)) {
    const int tid = std::stoi(task->path().filename());
    threads_[tid] = earlier[tid];
  }

  Duration added{};
  auto next = threads_.upper_bound(last_read_);
  for (size_t left = std::min(threads_.size(), kMostAtOnce); left != 0; --left, ++next) {
    if (next == threads_.end()) next = threads_.begin();
    auto& [tid, thread] = *next;
    last_read_ = tid;
    const std::filesystem::path task = tasks / std::to_string(tid);
    if (!thread.waited) thread.is_evictor = is_evicting_thread(task);
    const std::optional<Duration> waited = thread.is_evictor ? std::nullopt : time_without_core(task);
    if (!waited) continue;
    added += std::max(*waited - thread.waited.value_or(is_older ? *waited : Duration{}), Duration{});
    thread.waited = waited;
  }
  return added;
}

}  // namespace farfence::host
