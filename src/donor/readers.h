// The threads that serve one class of awaited reads. Each has a socket of its own, and the kernel deals the
// requests out to as many of them as the load needs. The others sleep. See journal/donor-threads.md.
#pragma once

#include <functional>
#include <thread>
#include <vector>

#include "base/scheduling.h"
#include "donor/crowding.h"
#include "donor/event.h"
#include "donor/saturation.h"
#include "donor/stand_in.h"

namespace farfence::donor {

// Whether it is a read that a scan waits for. The next then comes within kSpinForScan, or is in no hurry.
bool holds_up_scan(Bytes request);
inline constexpr Duration kSpinForScan = 500us;

class Readers {
 public:
  struct Options {
    Traffic traffic{};
    const char* thread_name = nullptr;
    Precedence precedence{};
    double most_busy = 0;  // See ThreadCount.
    Duration spin{};       // After a read, while a core is to spare.
  };
  // Returns the request's kind.
  using Serve = std::function<wire::Kind(net::ListenerPort&, const net::Request&, Traffic, Instant now)>;

  // How many this process's cores allow.
  static uint32_t most_threads(Traffic traffic);

  // Starts the first thread. Threads set `count_changed` when `follow_load` should be called.
  Readers(const Options& options, net::Listener& listener, Crowding& crowding, const Event& count_changed,
          Saturation& saturation, Serve serve);
  ~Readers();

  // For one thread. It takes too long for a reader.
  void follow_load();

 private:
  void start_thread();
  void try_to_start_thread();
  [[nodiscard]] bool may_spin(size_t index, Instant now) const;
  Duration spin_after(const net::Request& read, Instant now);
  void work(size_t index);

  const Options options_;
  const uint32_t most_at_ease_;
  net::Listener& listener_;
  Crowding& crowding_;
  const Event& count_changed_;
  Saturation& saturation_;
  const Serve serve_;
  std::atomic<size_t> wanted_ = 1;
  std::atomic<size_t> working_ = 0;
  std::atomic<size_t> sharing_ = 1;
  std::atomic<bool> stopping_ = false;
  Event stopped_;
  std::optional<StandIn> stand_in_;  // For services, if threads may spin.
  std::vector<std::jthread> threads_;
};

}  // namespace farfence::donor
