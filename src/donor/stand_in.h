// A reader that loses its core, to another thread or to the hypervisor, may not get it back for milliseconds.
// So one more thread wakes now and then, and answers the reads of any reader that has stopped. That costs
// a busy donor up to a tenth of its rate, so it does so only while some reader loses much of its time. See
// journal/lost-cores.md.
#pragma once

#include <functional>
#include <thread>
#include <vector>

#include "donor/crowding.h"
#include "donor/event.h"
#include "donor/stall_share.h"
#include "net/listener.h"

namespace farfence::donor {

class StandIn {
 public:
  using Serve = std::function<void(net::ListenerPort&, const net::Request&, Instant now)>;

  // For the readers of services' reads.
  StandIn(net::Listener& listener, const Crowding& crowding, Serve serve)
      : listener_(listener), crowding_(crowding), serve_(std::move(serve)) {}
  ~StandIn();

  // For one thread. It takes too long for a reader.
  void call_if_needed();

  // Each reader calls these two: at every step that it takes, and before it sleeps. The first returns
  // whether call_if_needed is due.
  [[nodiscard]] bool note_step(size_t index, Instant now);
  void note_sleep(size_t index) { readers_[index].seen_at.store(kNever, std::memory_order_relaxed); }

 private:
  struct alignas(64) Reader {
    [[nodiscard]] bool has_stopped_for(Duration time, Instant now) const {
      return seen_at.load(std::memory_order_relaxed) < now - time;
    }

    std::atomic<Instant> seen_at = kNever;  // While it sleeps.
    StallShare stalls;
  };

  void work();
  // For its own thread. False if there was no request.
  bool answer_for(size_t reader);

  net::Listener& listener_;
  const Crowding& crowding_;
  const Serve serve_;
  std::vector<Reader> readers_{listener_.sockets(Traffic::urgent)};
  std::vector<std::unique_ptr<net::ListenerPort>> ports_{readers_.size()};
  Event called_;
  std::atomic<Instant> needed_until_{};
  std::atomic<bool> stopping_ = false;
  std::jthread thread_;
};

}  // namespace farfence::donor
