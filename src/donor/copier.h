// The first write to a clone must copy its 4 MiB. Such writes wait here, for threads of ordinary priority,
// so that no other process's write-backs queue behind them. Processes take turns, a copy at a time.
#pragma once

#include <condition_variable>
#include <thread>

#include "donor/donor.h"
#include "donor/kept_request.h"

namespace farfence::donor {

class Copier {
 public:
  using Serve = std::function<void(net::ListenerPort& port, const net::Request& request)>;

  Copier(Store& store, net::Listener& listener, size_t threads, Serve serve);

  // For any thread. False if the request needs no copying. Otherwise it is served later, or is dropped
  // because too many wait, and its host sends it again.
  bool defer(const net::Request& request);

 private:
  struct Queue {
    std::deque<KeptRequest> writes;
    size_t bytes = 0;
  };

  [[nodiscard]] std::optional<Store::Clone> first_clone(const net::Request& request) const;
  void work(const std::stop_token& stop, net::ListenerPort& port);

  Store& store_;
  const Serve serve_;
  std::mutex mutex_;
  std::condition_variable_any turn_added_;
  std::map<uint64_t, Queue> queues_;  // By process. Each is in turns_, or has a thread.
  std::deque<uint64_t> turns_;
  size_t bytes_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace farfence::donor
