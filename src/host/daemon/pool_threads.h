#pragma once

#include <sys/epoll.h>

#include <list>
#include <thread>

#include "host/daemon/awake_cores.h"
#include "host/daemon/bell.h"
#include "host/daemon/idle_cores.h"
#include "host/pools/pooled_partition.h"
#include "net/caller.h"

namespace farfence::host {

// The pools on real threads, sockets and descriptors. One more thread, the *standby*, starts their workers,
// and relieves a worker that is held up when no other is awake to notice.
class PoolThreads {
 public:
  static Result<std::unique_ptr<PoolThreads>> start(net::Caller& caller, uint64_t incarnation,
                                                    Pools::Cores cores, bool keeps_cores_awake);
  ~PoolThreads();

  [[nodiscard]] Pools& pools() { return pools_; }

  // Each time that `fd` becomes readable, it signals the process of this number.
  void listen(const Pool& pool, int fd, uint32_t number, unsigned stripe = 0);
  void stop_listening(int fd);
  // Returns once no worker is in the partition, or ever will be.
  static void withdraw(PooledPartition& partition);

 private:
  class Thread;

  struct Signals final : Pool::System {
    explicit Signals(Bell& bell) : standby(bell) {}
    Instant now() override { return clock_now(); }
    Pool::Signals take_signals() override;
    void on_short_handed() override { standby.ring(); }

    Bell& standby;
    Fd epoll{epoll_create1(EPOLL_CLOEXEC)};
  };

  PoolThreads(net::Caller& caller, uint64_t incarnation, Pools::Cores cores);
  [[nodiscard]] Signals& signals_of(const Pool& pool) {
    return signals_[static_cast<size_t>(pools_.job_of(pool))];
  }
  Result<> hire(Pool& pool);
  [[nodiscard]] unsigned polling();
  void look_for_spare_cores(Instant now);
  void stand_by(const std::stop_token& stop);

  net::Caller& caller_;
  const uint64_t incarnation_;
  const Duration least_gap_;  // Between the standby's looks.
  Bell standby_bell_;
  std::atomic<bool> standby_dozes_ = false;
  AwakeCores awake_cores_;
  IdleCores idle_cores_;
  alignas(64) std::atomic<bool> has_spare_core_ = true;
  std::atomic<bool> is_overloaded_ = false;
  std::deque<Signals> signals_;  // By job.
  Pools pools_;
  std::list<Thread> threads_;
  std::jthread standby_;
};

}  // namespace farfence::host
