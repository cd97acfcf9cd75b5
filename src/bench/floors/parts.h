// What the floors are made of: processes, loopback sockets, and memory under userfaultfd.
#pragma once

#include <sys/socket.h>

#include <functional>

#include "base/fd.h"
#include "bench/workloads/checked_pages.h"

namespace farfence::bench {

using Words = CheckedPages::Words;

// Runs a function in a child process, which is killed with this object. The child never returns or unwinds.
class Child {
 public:
  explicit Child(const std::function<void()>& body);
  Child(const Child&) = delete;
  Child& operator=(const Child&) = delete;
  ~Child();

  [[nodiscard]] pid_t pid() const { return pid_; }
  // Throws if it has ended.
  void check() const;

 private:
  pid_t pid_;
};

// A UDP socket that never blocks.
struct LoopbackSocket {
  LoopbackSocket();

  Fd fd;
  sockaddr address{};
};

// A userfaultfd for the missing pages of this memory.
Fd catch_faults(std::span<Words> pages, int flags = 0);
// Maps a page, and wakes whoever waits for it. False if it could not.
bool install(const Fd& userfaultfd, const Words* address, const Words& words);

// Spinners that outnumber the CPUs must take turns.
template <typename Condition>
void spin_until(bool share_cpus, Condition condition) {
  while (!condition()) {
    if (share_cpus) sched_yield();
  }
}

}  // namespace farfence::bench
