#pragma once

#include <linux/userfaultfd.h>

#include <algorithm>
#include <mutex>
#include <shared_mutex>
#include <span>

#include "channel/removals.h"

namespace farfence::host {

// The daemon's side of channel::Removals. A discard goes on as soon as its report is read, so no page may be
// mapped between then and the verdict.
class RemovalWatch {
 public:
  using Leave = std::shared_lock<std::shared_timed_mutex>;

  // The kernel gives a report only once, so it is read into `unjudged`, which outlasts the daemon.
  RemovalWatch(channel::Removals& shared, uint64_t arena_address, std::span<std::byte> unjudged)
      : shared_(shared),
        arena_(arena_address),
        unjudged_(reinterpret_cast<uffd_msg*>(unjudged.data()), unjudged.size() / sizeof(uffd_msg)) {
    judge(unjudged_);  // The last daemon may have died in between.
    shared_.judging = 0;
  }

  [[nodiscard]] bool saw_unordered() const { return shared_.unordered; }

  // `read` fills as much of a span as it can. Both return how many reports there were.
  size_t read_and_judge(std::span<uffd_msg> reports, const auto& read) {
    const std::lock_guard lock(mutex_);
    ++shared_.judging;
    const size_t count = read(unjudged_.first(reports.size()));
    std::ranges::copy(unjudged_.first(count), reports.begin());
    judge(unjudged_.first(count));
    ++shared_.judging;
    return count;
  }

  // Pages may be mapped if this owns its lock. It waits only so long, since a process can make a read block.
  [[nodiscard]] Leave leave_to_map() {
    constexpr std::chrono::milliseconds kPatience{10};
    Leave lock(mutex_, std::chrono::system_clock::now() + kPatience);
    if (lock && saw_unordered()) lock.unlock();
    return lock;
  }

 private:
  void judge(std::span<uffd_msg> messages) {
    for (uffd_msg& message : messages) {
      if (message.event == UFFD_EVENT_REMOVE && !is_ordered(message)) shared_.unordered = true;
      message.event = 0;
    }
  }

  [[nodiscard]] bool is_ordered(const uffd_msg& message) const {
    const PageRange pages = shared_.ordered;
    return message.arg.remove.start >= arena_ + (uint64_t{pages.first} * kPageBytes) &&
           message.arg.remove.end <= arena_ + (uint64_t{pages.end()} * kPageBytes);
  }

  channel::Removals& shared_;
  uint64_t arena_;
  std::span<uffd_msg> unjudged_;
  std::shared_timed_mutex mutex_;
};

}  // namespace farfence::host
