#pragma once

#include <linux/userfaultfd.h>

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

  RemovalWatch(channel::Removals& shared, uint64_t arena_address) : shared_(shared), arena_(arena_address) {
    shared_.judging = 0;  // The last daemon may have died in between.
  }

  [[nodiscard]] bool saw_unordered() const { return shared_.unordered; }

  template <typename Read>
  std::span<const uffd_msg> read_and_judge(Read read) {
    const std::lock_guard lock(mutex_);
    ++shared_.judging;
    const std::span<const uffd_msg> messages = read();
    for (const uffd_msg& message : messages) {
      if (message.event == UFFD_EVENT_REMOVE && !is_ordered(message)) shared_.unordered = true;
    }
    ++shared_.judging;
    return messages;
  }

  // Pages may be mapped if this owns its lock. It waits only so long, since a process can make a read block.
  [[nodiscard]] Leave leave_to_map() {
    constexpr std::chrono::milliseconds kPatience{10};
    Leave lock(mutex_, std::chrono::system_clock::now() + kPatience);
    if (lock && saw_unordered()) lock.unlock();
    return lock;
  }

 private:
  [[nodiscard]] bool is_ordered(const uffd_msg& message) const {
    const PageRange pages = shared_.ordered;
    return message.arg.remove.start >= arena_ + (uint64_t{pages.first} * kPageBytes) &&
           message.arg.remove.end <= arena_ + (uint64_t{pages.end()} * kPageBytes);
  }

  channel::Removals& shared_;
  uint64_t arena_;
  std::shared_timed_mutex mutex_;
};

}  // namespace farfence::host
