#include "host/daemon/processes/tender.h"

#include <sys/epoll.h>

#include <algorithm>
#include <array>
#include <span>

namespace farfence::host {

Tender::Tender() : pidfds_(epoll_create1(EPOLL_CLOEXEC)) {}

Result<> Tender::watch(const Run* run, int pidfd, Chore end) {
  const std::lock_guard lock(mutex_);
  epoll_event event{.events = EPOLLIN, .data = {.fd = pidfd}};
  if (epoll_ctl(pidfds_.get(), EPOLL_CTL_ADD, pidfd, &event) != 0)
    return fail_errno("cannot watch a process");
  watched_[pidfd] = {run, std::move(end)};
  return {};
}

void Tender::add(const Run* run, Chore chore) {
  const std::lock_guard lock(mutex_);
  queue_of(run).others.push_back(std::move(chore));
  bell_.ring();
}

Tender::Queue& Tender::queue_of(const Run* run) {
  const auto queue = std::ranges::find(queues_, run, &Queue::run);
  return queue != queues_.end() ? *queue : queues_.emplace_back(Queue{.run = run});
}

void Tender::collect_ends() {
  std::array<epoll_event, 64> ready{};
  const int count = epoll_wait(pidfds_.get(), ready.data(), ready.size(), 0);
  for (const epoll_event& event : std::span(ready).first(std::max(count, 0))) {
    ++ends_;  // First, so that has_ends is true throughout.
    epoll_ctl(pidfds_.get(), EPOLL_CTL_DEL, event.data.fd, nullptr);
    const std::lock_guard lock(mutex_);
    auto [run, end] = std::move(watched_.extract(event.data.fd).mapped());
    queue_of(run).ends.push_back(std::move(end));
  }
}

bool Tender::step() {
  collect_ends();
  std::unique_lock lock(mutex_);
  if (queues_.empty()) return false;
  Queue& queue = queues_.front();
  const bool is_end = !queue.ends.empty();
  std::deque<Chore>& chores = is_end ? queue.ends : queue.others;
  const Chore chore = std::move(chores.front());
  chores.pop_front();
  if (queue.ends.empty() && queue.others.empty()) {
    queues_.pop_front();
  } else {
    queues_.splice(queues_.end(), queues_, queues_.begin());
  }
  lock.unlock();
  chore();
  if (is_end) --ends_;
  return true;
}

void Tender::serve(const std::stop_token& stop) {
  const std::stop_callback wake(stop, [&] { bell_.ring(); });
  for (bell_.take(); !stop.stop_requested(); bell_.take()) {
    if (!step()) bell_.sleep(kNever, pidfds_.get());
  }
}

}  // namespace farfence::host
