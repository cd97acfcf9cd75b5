// A reader that loses its core, to another thread or to the hypervisor, may not get it back for milliseconds.
// So while reads keep coming, one more thread wakes now and then, and answers those of any reader that has
// stopped. See journal/lost-cores.md.
#pragma once

#include <functional>
#include <thread>
#include <vector>

#include "donor/crowding.h"
#include "donor/event.h"
#include "net/listener.h"

namespace farfence::donor {

class StandIn {
 public:
  using Serve = std::function<void(net::ListenerPort&, const net::Request&, Instant now)>;

  // For the readers of services' reads.
  StandIn(net::Listener& listener, const Crowding& crowding, Serve serve)
      : listener_(listener), crowding_(crowding), serve_(std::move(serve)) {}
  ~StandIn();

  // For one thread. It does nothing a second time, or without room for a thread.
  void start();

  // Each reader calls these two: at every step that it takes, and before it sleeps.
  void note_step(size_t reader, Instant now);
  void note_sleep(size_t reader) { readers_[reader].is_awake.store(false, std::memory_order_relaxed); }

 private:
  struct alignas(64) Reader {
    std::atomic<Instant> seen_at{};
    std::atomic<bool> is_awake = false;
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
  std::atomic<bool> dozes_ = false;
  std::atomic<bool> stopping_ = false;
  std::jthread thread_;
};

}  // namespace farfence::donor
