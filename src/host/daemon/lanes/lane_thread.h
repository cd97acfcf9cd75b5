#pragma once

#include <functional>
#include <optional>
#include <thread>

#include "base/scheduling.h"
#include "host/daemon/arena/userfault.h"
#include "host/daemon/bell.h"
#include "host/daemon/lanes/polling.h"
#include "host/paging/partition.h"
#include "net/caller.h"

namespace farfence::host {

// What the threads of one partition work on.
struct LaneSetting {
  Partition& partition;
  Userfault& arena;
  const RunTerms& run;
  net::Caller& caller;
  uint64_t incarnation;
};

// A lane, with its socket and the thread that runs it.
class LaneThread {
 public:
  LaneThread() = default;
  LaneThread(const LaneThread&) = delete;
  ~LaneThread() { stop(); }

  // `body` must return once stopping() is true.
  Result<> start(const LaneSetting& setting, Traffic traffic, const char* name, std::function<void()> body);
  void stop();
  [[nodiscard]] bool started() const { return thread_.joinable(); }
  [[nodiscard]] bool stopping() const { return stopping_; }

  // For its own thread. Returns how many replies it passed to the partition.
  size_t take_replies(Partition& partition, size_t most);
  // Keeps the way to the donors warm.
  void rehearse(Partition& partition);
  // Sleeps until there is a reply or a ring, `fd` is readable, or it is `due`.
  void sleep(int fd, Instant due);
  [[nodiscard]] Lane& lane() { return *lane_; }

  Bell bell;

 private:
  void follow_class();

  const RunTerms* run_ = nullptr;
  std::optional<Precedence> precedence_;
  std::unique_ptr<net::CallerPort> port_;
  std::optional<Lane> lane_;
  std::atomic<bool> stopping_ = false;
  std::atomic<bool> finished_ = false;
  std::thread thread_;
};

}  // namespace farfence::host
